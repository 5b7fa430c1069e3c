package probe

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
)

// A limited modem loses a probe if the line does, or if anybody's pings have used up its answers. Escorts tell which.
// They are pings that leave right behind a probe. A modem that has run out has no answer for them either, so a lost ping
// with an answered one behind it was lost by the line, and such loss may alert.
//
// That holds only if pings keep their order, since an escort that overtakes its probe may take the modem's last answer.
// So a member must first see the answers keep theirs. Connections may take different paths, and get no escorts.
const (
	mostEscorts = 4
	// An alert stands for at most provenFor after a lost ping, which is four turns in a committee of 21. Then the line is blind.
	// One loss may be chance, so the one before it must be as recent, or within provenTurns.
	provenFor, provenTurns = 105 * time.Second, 8
	// Each answer that follows another adds one to the trust in a path, and each that was overtaken costs overtakingCost.
	// A path that reorders enough pings to look lossy seldom reaches enoughTrust.
	enoughTrust, mostTrust, overtakingCost = 60, 200, 100
	// A modem that counts its answers over some seconds loses the next probes to the escorts themselves.
	// So they rest once mostFruitless turns in a row have proved nothing. One that begins a silence counts as allLost.
	mostFruitless, allLost = 64, 8
	// They leave statedSlack of a stated limit unused, since fast probes do not keep exact time.
	statedSlack = 0.04
)

// escorts is what they have shown a member of one line.
type escorts struct {
	losses    detect.Losses // that the modem's limit cannot explain
	lostAt    time.Duration // when the loss was last seen to go on
	beforeAt  time.Duration // and the time before that
	trust     int
	fruitless int           // turns, since a loss was last proven or the line seemed well
	restUntil time.Duration // The line gets no escorts until then.
}

// escortsDue returns how many the probe of a turn gets, at a moment of the cluster's time. A line that seems well or dead gets none.
func (l *line) escortsDue(at time.Duration) int {
	if !l.limited || !l.pinged || l.Coming || l.modem.ignoring() || l.losses.Silent() > afterLoss {
		return 0
	}
	if l.modem.Counts > 0 { // They would use up its period.
		return 0
	}
	e := cmp.Or(l.escorts, &escorts{})
	if suspect := l.recent.lossy || e.losses.Likely() || e.losses.Slight(); !suspect || l.sent < e.restUntil {
		return 0
	}
	if l.measured { // They take only what the modem has saved, and it earns another answer before the next member's turn.
		return mostEscorts
	}
	// A stated limit is never passed. Each turn gets the pings that a committee at full speed would leave over until the next.
	spare := l.rate - float64(l.Seats)/l.pace.Seconds()
	if l.pace < l.turn {
		spare -= statedSlack * l.rate
	}
	next := at + l.turn/time.Duration(l.Seats)
	return min(int(math.Floor(spare*next.Seconds())-math.Floor(spare*at.Seconds())), mostEscorts)
}

// escort sends those of the probe that has just left in its turn. They count among the collector's fast probes.
func (p *Prober) escort(l *line) {
	for range l.escortsDue(l.turnAt - l.turn + p.offset) {
		if l.escorts == nil {
			l.escorts = new(escorts)
		}
		if !p.fast.AllowN(p.started.Add(p.now), 1) || !p.launch(flight{line: l, escort: true}) {
			return
		}
	}
}

// withEscorts returns the first of some flights, and the escorts behind it.
func withEscorts(flights []flight) []flight {
	n := 1
	for n < len(flights) && flights[n].escort {
		n++
	}
	return flights[:n]
}

func wasAnswered(f flight) bool { return f.answered }

// noteOrder takes an answer to the first of some pings that left together, as it comes.
func (e *escorts) noteOrder(group []flight) {
	if !slices.ContainsFunc(group[1:], wasAnswered) {
		return
	}
	if e.trust -= overtakingCost; e.trust < 0 {
		*e = escorts{restUntil: group[0].sent + rest}
	}
}

// judgeEscorts takes a probe and its escorts, once the probe has been remembered. Their losses may have one cause, so it stops at the first.
func (l *line) judgeEscorts(group []flight, pace detect.Pace, law detect.Probing) {
	e := l.escorts
	if e != nil && !group[0].answered && l.recent.lossy {
		e.noteLoss(group[0].sent)
	}
	if len(group) == 1 || group[0].stalled {
		return
	}
	l.countFruitless(group)
	for _, f := range group[1+slices.IndexFunc(group, wasAnswered):] {
		if f.answered {
			e.trust = min(e.trust+1, mostTrust)
		}
	}
	for i, f := range group {
		if !f.answered && slices.ContainsFunc(group[i:], wasAnswered) {
			e.losses.Add(true, pace, law)
			e.noteLoss(f.sent)
			l.recent.proven = l.recent.proven || e.losses.Found()
			if e.fruitless, pace.Rested = 0, 0; f.escort || f.excused {
				l.recent.weighLoss(law.Chance(pace), l.Seats)
			}
		}
		// A loss that is not proven counts as an answer. Otherwise a flood would leave only the rare answers that were earned between two pings.
		e.losses.Add(false, pace, law)
		if pace.Rested = 0; !f.answered {
			return
		}
		if f.escort {
			l.recent.weighAnswer(l.Seats)
		}
	}
}

// countFruitless takes a probe and its escorts, before any proof among them starts the count again.
func (l *line) countFruitless(group []flight) {
	switch e := l.escorts; {
	case !l.recent.lossy:
		e.fruitless = 0
	case e.fruitless >= mostFruitless:
		e.fruitless, e.restUntil = 0, group[0].sent+rest
	case l.losses.Silent() == 1 && !slices.ContainsFunc(group, wasAnswered):
		e.fruitless += allLost
	default:
		e.fruitless++
	}
}

// noteLoss takes a lost ping. Those that are close together may be one harmless burst.
func (e *escorts) noteLoss(sent time.Duration) {
	if sent-e.lostAt > 2*timeout {
		e.beforeAt, e.lostAt = e.lostAt, sent
	}
}

// proven returns the evidence of loss that no limit explains, as it stands at some time.
func (e *escorts) proven(at, turn time.Duration) float64 {
	if e == nil || e.trust < enoughTrust || at-e.lostAt > provenFor || at-e.beforeAt > max(provenFor, provenTurns*turn) {
		return 0
	}
	return e.losses.Evidence()
}
