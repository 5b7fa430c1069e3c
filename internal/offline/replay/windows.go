package replay

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/places"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// longestGap is how many windows in a row are yielded when they hold neither samples nor verdicts.
const longestGap = 1000

// Window is the test's result for one window.
type Window struct {
	Number int64
	Start  time.Time
	// P holds each line's p-value, NaN where there is no verdict. It is reused for the next window.
	P []float64
	// Places has the findings on the pools that were set.
	Places []places.Finding
}

// SetPools has the gauges of some groups of Lines tested together.
func (r *Recording) SetPools(pools []places.Pool) {
	r.gauges.SetPools(r.Lines, pools)
	r.detector.WatchGauges(r.gauges.Take)
}

// Fallen reports whether the pool at some position has a fall in the last window, which had this number. It may not be among the findings.
func (r *Recording) Fallen(pool int, window int64) bool { return r.gauges.Fallen(pool, window) }

// Windows tests the recording, and can do so only once. It yields the windows
// from the first sample's to the last's, in order, cutting short any gap in
// which nothing at all is heard.
func (r *Recording) Windows() iter.Seq2[Window, error] {
	return func(yield func(Window, error) bool) {
		defer r.spool.close()
		numbers := r.spool.numbers()
		for i, number := range numbers {
			if err := r.observe(number); err != nil {
				yield(Window{}, err)
				return
			}
			next := numbers[min(i+1, len(numbers)-1)]
			for blind := 0; blind <= longestGap; {
				w := Window{number, time.Unix(0, number*int64(r.window)).UTC(), r.detector.Close(number), r.gauges.Findings(nil, number)}
				if !yield(w, nil) {
					return
				}
				for line := range w.P { // A recording has no earlier collectors.
					r.detector.NoteFounded(line)
				}
				if number++; number >= next {
					break
				}
				if !slices.ContainsFunc(w.P, func(p float64) bool { return !math.IsNaN(p) }) {
					blind++
				}
			}
		}
	}
}

// observe gives a window's samples to the test.
func (r *Recording) observe(number int64) error {
	r.detector.Close(number - 1)
	start := number * int64(r.window)
	blocks, err := r.spool.take(number)
	ordered := true
	var labelled []sample
	for _, block := range blocks {
		decode(block, func(s sample) {
			ordered = r.order.ascending(s, start, len(r.Lines)) && ordered
			if r.metrics.byID[s.metric].labelled {
				labelled = append(labelled, s)
			} else {
				r.detector.Observe(int(s.line), detect.MetricID(s.metric), time.Unix(0, start+s.offset), s.value)
			}
		})
	}
	r.takeLabelled(start, labelled)
	if !ordered {
		return r.checkRepeats(start, blocks)
	}
	return err
}

// WarmingUp reports whether a line is being learnt, as of the last window.
func (r *Recording) WarmingUp(line int) bool { return r.detector.WarmingUp(line) > 0 }

// Cause returns why a line was down in the last window, if its equipment has said so or is about to.
func (r *Recording) Cause(line int) wire.Cause { return r.detector.AlertCause(line) }

// HungUp reports whether a line was off in the last window only because its modem ended its session.
func (r *Recording) HungUp(line int) bool { return r.detector.HungUp(line) }

// Unpolled reports whether a line was down, and its samples had stopped by the last window.
func (r *Recording) Unpolled(line int) bool { return r.detector.Unpolled(line) }

// Why returns the reason for a line's alert in the last window, or none.
func (r *Recording) Why(line int) (reason wire.Reason) {
	if levels := r.detector.Why(line); len(levels) > 0 {
		reason = wire.Reason{Metric: wire.MetricName(levels[0].Metric), Value: levels[0].Now, Expected: levels[0].Usual, Cause: r.Cause(line)}
	}
	return reason
}

// Remaining returns how many windows with samples Windows has yet to test.
func (r *Recording) Remaining() int { return len(r.spool.windows) }
