package admin

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/internal/evidence"
	"github.com/quorvet/quorvet/internal/placement"
	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/wire"
)

const (
	// inquiriesEach bounds the alerts of one committee that are looked into, the weakest first.
	inquiriesEach = 8
	// inquiriesAtOnce bounds the questions that are out at a time.
	inquiriesAtOnce = 16
)

// backers returns [placement.Situation.Backers] for a window of the current epoch.
func (o *Office) backers(ctx context.Context, term *state.Term, record *wire.Record) (map[uint32]uint64, error) {
	lines := precarious(term, record.Alerts)
	testimonies := make([][]wire.Testimony, len(lines))
	var group errgroup.Group
	group.SetLimit(inquiriesAtOnce)
	for i, line := range lines {
		group.Go(func() (err error) {
			testimonies[i], err = o.cluster.Evidence(ctx, record.Window, line)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	masks := map[uint32]uint64{}
	for i, said := range testimonies {
		if seats, strong := outliers(said); strong >= term.Merger.Need() {
			masks[lines[i]] = seats
		}
	}
	return masks, nil
}

// precarious returns the alerts that may be clear faults with too few backers to
// spare a step's seats. Each backer from the bare majority up adds the least
// e-value of a clear fault, so the strength of an alert rules out most.
func precarious(term *state.Term, alerts []wire.Alert) (lines []uint32) {
	unit := term.Merger.Clear().Float()
	least, most := wire.StrengthOf(unit), wire.StrengthOf(unit*(0.5+float64(placement.SeatsPerStep(term.Rule.PerLine))))
	alerts = slices.DeleteFunc(slices.Clone(alerts), func(a wire.Alert) bool { return a.E < least || a.E > most })
	slices.SortStableFunc(alerts, func(a, b wire.Alert) int { return cmp.Compare(a.E, b.E) })
	taken := map[int]int{} // by committee
	for _, alert := range alerts {
		if c, _, ok := term.Position(alert.Line); ok && taken[c] < inquiriesEach {
			taken[c]++
			lines = append(lines, alert.Line)
		}
	}
	return lines
}

// outliers masks the seats that report a line, and counts those that call it a clear fault.
func outliers(testimonies []wire.Testimony) (seats uint64, strong int) {
	for seat, said := range testimonies {
		if said.Verdict != wire.Outlier {
			continue
		}
		if seats |= 1 << seat; said.P >= evidence.Strong {
			strong++
		}
	}
	return seats, strong
}
