package detect

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// Equipment may say why a line is down. A line that has lost its power is off, and has no verdict.
// Off hides a fault, so it needs proof. That comes in one of two ways:
//
//   - A state has a code for it. That holds for as long as the state does.
//   - A metric that measures a cause has it, and it belongs to this outage: see down_words.go.
//
// All this is settled before the window's tests, in the order of the samples' own times, since it decides which samples are tested.

const (
	// startUp is how long a line may stay down after its power is back, and still be off.
	startUp = int64(5 * time.Minute)
	// lingering is how long another link of a line, such as its session, may still be up once its modem has no power.
	lingering = int64(3 * time.Minute)
)

// A downtime is what is remembered of a line whose equipment gives causes, or whose link has lately been down. It is saved. Times are 0 if there is none.
type downtime struct {
	// At is the time up to which it has been followed, and Cause why it was down then.
	At    int64
	Cause wire.Cause
	Doubt offDoubt

	// UpAt is its last sign of life, and BackAt the end of its last outage.
	UpAt, BackAt int64
	// DownAt is when its present outage was first seen. That began after From.
	DownAt, From int64
	// DeadAt is when it began to look dead to a probe or a level, which may be before its links are polled.
	DeadAt int64
	// UnpoweredAt is when it was last known to have no power. Stirring says that something dead has changed since.
	UnpoweredAt int64
	Stirring    bool
	Proof       weight // by which it was known

	// CodedFrom is when a state with no healthy code began to give a cause. The line has worked since, from WorkedAt on, and Belied says that this outweighs the state.
	CodedFrom, WorkedAt int64
	Belied              bool

	// Its signal or traffic has moved twice since LivelyAfter. Once could be a cache that was behind.
	LivelyAfter int64
	Move        move

	// Handed is the cause that its last collectors had been sent once, as this one learnt at HandedAt.
	Handed   wire.Cause
	HandedAt int64

	Founded bool // see down_founded.go

	Words []word
	Holes holes
}

// An offDoubt is what is lacking in the proof that a line has lost its power.
type offDoubt uint8

const (
	_ offDoubt = iota // none
	// onlyHungUp is off by its session's word alone. A modem that hears nothing hangs up too.
	onlyHungUp
	// mayBeOld may be off, or have a fault behind the cause of an earlier outage. It is blind.
	mayBeOld
)

// copyFrom reuses the downtime's own memory.
func (o *downtime) copyFrom(other *downtime) {
	words, holes := append(o.Words[:0], other.Words...), append(o.Holes[:0], other.Holes...)
	*o = *other
	o.Words, o.Holes = words, holes
}

// resume comes before a window with some start. After a restart, a line that was off may have begun to come back unseen.
func (o *downtime) resume(start, window int64) {
	if unwatched := start - o.At; o.Holes.open(unpowered) && unwatched > window && unwatched <= slowestCause {
		o.UnpoweredAt, o.Stirring = o.UnpoweredAt+unwatched, true
	}
}

// follow takes what the line's series show at some time.
func (o *downtime) follow(s *lineSigns, now int64) {
	if s.move.At != 0 && s.move.From >= o.Move.At {
		o.LivelyAfter, o.Move = o.Move.From, s.move
	}
	o.weighCode(s, now)
	o.DeadAt, o.UpAt = since(o.DeadAt, s.deadAt() != 0, s.deadAt()), max(o.UpAt, s.upAt)
	o.Stirring = o.Stirring || s.stirred
	if o.Handed != "" && (o.UpAt != 0 || now > o.HandedAt+longestSaid) { // A collector that has seen it alive would have been sent any later cause.
		o.Handed, o.HandedAt = "", 0
	}
	state := s.condition(o.DownAt)
	if o.DownAt != 0 && (state == working || s.linkCameUp) {
		o.endOutage(s, now)
	}
	switch {
	case state == working:
		o.forgetChanges(s.window)
	case state == failing && o.DownAt == 0:
		o.beginOutage(s, now)
	}
	found := o.causeAt(s, state, now)
	o.Cause, o.Doubt = found.cause, found.doubt
	if o.Cause == wire.PowerLost {
		o.Proof = found.weight
	}
	o.followPower(s, state, now)
	if !o.Holes.open(unpowered) {
		o.followFault(s, state, now)
	}
	o.At = max(o.At, now)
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

func (o *downtime) beginOutage(s *lineSigns, now int64) {
	from := o.UpAt
	if s.linkWellAt != 0 { // Another link may have lingered since.
		from = s.linkWellAt
	}
	if o.DeadAt != 0 && o.DeadAt > now-lingering { // So may this one, since its probes stopped.
		from = min(from, o.DeadAt-1)
	}
	o.DownAt, o.From = now, min(max(from, o.BackAt), now-1)
}

// endOutage also settles the cause of one that was too short for that: the poll which ends it can bring the proof.
func (o *downtime) endOutage(s *lineSigns, now int64) {
	if o.Cause == wire.CauseAwaited && o.Holes.open(unlinked) && o.confirmsPower(s) {
		o.Holes.begin(unpowered, o.From, now)
		o.UnpoweredAt, o.Proof = now, ofEquipment
	}
	if s.linkCameUp {
		o.Holes.bridge(o.DownAt, now)
	}
	if lostPing := !s.linkCameUp && now-o.DownAt < s.window; !lostPing {
		o.BackAt = now
		for i := range o.Words {
			o.Words[i].ChangedAt = 0
		}
	}
	for i := range o.Words {
		o.Words[i].Heard = 0
	}
	o.DownAt, o.From = 0, 0
}

// causeAt returns why the line is down, by its states or else by its words.
func (o *downtime) causeAt(s *lineSigns, state condition, now int64) testimony {
	switch {
	case state == untold:
		return testimony{}
	case state == working:
		if o.DeadAt != 0 && (s.awaitsState(o.DeadAt) || o.awaitsWord(s, now)) {
			return testimony{cause: wire.CauseAwaited}
		}
		return testimony{}
	case s.stated != "":
		return testimony{cause: s.stated, weight: ofEquipment}
	case s.startingSince > 0 && min(o.From, o.DownAt) > s.startingSince: // It went down between two polls, and may be up by the next.
		return testimony{cause: wire.CauseAwaited}
	}
	told := o.told(s, now)
	if told.cause != wire.PowerLost && told.weight < ofEquipment && s.awaitsState(o.DownAt) {
		return testimony{cause: wire.CauseAwaited}
	}
	return told
}

// followPower begins and ends the line's time without power. That lasts while its modem starts, and through a gap in its polls.
func (o *downtime) followPower(s *lineSigns, state condition, now int64) {
	switch {
	case o.Cause == wire.PowerLost:
		o.Holes.begin(unpowered, o.From, now)
		o.UnpoweredAt, o.Stirring = now, false
	case !o.Holes.open(unpowered):
		o.Stirring = false
	case !o.mayStillBeOff(s, state, now):
		o.Holes.end(now)
		o.From = since(0, o.DownAt != 0, now-1)
	case state != untold || s.stillDead() || s.unlit:
		o.Cause = wire.PowerLost
	}
}

// mayStillBeOff is for a line that was off, and whose equipment no longer says so.
func (o *downtime) mayStillBeOff(s *lineSigns, state condition, now int64) bool {
	lately := now <= o.UnpoweredAt+startUp
	switch {
	case o.Cause == wire.SignalLost, o.Doubt == mayBeOld:
		return false
	case state == untold:
		return lately
	case !s.stillDead():
		return lately && s.overdue && s.answeredAt == 0
	case o.Stirring: // Its link comes up first, and its probes are answered once it has a session.
		return lately || s.failedAt <= o.UnpoweredAt
	}
	wasUpAllAlong := s.askedAt != 0 && !s.linkLost
	return lately && !wasUpAllAlong
}

// followFault is for a line that has its power, as far as is known.
func (o *downtime) followFault(s *lineSigns, state condition, now int64) {
	if state == failing && s.linkAlerts && (s.askedAt == 0 || o.Cause == wire.SignalLost) {
		o.Holes.begin(unlinked, o.From, now)
	} else {
		o.Holes.end(now)
	}
	// If it goes off later, that explains nothing of the time until now.
	switch {
	case state != failing:
	case o.Cause == wire.SignalLost:
		o.From = max(o.From, now)
	case o.Cause == "":
		o.From = max(o.From, min(o.UpAt, now-1))
	}
}

// weighCode takes the cause that a state with no healthy code gives as a link's, until the line is seen to work beside it.
// Such a state may be a trap that nobody takes back, or tell of an earlier outage, and must excuse no later fault.
// One that usually has another value may only be behind, so it has until its next poll.
func (o *downtime) weighCode(s *lineSigns, now int64) {
	o.CodedFrom = since(o.CodedFrom, s.coded != "", s.codedAt)
	works := max(s.answeredAt, o.LivelyAfter) > o.CodedFrom+s.window || s.askedAt > o.CodedFrom+lingering
	o.Belied = o.Belied && o.CodedFrom != 0
	o.WorkedAt = since(o.WorkedAt, o.CodedFrom != 0 && works, now)
	if o.WorkedAt != 0 && (!s.codeIsNew || s.codedAt > o.WorkedAt+s.window) {
		o.Belied = true
	}
	if o.Belied {
		s.coded, s.upAt = "", max(s.upAt, since(0, s.judgedByLevels(), s.levelAt))
	}
	if s.coded == "" {
		return
	}
	s.linkDown, s.failedAt = true, max(s.failedAt, s.codedAt)
	if s.stated != wire.PowerLost {
		s.stated = s.coded
	}
}

// hasOutlived reports whether the line has been seen to come back since a failed sample. A crash can leave that as its series' last.
func (o *downtime) hasOutlived(failedAt int64) bool {
	if o == nil || failedAt >= o.BackAt {
		return false
	}
	// One link can come back while another, or the probes, still fail.
	stillFailing := o.DownAt == o.BackAt || o.DeadAt != 0 && o.DeadAt <= o.BackAt
	stillStarting := o.Holes.open(unpowered) && o.Holes[len(o.Holes)-1].From < o.BackAt
	return !stillFailing && !stillStarting
}

// calm reports whether nothing can change for the line without a sample.
func (o *downtime) calm() bool {
	return o == nil || o.DownAt == 0 && o.DeadAt == 0 && o.CodedFrom == 0 && o.Handed == "" && !o.Holes.open(unpowered)
}

// forget drops what no sample can still bear on, and reports whether that was all.
func (o *downtime) forget(now int64) (all bool) {
	o.Holes.forget(now)
	o.Words = slices.DeleteFunc(o.Words, func(w word) bool { return now > w.SaidAt+longestSaid })
	return o.calm() && len(o.Holes)+len(o.Words) == 0
}

// hidesVerdict reports whether the line is off, or may be.
func (o *downtime) hidesVerdict() bool {
	return o != nil && (o.Holes.open(unpowered) || o.Doubt == mayBeOld)
}
