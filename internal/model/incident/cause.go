package incident

import (
	"math"
	"slices"
	"strings"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// Cause is what the reasons of many lines have in common.
type Cause struct {
	Metric string `json:"metric"`
	// Code is the value of a state, such as 5 for a dying gasp. A level has none, as its value drifts in one outage.
	Code *int `json:"code,omitempty"`
	// Share is that of the incident's lines which gave it. Mix has the codes that a quarter of them gave, if there were several.
	// Both say whose absence is news, and are forgotten once that has paged.
	Share float64 `json:"share,omitempty"`
	Mix   []int   `json:"mix,omitempty"`
}

// Shares of a sample of lines.
const most, almostAll = 0.75, 0.875

// causes are those that an incident's page, and so its acknowledgement, stands for.
type causes []Cause

// mostCauses bounds them. Lines that have given so many have no cause that a page could name.
const mostCauses = 16

// metricOf leaves out the labels, which differ from line to line.
func metricOf(r wire.Reason) string {
	name, _, _ := strings.Cut(r.Metric, "{")
	return name
}

// couldBeCode reports whether a reason looks like that of a state. Collectors do not say what their metrics measure.
// A healthy code comes early in its list, unlike a temperature. Tens where none are expected are a count or a percentage.
func couldBeCode(r wire.Reason) bool {
	under := func(x, limit float64) bool { return x == math.Trunc(x) && x >= 0 && x < limit }
	if r.Expected == 0 {
		return under(r.Value, 10)
	}
	return under(r.Value, 256) && under(r.Expected, 32)
}

func (c Cause) explains(r wire.Reason) bool {
	return c.Metric == metricOf(r) && (c.Code == nil || float64(*c.Code) == r.Value)
}

func (c Cause) among(reasons []wire.Reason) bool { return slices.ContainsFunc(reasons, c.explains) }

func (cs causes) explain(r wire.Reason) bool {
	return slices.ContainsFunc(cs, func(c Cause) bool { return c.explains(r) })
}

// areLevels reports whether they are known, and none is a state.
func (cs causes) areLevels() bool {
	return len(cs) > 0 && !slices.ContainsFunc(cs, func(c Cause) bool { return c.Code != nil || len(c.Mix) > 0 })
}

func (cs causes) name(r wire.Reason) bool {
	return slices.ContainsFunc(cs, func(c Cause) bool { return c.Metric == metricOf(r) })
}

// departure is how a line's reasons differ from an incident's causes, from the least.
type departure int

const (
	// sameCause allows for more reasons than before, as slower polls come in.
	sameCause departure = iota
	// fewerCauses has lost a state that most lines had. So does a repair, until every metric has been polled again.
	fewerCauses
	otherMetric
	otherCode
)

// compare also returns the reason that shows the departure.
func (cs causes) compare(reasons []wire.Reason) (departure, wire.Reason) {
	if at := slices.IndexFunc(reasons, func(r wire.Reason) bool { return cs.name(r) && !cs.explain(r) && couldBeCode(r) }); at >= 0 {
		return otherCode, reasons[at]
	}
	lost := slices.DeleteFunc(slices.Clone(cs), func(c Cause) bool { return c.Share < most || c.among(reasons) })
	unknown := slices.DeleteFunc(slices.Clone(reasons), cs.name)
	switch {
	case len(unknown) > 0 && (len(lost) > 0 || len(unknown) == len(reasons)):
		return otherMetric, unknown[0]
	case slices.ContainsFunc(lost, func(c Cause) bool { return c.Code != nil && !slices.ContainsFunc(reasons, causes{c}.name) }):
		return fewerCauses, reasons[0]
	}
	return sameCause, wire.Reason{}
}

// lostACode reports whether no line gives one of the codes that were mixed at first.
// Many dying gasps can be lost in a power cut, so that loss of signal is no news until the gasps have gone.
func (cs causes) lostACode(lines [][]wire.Reason) bool {
	all := slices.Concat(lines...)
	for _, c := range cs {
		for _, code := range c.Mix {
			if !(Cause{Metric: c.Metric, Code: &code}).among(all) {
				return true
			}
		}
	}
	return false
}

// outvoted reports whether so many of a sample, drawn from some lines, stand for another outage.
// Half will do if almost all had given the same reasons, and if they stand for enough lines to page.
func (cs causes) outvoted(n, sample, lines, pageLines int) bool {
	if slices.ContainsFunc(cs, func(c Cause) bool { return len(c.Mix) > 0 }) { // Chance alone then gives one code to most of a sample.
		return float64(n) > almostAll*float64(sample)
	}
	wereAlike := !slices.ContainsFunc(cs, func(c Cause) bool { return c.Share < almostAll })
	return float64(n) >= most*float64(sample) || wereAlike && 2*n >= sample && n*lines >= pageLines*sample
}

// causesOf returns the metrics that a third of some lines give. One has a code if most of those give the very same reason.
// So the few lines of a power cut whose dying gasps were lost do not make a loss of signal one of its causes.
func causesOf(lines [][]wire.Reason) (found causes) {
	count := func(matches func(wire.Reason) bool) (n int) {
		for _, reasons := range lines {
			if slices.ContainsFunc(reasons, matches) {
				n++
			}
		}
		return n
	}
	all := slices.Concat(lines...)
	for _, r := range all {
		cause := Cause{Metric: metricOf(r)}
		named := count(cause.explains)
		if found.name(r) || 3*named < len(lines) {
			continue
		}
		for _, candidate := range all {
			alike := func(o wire.Reason) bool {
				return metricOf(o) == cause.Metric && o.Value == candidate.Value && o.Expected == candidate.Expected
			}
			code, given := int(candidate.Value), count(alike)
			if !alike(candidate) || !couldBeCode(candidate) || 4*given < named || slices.Contains(cause.Mix, code) {
				continue
			}
			cause.Mix = append(cause.Mix, code)
			if 2*given > named {
				cause.Code = &code
			}
		}
		if len(cause.Mix) < 2 {
			cause.Mix = nil
		}
		cause.Share = float64(count(cause.explains)) / float64(len(lines))
		found = append(found, cause)
	}
	return found
}
