package memory

import (
	"cmp"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/anchor"
)

// A series may have other labels here than at its earlier collectors: those of another poller, or a new ifIndex.
// So a metric's anchors and series that are left over are paired in the order of their levels. If any pairing fits, that one does.
// It is only a guess, since another interface may have taken the old one's place. So it can clear a line, but raises no alert.

// guess pairs what is left over of each metric, once there are series enough for its anchors.
func (p *pairing) guess(l *line) {
	var metrics []string
	for _, c := range p.missing {
		if c.wantsGuess(l) && !slices.Contains(metrics, c.told.Metric) {
			metrics = append(metrics, c.told.Metric)
		}
	}
	for _, metric := range metrics {
		p.guessMetric(l, metric)
	}
}

func (c *check) wantsGuess(l *line) bool {
	return c.guessed || c.anchor(l).Has(anchor.Blamed) || !c.told.Has(anchor.Stopped) && !l.restarted && !l.reconfigured
}

func (p *pairing) guessMetric(l *line, metric string) {
	var spare []int
	someKept := false // their labels
	for i, s := range p.all {
		switch {
		case s.Key.Metric != metric:
		case p.checks[i] != nil:
			someKept = true
		case s.Current() && s.Calm():
			spare = append(spare, i)
		}
	}
	// A faulty series that alone is gone may be a dead link, and the new one its standby.
	left := slices.DeleteFunc(slices.Clone(p.missing), func(c *check) bool {
		return c.told.Metric != metric || !c.wantsGuess(l) || someKept && c.anchor(l).Has(anchor.Blamed)
	})
	if len(spare) < len(left) {
		return
	}
	slices.SortStableFunc(spare, func(a, b int) int { return cmp.Compare(p.all[a].Level(), p.all[b].Level()) })
	slices.SortStableFunc(left, func(a, b *check) int { return cmp.Compare(a.told.Level, b.told.Level) })
	for paired, c := range left {
		for len(spare) > len(left)-paired && p.all[spare[0]].Fit(c.anchor(l)) == detect.Outside {
			spare = spare[1:]
		}
		p.checks[spare[0]], c.guessed, spare = c, true, spare[1:]
	}
	p.missing = slices.DeleteFunc(p.missing, func(c *check) bool { return slices.Contains(left, c) })
}

// endGuessesTogether reopens the guessed checks while any is not done, since the next window may pair them otherwise.
func (p *pairing) endGuessesTogether() {
	open := slices.ContainsFunc(p.checks, func(c *check) bool { return c != nil && c.guessed && !c.done })
	for _, c := range p.checks {
		if open && c != nil && c.guessed {
			c.done = false
		}
	}
}
