package display

import "github.com/quorvet/quorvet/client"

// Sessions lists who is signed in.
var Sessions = Table[client.Session]{
	Columns: []string{"name", "role", "began", "expires"},
	Row:     func(s client.Session) []string { return []string{s.Name, s.Role, when(s.Began), when(s.Expires)} },
	Empty:   "Nobody is signed in.",
}
