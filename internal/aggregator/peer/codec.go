package peer

import (
	"encoding/gob"
	"encoding/json"
	"io"
)

// Small is embedded in a request or reply that is small and frequent. It is sent
// as JSON, since gob would describe and compile its type anew for each call.
type Small struct{}

func (Small) small() {}

type small interface{ small() }

func encode(w io.Writer, message any) error {
	if _, ok := message.(small); ok {
		return json.NewEncoder(w).Encode(message)
	}
	return gob.NewEncoder(w).Encode(message)
}

func decode(r io.Reader, message any) error {
	if _, ok := message.(small); ok {
		return json.NewDecoder(r).Decode(message)
	}
	return gob.NewDecoder(r).Decode(message)
}
