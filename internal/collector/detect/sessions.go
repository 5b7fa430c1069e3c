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
	// A line's first session may last for longestSession. Its keepalives are under keepaliveShare of that traffic.
	longestSession, keepaliveShare = 4 * time.Hour, 0.002
)

// A use is what a series of traffic has shown of its line's users. Each excuses more than the one before.
type use uint8

const (
	steadyUse  use = iota // as far as is known
	inSessions            // so only a fall to zero is a fault
	oftenIdle             // and it is zero between them, so no fall is
)

// sessions is what a baseline remembers of them. A first surge may be a flood, so it is only Begun until it ends, or sessions are usual.
type sessions struct {
	Use, Begun use
	Steady     float32 // seconds since one began or ended
	Watched    float32 // seconds in all, up to longestSession
	Paused     bool    // it fell to keepalives within that time, and has yet to come back
}

// resumes reports whether traffic is back at its level, after what may have been the end of a long first session.
func (own *sessions) resumes(level, least, most float64, elapsed time.Duration) bool {
	longest, back := float32(longestSession.Seconds()), own.Paused && least > level/sessionTimes
	own.Watched = min(own.Watched+float32(elapsed.Seconds()), longest)
	own.Paused = own.Use == steadyUse && !back && (own.Paused || own.Watched < longest && least > 0 && most < keepaliveShare*level)
	return back
}

// keptAlive reports whether traffic comes in sessions, and is hardly ever zero between them.
func (b *baseline) keptAlive() bool { return b.Sessions.Use == inSessions && b.Zeros < rareZeros }

// uses counts a metric's series by what they have shown.
type uses struct {
	lines    [oftenIdle + 1]float64
	silences float32 // of those that are inSessions
}

func (u *uses) add(s *series) {
	shown := min(max(s.Baseline.Sessions.Use, s.Baseline.Sessions.Begun), oftenIdle)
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
	if s.Baseline.Age < patience && !s.faulty() {
		return max(s.Baseline.Sessions.Use, m.use)
	}
	return s.Baseline.Sessions.Use
}

// mayHaveSessions reports whether a metric is traffic of which nothing more is stated.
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
	if b.Floor.follow(m, least, most); b.Floor.Sunk {
		own.Steady = 0
	}
	if own.resumes(b.Level, least, most, elapsed) && m.use > steadyUse {
		own.Use, own.Steady = max(own.Use, inSessions), 0
	} else if s.Departed && s.Fault.Under {
		return
	}
	surging := least > sessionTimes*b.Level
	switch own.Steady += float32(elapsed.Seconds()); {
	case surging:
		if max(own.Use, own.Begun) == steadyUse && b.Age >= WarmUp && clip*b.Noise < mostFall*b.Level {
			b.Floor.Level = finite(b.Level)
		}
		own.Begun, own.Steady = inSessions+use(oneIf(b.Zeros > 0.5 || b.Level == 0)), 0
	case most < b.Level/sessionTimes && (most > 0 || s.use(m) == oftenIdle):
		own.Use, own.Steady = s.use(m), 0
	case own.Steady > float32(sessionMemory.Seconds()):
		*own, b.Floor = sessions{Watched: own.Watched}, floor{}
	}
	if !surging || m.use > steadyUse {
		own.Use = max(own.Use, own.Begun)
	}
	if own.Use > was {
		s.dropFault()
	}
}

// mayHavePaused reports whether a fall of traffic may be the end of a household's first session. A trunk may collapse in the same way,
// so it gets no verdict. A session ends between two polls, so the first rate of that fall may be of any size.
func (s *series) mayHavePaused(m *metric, first bool) bool {
	b, own := &s.Baseline, &s.Baseline.Sessions
	young := own.Watched > 0 && own.Watched < float32(longestSession.Seconds())
	return m.use > steadyUse && own.Use == steadyUse && b.Last > 0 &&
		(own.Paused || young && (b.Last < keepaliveShare*b.Level || first && b.Last < b.Level))
}

func (s *series) dropFault() {
	s.Departed, s.Fault = false, fault{}
	s.endExcursions()
}
