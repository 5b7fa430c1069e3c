package places

import (
	"cmp"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/fdr"
)

// SavedVersion numbers the form of Saved.
const SavedVersion = 3

// Saved is what a restart must not lose. A step shows only as it happens, so a fall that was forgotten would read as a repair.
type Saved struct {
	Version int          `json:"version"`
	Trends  []SavedTrend `json:"trends"`
}

// A SavedTrend is one gauge's in one pool.
type SavedTrend struct {
	Metric string       `json:"metric"`
	Worse  float64      `json:"worse"`
	Key    fdr.PlaceKey `json:"key"`
	Square float32      `json:"square"`
	Polls  int          `json:"polls"`
	// Pace is the fastest drift of late. Versions 1 and 2 had none.
	Pace float32 `json:"pace,omitempty"`
	// Warmed and Cleared are windows. Version 1 had neither, and counts as having always watched.
	Warmed  int64      `json:"warmed,omitempty"`
	Cleared int64      `json:"cleared,omitempty"`
	Fall    *SavedFall `json:"fall,omitempty"`
	// Levels is for a pool with no fall. Versions 1 and 2 had none.
	Levels *SavedLevels `json:"levels,omitempty"`
}

// SavedLevels has a pool's usual levels. They make a restart a pause like any other, so a fall is found that came in it, or just before a crash.
type SavedLevels struct {
	// Window is that of its last test, and Gap the windows between its polls.
	Window int64        `json:"window"`
	Gap    uint32       `json:"gap"`
	Lines  []SavedLevel `json:"lines"`
}

// A SavedLevel is one line's.
type SavedLevel struct {
	Line   string  `json:"l"`
	Series uint32  `json:"s"`
	Usual  float32 `json:"u"`
}

// A SavedFall has each line's level from before it.
type SavedFall struct {
	Size   float64            `json:"size"`
	Window int64              `json:"window"`
	Was    float64            `json:"was"`
	Now    float64            `json:"now"`
	Before map[string]float32 `json:"before"`
}

// Save returns what Restore takes.
func (g *Gauges) Save() Saved {
	saved := Saved{Version: SavedVersion}
	for name, m := range g.gauges {
		for i, t := range m.trends {
			if t.polls == 0 && t.fall.size == 0 {
				continue
			}
			one := SavedTrend{Metric: name, Worse: m.worse, Key: g.pools[i].Key, Square: float32(t.square), Polls: int(t.polls), Warmed: t.warmed, Cleared: t.cleared}
			one.Pace = float32(t.pace.fastest)
			if f := t.fall; f.size > 0 {
				one.Fall = &SavedFall{f.size, f.window, f.was, f.now, g.levelsBefore(m, i)}
			} else if t.polls >= warmPolls {
				one.Levels = g.usualLevels(m, i)
			}
			saved.Trends = append(saved.Trends, one)
		}
	}
	return saved
}

// usualLevels returns those of the lines that were being polled at a pool's last test, or nil if there are none.
func (g *Gauges) usualLevels(m *gauge, pool int) *SavedLevels {
	t, lines := &m.trends[pool], g.pools[pool].Lines
	saved := &SavedLevels{Window: t.tested, Lines: make([]SavedLevel, 0, len(lines))}
	gaps := g.scratch[:0]
	for _, line := range lines {
		if l := &m.levels[line]; l.polledAt(t.tested) && !math.IsInf(float64(l.usual), 0) && !math.IsNaN(float64(l.usual)) {
			saved.Lines, gaps = append(saved.Lines, SavedLevel{g.lines[line], l.series, l.usual}), append(gaps, float64(l.gap))
		}
	}
	if g.scratch = gaps; len(gaps) == 0 {
		return nil
	}
	slices.Sort(gaps)
	saved.Gap = cmp.Or(t.pause.gap, uint32(gaps[len(gaps)/2]))
	return saved
}

func (g *Gauges) restoreLevels(m *gauge, pool int, saved *SavedLevels) {
	byName := make(map[string]SavedLevel, len(saved.Lines))
	for _, one := range saved.Lines {
		byName[one.Line] = one
	}
	m.trends[pool].tested = saved.Window
	for _, line := range g.pools[pool].Lines {
		if one, known := byName[g.lines[line]]; known {
			m.levels[line] = level{newest: one.Usual, usual: one.Usual, before: unknown, window: uint32(saved.Window), gap: saved.Gap, series: one.Series}
		}
	}
}

func (g *Gauges) levelsBefore(m *gauge, pool int) map[string]float32 {
	levels := map[string]float32{}
	for _, line := range g.pools[pool].Lines {
		if before := m.levels[line].before; !math.IsNaN(float64(before)) {
			levels[g.lines[line]] = before
		}
	}
	return levels
}

// Restore takes what an earlier run knew of the present pools. It must come before any reading.
func (g *Gauges) Restore(saved Saved) {
	index := map[fdr.PlaceKey]int{}
	for i, pool := range g.pools {
		index[pool.Key] = i
	}
	for _, one := range saved.Trends {
		pool, stays := index[one.Key]
		if !stays {
			continue
		}
		m := g.gaugeOf(one.Metric, one.Worse)
		m.trends[pool] = trend{square: max(float64(one.Square), 0), polls: float64(max(one.Polls, 0)), warmed: one.Warmed, cleared: one.Cleared}
		m.trends[pool].pace.fastest = max(float64(one.Pace), 0)
		if one.Levels != nil {
			g.restoreLevels(m, pool, one.Levels)
		}
	}
	g.followLines(saved)
}
