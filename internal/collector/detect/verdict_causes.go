package detect

import (
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/profile"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Equipment may say why a line is down. A line that has lost its power is off: it has no verdict, whatever its tests found.
// The word comes in one of two ways:
//
//   - A state has a code for it. That holds for as long as the state does.
//   - A metric that measures a cause has it. That keeps its value while the line is up, and may lag the state by a poll.
//     Or it is sent once, as a session ends. Either way it counts only for the outage that it belongs to.

const (
	// startUp is how long a line may stay down after its power is back, and still be off.
	startUp = int64(5 * time.Minute)
	// A cause is polled once it has come pollsSeen times while its line was up, each within slowestCause of the last.
	pollsSeen    = 3
	slowestCause = int64(20 * time.Minute)
	// lingering is how long another link of a line, such as its session, may still be up once its modem has no power.
	lingering = int64(3 * time.Minute)
	// longestSaid is how long a cause holds that was sent only once.
	longestSaid = int64(24 * time.Hour)
)

// outageSigns are what a line's series show of one in a window. Times are those of samples, or 0 if there is none.
type outageSigns struct {
	stated wire.Cause // by a state
	past   pastOutage
	// coded is by a state whose healthy code is not known, in a sample at codedAt. codeIsNew says that it usually has another value.
	coded     wire.Cause
	codedAt   int64
	codeIsNew bool
	// upAt is the latest sign of life, and askedAt the last poll of a link that was up.
	upAt, askedAt int64
	answeredAt    int64 // the last answer to a probe
	// deadAt is the last sample of a probe that failed, or of a level with no reading.
	deadAt           int64
	linkDown, probed bool
	unlit            bool  // a level has no reading
	answers          bool  // a probe does
	sentAt           int64 // the last sample of any series that is still coming
	// unpolled says that a series has stopped which a dead line would still have, or whose pace is not known yet.
	unpolled     bool
	statesCauses bool // it has a state with codes for them

	// These are of the metric that measures a cause.
	said   wire.Cause
	code   float64
	saidAt int64
}

// note takes in one series.
func (o *outageSigns) note(m *metric, s *series, current bool) {
	at, value := s.Reader.LastTime, s.Reader.LastValue
	switch {
	case m.config.Measures == profile.Cause:
		if at > o.saidAt {
			o.said, o.code, o.saidAt = m.config.CauseOf(value, m.worded), value, at
		}
		return
	case !current:
		o.upAt = max(o.upAt, s.WellAt)
		o.unpolled = o.unpolled || m.role != noRole || s.Reader.Interval == 0
		return
	case m.role == noRole && noReading(value):
		o.unlit, o.deadAt, o.upAt = true, max(o.deadAt, at), max(o.upAt, s.WellAt)
	case m.codeGivesCause(value):
		o.codeIsNew = o.codeIsNew || s.P > 0 && s.P <= suspectAt
		o.codedAt, o.upAt = max(o.codedAt, at), max(o.upAt, s.WellAt)
		if o.coded != wire.PowerLost {
			o.coded = m.config.CauseOf(value, m.worded)
		}
	case m.role == noRole: // A dead line's counters are still polled, so this is no sign of life.
	case m.role == linkState && m.failure(value) == 1:
		o.linkDown, o.upAt = true, max(o.upAt, s.WellAt)
		cause := m.config.CauseOf(value, m.worded)
		if firstPoll := float32(at-s.WellAt) < 1.5*s.Reader.Interval; firstPoll && slices.Contains(m.config.Causes.Starting, value) {
			cause = wire.CauseAwaited // It went down between two polls, and may be up by the next.
		}
		if cause != "" && o.stated != wire.PowerLost {
			o.stated = cause
		}
	case m.role == linkState:
		o.askedAt, o.upAt = max(o.askedAt, at), max(o.upAt, at)
		o.statesCauses = o.statesCauses || m.config.Causes.Any()
	case m.failure(value) == 1:
		o.probed, o.deadAt, o.upAt = true, max(o.deadAt, at), max(o.upAt, s.WellAt)
	default:
		o.probed, o.answers, o.upAt, o.answeredAt = true, true, max(o.upAt, at), max(o.answeredAt, at)
	}
	o.sentAt = max(o.sentAt, at)
	o.past.join(s.past)
}

// down goes by a line's links, or else by its probes, or else by its levels.
func (o *outageSigns) down() bool {
	switch {
	case o.linkDown || o.askedAt != 0:
		return o.linkDown
	case o.probed:
		return !o.answers
	}
	return o.deadAt != 0 || o.sentAt == 0 && !o.unpolled
}

// A downtime is what is remembered of a line that gives causes. It is not saved: the series that are show enough.
type downtime struct {
	cause wire.Cause // in the last window
	// These are when the line went down, and when it first looked dead to a probe or a level. They are 0 while it does not.
	downAt, deadAt int64
	upAt           int64
	// It was last off from its sign of life at offFrom to the end of a window at offUntil, and had no power until unpowered.
	offFrom, unpowered, offUntil int64
	// returnedAt is its newest sample as of the last window whose tests weighed a loss of power that was over, or 0.
	returnedAt int64

	// codedFrom is when a state with no healthy code began to give a cause, or 0. belied says that the line has worked since.
	codedFrom int64
	belied    bool

	// These follow the metric that measures a cause.
	code              float64
	saidAt, changedAt int64
	every             int64
	polls             int
	// heardDown counts its samples in this outage, and seenToChange says that one of them differed from the one before.
	heardDown    int
	seenToChange bool
	// unsure says that the line may be off, or have a fault behind an old cause. It is then blind.
	unsure bool
}

// markOff takes the verdicts away from the lines that are off.
func (d *Detector) markOff(window int64) {
	v, end := &d.verdicts, (window+1)*d.buffer.length
	for line := range v.lines {
		signs := &v.lines[line].outage
		o := d.downtimeOf(line)
		returned := signs.regainedPower()
		if o == nil && !returned && signs.stated == "" && signs.coded == "" && signs.saidAt == 0 && (!signs.statesCauses || signs.deadAt == 0) {
			continue
		}
		if o == nil {
			o = new(downtime)
			d.downtimes = append(d.downtimes, make([]*downtime, max(0, line+1-len(d.downtimes)))...)
			d.downtimes[line] = o
		}
		o.follow(signs, end, d.buffer.length)
		if returned {
			o.noteReturn(signs, end)
		}
		if o.cause == wire.PowerLost || o.unsure || (returned || o.nothingSinceReturn(signs)) && v.p[line] <= suspectAt {
			v.p[line] = math.NaN()
		}
	}
}

func (d *Detector) downtimeOf(line int) *downtime {
	if line >= len(d.downtimes) {
		return nil
	}
	return d.downtimes[line]
}

// moveDowntimes follows a change of lines. moved has each old line's new position, or -1.
func (d *Detector) moveDowntimes(moved []int) {
	was := d.downtimes
	if d.downtimes = nil; len(was) > 0 {
		d.downtimes = make([]*downtime, len(d.lines))
	}
	for from, o := range was {
		if moved[from] >= 0 {
			d.downtimes[moved[from]] = o
		}
	}
}

// follow takes in the window that ends at some time.
func (o *downtime) follow(signs *outageSigns, end, window int64) {
	o.weighCode(signs, window)
	down := signs.down()
	o.downAt, o.deadAt = since(o.downAt, down, end-window), since(o.deadAt, signs.deadAt != 0, signs.deadAt)
	o.upAt = max(o.upAt, signs.upAt)
	if onlyLevels := signs.askedAt == 0 && !signs.probed; onlyLevels && !down {
		o.upAt = max(o.upAt, signs.sentAt)
	}
	o.hear(signs, down)
	wasOff := o.cause == wire.PowerLost
	if o.cause = signs.stated; o.cause == "" {
		o.cause = o.told(signs, end, window)
	}
	o.unsure = o.cause == wire.PowerLost && signs.stated == "" && o.mayBeOld(signs)
	if o.unsure {
		o.cause, wasOff = "", false
	}
	// Its link comes up first, and its probes are answered once it has a session.
	stillDead := signs.linkDown || signs.probed && !signs.answers
	switch {
	case o.cause == wire.PowerLost:
		if !wasOff {
			o.offFrom = o.upAt
		}
		o.unpowered, o.offUntil = end, end
	case wasOff && stillDead && o.cause != wire.SignalLost && end <= o.unpowered+startUp:
		o.cause, o.offUntil = wire.PowerLost, end
	}
}

// weighCode takes the cause that a state with no healthy code gives as a link's, until the line is seen to work beside it.
// Such a state may be a trap that nobody takes back, or tell of an earlier outage, and must excuse no later fault.
// One that usually has another value is only behind, and its next poll will say so.
func (o *downtime) weighCode(signs *outageSigns, window int64) {
	o.codedFrom = since(o.codedFrom, signs.coded != "", signs.codedAt)
	works := signs.answeredAt > o.codedFrom+window || signs.askedAt > o.codedFrom+lingering
	if o.belied = o.codedFrom != 0 && !signs.codeIsNew && (o.belied || works); o.belied || signs.coded == "" {
		return
	}
	if signs.linkDown = true; signs.stated != wire.PowerLost {
		signs.stated = signs.coded
	}
}

// since keeps the time from which something has held.
func since(was int64, holds bool, now int64) int64 {
	switch {
	case !holds:
		return 0
	case was != 0:
		return was
	}
	return now
}

// hear takes in a new sample of the metric that measures a cause.
func (o *downtime) hear(signs *outageSigns, down bool) {
	if !down {
		o.heardDown, o.seenToChange = 0, false
	}
	if signs.saidAt <= o.saidAt {
		return
	}
	if down {
		o.heardDown++
		o.seenToChange = o.seenToChange || o.saidAt != 0 && signs.code != o.code
	}
	if signs.code != o.code || o.saidAt == 0 {
		o.changedAt = signs.saidAt
	}
	o.code, o.every, o.saidAt = signs.code, signs.saidAt-o.saidAt, signs.saidAt
	switch {
	case o.every > slowestCause:
		o.polls = 0
	case !down:
		o.polls = min(o.polls+1, pollsSeen)
	}
}

// told returns the cause of a line whose states give none.
func (o *downtime) told(signs *outageSigns, end, window int64) wire.Cause {
	polled := o.polls >= pollsSeen
	coming := polled && end <= o.saidAt+2*o.every+window
	if o.downAt == 0 {
		if unasked := signs.askedAt < o.deadAt; unasked && (signs.statesCauses || coming && signs.askedAt != 0) {
			return wire.CauseAwaited
		}
		return ""
	}
	switch {
	case !polled && !o.linkUp(signs) && o.saidAt >= o.upAt-window && end <= o.saidAt+longestSaid:
		return signs.said
	case !coming:
		return ""
	case o.changedAt >= o.downAt-o.every/2: // It has changed with the state.
		return signs.said
	}
	return o.unchanged(signs, end)
}

// mayBeOld reports whether a cause that was taken to be sent once has turned out to be polled, and may be that of an earlier outage.
// A collector that starts during an outage cannot tell: it has not seen the cause while the line was up.
func (o *downtime) mayBeOld(signs *outageSigns) bool {
	return o.polls < pollsSeen && o.heardDown > 1 && !o.seenToChange && signs.onlyProbesFail()
}

// onlyProbesFail reports whether nothing shows that the modem itself is down.
func (o *outageSigns) onlyProbesFail() bool { return o.probed && !o.linkDown && !o.unlit }

// unchanged judges a polled cause that is the same as before the outage. It also stays so if the modem has not gone down at all,
// as when the fault is upstream, or on another of its links.
func (o *downtime) unchanged(signs *outageSigns, end int64) wire.Cause {
	polledAgain := o.saidAt >= o.downAt+o.every/2
	switch {
	case !polledAgain, o.linkUp(signs) && end <= o.downAt+lingering:
		return wire.CauseAwaited
	case signs.onlyProbesFail(), o.linkUp(signs):
		return ""
	}
	return signs.said
}

// linkUp reports whether a line that is down has another link that has been polled as up since.
func (o *downtime) linkUp(signs *outageSigns) bool { return signs.askedAt >= o.downAt }

// predates reports whether all that a level says is of a time at which its line had no power. The line is judged without it
// until its next poll, which may be far slower than that of its link. One that was faulty before that time still counts.
func (o *downtime) predates(m *metric, s *series, end int64) bool {
	if o == nil || m.role != noRole || m.config.Measures == profile.Cause || m.codeGivesCause(s.Reader.LastValue) {
		return false
	}
	whileOff := s.Reader.LastTime > o.offFrom && s.Reader.LastTime < o.offUntil
	faultyBefore := s.HeldSince != 0 && s.HeldSince <= o.offFrom
	return whileOff && !faultyBefore && end <= s.Until
}

// Cause returns why a line was down in the last window, if its equipment has said so or is about to.
// A line that has lost its power is off, and its p-value is NaN.
func (d *Detector) Cause(line int) wire.Cause {
	if o := d.downtimeOf(line); o != nil {
		return o.cause
	}
	return ""
}

// GivesCauses reports whether a line's equipment would say why it is down, as of the last window.
func (d *Detector) GivesCauses(line int) bool {
	if d.downtimeOf(line) != nil {
		return true
	}
	return slices.ContainsFunc(d.index[line].refs, func(r ref) bool { return d.metrics[r.metric].config.Causes.Any() })
}

// OffSince returns the window of the last sign of life of a line that is off in some window, or that window if it had none.
func (d *Detector) OffSince(line int, window int64) int64 {
	if o := d.downtimeOf(line); o != nil && o.offFrom != 0 {
		return min(o.offFrom/d.buffer.length, window)
	}
	return window
}
