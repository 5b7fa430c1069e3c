package window

import (
	"sync"

	"github.com/quorvet/quorvet/internal/evidence"
	"github.com/quorvet/quorvet/internal/lineset"
	"github.com/quorvet/quorvet/internal/wire"
)

// rankedSet is a window's outcome. Its lists ascend by line id.
type rankedSet struct {
	// Packed encodes the alerts, of which there are so many.
	Packed []byte
	Alerts int
	// Blind lines have too few verdicts, and Undecided ones could be made clear faults by absent reports. A line can be both.
	Blind, Undecided []uint32
	Degraded         int
	// Reports is how many reports it rests on.
	Reports int
}

// strengths has the e-value that readers get for each level.
var strengths = sync.OnceValue(func() (table *[evidence.Levels]wire.Strength) {
	table = new([evidence.Levels]wire.Strength)
	for level := range table {
		table[level] = wire.StrengthOf(evidence.Level(level).E().Float())
	}
	return table
})

// rank takes the global step over the best views.
func (t *tally) rank(faulty func(line uint32) bool) *rankedSet {
	var counts evidence.Histogram
	for i := range t.committees {
		if v := t.committees[i].view; v != nil {
			for j := range v.candidates {
				counts[v.level(j)]++
			}
		}
	}
	least, _ := t.term.Merger.Threshold(&counts)
	alerted := lineset.NewBitmap(t.term.Inventory.Len())
	t.eachAlert(least, func(line uint32, _ evidence.Level) { alerted.Add(line) })
	places, strength := alerted.Positions(), strengths()
	values := make([]byte, places.Len())
	t.eachAlert(least, func(line uint32, level evidence.Level) { values[places.Of(line)] = byte(strength[level]) })
	set := &rankedSet{Alerts: len(values), Packed: wire.PackAlerts(make([]byte, 0, 4096+len(values)*9/8), alerted.IDs(), values)}
	t.nameTheRest(set, alerted, faulty)
	return set
}

func (t *tally) eachAlert(least evidence.Level, visit func(line uint32, level evidence.Level)) {
	for i := range t.committees {
		if v := t.committees[i].view; v != nil {
			lines := t.term.Committees[i].Lines
			for j, position := range v.candidates {
				if level := v.level(j); level >= least {
					visit(lines[position], level)
				}
			}
		}
	}
}

// nameTheRest lists the lines that do not alert, and must not pass for healthy.
func (t *tally) nameTheRest(set *rankedSet, alerted lineset.Bitmap, faulty func(line uint32) bool) {
	blind, undecided := lineset.NewBitmap(t.term.Inventory.Len()), lineset.NewBitmap(t.term.Inventory.Len())
	for i := range t.committees {
		c, lines := &t.committees[i], t.term.Committees[i].Lines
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
		// Liars could otherwise end a fault that few members can still judge.
		for _, position := range c.view.contested {
			if line := lines[position]; !alerted.Has(line) && !undecided.Has(line) && faulty(line) {
				blind.Add(line)
			}
		}
	}
	set.Blind, set.Undecided = blind.IDs(), undecided.IDs()
	set.Degraded = max(set.Degraded, len(set.Blind)+len(lineset.Without(set.Undecided, set.Blind)))
}
