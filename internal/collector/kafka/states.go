package kafka

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/stream"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// These bound the old states that wait in one partition: their series, and the values of each.
const mostStates, mostValues = 1 << 16, 4

// A streamName is that of a series within its line.
type streamName struct {
	metric string
	labels stream.Labels
}

type seriesName struct {
	line string
	streamName
}

// oldStates holds samples of states that are sent only on change, until all later records have been read.
// Given to the test one by one, they would page for faults that are over. It has each series' last sample of each value, newest first.
// Samples so old that their acceptance may be forgotten count apart, since they show how long a link has been down.
// It also has the first of all, which shows whether two series of a line ran side by side.
type oldStates map[seriesName][]feed.Sample

// add reports whether there was room for a sample, and how many others it has displaced.
func (o oldStates) add(s feed.Sample, now time.Time) (added bool, displaced int) {
	name := seriesName{s.Line, streamName{s.Metric, s.Labels}}
	before := o[name]
	if before == nil && len(o) >= mostStates {
		return false, 0
	}
	all := slices.Insert(before, 0, s)
	slices.SortStableFunc(all, func(a, b feed.Sample) int { return b.Time.Compare(a.Time) })
	kept, first := all[:0], all[len(all)-1]
	ancient := func(one feed.Sample) bool { return now.Sub(one.Time) > wire.AcceptanceLife }
	for _, one := range all {
		alike := func(k feed.Sample) bool {
			return cmp.Compare(k.Value, one.Value) == 0 && k.Word == one.Word && ancient(k) == ancient(one)
		}
		if len(kept) < mostValues && !slices.ContainsFunc(kept, alike) {
			kept = append(kept, one)
		}
	}
	if first.Time.Before(kept[len(kept)-1].Time) {
		kept = append(kept, first)
	}
	o[name] = kept
	return true, len(all) - len(kept)
}

func (o oldStates) drop(lines map[string]bool) {
	maps.DeleteFunc(o, func(name seriesName, _ []feed.Sample) bool { return lines[name.line] })
}

// deliver gives the host the states of the lines for which a function holds. The earlier values only show whether a link has ever worked.
func (o oldStates) deliver(host Host, p *partition, due func(line string) bool) {
	for name, samples := range o {
		if due(name.line) {
			for i := range samples[1:] {
				samples[1+i].Freshness = stream.ReadBack
			}
			if here := p.Lines[name.line]; here != nil {
				t := here.tailOf(name.streamName)
				if here.overtook(&samples[0]) {
					samples[0].Freshness = stream.ReadBack
				}
				samples = here.appendIfGarbled(here.appendIfBackdated(samples, t), t)
			}
			host.Take(samples, false, new(feed.Receipt))
			delete(o, name)
		}
	}
}

// deliverStates passes on the waiting states of lines that have caught up. It reports whether nothing is left to do. The caller holds the lock.
func (c *Consumer) deliverStates(p *partition, duty *Duty) (done bool) {
	if p.hasBacklog() {
		return false
	}
	if p.lateBy(duty, c.host.Now()) == 0 && p.at.ReadAt.After(p.foundAt) {
		p.waiting.deliver(c.host, p, func(line string) bool {
			h := c.hearingOf(line)
			return p.lineBehind(h, duty) == 0 && !h.awaitsTime(duty)
		})
	}
	return len(p.waiting) == 0
}

// knownStates has the host's answers to OnChange, which are slow to get.
type knownStates struct {
	// edition grows whenever the answers may have changed, and is never 0 once there are any.
	edition    uint32
	generation int32
	metrics    int
	answers    map[streamName]bool
}

// follow forgets the answers that were given under another duty.
func (k *knownStates) follow(duty *Duty) {
	if k.answers == nil || k.generation != duty.Generation || k.metrics != len(duty.OnChange) {
		*k = knownStates{k.edition + 1, duty.Generation, len(duty.OnChange), map[streamName]bool{}}
	}
}

// isState reports whether a series gives a state that may be sent only on change. Its row may be nil. The caller holds the lock.
func (c *Consumer) isState(s *feed.Series, row *streamRow) bool {
	k := &c.knownStates
	if row != nil && row.askedIn == k.edition {
		return row.isState
	}
	name := streamName{s.Metric, s.Labels}
	answer, known := k.answers[name]
	if !known {
		if len(k.answers) >= mostStates {
			clear(k.answers)
		}
		answer = c.host.OnChange(s)
		k.answers[name] = answer
	}
	if row != nil {
		row.isState, row.askedIn = answer, k.edition
	}
	return answer
}
