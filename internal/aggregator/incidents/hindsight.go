package incidents

import (
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// aroundOutage visits the windows of the outage that ended with one, and those next to it, in order.
// It visits none for a long outage, which ends acknowledgements whatever they show.
func (p *pass) aroundOutage(last int64, visit func(incident.Hindsight)) error {
	first := last + 1
	err := p.Store.Summaries(last+1-incident.LongOutage, last+1, true, func(summary wire.Summary) bool {
		if summary.Status != wire.Published {
			first = summary.Window
		}
		return first == summary.Window
	})
	if err != nil || p.outage >= first {
		return err
	}
	for window := max(first-incident.HindsightMargin, p.Store.Head().Oldest); window <= last+incident.HindsightMargin; window++ {
		record, err := p.Store.Record(window)
		if err != nil {
			return err
		}
		h := incident.Hindsight{Record: record}
		if incident.Missed(record.Summary) {
			late, err := p.Store.LateAlerts(window)
			if err != nil {
				return err
			}
			h.Late, h.Complete = late.Alerts, late.Complete
		}
		visit(h)
	}
	return nil
}
