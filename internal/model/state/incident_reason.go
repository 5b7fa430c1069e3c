package state

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// Explain stores why an incident opened. The first reason stands until it relapses.
type Explain struct {
	Incident incident.ID `json:"incident"`
	Reason   wire.Reason `json:"reason"`
	// Window, if set, is that of the reason. It is dropped if the incident has relapsed since.
	Window int64 `json:"window,omitempty"`
}

// Kind implements Command.
func (*Explain) Kind() Kind { return 640 }

func outdated(i *incident.Incident, window int64) bool { return window != 0 && window != i.Sampled() }

func (e *Explain) apply(c *change) ([]byte, error) {
	i, err := c.incident(e.Incident)
	if err != nil || i.Reason.Valid() || outdated(i, e.Window) {
		return nil, err
	}
	i.Reason = e.Reason
	return nil, c.saveIncident(i)
}

// forgetCause makes room for the reason and the evidence of a relapse. The evidence of an opening is still kept, by its window.
func (c *change) forgetCause(i *incident.Incident) error {
	key := tableEvidence.key(uint64(i.ID))
	kept, err := c.tx.Get(key)
	if kept != nil && i.Sampled() == i.Window {
		c.tx.Set(tableFormer.key(uint64(i.ID), uint64(i.Window)), slices.Clone(kept))
	}
	c.tx.Delete(key)
	i.Reason = wire.Reason{}
	return err
}

// KeptEvidence returns what an incident has kept of a window, or nil.
func (s *Store) KeptEvidence(i *incident.Incident, window int64) ([]LineEvidence, error) {
	if window == i.Sampled() {
		return s.OpeningEvidence(i.ID)
	}
	return view(s, func(r raftlog.Reader) (lines []LineEvidence, err error) {
		err = load(r, tableFormer.key(uint64(i.ID), uint64(window)), &lines)
		return lines, err
	})
}
