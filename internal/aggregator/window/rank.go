package window

import (
	"slices"
	"sync"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// rankedSet is a window's outcome. Its lists ascend by line id.
type rankedSet struct {
	// Packed encodes the alerts, of which there are so many.
	Packed []byte
	Alerts int
	// Blind lines have too few verdicts to rule out a clear fault, and Undecided ones could be made clear faults by absent reports. A line can be both.
	Blind, Undecided []uint32
	Degraded         int
	// Reports is how many reports it rests on.
	Reports int
}

// strengths has the e-value that readers get for each level.
var strengths = sync.OnceValue(func() (table *[fdr.LogEs]wire.Strength) {
	table = new([fdr.LogEs]wire.Strength)
	for level := range table {
		table[level] = wire.StrengthOf(fdr.LogE(level).E().Float())
	}
	return table
})

// rank takes the global step over the best views.
func (t *tally) rank() *rankedSet {
	var counts fdr.Histogram
	for i := range t.committees {
		if v := t.committees[i].view; v != nil {
			for j := range len(v.levels) / 2 {
				counts[v.level(j)]++
			}
		}
	}
	least, alerts := t.activeEpoch.Merger.Threshold(&counts)
	alerted, strength := lineset.NewBitmap(t.activeEpoch.Inventory.Len()), strengths()
	t.eachView(func(v *view, lines, candidates []uint32) {
		for j, position := range candidates {
			if v.level(j) >= least {
				alerted.Add(lines[position])
			}
		}
	})
	// This is what wire.AppendAlerts would write.
	packed, places := alerted.AppendPacked(nil), alerted.Positions()
	packed = append(make([]byte, 0, len(packed)+alerts+4096), packed...)
	values := packed[len(packed):][:alerts]
	t.eachView(func(v *view, lines, candidates []uint32) {
		for j, position := range candidates {
			if level := v.level(j); level >= least {
				values[places.Of(lines[position])] = byte(strength[level])
			}
		}
	})
	set := &rankedSet{Alerts: alerts, Packed: packed[:len(packed)+alerts]}
	t.nameTheRest(set, alerted)
	return set
}

// candidate is a line that could alert, and is no clear fault.
type candidate struct {
	line  uint32
	level fdr.LogE
}

// rankLate takes the global step for a window that had no set, and returns the alerts that are not among the committed ones.
// The clear faults count as just clear, and each line counts once.
func (t *tally) rankLate(committed []wire.Alert) []wire.Alert {
	var counts fdr.Histogram
	alerted, clear := lineset.NewBitmap(t.activeEpoch.Inventory.Len()), t.activeEpoch.Merger.Clear().LogE()
	for _, list := range [][]wire.Alert{committed, t.late} {
		for _, alert := range list {
			if !alerted.Has(alert.Line) {
				alerted.Add(alert.Line)
				counts[clear]++
			}
		}
	}
	weak := func(yield func(candidate) bool) {
		for i := range t.committees {
			for _, c := range t.committees[i].weak {
				if !alerted.Has(c.line) && !yield(c) {
					return
				}
			}
		}
	}
	for c := range weak {
		counts[c.level]++
	}
	least, _ := t.activeEpoch.Merger.Threshold(&counts)
	alerts := slices.Clone(t.late)
	for c := range weak {
		if c.level >= least {
			alerts = append(alerts, wire.Alert{Line: c.line, E: strengths()[c.level]})
		}
	}
	return ascending(alerts, t.activeEpoch.Inventory.Len())
}

// ascending returns alerts of lines below a limit by line, each once. A storm's would take too long to sort by comparing them.
func ascending(alerts []wire.Alert, limit int) []wire.Alert {
	if len(alerts) == 0 {
		return nil
	}
	lines := lineset.NewBitmap(limit)
	for _, alert := range alerts {
		lines.Add(alert.Line)
	}
	sorted, places := make([]wire.Alert, len(alerts)), lines.Positions()
	last := 0
	for _, alert := range alerts {
		place := places.Of(alert.Line)
		sorted[place], last = alert, max(last, place)
	}
	return sorted[:last+1]
}

// eachView visits the best views, with their committees' lines and their candidates' positions.
func (t *tally) eachView(visit func(v *view, lines, candidates []uint32)) {
	for i := range t.committees {
		if v := t.committees[i].view; v != nil {
			visit(v, t.activeEpoch.Committees[i].Lines, t.candidates(i, v))
		}
	}
}

// candidates returns the positions of a view's, which hold until the next call. A storm's would take much memory.
func (t *tally) candidates(committee int, v *view) []uint32 {
	t.scratch, _, _ = lineset.DecodePacked(t.scratch, v.candidates, len(t.activeEpoch.Committees[committee].Lines)) // unpack has checked them.
	return t.scratch
}

// nameTheRest lists the lines that do not alert, and must not pass for healthy. Each of them counts as degraded, once.
func (t *tally) nameTheRest(set *rankedSet, alerted lineset.Bitmap) {
	blind, undecided := lineset.NewBitmap(t.activeEpoch.Inventory.Len()), lineset.NewBitmap(t.activeEpoch.Inventory.Len())
	for i := range t.committees {
		c, lines := &t.committees[i], t.activeEpoch.Committees[i].Lines
		if c.view == nil {
			blind.Add(lines...)
			if set.Degraded += len(lines); c.counted != 0 {
				undecided.Add(lines...)
			}
			continue
		}
		set.Degraded, set.Reports = set.Degraded+c.view.degraded, set.Reports+count(c.view.seats)
		for _, position := range c.view.blind {
			blind.Add(lines[position])
		}
		for _, position := range c.view.undecided {
			if line := lines[position]; !alerted.Has(line) {
				undecided.Add(line)
			}
		}
		for _, position := range c.view.contested {
			if line := lines[position]; !alerted.Has(line) && !undecided.Has(line) {
				blind.Add(line)
			}
		}
		for _, position := range c.view.barely {
			if !alerted.Has(lines[position]) {
				set.Degraded++
			}
		}
	}
	set.Blind, set.Undecided = blind.IDs(), undecided.IDs()
}
