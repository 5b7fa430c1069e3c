package state

import (
	"crypto/sha256"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
)

// Notes and silences are the only changes that would pile up if a request were sent again,
// so a repeat is known by its identity: who sent it, what they stated, and their key for it, if any.
// The moment at which an attempt arrives is no part of that.

const (
	maxText  = 4096 // bytes, of a note or a reason
	maxNotes = 200  // on one incident
	// retrySpan is for how long a note without a key can be repeated. After that the same words are news.
	retrySpan = 5 * time.Minute
)

// prefixRequest, with the hash of an identity, has the id of the silence that the request made, or of the incident that it noted.
const prefixRequest = "incident/r/"

// earlierRequest returns where an identity is stored, and its id, which is 0 if the request is new.
func (c *change) earlierRequest(identity ...any) (key []byte, id uint64, err error) {
	text, err := json.Marshal(identity)
	if err != nil {
		return nil, 0, err
	}
	sum := sha256.Sum256(text)
	key = append([]byte(prefixRequest), sum[:]...)
	err = load(c.tx, key, &id)
	return key, id, err
}

// AddNote adds a remark to an incident. With a key, it is added once.
// Without one, it is added unless it is what its author has just said there.
type AddNote struct {
	Incident incident.ID `json:"incident"`
	incident.Note
	Key string `json:"key,omitempty"`
}

// Kind implements Command.
func (*AddNote) Kind() Kind { return 768 }

func (a *AddNote) apply(c *change) ([]byte, error) {
	if a.Key == "" {
		return a.addThroughMerge(c, a.repeatsLast)
	}
	key, noted, err := c.earlierRequest("note", a.By, a.Key, a.Incident, a.Text)
	if err != nil || noted != 0 {
		return nil, err
	}
	if _, err := a.addThroughMerge(c, func([]incident.Note) bool { return false }); err != nil {
		return nil, err
	}
	return nil, c.save(key, a.Incident)
}

func (a *AddNote) add(c *change, repeats func([]incident.Note) bool) ([]byte, error) {
	i, err := c.incident(a.Incident)
	switch {
	case err != nil:
		return nil, err
	case strings.TrimSpace(a.Text) == "" || len(a.Text) > maxText:
		return refuse("a note needs from 1 to %d bytes of text", maxText)
	case repeats(i.Notes):
		return nil, nil
	case len(i.Notes) >= maxNotes:
		return refuse("incident %d already has %d notes", i.ID, maxNotes)
	}
	i.Notes = append(i.Notes, a.Note)
	return nil, c.annotate(i, incident.EventNoted, a.Stamp, a.Text)
}

func (a *AddNote) repeatsLast(notes []incident.Note) bool {
	for _, n := range slices.Backward(notes) {
		if n.By == a.By {
			return a.repeats(n)
		}
	}
	return false
}

func (a *AddNote) repeats(n incident.Note) bool {
	return n.By == a.By && n.Text == a.Text && n.At.Sub(a.At).Abs() <= retrySpan
}

// AddSilence starts or schedules a silence, whose ID it ignores. Its result is the stored silence, as JSON.
//
// With a key, it is made once. Without one, the same request gets the same silence until that is over.
// Nothing tells such a repeat from a wish for more time, so one that would end over a leeway later prolongs it.
type AddSilence struct {
	Silence incident.Silence `json:"silence"`
	// StatedFrom and StatedUntil are zero where the request left the time to its arrival.
	StatedFrom  time.Time `json:"stated_from,omitzero"`
	StatedUntil time.Time `json:"stated_until,omitzero"`
	Key         string    `json:"key,omitempty"`
}

// Kind implements Command.
func (*AddSilence) Kind() Kind { return 769 }

func (a *AddSilence) apply(c *change) ([]byte, error) {
	s := a.Silence
	var length time.Duration
	if a.StatedUntil.IsZero() {
		length = s.Until.Sub(s.From)
	}
	identity := []any{"silence", s.Created.By, a.Key, s.Place, s.Reason, a.StatedFrom, a.StatedUntil, length}
	if !s.Plain() {
		identity = append(identity, s.Plan)
	}
	key, id, err := c.earlierRequest(identity...)
	if err != nil {
		return nil, err
	}
	var earlier incident.Silence
	switch err := load(c.tx, tableSilences.key(id), &earlier); {
	case err != nil:
		return nil, err
	case earlier.ID != 0 && a.Key != "":
		return json.Marshal(earlier)
	case earlier.ID != 0 && earlier.Lifted == nil && !earlier.Over(s.Created.At):
		if s.Every == 0 && s.Until.Sub(earlier.Until) > leeway(s) {
			earlier.Until = s.Until
			if err := c.saveSilence(&earlier, incident.EventProlonged, s.Created); err != nil {
				return nil, err
			}
		}
		return json.Marshal(earlier)
	}
	if err := checkSilence(s); err != nil {
		return nil, err
	}
	if err := c.newSilence(&s); err != nil {
		return nil, err
	}
	if err := c.save(key, s.ID); err != nil {
		return nil, err
	}
	return json.Marshal(s)
}

// leeway allows for the time between two attempts, but never cuts a silence short by over a twentieth.
func leeway(s incident.Silence) time.Duration { return min(retrySpan, s.Until.Sub(s.From)/20) }

func checkSilence(s incident.Silence) (err error) {
	switch {
	case !s.Until.After(s.From) || !s.End().After(s.Created.At):
		_, err = refuse("a silence must end in the future, and after it starts")
	case len(s.Reason)+len(s.Place.String()) > maxText:
		_, err = refuse("a silence's place and reason must fit in %d bytes", maxText)
	}
	return err
}

func (c *change) newSilence(s *incident.Silence) (err error) {
	if s.ID, err = c.count(keySilenceCount); err != nil {
		return err
	}
	s.Lifted = nil
	return c.saveSilence(s, incident.EventSilenced, s.Created)
}
