package window

import (
	"slices"
	"sync"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/pooled"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// rankedSet is a window's outcome. Its lists ascend by line id.
type rankedSet struct {
	// Packed encodes the alerts, of which there are so many.
	Packed []byte
	Alerts int
	// Blind lines have too few verdicts to rule out a clear fault, and Undecided ones could be made alerts by absent reports. A line can be both.
	Blind, Undecided []uint32
	Degraded         int
	Annex            wire.Annex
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
	for i := range t.committees { // A quarantine may have taken a view away.
		t.post(i)
	}
	counts := &t.board.counts
	least, alerts := t.activeEpoch.Merger.Threshold(counts)
	set := &rankedSet{Alerts: alerts}
	var alerted lineset.Bitmap
	if alerts < gradedFrom {
		set.Packed, alerted = t.exactSet(least, alerts)
	} else {
		set.Packed, alerted = t.gradedSet(least, t.grades(counts, least, alerts))
	}
	for least > 0 && counts[least-1] == 0 { // That lets in no other line, and makes it plain of more views that all theirs alert.
		least--
	}
	t.nameTheRest(set, alerting{alerted, least})
	set.Annex.Off = t.offLines()
	set.Annex.Places = pooled.Rank(t.activeEpoch.Inventory, t.activeEpoch.Merger, t.board.places)
	return set
}

// exactSet encodes the candidates from a level on, of which there are so many. It also returns their lines.
func (t *tally) exactSet(least fdr.LogE, count int) (packed []byte, alerted lineset.Bitmap) {
	alerts, strength := make([]wire.Alert, 0, count), strengths()
	alerted = lineset.NewBitmap(t.activeEpoch.Inventory.Len())
	for i, v := range t.board.posted {
		if v == nil {
			continue
		}
		l, lines := t.list(i, &v.candidates), t.activeEpoch.Committees[i].Lines
		for j, position := range l.positions {
			if level := l.levels[j]; level >= least {
				alerts = append(alerts, wire.Alert{Line: lines[position], E: strength[level]})
				alerted.Add(lines[position])
			}
		}
	}
	places, values := alerted.Positions(), make([]byte, count)
	for _, alert := range alerts {
		values[places.Of(alert.Line)] = byte(alert.E)
	}
	return append(alerted.AppendPacked(nil), values...), alerted // This is what wire.AppendAlerts would write.
}

// offLines returns the lines that the best views call off, ascending.
func (t *tally) offLines() []uint32 {
	var off lineset.Bitmap
	for i := range t.committees {
		v := t.committees[i].view
		if v == nil || len(v.off) == 0 {
			continue
		}
		if off == nil {
			off = lineset.NewBitmap(t.activeEpoch.Inventory.Len())
		}
		for _, position := range v.off {
			off.Add(t.activeEpoch.Committees[i].Lines[position])
		}
	}
	return off.IDs()
}

// ascending returns alerts of lines below a limit by line, each once. A storm's would take too long to sort by comparing them.
func ascending(alerts []wire.Alert, limit int) []wire.Alert {
	if len(alerts) == 0 {
		return nil
	}
	lines := linesOf(alerts, limit)
	sorted, places := make([]wire.Alert, len(alerts)), lines.Positions()
	last := 0
	for _, alert := range alerts {
		place := places.Of(alert.Line)
		sorted[place], last = alert, max(last, place)
	}
	return sorted[:last+1]
}

// alerting is the lines of a set that is being made, and the level from which its views' candidates are among them.
type alerting struct {
	lineset.Bitmap
	least fdr.LogE
}

// hasAll reports whether it is plain from a view that each of its committee's lines alerts.
func (a alerting) hasAll(v *view, lines []uint32) bool {
	return v.candidates.len() == len(lines) && v.candidates.allReach(a.least)
}

// noneAlerting is that of no set.
var noneAlerting = alerting{least: fdr.LogEs}

type weakDoubt struct {
	line    uint32
	highest fdr.LogE
	// degraded says that its committee lacks a third of its reports.
	degraded bool
}

// heldUp reports whether a committee lacks reports that liars alone cannot have kept back.
func (c *committee) heldUp() bool { return c.merged == 0 || c.away&c.counted&^c.merged != 0 }

// weakDoubts returns the lines that reports which are held up could make weak alerts. They may
// be of any committee, since each alert that is added lowers the threshold for the rest.
func (t *tally) weakDoubts(alerts int, alerted alerting) (doubts []weakDoubt) {
	if !slices.ContainsFunc(t.committees, func(c committee) bool { return c.counted != 0 && c.heldUp() }) {
		return nil
	}
	var highest fdr.Histogram
	var unknown int
	var strongestGain fdr.LogE
	for i := range t.committees {
		c, lines := &t.committees[i], t.activeEpoch.Committees[i].Lines
		if c.view == nil {
			unknown += len(lines) * min(1, count(c.counted))
			continue
		}
		var weak []evidence
		if c.heldUp() {
			weak = t.evidence(i, c.view, alerted)
		} else {
			weak = t.candidatesUnder(i, c.view, alerted.least)
		}
		for _, e := range weak {
			if c.heldUp() {
				strongestGain = max(strongestGain, e.highest)
			}
			doubts = append(doubts, weakDoubt{lines[e.position], e.highest, c.view.degraded+len(c.view.off) == len(lines)})
			highest[e.highest]++
		}
	}
	reach := t.activeEpoch.Merger.Reach(&highest, alerts+unknown)
	if unknown == 0 && strongestGain < reach {
		return nil
	}
	return slices.DeleteFunc(doubts, func(d weakDoubt) bool { return d.highest < reach })
}

// nameTheRest lists the lines that do not alert, and must not pass for healthy. Each of them counts as degraded, once.
func (t *tally) nameTheRest(set *rankedSet, alerted alerting) {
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
		if alerted.hasAll(c.view, lines) {
			continue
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
	for _, d := range t.weakDoubts(set.Alerts, alerted) {
		if !d.degraded && !blind.Has(d.line) && !undecided.Has(d.line) {
			set.Degraded++
		}
		undecided.Add(d.line)
	}
	set.Blind, set.Undecided = blind.IDs(), undecided.IDs()
}
