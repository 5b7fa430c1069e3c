package state

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/wire"
)

var incidentCommands = []func() Command{
	func() Command { return new(Track) },
	func() Command { return new(StorePart) },
	func() Command { return new(ApplyPart) },
	func() Command { return new(KeepEvidence) },
	func() Command { return new(Explain) },
	func() Command { return new(Mute) },
	func() Command { return new(Acknowledge) },
	func() Command { return new(AddNote) },
	func() Command { return new(AddSilence) },
	func() Command { return new(LiftSilence) },
}

// LineEvidence is what a line's collectors said in the window that opened an incident.
type LineEvidence struct {
	Line        uint32           `json:"line"`
	Testimonies []wire.Testimony `json:"testimonies"`
	Reason      wire.Reason      `json:"reason,omitzero"`
}

// KeepEvidence stores an incident's opening evidence, once until it relapses. An incident that has no reason gets the first in it.
type KeepEvidence struct {
	Incident incident.ID    `json:"incident"`
	Lines    []LineEvidence `json:"lines"`
	// Window, if set, is that of the evidence. It is dropped if the incident has relapsed since.
	Window int64 `json:"window,omitempty"`
}

// Kind implements Command.
func (*KeepEvidence) Kind() Kind { return 33 }

func (k *KeepEvidence) apply(c *change) ([]byte, error) {
	if i, err := c.incident(k.Incident); err != nil || outdated(i, k.Window) {
		return nil, err
	}
	key := tableEvidence.key(uint64(k.Incident))
	if kept, err := c.tx.Get(key); err != nil || kept != nil {
		return nil, err
	}
	if at := slices.IndexFunc(k.Lines, func(l LineEvidence) bool { return l.Reason.Valid() }); at >= 0 {
		if _, err := (&Explain{Incident: k.Incident, Reason: k.Lines[at].Reason}).apply(c); err != nil {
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
	i.Acknowledged, i.Unseen = &a.Stamp, 0
	return nil, c.annotate(i, incident.EventAcknowledged, a.Stamp, "")
}

func (c *change) annotate(i *incident.Incident, what incident.EventType, stamp incident.Stamp, text string) error {
	if err := c.saveIncident(i); err != nil {
		return err
	}
	return c.appendEvent(incident.Event{
		Type: what, At: stamp.At, By: stamp.By, Incident: i.ID, Severity: i.Severity, Lines: i.Lines, Text: text,
	})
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
	c.silences.put(*s)
	return c.appendEvent(incident.Event{Type: what, At: stamp.At, By: stamp.By, Silence: s.ID, Text: s.Reason})
}
