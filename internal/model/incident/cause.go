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
	// Common says that most of the incident's lines gave it, so that its absence is news.
	Common bool `json:"common,omitempty"`
}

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
func couldBeCode(r wire.Reason) bool {
	small := func(x float64) bool { return x == math.Trunc(x) && x >= 0 && x < 256 }
	return small(r.Value) && small(r.Expected)
}

func (c Cause) explains(r wire.Reason) bool {
	return c.Metric == metricOf(r) && (c.Code == nil || float64(*c.Code) == r.Value)
}

func (c Cause) among(reasons []wire.Reason) bool { return slices.ContainsFunc(reasons, c.explains) }

func (cs causes) explain(r wire.Reason) bool {
	return slices.ContainsFunc(cs, func(c Cause) bool { return c.explains(r) })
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
	lost := slices.DeleteFunc(slices.Clone(cs), func(c Cause) bool { return !c.Common || c.among(reasons) })
	unknown := slices.DeleteFunc(slices.Clone(reasons), cs.name)
	switch {
	case len(unknown) > 0 && (len(lost) > 0 || len(unknown) == len(reasons)):
		return otherMetric, unknown[0]
	case slices.ContainsFunc(lost, func(c Cause) bool { return c.Code != nil && !slices.ContainsFunc(reasons, causes{c}.name) }):
		return fewerCauses, reasons[0]
	}
	return sameCause, wire.Reason{}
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
			if alike(candidate) && couldBeCode(candidate) && 2*count(alike) > named {
				cause.Code = new(int(candidate.Value))
				break
			}
		}
		cause.Common = mostOf(count(cause.explains), len(lines))
		found = append(found, cause)
	}
	return found
}

// mostOf reports whether so many are three quarters of a sample.
func mostOf(n, sample int) bool { return 4*n >= 3*sample }
