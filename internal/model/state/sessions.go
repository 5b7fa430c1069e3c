package state

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/raftlog"
)

var sessionCommands = []func() Command{
	func() Command { return new(OpenSession) },
	func() Command { return new(EndSessions) },
}

// sessionPrefix begins one key for each entry of Head.Sessions.
const sessionPrefix = "session/"

// MostSessions is how many one person may have. One more ends the oldest.
const MostSessions = 32

// Session is one sign-in of a person, through the identity provider.
type Session struct {
	Name    string        `json:"name"`
	Role    identity.Role `json:"role"`
	Began   time.Time     `json:"began"`
	Expires time.Time     `json:"expires"`
}

// Sessions is keyed by identity.SessionKey. Those that have expired stay until the next is opened.
type Sessions map[string]Session

// Of returns the keys of one person's sessions, or with "" of everybody's, newest first.
func (s Sessions) Of(name string) (keys []string) {
	for key, session := range s {
		if name == "" || strings.EqualFold(session.Name, name) {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, func(a, b string) int { return cmp.Or(s[b].Began.Compare(s[a].Began), cmp.Compare(a, b)) })
	return keys
}

// SessionHolder returns whose a session's token is. Whether it has expired is for the caller to check.
func (h *Head) SessionHolder(token string) (identity.Identity, error) {
	session, open := h.Sessions[identity.SessionKey(token)]
	if !open {
		return identity.Identity{}, errors.New("the session has ended: sign in again, or use a token")
	}
	return identity.Identity{Role: session.Role, Name: session.Name}, h.CheckName(session.Name)
}

// CheckName refuses a name that is revoked in any role, since a person's role follows their groups.
// Capitals do not matter, since a provider may spell an address otherwise than the operator did.
func (h *Head) CheckName(name string) error {
	for key := range h.Revoked {
		if role, revoked, _ := strings.Cut(key, "/"); strings.EqualFold(revoked, name) && slices.Contains(identity.TokenRoles, identity.Role(role)) {
			return Refusal(fmt.Sprintf("the name %q is revoked", name))
		}
	}
	return nil
}

// OpenSession makes a session's token valid. To repeat it changes nothing.
type OpenSession struct {
	Key string `json:"key"`
	Session
}

// Kind implements Command.
func (*OpenSession) Kind() Kind { return 1980 }

func (o *OpenSession) apply(c *change) ([]byte, error) {
	over := c.head.Sessions.Of(o.Name)
	over = slices.DeleteFunc(over, func(key string) bool { return key == o.Key })
	over = over[min(len(over), MostSessions-1):]
	for key, session := range c.head.Sessions {
		if !session.Expires.After(o.Began) {
			over = append(over, key)
		}
	}
	c.dropSessions(over)
	c.head.Sessions[o.Key] = o.Session
	return nil, c.save([]byte(sessionPrefix+o.Key), o.Session)
}

// EndSessions ends the session with a Key, or else those of a Name, or else all.
type EndSessions struct {
	Key  string `json:"key,omitempty"`
	Name string `json:"name,omitempty"`
}

// Kind implements Command.
func (*EndSessions) Kind() Kind { return 1981 }

func (e *EndSessions) apply(c *change) ([]byte, error) {
	if e.Key != "" {
		c.dropSessions([]string{e.Key})
	} else {
		c.dropSessions(c.head.Sessions.Of(e.Name))
	}
	return nil, nil
}

// dropSessions leaves the head with a map that no reader shares.
func (c *change) dropSessions(keys []string) {
	left := Sessions{}
	maps.Copy(left, c.head.Sessions)
	slices.Sort(keys)
	for _, key := range keys {
		delete(left, key)
		c.tx.Delete([]byte(sessionPrefix + key))
	}
	c.head.Sessions = left
}

func loadSessions(r raftlog.Reader) (Sessions, error) {
	var keys []string
	err := r.Scan([]byte(sessionPrefix), []byte(sessionPrefix+"\xff"), false, func(key, _ []byte) bool {
		keys = append(keys, string(key))
		return true
	})
	all := Sessions{}
	for _, key := range keys {
		var session Session
		err = errors.Join(err, load(r, []byte(key), &session))
		all[strings.TrimPrefix(key, sessionPrefix)] = session
	}
	return all, err
}
