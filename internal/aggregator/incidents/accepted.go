package incidents

import (
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
)

// acceptedBy returns the acceptances that are recent in a window. An older one's dead lines have long since turned blind.
func (p *pass) acceptedBy(window int64) (accepted []incident.Cohort) {
	for _, a := range p.Store.Head().Accepted {
		if given := p.schedule.At(time.UnixMilli(a.AtMS)); given <= window && window-given < incident.Reopen {
			accepted = append(accepted, incident.Cohort{Onset: given, Lines: lineset.SetOf(a.Lines...)})
		}
	}
	return accepted
}
