package detect

import (
	"time"

	"github.com/quorvet/quorvet/internal/collector/profile"
)

// A household's traffic comes in sessions, with keepalives or nothing between them. Neither the start of one nor its end is a fault.
const (
	// A session has sessionTimes the traffic of the time between.
	sessionTimes = 5
	// Traffic is steady again after sessionMemory with no start or end of one.
	sessionMemory = 24 * time.Hour
	// Sessions are usual for a metric once sessionShare of its lines have begun one, and at least sessionLines.
	sessionShare, sessionLines = 0.03, 3
	// A line with keepalives is at zero for under rareZeros of its values.
	rareZeros = 0.02
	// It has stopped once it has been silent for silenceTimes as long as it has lately been.
	silenceTimes = 4
	// Among households, a line is taken for one of them until it has been steady for trunkAfter, or for patience windows.
	trunkAfter = 4 * time.Hour
	// Keepalives are under keepaliveShare of a session's traffic.
	keepaliveShare = 0.005
)

// A use is what a series of traffic has shown of its line's users. Each excuses more than the one before.
type use uint8

const (
	steadyUse  use = iota // as far as is known
	inSessions            // so only a fall to zero is a fault
	oftenIdle             // and it is zero between them, so no fall is
)

// sessions is what a baseline remembers of them.
type sessions struct {
	Use     use
	Steady  float32 // seconds since one began or ended
	Watched float32 // seconds in which it was not under its floor, up to sessionMemory
}

// keptAlive reports whether traffic comes in sessions, and is hardly ever zero between them.
func (b *baseline) keptAlive() bool { return b.Sessions.Use == inSessions && b.Zeros < rareZeros }

// uses counts a metric's series by what they have shown.
type uses struct {
	lines    [oftenIdle + 1]float64
	silences float32 // of those that are inSessions
}

func (u *uses) add(s *series) {
	shown := min(s.Baseline.Sessions.Use, oftenIdle)
	u.lines[shown]++
	u.silences += s.Reader.Span.Silence * float32(oneIf(shown == inSessions))
}

// usual returns the use that is so, and the mean of the households' longest silences.
func (u *uses) usual() (_ use, silence float32) {
	n := &u.lines
	enough := max(sessionShare*(n[steadyUse]+n[inSessions]+n[oftenIdle]), sessionLines)
	return use(oneIf(n[inSessions]+n[oftenIdle] >= enough) + oneIf(n[oftenIdle] >= enough)), u.silences / float32(max(n[inSessions], 1))
}

// silentFor returns for how long a household may send nothing. One that has only streamed so far goes by the others.
func (s *series) silentFor(m *metric) float32 {
	return silenceTimes * max(s.Reader.Span.Silence, m.silence) * float32(oneIf(s.use(m) == inSessions))
}

// use returns what a series is taken for. A young one may have begun in a session, so it goes by the other lines. They end no fault.
func (s *series) use(m *metric) use {
	if s.Baseline.young() && !s.faulty() {
		return max(s.Baseline.Sessions.Use, m.use)
	}
	return s.Baseline.Sessions.Use
}

// young reports whether traffic has been watched so briefly that all of it may have been one session.
func (b *baseline) young() bool {
	return b.Age < patience && b.Sessions.Watched < float32(trunkAfter.Seconds())
}

// mayHaveSessions reports whether a metric is traffic of which nothing more is stated. No rise of it is a fault.
func (m *metric) mayHaveSessions() bool {
	return m.config.Measures == profile.Traffic && m.config.Bad == "" && !m.stated()
}

// noteSession takes a window's level. It needs the one before too, since one rate of a counter may be wrong.
func (s *series) noteSession(m *metric, previous float64, elapsed time.Duration, dead bool) {
	if !m.mayHaveSessions() || dead {
		s.Baseline.Floor.Sunk = false
		return
	}
	b, own := &s.Baseline, &s.Baseline.Sessions
	was, least, most := own.Use, min(previous, b.Last), max(previous, b.Last)
	if !b.Floor.Sunk {
		own.Watched = min(own.Watched+float32(elapsed.Seconds()), float32(sessionMemory.Seconds()))
	}
	own.Steady += float32(elapsed.Seconds())
	if m.use > steadyUse && b.young() {
		b.Floor = floor{}
	} else if own.Use == steadyUse {
		b.settleFloor()
	}
	risen := least > b.Level+max(m.tolerance(b.Level), clip*b.Noise)
	if risen && s.Departed && !s.Fault.Under { // That was a fault only under another config or release.
		s.dropFault()
	}
	cameBack := b.Floor.follow(least, most)
	switch {
	case cameBack && b.beganInSession(m, least):
		own.Use, own.Steady, b.Floor = max(own.Use, inSessions), 0, floor{}
		s.dropFault()
	case b.Floor.Sunk:
		own.Steady = 0
	case s.Departed && s.Fault.Under: // Its repair must not pass for a session.
	case least > sessionTimes*b.Level:
		own.Use, own.Steady = max(own.Use, inSessions+use(oneIf(b.Zeros > 0.5 || b.Level == 0))), 0
		b.Former = former{}
	case own.Use == steadyUse && risen && s.Fault.Probation == 0 && !s.unplaced:
		b.leave() // The baseline will follow this smaller surge, and its end must be no fall.
	case most < b.Level/sessionTimes && (most > 0 || s.use(m) == oftenIdle):
		own.Use, own.Steady = s.use(m), 0
	case own.Steady > float32(sessionMemory.Seconds()):
		*own, b.Floor = sessions{Watched: own.Watched}, floor{}
	}
	if own.Use > was {
		s.dropFault()
	}
}

// surging reports whether steady traffic has moved so far above its baseline that the distance is no noise. As noise, it would hide a later fall.
func (b *baseline) surging(m *metric, y *reference, move float64) bool {
	steady := m.mayHaveSessions() && b.Sessions.Use == steadyUse && b.Floor.Level > 0
	return steady && move > max(m.tolerance(y.level), clip*b.Noise)
}

// beganInSession reports whether traffic that has come back from some level is a household's, whose first hours were one long session.
// Any other line may be a trunk, which must not read healthy when it falls again.
func (b *baseline) beganInSession(m *metric, from float64) bool {
	firstDay := b.Sessions.Watched < float32(sessionMemory.Seconds())
	return m.use > steadyUse && firstDay && from < keepaliveShare*float64(b.Floor.Level)
}

// mayHavePaused reports whether a fall of traffic, with some p-value, may be only less use. It then gets no verdict, since a trunk may collapse in the same way.
// Among households, that is any fall short of a stop. Elsewhere it is one too slight for a clear fault, such as the end of an evening.
func (s *series) mayHavePaused(m *metric, p float64) bool {
	slight := p > certain && !s.Baseline.Floor.Sunk
	return m.mayHaveSessions() && s.Baseline.Last > 0 && (m.use > steadyUse || slight)
}

func (s *series) dropFault() {
	s.Departed, s.Fault = false, fault{}
	s.endExcursions()
}
