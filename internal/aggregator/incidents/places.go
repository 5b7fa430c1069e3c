package incidents

import (
	"context"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// placeReason asks why the port of a line alerted as a whole in a window. For a wider incident it asks about the node too.
func (r *Runner) placeReason(ctx context.Context, i incident.Incident, window int64, line uint32) wire.Reason {
	if r.WhyPlace == nil || i.Scope.Level == incident.LevelLine {
		return wire.Reason{}
	}
	reason := r.WhyPlace(ctx, window, line, topology.Port)
	if !reason.Valid() && i.Scope.Level != incident.LevelPort {
		reason = r.WhyPlace(ctx, window, line, topology.Node)
	}
	return reason
}

// ticketReason returns what has changed in a degraded place, once its ticket is committed. The ticket says little without that,
// so it asks again in some later windows, for as long as the ticket has lines.
func (r *Runner) ticketReason(ctx context.Context, i incident.Incident) wire.Reason {
	for range attempts {
		head := r.Store.Head()
		lines, _, err := r.Store.IncidentLines(i.ID)
		if err != nil || len(lines) == 0 {
			break
		}
		ids := lines.IDs()
		for n := range firstLines { // A wide place has several committees, and not all need see its trouble.
			if reason := r.placeReason(ctx, i, head.Last, ids[(2*n+1)*len(ids)/(2*firstLines)]); reason.Valid() {
				return reason
			}
		}
		if clock.Sleep(ctx, head.Schedule.Window) != nil {
			break
		}
	}
	return wire.Reason{}
}
