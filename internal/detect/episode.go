package detect

import "math"

const (
	// An episode starts at farScore, or at any score that its pool had no reason
	// to expect. It ends under calmScore.
	farScore  = 8
	calmScore = 4
	// brief is the most windows that an episode lasts and is still taken for noise.
	brief = 2
	// longest is the most windows of one episode that a pool learns from.
	longest = 8
)

// A lesson is what one window can teach a pool.
type lesson struct {
	Score      float32 // of the sustained level
	Peak, Pair float32 // of the worst value, and of the worst two in a row
	Valid      bool
}

func (l lesson) over(divisor float32) lesson {
	return lesson{l.Score / divisor, l.Peak / divisor, l.Pair / divisor, l.Valid}
}

// An episode is a run of windows in which a track is far from its baseline.
//
// The pools must learn from noise, or they would call it a fault every time.
// They must not learn from faults, or they would go deaf. The only difference
// is that noise passes, so a surprising episode is judged when it ends.
type episode struct {
	Worst      lesson
	Last       float64 // the level in the previous window
	Jumps      float32 // the sum of the sudden moves since the baseline
	Depth      float32 // the most that Jumps has been
	Length     uint16
	Surprising bool
	Alerted    bool
}

// recovered reports whether the level has just jumped most of the way back. The
// line may have drifted during a long fault, and then it comes back to somewhere
// other than the frozen baseline.
func (e *episode) recovered(level, scale float64) bool {
	move := float32(level - e.Last)
	return e.Length > levelMemory && move < -farScore*float32(scale) && e.Jumps+move < e.Depth/5
}

func (e *episode) extend(f *finding, t *track, held bool) {
	if e.Length == 0 {
		e.Last = t.Level
	}
	if move := f.level - e.Last; e.Length == 0 || math.Abs(move) > calmScore*f.scale {
		e.Jumps += float32(move)
	}
	e.Last, e.Depth = f.level, max(e.Depth, e.Jumps)
	e.Length = min(e.Length, math.MaxUint16-2) + 1
	e.Alerted = e.Alerted || held
	if f.Peak > e.Worst.Peak {
		e.Worst = f.lesson
	}
}

// teach passes a finding on to the pools, where now is the window's own score.
// A lesson waits for one window, and the windows on either side of a surprise
// teach nothing, since they hold the edges of what may be a fault.
func (t *track) teach(f *finding, s *series, now float32) {
	e := &t.Episode
	surprising := now >= calmScore && (s.Held || f.pools.surprised(f.p))
	ended := *e
	if surprising || now >= farScore || e.Length > 0 && now >= calmScore {
		e.extend(f, t, s.Held)
		e.Surprising = e.Surprising || surprising
		ended = episode{}
	} else if e.Length > 0 {
		*e = episode{}
	}
	if e.Surprising || s.Held {
		t.Pending.Valid = false
		return
	}
	if t.Pending.Valid {
		f.pools.learn(t.Pending)
		t.Record = max(t.Record*recordFade, t.Pending.roughness(s))
	}
	t.Pending = f.over(float32(math.Sqrt(float64(s.youth()))))
	t.Pending.Valid = f.Valid && e.Length <= longest && !ended.Surprising
	if ended.Length == 0 {
		return
	}
	if !ended.Alerted || ended.Length <= brief {
		f.pools.learnLength(ended.Length)
	}
	if ended.Surprising && ended.Length <= brief && ended.Worst.Valid {
		f.pools.learnSurprise(ended.Worst, s.sparse())
		t.Record = max(t.Record, ended.Worst.roughness(s))
	}
}

// roughness is the window's own score, which decides the line's class.
func (l lesson) roughness(s *series) float32 {
	if s.sparse() {
		return min(l.Peak, 2*roughScore)
	}
	return min(l.Score, 2*roughScore)
}
