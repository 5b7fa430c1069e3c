package main

import (
	"slices"

	"github.com/quorvet/quorvet/internal/detect"
	"github.com/quorvet/quorvet/internal/evidence"
	"github.com/quorvet/quorvet/internal/sim/world"
)

// polling says how often lines have a new sample.
type polling struct {
	Poll    []int64 `default:"1" help:"Windows between polls. Several are dealt out to the committees in turn."`
	Stagger bool    `help:"Each collector picks a poll up at its own time."`
	Repeat  string  `default:"backed" enum:"backed,always" help:"When a verdict stands until the next poll. 'always' lost."`
}

// lag returns how many windows a verdict may trail the truth by.
func (p polling) lag() int64 { return 2 * (slices.Max(p.Poll) - 1) }

// polls are the samples that stand in one window.
type polls struct {
	*day
	window int64
	truths map[int64]*world.Window // by the window in which they were taken
}

// committeePolls are those of one committee's lines.
type committeePolls struct {
	*polls
	every int64
	lines []uint32
	views map[int64]*world.Committee
}

func (p *polls) of(committee int, lines []uint32) committeePolls {
	return committeePolls{p, p.polling.Poll[committee%len(p.polling.Poll)], lines, map[int64]*world.Committee{}}
}

// at returns the last poll that was taken by a window.
func (c committeePolls) at(window int64) *world.Committee {
	taken := window - (window+2*c.every)%c.every
	if c.truths[taken] == nil {
		c.truths[taken] = c.world.WindowWith(taken, c.rule.Cut(), c.story.faults(taken))
	}
	if c.views[taken] == nil {
		c.views[taken] = c.truths[taken].Committee(c.lines)
	}
	return c.views[taken]
}

// honest returns a collector's report, repeating verdicts as the collector's test does.
func (c committeePolls) honest(collector uint32) *evidence.Report {
	window := c.window
	if c.polling.Stagger {
		window -= int64(collector) % c.every
	}
	report := c.at(window).Honest(collector)
	if window%c.every == 0 || c.polling.Repeat == "always" {
		return report
	}
	before, repeated := c.at(window-c.every).Honest(collector), &evidence.Report{NoData: report.NoData}
	for i, line := range report.Lines {
		earlier := 1.0
		if at, listed := slices.BinarySearch(before.Lines, line); listed {
			earlier = before.P[at].Float()
		}
		if p, err := evidence.ParseP(detect.Repeated(report.P[i].Float(), earlier)); err == nil && p >= c.rule.Cut() {
			repeated.Lines, repeated.P = append(repeated.Lines, line), append(repeated.P, p)
		}
	}
	return repeated
}
