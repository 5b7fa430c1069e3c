package detect

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/quorvet/quorvet/internal/collector/stream"
)

// sendAs gives the line a sample under any labels.
func (l *renamedLine) sendAs(metric, labels string, value float64) {
	key := [2]string{metric, labels}
	if l.streams[key] == nil {
		l.streams[key] = &Stream{Metric: metric, Labels: stream.Labels(labels)}
	}
	l.Take(0, l.streams[key], l.sample(value))
}

// One port's new label is another's old one, or the ports are renamed one after another. The first fails before that, or just then.
func TestAPortsOwnPollsShowThatItsStateIsReplaced(t *testing.T) {
	t.Parallel()
	const renamed, end = 40, 120
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		ports, shifts, repaired := 2+random.IntN(3), seed%2 == 0, seed%4 < 2
		failed, lag, mended := renamed-10*random.IntN(2), 3+random.IntN(8), end
		if repaired {
			mended = renamed + 5 + random.IntN(40)
		}
		word := func(port, window int) (labels string, up float64) {
			labels = fmt.Sprintf("ifName=e%d,job=%v", port, window >= renamed+lag*port)
			if shifts {
				labels = fmt.Sprintf("ifName=e%d,slot=%d", port, port+min(window/renamed, 1))
			}
			if port > 0 || window < failed || window >= mended {
				up = 1
			}
			return labels, up
		}
		l, p := newRenamedLine(0), 0.0
		for window := range end {
			for port := range ports {
				labels, up := word(port, window)
				l.sendAs("in_errors", labels, 7)
				if before, was := word(port, window-1); window == 0 || labels != before || up != was {
					l.sendAs("link_up", labels, up)
				}
			}
			p = l.poll("", 1)
		}
		if repaired && !(p > alertAt) || !repaired && !(p <= alertAt) {
			t.Errorf("seed %d: repaired is %v, and p = %g: %s", seed, repaired, p, l.WhyBlind(0))
		}
	}
}
