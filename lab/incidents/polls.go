package main

import (
	"slices"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/lineset"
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

func (p *polls) interval(committee int) int64 { return p.polling.Poll[committee%len(p.polling.Poll)] }

// last returns the last poll that was taken by a window.
func (p *polls) last(window, every int64) *world.Window {
	taken := window - (window+2*every)%every
	if p.truths[taken] == nil {
		p.truths[taken] = p.world.WindowWith(taken, p.rule.Cut(), p.story.faults(taken))
	}
	return p.truths[taken]
}

// hotLines returns, by committee, the lines that a majority could report in the window.
func (p *polls) hotLines() [][]uint32 {
	lines := make([][]uint32, len(p.epoch.Committees))
	for _, every := range slices.Compact(slices.Sorted(slices.Values(p.polling.Poll))) {
		hot := lineset.NewBitmap(p.Lines)
		if hot.Add(p.last(p.window, every).Hot()...); p.polling.Stagger {
			hot.Add(p.last(p.window-every+1, every).Hot()...)
		}
		for _, line := range hot.IDs() {
			if n := int(p.committeeOf[line]); p.interval(n) == every {
				lines[n] = append(lines[n], line)
			}
		}
	}
	return lines
}

// committeePolls are those of one committee's lines.
type committeePolls struct {
	*polls
	every int64
	lines []uint32
	views map[*world.Window]*world.Committee
}

func (p *polls) of(committee int, lines []uint32) committeePolls {
	return committeePolls{p, p.interval(committee), lines, map[*world.Window]*world.Committee{}}
}

// at returns the committee's view of the last poll that was taken by a window.
func (c committeePolls) at(window int64) *world.Committee {
	truth := c.last(window, c.every)
	if c.views[truth] == nil {
		c.views[truth] = truth.Committee(c.lines)
	}
	return c.views[truth]
}

// honest returns a collector's report, repeating verdicts as the collector's test does.
func (c committeePolls) honest(collector uint32) *fdr.Report {
	window := c.window
	if c.polling.Stagger {
		window -= int64(collector) % c.every
	}
	report := c.at(window).Honest(collector)
	if window%c.every == 0 || c.polling.Repeat == "always" {
		return report
	}
	return repeat(report, c.at(window-c.every).Honest(collector), c.rule.Cut())
}

// repeat returns what a collector says between polls, from the reports of its last two.
func repeat(report, before *fdr.Report, cut fdr.P) *fdr.Report {
	repeated := &fdr.Report{NoData: report.NoData}
	for i, line := range report.Lines {
		earlier := 1.0
		if at, listed := slices.BinarySearch(before.Lines, line); listed {
			earlier = before.P[at].Float()
		}
		if p, err := fdr.ParseP(detect.Repeated(report.P[i].Float(), earlier)); err == nil && p >= cut {
			repeated.Lines, repeated.P = append(repeated.Lines, line), append(repeated.P, p)
		}
	}
	return repeated
}
