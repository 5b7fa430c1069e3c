package places

import (
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// usualMemory is how far back a line's usual level looks. Drift is slow, so it hardly shows over so short a time.
const usualMemory = 5 * time.Minute

// Gauges tests each directed gauge over each pool. It is not safe for concurrent use.
type Gauges struct {
	window time.Duration
	lines  []string
	pools  []Pool
	poolOf []int32 // by line, or -1
	gauges map[string]*gauge
	// falls counts those that have begun.
	falls int
	// scratch has one pool's changes.
	scratch []float64
}

// A gauge is one metric's levels.
type gauge struct {
	worse     float64 // as in [detect.DirectedGauge]
	tolerance func(level float64) float64
	levels    []level // by line
	trends    []trend // by pool
}

// A level is one line's. Its windows are counted modulo 2^32.
type level struct {
	newest float32
	// usual leaves out the newest reading. Where a port's lines are polled in turn, the first must not learn a step before the last has shown it.
	usual float32
	// before is the level from which its pool has fallen, or unknown.
	before      float32
	window, gap uint32 // of the newest reading, and since the one before; a gap of 0 is not known
	series      uint32 // or 0 before the first reading
}

var unknown = float32(math.NaN())

// NewGauges returns a test with no lines.
func NewGauges(window time.Duration) *Gauges {
	return &Gauges{window: window, gauges: map[string]*gauge{}}
}

// SetPools replaces the lines and their pools. A pool goes on from its forerunner. A line keeps its levels only under the
// same name, since it may really have been moved to another port.
func (g *Gauges) SetPools(lines []string, pools []Pool) {
	earlier, oldPools, oldPoolOf := g.Save(), g.pools, g.poolOf
	oldLines := map[string]int{}
	for i := 0; i < len(oldPools) && len(g.gauges) > 0; i++ {
		for _, line := range oldPools[i].Lines {
			oldLines[g.lines[line]] = line
		}
	}
	g.lines, g.pools, g.poolOf = lines, pools, slices.Repeat([]int32{-1}, len(lines))
	oldGauges := g.gauges
	g.gauges = make(map[string]*gauge, len(oldGauges))
	for name, was := range oldGauges {
		g.gauges[name] = g.newGauge(was.worse)
	}
	for i, pool := range pools {
		brought := map[int32]int{}
		for _, line := range pool.Lines {
			g.poolOf[line] = int32(i)
			from, known := oldLines[lines[line]]
			if !known {
				continue
			}
			brought[oldPoolOf[from]]++
			if oldPools[oldPoolOf[from]].Key == pool.Key {
				for name, was := range oldGauges {
					g.gauges[name].levels[line] = was.levels[from]
				}
			}
		}
		from, has := forerunner(pool, oldPools, brought)
		if !has {
			continue
		}
		for name, was := range oldGauges {
			g.gauges[name].trends[i] = was.trends[from]
		}
	}
	g.followLines(earlier)
}

func (g *Gauges) newGauge(worse float64) *gauge {
	return &gauge{worse: worse, levels: slices.Repeat([]level{{before: unknown}}, len(g.lines)), trends: make([]trend, len(g.pools))}
}

// gaugeOf returns a metric's levels. They begin afresh if the config has turned its direction.
func (g *Gauges) gaugeOf(metric string, worse float64) *gauge {
	if m := g.gauges[metric]; m == nil || m.worse != worse {
		g.gauges[metric] = g.newGauge(worse)
	}
	return g.gauges[metric]
}

// Take tests a window's readings of one gauge. It is for [detect.Detector.WatchGauges].
func (g *Gauges) Take(window int64, of detect.DirectedGauge, readings iter.Seq[detect.GaugeReading]) {
	if len(g.pools) == 0 {
		return
	}
	m := g.gaugeOf(of.Name(), of.Worse())
	m.tolerance = of.Tolerance
	memory := g.memory()
	for r := range readings {
		if r.Line >= len(g.poolOf) || g.poolOf[r.Line] < 0 {
			continue
		}
		l, t := &m.levels[r.Line], &m.trends[g.poolOf[r.Line]]
		if series := uint32(r.Series^r.Series>>32) | 1; l.series != series {
			l.begin(series, uint32(window), float32(r.Value))
		} else if l.window != uint32(window) {
			l.advance(uint32(window), float32(r.Value), memory, t)
			t.fresh++
		}
		l.newest = float32(r.Value)
	}
	g.findSharedPauses(m)
	for i := range m.trends {
		if m.trends[i].fresh > 0 {
			g.test(m, i, window)
		}
	}
}

// memory returns usualMemory in windows.
func (g *Gauges) memory() float32 { return float32(usualMemory.Seconds() / g.window.Seconds()) }

// begin takes the first reading of a series. One that replaces another may be of another channel, at another level.
func (l *level) begin(series, window uint32, value float32) {
	if l.series != 0 {
		l.before = unknown
	}
	*l = level{usual: value, before: l.before, window: window, series: series}
}

// advance makes room for a later window's reading. After a pause of its own the line begins afresh, since there is no telling how far it has drifted.
func (l *level) advance(window uint32, value, memory float32, t *trend) {
	gap := window - l.window
	switch paused := l.pausedFor(gap, memory); {
	case paused && t.sharesPause(l, window, memory):
		t.resume(l.gap)
	case paused:
		l.usual = value
	case t.step == steady && !t.pause.open():
		l.usual += (l.newest - l.usual) * float32(gap) / (float32(gap) + memory)
	}
	l.window, l.gap = window, gap
}

// current reports whether the line is still being polled, and has a usual level.
func (l *level) current(window int64) bool { return l.gap != 0 && uint32(window)-l.window <= 2*l.gap }

// Findings appends those that stand in a window, whose readings have been taken.
func (g *Gauges) Findings(to []Finding, window int64) []Finding {
	from := len(to)
	for name, m := range g.gauges {
		for i := range m.trends {
			if f := &m.trends[i].fall; g.stands(f, window) && !g.doubts(f, window) {
				reason := wire.Reason{Metric: wire.MetricName(name), Value: f.now, Expected: f.was}
				to = append(to, Finding{Key: g.pools[i].Key, P: stepP * float64(len(g.gauges)), Reason: reason})
			}
		}
	}
	slices.SortStableFunc(to[from:], func(a, b Finding) int { return strings.Compare(a.Reason.Metric, b.Reason.Metric) }) // All members must name the same first.
	return to
}

// stands reports whether there is a fall that is neither repaired nor the new normal.
func (g *Gauges) stands(f *fall, window int64) bool {
	return f.size > 0 && time.Duration(window-f.window)*g.window < longestFall
}

// doubts reports whether a fall's readings have stopped showing it for a while. As with a blind line, it then neither alerts nor is over.
// Otherwise its alert would outlast its lines' own by a slow poll, and open a ticket on a port that is repaired.
func (g *Gauges) doubts(f *fall, window int64) bool {
	return f.shownUntil != 0 && time.Duration(window-f.shownUntil)*g.window > doubtAfter
}

// Fallen reports whether a pool has a fall, even one that is in doubt and so is not among the findings.
func (g *Gauges) Fallen(pool int, window int64) bool {
	for _, m := range g.gauges {
		if g.stands(&m.trends[pool].fall, window) {
			return true
		}
	}
	return false
}

// Falls counts those that have begun. A new one is worth a save.
func (g *Gauges) Falls() int { return g.falls }

// Accept takes a window's levels for normal in each pool that has most of its lines among some.
func (g *Gauges) Accept(window int64, lines iter.Seq[int]) {
	counts := make([]int, len(g.pools))
	for line := range lines {
		if line < len(g.poolOf) && g.poolOf[line] >= 0 {
			counts[g.poolOf[line]]++
		}
	}
	for _, m := range g.gauges {
		for i, pool := range g.pools {
			if 2*counts[i] <= len(pool.Lines) {
				continue
			}
			t := &m.trends[i]
			t.fall = fall{}
			t.step, t.pause = steady, pause{}
			for _, line := range pool.Lines { // A step that has yet to be found is accepted too.
				m.levels[line] = level{before: unknown}
			}
			if t.polls > 0 { // A pool that has only just come brings its earlier acceptances along.
				t.cleared = max(t.cleared, window)
			}
		}
	}
}
