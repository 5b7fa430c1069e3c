package state

import (
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/wire"
)

var incidentCommands = []func() Command{
	func() Command { return new(Track) },
	func() Command { return new(KeepEvidence) },
	func() Command { return new(Explain) },
	func() Command { return new(Acknowledge) },
	func() Command { return new(AddNote) },
	func() Command { return new(AddSilence) },
	func() Command { return new(LiftSilence) },
}

const (
	maxText  = 4096 // bytes, of a note or a reason
	maxNotes = 200  // on one incident
	// retrySpan is how soon a person's same note or silence counts as another
	// attempt at the first, whose answer may have been lost.
	retrySpan = 5 * time.Minute
)

// LineEvidence is what a line's collectors said in the window that opened an incident.
type LineEvidence struct {
	Line        uint32           `json:"line"`
	Testimonies []wire.Testimony `json:"testimonies"`
	Reason      wire.Reason      `json:"reason,omitzero"`
}

// KeepEvidence stores an incident's opening evidence, once. An incident that has no reason gets the first in it.
type KeepEvidence struct {
	Incident incident.ID    `json:"incident"`
	Lines    []LineEvidence `json:"lines"`
}

// Kind implements Command.
func (*KeepEvidence) Kind() Kind { return 33 }

func (k *KeepEvidence) apply(c *change) ([]byte, error) {
	if _, err := c.incident(k.Incident); err != nil {
		return nil, err
	}
	key := tableEvidence.key(uint64(k.Incident))
	if kept, err := c.tx.Get(key); err != nil || kept != nil {
		return nil, err
	}
	if at := slices.IndexFunc(k.Lines, func(l LineEvidence) bool { return l.Reason.Valid() }); at >= 0 {
		if _, err := (&Explain{k.Incident, k.Lines[at].Reason}).apply(c); err != nil {
			return nil, err
		}
	}
	return nil, c.save(key, k.Lines)
}

// Acknowledge records that someone has taken an incident. The first stands.
type Acknowledge struct {
	Incident incident.ID `json:"incident"`
	incident.Stamp
}

// Kind implements Command.
func (*Acknowledge) Kind() Kind { return 34 }

func (a *Acknowledge) apply(c *change) ([]byte, error) {
	i, err := c.incident(a.Incident)
	if err != nil || i.Acknowledged != nil {
		return nil, err
	}
	i.Acknowledged = &a.Stamp
	return nil, c.annotate(i, incident.EventAcknowledged, a.Stamp, "")
}

// AddNote adds a remark to an incident. Sending the same one again changes nothing.
type AddNote struct {
	Incident incident.ID `json:"incident"`
	incident.Note
}

// Kind implements Command.
func (*AddNote) Kind() Kind { return 35 }

func (a *AddNote) apply(c *change) ([]byte, error) {
	i, err := c.incident(a.Incident)
	switch {
	case err != nil:
		return nil, err
	case strings.TrimSpace(a.Text) == "" || len(a.Text) > maxText:
		return refuse("a note needs from 1 to %d bytes of text", maxText)
	case slices.ContainsFunc(i.Notes, a.repeats):
		return nil, nil
	case len(i.Notes) >= maxNotes:
		return refuse("incident %d already has %d notes", i.ID, maxNotes)
	}
	i.Notes = append(i.Notes, a.Note)
	return nil, c.annotate(i, incident.EventNoted, a.Stamp, a.Text)
}

func (a *AddNote) repeats(n incident.Note) bool {
	return n.By == a.By && n.Text == a.Text && n.At.Sub(a.At).Abs() <= retrySpan
}

func (c *change) annotate(i *incident.Incident, what incident.EventType, stamp incident.Stamp, text string) error {
	if err := c.save(tableIncidents.key(uint64(i.ID)), i); err != nil {
		return err
	}
	return c.appendEvent(incident.Event{
		Type: what, At: stamp.At, By: stamp.By, Incident: i.ID, Severity: i.Severity, Lines: i.Lines, Text: text,
	})
}

// AddSilence starts or schedules a silence, whose ID it ignores. Its result is
// the stored silence, as JSON. Sending the same one again changes nothing.
type AddSilence struct {
	Silence incident.Silence `json:"silence"`
}

// Kind implements Command.
func (*AddSilence) Kind() Kind { return 36 }

func (a *AddSilence) apply(c *change) ([]byte, error) {
	s := a.Silence
	switch {
	case !s.Until.After(s.From) || !s.Until.After(s.Created.At):
		return refuse("a silence must end in the future, and after it starts")
	case len(s.Reason)+len(s.Place.String()) > maxText:
		return refuse("a silence's place and reason must fit in %d bytes", maxText)
	}
	all, err := readSilences(c.tx)
	if err != nil {
		return nil, err
	}
	for _, other := range all {
		// Without the guard, only the stamps can tell a late attempt from setting a lifted silence again.
		if a.repeats(other) && (other.Lifted == nil || !c.guarded && !other.Lifted.At.Before(s.Created.At)) {
			return json.Marshal(other)
		}
	}
	if s.ID, err = c.count(keySilenceCount); err != nil {
		return nil, err
	}
	s.Lifted = nil
	if err := c.saveSilence(&s, incident.EventSilenced, s.Created); err != nil {
		return nil, err
	}
	return json.Marshal(s)
}

// repeats allows for a silence that starts when it is sent, but never cuts one short by over a twentieth.
func (a *AddSilence) repeats(other incident.Silence) bool {
	s := a.Silence
	leeway := min(retrySpan, s.Until.Sub(s.From)/20)
	return other.Created.By == s.Created.By && other.Place == s.Place && other.Reason == s.Reason &&
		s.From.Sub(other.From).Abs() <= leeway && s.Until.Sub(other.Until).Abs() <= leeway
}

// LiftSilence ends a silence early.
type LiftSilence struct {
	ID uint64 `json:"id"`
	incident.Stamp
}

// Kind implements Command.
func (*LiftSilence) Kind() Kind { return 37 }

func (l *LiftSilence) apply(c *change) ([]byte, error) {
	var s incident.Silence
	switch err := load(c.tx, tableSilences.key(l.ID), &s); {
	case err != nil:
		return nil, err
	case s.ID == 0:
		return refuse("there is no silence %d", l.ID)
	case s.Over(l.At):
		return nil, nil
	}
	s.Lifted = &l.Stamp
	return nil, c.saveSilence(&s, incident.EventUnsilenced, l.Stamp)
}

func (c *change) saveSilence(s *incident.Silence, what incident.EventType, stamp incident.Stamp) error {
	if err := c.save(tableSilences.key(s.ID), s); err != nil {
		return err
	}
	return c.appendEvent(incident.Event{Type: what, At: stamp.At, By: stamp.By, Silence: s.ID, Text: s.Reason})
}
