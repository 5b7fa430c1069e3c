package incidents

import (
	"context"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// placeReason asks why the port of a line alerted as a whole in a window. For a wider incident it asks about the node too.
func (r *Runner) placeReason(ctx context.Context, level incident.Level, window int64, line uint32) wire.Reason {
	if r.WhyPlace == nil || level == incident.LevelLine {
		return wire.Reason{}
	}
	reason := r.WhyPlace(ctx, window, line, topology.Port)
	if !reason.Valid() && level != incident.LevelPort {
		reason = r.WhyPlace(ctx, window, line, topology.Node)
	}
	return reason
}

// ticketReason returns what has changed in a degraded place, once its ticket is committed, and whether that still has lines.
func (r *Runner) ticketReason(ctx context.Context, o *opening) (_ wire.Reason, hasLines bool) {
	lines, _, err := r.Store.IncidentLines(o.id)
	if err != nil || len(lines) == 0 {
		return wire.Reason{}, false
	}
	ids, last := lines.IDs(), r.Store.Head().Last
	for n := range firstLines { // A wide place has several committees, and not all need see its trouble.
		if reason := r.placeReason(ctx, o.level, last, ids[(2*n+1)*len(ids)/(2*firstLines)]); reason.Valid() {
			return reason, true
		}
	}
	return wire.Reason{}, true
}
