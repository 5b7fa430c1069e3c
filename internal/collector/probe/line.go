package probe

import (
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/quorvet/quorvet/internal/collector/detect"
)

const (
	// A loss, or a tip, brings so many fast probes.
	afterLoss, afterTip = 4, 3
	// A loss brings afterLossAlone after an outage, while the member can give no tip.
	afterLossAlone = 10
	// A member earns one fast probe a turn for looking at a line that is not known to be faulty, and may save mostCredit.
	// So a line that is always a little lossy gets at most twice the probes of a healthy one.
	mostCredit = 150
	// Partial loss on a limited modem may be its committee's own doing, which only a rest can end. So a member then goes faster only in a silence.
	rest = time.Hour
	// A fault that is found after more than troubledShare of them were lost is no plain outage.
	troubledShare = 0.1
)

// A line is one member's view of a line, and decides when to probe it. It is probed in each of its turns, and between them:
//
//   - during the trial of a stated limit;
//   - while it is silent, until the fault is found and no spent count can explain it;
//   - within its share, while more silences may follow;
//   - after each answer, while a fault is found or its repair is unsettled;
//   - after a short run of losses too, if that fault is partial loss, since the verdict stands until the next probe;
//   - while it seems to have slight loss, which takes hundreds of probes to show;
//   - once its delay has seemed raised for longer than one swell;
//   - on credit, after a loss or a tip, while partial loss or a longer delay is suspected, or if only the others see a fault.
//
// Probes between turns are at least the budget's pace apart.
type line struct {
	Target
	address netip.AddrPort
	hash    uint64
	pinged  bool // by ICMP, whose echoes all take one path
	budget
	modem    modem
	spare    spare
	trial    trial
	account  account
	silences silences
	pooled   pooled
	escorts  *escorts // or nil, until it has had some

	wake  time.Duration // when it next needs attention
	index int           // in the queue, or -1 once it is no longer a target

	phased         float64       // the phase of its next turn
	turnAt, fastAt time.Duration // its next turn, and its next probe before that or never
	bookedWait     time.Duration // what wait returned when fastAt was booked
	sent, heard    time.Duration // when the latest probe left, and the latest that was answered
	overdueAt      time.Duration // of the latest probe, or never once that is known
	delay          time.Duration // of the latest answer
	overdue        int           // probes in a row

	left     int // fast probes that a loss or a tip has asked for
	credit   int
	watching bool // it has lost probes in several bursts, and the evidence has not faded
	faulty   bool // by the cluster's word, though this member has not seen the loss
	seen     bool // it has
	troubled bool // partial loss has been found, and the repair is not yet settled

	tips      tips
	losses    detect.Losses
	judged    time.Duration // when the latest judged probe left
	lostAt    time.Duration // the same if it was lost, or else longAgo
	unexcused int           // of the losses in a row, those that count
	recent    recent
	floor     floor
	restUntil time.Duration
}

func newLine(name string) *line {
	return &line{
		hash: xxhash.Sum64String(name), credit: mostCredit, index: -1,
		fastAt: never, overdueAt: never, restUntil: longAgo, sent: longAgo, heard: longAgo, lostAt: longAgo,
		tips: tips{heard: longAgo, moved: longAgo}, modem: modem{trainAt: never, deafAt: longAgo}, spare: spare{sendAt: never},
		account: account{overdrawnUntil: longAgo}, silences: noSilences(),
	}
}

// fraction turns a hash into a number from 0 up to 1.
func fraction(hash uint64) float64 { return float64(hash>>11) / (1 << 53) }

// mix returns a hash of a line's hash and a number.
func mix(hash uint64, number int64) uint64 {
	var key [16]byte
	binary.BigEndian.PutUint64(key[:], hash)
	binary.BigEndian.PutUint64(key[8:], uint64(number))
	return xxhash.Sum64(key[:])
}

// phase is how far through a period this member probes the line. Members are spread evenly, and lines at random or in couples.
// On a limited modem the members must agree, even while their inventories differ.
func (l *line) phase() float64 {
	phase := fraction(l.hash)
	if l.pooled.pool != nil && !l.limited {
		phase = l.pooled.couple
	}
	phase += float64(l.Seat) / float64(l.Seats)
	return phase - float64(int(phase))
}

// answering reports whether the latest probe has been answered.
func (l *line) answering() bool { return l.heard >= l.sent }

// silent reports whether it has not, though it or the one before it has had time enough.
func (l *line) silent() bool { return !l.answering() && (l.overdue > 0 || l.losses.Silent() > 0) }

// urgency says whether the line needs a probe before its turn, and whether that costs credit.
func (l *line) urgency() (urgent, costs bool) {
	switch {
	case l.step() == l.turn, l.spare.untried && l.spare.worth < 0:
		return false, false
	case l.trial.open:
		return l.sent < l.trial.until, false
	case l.followsPeriod() && !l.answering():
		return true, false
	case l.sent < l.restUntil && l.losses.Silent() < 2:
		return false, false
	case l.resting() && !l.silent() && !l.saves(l.sent):
		return false, false
	case l.silent() && !l.losses.Found(), l.answering() && l.losses.Unsettled():
		return true, false
	case l.troubled && !l.limited && l.losses.Silent() <= afterLoss:
		return true, false
	case l.losses.Found():
		return l.left > 0 && (l.answering() || l.tips.moved != longAgo), false
	case l.watchesForSilence():
		return true, false
	case l.losses.Slight() && !l.limited, l.floor.overlong:
		return true, false
	case l.cannotBeTried(): // If it is too high, probes that look into a loss cause the next.
		return l.credit > 0 && l.floor.rising(), true
	}
	return l.credit > 0 && (l.left > 0 || l.watching || l.limited && l.recent.lossy || l.floor.rising() || l.faulty && l.answering() && 2*l.credit > mostCredit), true
}

// book sets the next probe before the line's turn, if it needs one.
func (l *line) book(c clock) {
	if urgent, _ := l.urgency(); !urgent {
		l.fastAt = never
	} else if wait := l.wait(); l.fastAt == never || wait != l.bookedWait {
		l.bookedWait = wait
		l.bookFast(max(c.now, l.sent+l.step()/2+wait))
	}
	l.wake = min(l.turnAt, l.fastAt, l.overdueAt, l.modem.trainAt, l.spare.sendAt)
}

// wait returns how much longer than a step the next fast probe must wait.
func (l *line) wait() time.Duration {
	switch {
	case l.goesSlowly():
		return (slowSteps - 1) * l.step()
	case l.idlesInPeriod():
		return idleStep - l.step()
	case !l.silent() && l.saves(l.sent):
		return max(l.savingWait()-l.step()/2, 0)
	}
	return 0
}

// step is the time between its fast probes. A modem that has ignored a whole train has no limit to keep to.
func (l *line) step() time.Duration {
	followsSilence := l.followsPeriod() || l.eager && l.losses.Silent() > 0
	if l.modem.ignoring() || followsSilence && !l.answering() {
		return min(l.pace, fastest)
	}
	return l.pace
}

// bookFast books the first fast probe from some time on. They are counted back from the turn, so the members' interleave.
func (l *line) bookFast(from time.Duration) {
	if l.fastAt = l.turnAt - (l.turnAt-from)/l.step()*l.step(); l.fastAt >= l.turnAt {
		l.fastAt = never
	} else if l.troubled || l.faulty || l.watching { // In a steady rhythm, one member could take every answer of a modem that gives one a second.
		l.fastAt += time.Duration(fraction(mix(l.rhythm(), int64(l.fastAt))) * float64(fastest/5))
	}
}

// rhythm seeds the jitter of fast probes. A couple shares it, so that theirs too leave in pairs.
func (l *line) rhythm() uint64 {
	if l.pooled.pool != nil && !l.limited {
		return uint64(l.pooled.pool.key)
	}
	return l.hash
}

// patience is after how long a probe is overdue. That says where to look, and is no evidence.
func (l *line) patience() time.Duration { return min(l.delay*3/2+50*time.Millisecond, timeout) }

// dead reports whether the line is silent, its fault is found, and it would answer within giveUp if it were repaired.
func (l *line) dead() bool {
	return l.losses.Found() && l.unexcused > afterLoss && l.heard < l.lostAt && 2*l.delay < giveUp
}

// noteSent takes a probe that has left.
func (l *line) noteSent(now time.Duration) {
	l.sent, l.overdueAt, l.left = now, now+l.patience(), max(l.left-1, 0)
}

// noteAnswer takes an answer as it comes, which is before its probe is judged.
func (l *line) noteAnswer(sent, took time.Duration) {
	if l.heard, l.delay, l.overdue = max(l.heard, sent), took, 0; l.answering() {
		l.overdueAt = never
	}
}

// judge takes a probe whose time is up, with its escorts. It returns what the test must know of it, and whether the others should look too.
func (l *line) judge(group []flight, law detect.Probing) (_ detect.Pace, tell bool) {
	f := &group[0]
	lost := !f.answered
	l.followSilence(f)
	// A tip may have been timed to a harmless burst, so it counts as a loss just before the probe that it moved.
	pace := detect.Pace{Every: l.turn, Since: f.sent - max(l.lostAt, f.tipAt), Limited: l.limited, Unchecked: l.mayBeFlooded() || l.waitsOutPeriod()}
	pace.Rested, l.judged = f.sent-l.judged, f.sent
	unexcused := pace
	if pace.Afresh, l.modem.fell = l.modem.fell, false; f.excused {
		pace.Since = 0
	}
	if pace.Afresh || f.sent < l.modem.calmAt {
		l.recent.excuse()
	}
	begins, repaired := lost && l.losses.Silent() == 0, !lost && l.losses.Found() && l.unexcused > afterLoss
	again := begins && !f.excused && l.losses.Suspect()
	if begins {
		l.recent.begin()
	}
	pace.Lately = l.recent.lately()
	l.losses.Add(lost, pace, law)
	l.remember(f, law.Chance(pace))
	l.judgeEscorts(group, unexcused, law)
	pace.Lossy, pace.Proven = l.limited && l.recent.lossy, l.escorts.proven(f.sent, l.turn)
	pace.Lossy = pace.Lossy || f.sent < l.silences.doubtUntil
	pace.Unproven = l.ownDoing(f, pace, law) || l.waitsOutLongSilence() || l.betweenFlaps(f)

	// A volley passes only after this probe is judged. Do not wait for that, unless the others' probes would meet a modem with nothing to spare.
	tell = repaired && (!pace.Unproven || l.saves(f.sent) || l.spare.passing() && !l.slowed) || again && l.watching && !l.losses.Found()
	l.watching = (l.watching || again) && l.losses.Suspect()
	l.troubled = l.losses.Unsettled() && (l.troubled || l.recent.lately() > troubledShare)
	if l.limited && l.troubled {
		l.restUntil = f.sent + rest
	}
	// After a tip the whole committee loses a probe to the same burst, which is no reason for all to go on.
	if begins && !f.excused && f.tipAt == longAgo && !l.losses.Unsettled() {
		l.left = max(l.left, l.looksAfterLoss(f.sent))
	}
	return pace, tell
}

// remember takes a probe into the line's recent losses.
func (l *line) remember(f *flight, chance float64) {
	if f.answered {
		l.recent.answer(l.lostAt == longAgo, l.Seats)
		l.lostAt, l.unexcused = longAgo, 0
	} else if l.lostAt = f.sent; !f.excused {
		l.unexcused++
		l.recent.lose(chance, l.unexcused, l.Seats)
	}
}
