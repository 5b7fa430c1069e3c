package places

import (
	"math"

	"github.com/quorvet/quorvet/internal/model/fdr"
)

// SavedVersion numbers the form of Saved.
const SavedVersion = 2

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
	// Warmed and Cleared are windows. Version 1 had neither, and counts as having always watched.
	Warmed  int64      `json:"warmed,omitempty"`
	Cleared int64      `json:"cleared,omitempty"`
	Fall    *SavedFall `json:"fall,omitempty"`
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
			if f := t.fall; f.size > 0 {
				one.Fall = &SavedFall{f.size, f.window, f.was, f.now, g.levelsBefore(m, i)}
			}
			saved.Trends = append(saved.Trends, one)
		}
	}
	return saved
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
	}
	g.followLines(saved)
}
