package state

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/raftlog"
)

var sessionCommands = []func() Command{
	func() Command { return new(OpenSession) },
	func() Command { return new(EndSessions) },
	func() Command { return new(BeginSessionCheck) },
	func() Command { return new(PassSessionCheck) },
}

// sessionPrefix begins one key for each entry of Head.Sessions.
const sessionPrefix = "session/"

// MostSessions is how many one person may have. One more ends the oldest.
const MostSessions = 32

// Session is one sign-in of a person, through the identity provider.
type Session struct {
	Name    string         `json:"name"`
	Role    principal.Role `json:"role"`
	Began   time.Time      `json:"began"`
	Expires time.Time      `json:"expires"`
	// Grant lets an aggregator ask the provider again. It is sealed with the session's token, and empty if the provider gave none.
	Grant string `json:"grant,omitempty"`
	// Checked is when an aggregator last began to ask, and Checking says that it has not given the outcome.
	Checked  time.Time `json:"checked,omitzero"`
	Checking bool      `json:"checking,omitempty"`
}

// Sessions is keyed by principal.SessionKey. Those that have expired stay until the next is opened.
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
func (h *Head) SessionHolder(token string) (principal.Identity, error) {
	session, open := h.Sessions[principal.SessionKey(token)]
	if !open {
		return principal.Identity{}, errors.New("the session has ended: sign in again, or use a token")
	}
	return principal.Identity{Role: session.Role, Name: session.Name}, h.CheckName(session.Name)
}

// CheckName refuses a name that is revoked in any role, since a person's role follows their groups.
// Capitals do not matter, since a provider may spell an address otherwise than the operator did.
func (h *Head) CheckName(name string) error {
	for key := range h.Revoked {
		if role, revoked, _ := strings.Cut(key, "/"); strings.EqualFold(revoked, name) && slices.Contains(principal.TokenRoles, principal.Role(role)) {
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

// BeginSessionCheck lets one aggregator ask the provider about a session. Many providers end a grant that is used twice.
type BeginSessionCheck struct {
	Key string `json:"key"`
	// Follows is the Checked that the sender has seen.
	Follows time.Time `json:"follows"`
	At      time.Time `json:"at"`
}

// Kind implements Command.
func (*BeginSessionCheck) Kind() Kind { return 2620 }

func (b *BeginSessionCheck) apply(c *change) ([]byte, error) {
	return c.editSession(b.Key, b.Follows, func(s *Session) { s.Checked, s.Checking = b.At, true })
}

// PassSessionCheck ends the check that began At, and leaves its session open.
type PassSessionCheck struct {
	Key   string    `json:"key"`
	At    time.Time `json:"at"`
	Grant string    `json:"grant"`
}

// Kind implements Command.
func (*PassSessionCheck) Kind() Kind { return 2621 }

func (p *PassSessionCheck) apply(c *change) ([]byte, error) {
	return c.editSession(p.Key, p.At, func(s *Session) { s.Grant, s.Checking = p.Grant, false })
}

// editSession refuses a session that has ended, or whose last check is another.
func (c *change) editSession(key string, checked time.Time, edit func(*Session)) ([]byte, error) {
	session, open := c.head.Sessions[key]
	if !open || !session.Checked.Equal(checked) {
		return refuse("the session has ended, or has been checked since")
	}
	edit(&session)
	c.head.Sessions = maps.Clone(c.head.Sessions)
	c.head.Sessions[key] = session
	return nil, c.save([]byte(sessionPrefix+key), session)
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
