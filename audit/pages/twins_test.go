package pages

import (
	"slices"
)

// These rules compare a story with its twin, which lacks one kind of act.
const (
	failoverDiffers rule = "failover-differs"
	holdDiffers     rule = "hold-differs"
	ruleRemoves     rule = "rule-removes"
	silenceAdds     rule = "silence-adds"
	delayRemoves    rule = "delay-removes"
	delayAdds       rule = "delay-adds"
)

// A run is a script, and the pages that it raised.
type run struct {
	script
	seen [][]page
}

// A ring is a page as it begins.
type ring struct {
	page
	window int
}

func (r run) rings() (rings []ring) {
	for window, pages := range r.seen {
		for _, p := range pages {
			if p.rings && p.kind != outagePage {
				rings = append(rings, ring{p, window})
			}
		}
	}
	return rings
}

// A twin is one comparison.
type twin struct {
	without []verb
	compare func(with, without run) *failure
}

var twins = []twin{
	{[]verb{failover}, ringsAlike(failoverDiffers)},
	{[]verb{hold}, ringsAlike(holdDiffers)},
	{[]verb{hospitals, schools, splitters}, keepsPlacesPages},
	{[]verb{silence, spare, lift}, addsNoPage},
	{[]verb{outage, late, lag}, onlyDelays},
}

// ringsAlike demands the same pages, at about the same times.
func ringsAlike(broken rule) func(with, without run) *failure {
	return func(with, without run) *failure {
		others := without.rings()
		for _, r := range with.rings() {
			at := slices.IndexFunc(others, func(o ring) bool {
				return o.kind == r.kind && o.place == r.place && o.rule == r.rule && max(o.window-r.window, r.window-o.window) <= slack
			})
			if at < 0 {
				return failed(broken, r.window, "%v is added", r.page)
			}
			others = slices.Delete(others, at, at+1)
		}
		if len(others) > 0 {
			return failed(broken, others[0].window, "%v is missing", others[0].page)
		}
		return nil
	}
}

// has reports whether some page of two windows, or of one between, suits.
func (r run) has(from, through int, suits func(page) bool) bool {
	return slices.ContainsFunc(r.seen[max(from, 0):min(through+1, len(r.seen))], func(pages []page) bool { return slices.ContainsFunc(pages, suits) })
}

// keepsPlacesPages demands that a place rings whenever it would without the rules, unless all its new lines are in rules' pages.
func keepsPlacesPages(with, without run) *failure {
	for _, r := range without.rings() {
		news := those(r.lines, func(line int) bool {
			ofPlace := func(p page) bool { return slices.Contains(p.lines, line) }
			ofRule := func(p page) bool { return p.rule != "" && ofPlace(p) }
			return !without.has(r.window-1, r.window-1, ofPlace) && !with.has(r.window, r.window+afterSilence, ofRule)
		})
		// A page that is firing already wakes the same person.
		fires := with.has(r.window, r.window+slack, func(p page) bool { return p.alert != "" && p.rule == "" && overlap(news, p.lines) })
		if len(news) == 0 && without.needsBlindLines(r) { // Blind lines have made up its ten, and no rule's page tells of those.
			news = r.lines
			fires = with.has(r.window, r.window+slack, func(p page) bool { return p.alert != "" && p.rule == "" && p.place.holds(homeOf(r.lines[0])) })
		}
		if len(news) > 0 && !fires && !with.rangEarlier(news, r.window) {
			return failed(ruleRemoves, r.window, "%v is missing. The pages are %v", r.page, with.seen[r.window])
		}
	}
	return nil
}

func (r run) needsBlindLines(at ring) bool {
	isBlind := func(s sight) bool { return s.condition == blind && at.place.holds(s.at) }
	return len(at.lines) > 0 && len(at.lines) < pageLines && slices.ContainsFunc(r.moments[at.window].lines, isBlind)
}

// rangEarlier reports whether a place's page has rung for one of some lines, since that was last well.
func (r run) rangEarlier(lines []int, window int) bool {
	for _, earlier := range those(r.rings(), func(e ring) bool { return e.rule == "" && e.window < window }) {
		for _, line := range those(lines, func(line int) bool { return slices.Contains(earlier.lines, line) }) {
			if !slices.ContainsFunc(r.moments[earlier.window:window], func(m moment) bool { return r.sightIn(m, line).condition == well }) {
				return true
			}
		}
	}
	return false
}

func (s script) sightIn(m moment, line int) sight {
	n, _ := slices.BinarySearch(s.cast, line)
	return m.lines[n]
}

// unmatched returns a ring of one run whose lines are in no page of another, within so many windows before it or after.
func unmatched(of, in run, before, after int, counts func(ring) bool) (_ ring, found bool) {
	for _, r := range those(of.rings(), counts) {
		// The faulty lines and the blind ones of a place may make up one page, of either kind.
		sibling := func(p page) bool {
			return p.kind == blindPage && r.rule == "" && len(r.lines) > 0 && p.place.holds(homeOf(r.lines[0]))
		}
		if !in.has(r.window-before, r.window+after, func(p page) bool { return overlap(r.lines, p.lines) || sibling(p) }) {
			return r, true
		}
	}
	return ring{}, false
}

// addsNoPage demands that lines which page beside silences would have without. Those that outlast one count anew, so they may.
func addsNoPage(with, without run) *failure {
	counts := func(r ring) bool {
		return !slices.ContainsFunc(r.lines, func(line int) bool {
			return slices.ContainsFunc(with.moments[:r.window+1], func(m moment) bool {
				s := with.sightIn(m, line)
				return s.down() && (s.silenced || s.spared > 0)
			})
		})
	}
	if r, found := unmatched(with, without, young, young, counts); found {
		return failed(silenceAdds, r.window, "%v is added", r.page)
	}
	return nil
}

// onlyDelays demands that the same faults page, whenever their alerts come. Nothing shows which lines were blind in an outage of the cluster.
func onlyDelays(with, without run) *failure {
	longest := afterOutage + young
	for _, m := range with.moments {
		longest = max(longest, len(m.lateAlerts)+afterOutage+young)
	}
	ofFaults := func(r ring) bool { return r.kind == faultPage && len(r.lines) > 0 && with.plainAround(r, longest) }
	// Lines that are well, and have yet to leave their incident, may make up a page. None is owed for that.
	owed := func(r ring) bool {
		return ofFaults(r) && !slices.ContainsFunc(r.lines, func(line int) bool { return !with.sightIn(with.moments[r.window], line).alerts() })
	}
	if r, found := unmatched(without, with, 0, longest, owed); found {
		return failed(delayRemoves, r.window, "%v is missing", r.page)
	}
	if r, found := unmatched(with, without, longest, young, ofFaults); found {
		return failed(delayAdds, r.window, "%v is added", r.page)
	}
	return nil
}

// plainAround reports whether a ring's lines, and the rules, were left alone within so many windows of it. Otherwise a delay may rightly change it.
func (r run) plainAround(at ring, windows int) bool {
	for _, m := range r.moments[max(0, at.window-windows):min(at.window+windows, len(r.moments))] {
		if at.rule != "" && m.policy != r.moments[at.window].policy {
			return false
		}
		for _, line := range at.lines {
			if s := r.sightIn(m, line); s.silenced || s.spared > 0 || s.condition == retired || s.condition == blind || s.at != homeOf(line) {
				return false
			}
		}
	}
	return true
}
