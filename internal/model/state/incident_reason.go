package state

import (
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Explain stores why an incident opened. The first reason stands.
type Explain struct {
	Incident incident.ID `json:"incident"`
	Reason   wire.Reason `json:"reason"`
}

// Kind implements Command.
func (*Explain) Kind() Kind { return 640 }

func (e *Explain) apply(c *change) ([]byte, error) {
	i, err := c.incident(e.Incident)
	if err != nil || i.Reason.Valid() {
		return nil, err
	}
	i.Reason = e.Reason
	return nil, c.save(tableIncidents.key(uint64(i.ID)), i)
}
