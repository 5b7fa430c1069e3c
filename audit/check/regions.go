package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/quorvet/quorvet/audit/record"
)

// mayBeDark reports whether a collector's region was lost while its report on a window was needed, or just before. sent has its reports, if they are known.
func (c *checker) mayBeDark(collector string, w *window, sent ...record.Report) bool {
	closed := c.Close(w.Number)
	needed := max(w.final, closed.Add(cutoff))
	if len(sent) == 1 && c.timeline.stood(record.Dark, closed, needed) && !c.missed[w.Number] && c.undisturbed(w, needed) && c.timeline.calm(closed, needed) { // Nobody had cause to ask for it again.
		needed = sent[0].Sent.Add(transit)
	}
	return slices.ContainsFunc(c.Faults, func(f record.Fault) bool {
		return f.Effect == record.Dark && f.Name == c.Vantages[collector].Region && f.Start <= needed && f.End >= closed.Add(-relinking)
	})
}

// cutOff reports whether a collector could reach no aggregator at some moment in which a window needed it.
func (c *checker) cutOff(collector string, w *window) bool {
	return c.cutOffUntil(collector, w, c.Close(w.Number))
}

// cutOffUntil is cutOff, for a collector that may still have had no link at some time.
func (c *checker) cutOffUntil(collector string, w *window, until record.Time) bool {
	return slices.ContainsFunc(c.Faults, func(f record.Fault) bool {
		return f.Start <= c.Close(w.Number).Add(cutoff) && f.End >= until.Add(-relinking) && f.Name == record.CutOff+collector
	})
}

// darkDuring reports whether a collector may have been cut off for all of an epoch.
func (c *checker) darkDuring(collector string, epoch uint64) bool {
	for _, w := range c.windows {
		if w.Epoch == epoch && !c.mayBeDark(collector, w) && !c.cutOff(collector, w) {
			return false
		}
	}
	return true
}

// mayBeAbsent reports whether the cluster need not have had a collector's report on a window, even if it was sent.
func (c *checker) mayBeAbsent(collector string, w *window, sent ...record.Report) bool {
	return c.mayBeBanned(collector, w) || c.mayBeDark(collector, w, sent...)
}

// straying is how long some of a port's lines may take to join the others: two steps of a move, with their warm-ups.
const straying = 15 * time.Minute

// checkRegions holds each window's placement to docs/placement.md. It reports each rule once.
func (c *checker) checkRegions(epochs map[uint64]*epoch) {
	splitSince, evacuated := map[record.Place]record.Time{}, map[string]bool{}
	for number := c.First; number <= c.Last && c.Vantages != nil; number++ {
		w, closed := c.windows[number], c.Close(number)
		if w == nil || epochs[w.Epoch] == nil {
			continue
		}
		e, places := epochs[w.Epoch], c.placesAt(epochs, closed)
		panelOf, split := map[record.Place]*panel{}, map[record.Place]record.Time{}
		evacuating := c.underWay(record.Evacuate, closed)
		if !evacuating {
			clear(evacuated)
		}
		for _, p := range e.panels {
			regions := map[string]bool{}
			for _, line := range p.lines {
				if place, known := places[line]; known {
					if other := panelOf[place]; other != nil && other != p {
						split[place] = cmp.Or(splitSince[place], closed)
					}
					regions[place.Region], panelOf[place] = true, p
				}
			}
			if evacuating && !slices.ContainsFunc(p.members, func(d *record.Duty) bool { return !c.mayBeBanned(d.Collector, w) }) {
				maps.Copy(evacuated, regions)
			}
			// An evacuated region gets the right members only step by step.
			if names := slices.Sorted(maps.Keys(regions)); !slices.ContainsFunc(names, func(region string) bool { return evacuated[region] }) {
				c.checkSeats(number, p, e.perLine, names)
			}
		}
		for place, since := range split {
			if from := closed.Add(-straying); w.Epoch == 1 || since < from && c.timeline.healthy(from, closed) {
				c.failOnce(WholePorts, number, "the lines of %v have been on two committees since %v", place, since)
			}
		}
		splitSince = split
	}
}

// checkSeats takes a committee whose lines are in some regions.
func (c *checker) checkSeats(window int64, p *panel, perLine int, regions []string) {
	if len(regions) > 1 {
		c.failOnce(Reached, window, "the committee of %s serves %v", p.lines[0], regions)
	}
	seats := map[string]int{}
	for _, member := range p.members {
		vantage := c.Vantages[member.Collector]
		if seats[vantage.Region]++; 2*seats[vantage.Region] > perLine {
			c.failOnce(Spread, window, "%s has most of the seats that test %s", vantage.Region, p.lines[0])
		}
		for _, region := range regions {
			if region != vantage.Region && !slices.Contains(vantage.Reaches, region) {
				c.failOnce(Reached, window, "%s tests lines of %s, which it does not reach", member.Collector, region)
			}
		}
	}
}

// underWay reports whether a change of many steps had begun, and was not known to be done.
func (c *checker) underWay(kind record.Kind, at record.Time) bool {
	return slices.ContainsFunc(c.Tasks, func(t record.Task) bool { return t.What == string(kind) && t.Began <= at && at <= t.Ended })
}
