package incidents

import (
	"context"
	"slices"

	"github.com/quorvet/quorvet/internal/model/incident"
)

// An opening is what errands need of an incident that has opened or relapsed. The whole is ten times as large.
type opening struct {
	id       incident.ID
	kind     incident.Kind
	level    incident.Level
	window   int64 // of its sample
	sample   []incident.Line
	lane     lane
	relapsed bool
	// unexplained says that its reason is still to be looked for.
	unexplained bool
}

func openingOf(i *incident.Incident, explained bool) *opening {
	o := &opening{id: i.ID, kind: i.Kind, level: i.Scope.Level, window: i.Sampled(), sample: i.Sample, lane: forTickets, relapsed: i.Sampled() != i.Window}
	o.unexplained = !explained && (i.Kind == incident.Fault || i.Kind == incident.Degraded)
	if i.Severity == incident.Critical {
		o.lane = forPages
	}
	return o
}

// openings returns those of some changes, pages first.
func openings(changes []incident.Change) (opened []*opening) {
	for n := range changes {
		change := &changes[n]
		if slices.Contains(change.Events, incident.EventOpened) || slices.Contains(change.Events, incident.EventRelapsed) {
			opened = append(opened, openingOf(&change.Incident, change.Reason.Valid()))
		}
	}
	slices.SortStableFunc(opened, func(a, b *opening) int { return int(a.lane - b.lane) })
	return opened
}

// followUp looks for what some committed openings lack. The errand that is added last runs first, so all reasons come before any evidence.
func (p *pass) followUp(ctx context.Context, opened []*opening) {
	for _, o := range slices.Backward(opened) {
		if len(o.sample) > 0 {
			p.errands.add(ctx, o.lane, p.keepingEvidence(o))
		}
	}
	for _, o := range slices.Backward(opened) {
		if o.unexplained {
			p.errands.add(ctx, o.lane, p.explaining(o))
		}
	}
}
