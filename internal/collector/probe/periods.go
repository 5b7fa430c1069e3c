package probe

import "time"

// Some modems count their answers over a period, and are silent from the last until it ends. A check then finds one deaf,
// and a train at the start of a period finds no limit. So a member notes when a limited modem returns from a silence that
// such a period explains. Real outages look the same, and are then only found later.
const (
	// patientCheck outlasts a period of a minute.
	patientCheck = time.Minute + 2*time.Second
	// Two returns within oftenWithin put off the modem's trains for a day. Two that may end successive periods make its checks patient too.
	oftenWithin, successiveWithin = 30 * time.Minute, 110 * time.Second
)

// periods is what a member has seen of those returns.
type periods struct {
	deafAt, returnedAt         time.Duration
	noTrainUntil, patientUntil time.Duration
}

func noPeriods() periods { return periods{longAgo, longAgo, longAgo, longAgo} }

// noteReturn takes an answer, which is a return if it ends a short silence that has outlasted a usual check.
func (m *modem) noteReturn(now time.Duration) {
	p := &m.periods
	brieflyDeaf := m.Deaf && now-p.deafAt < 2*patientCheck
	lateInCheck := !m.Deaf && m.ignoring() && now-m.train.start > longestCheck
	if !brieflyDeaf && !lateInCheck {
		return
	}
	if now-p.returnedAt <= oftenWithin {
		p.noTrainUntil = now + trainEvery
	}
	if now-p.returnedAt <= successiveWithin {
		p.patientUntil = now + trainEvery
	}
	p.returnedAt = now
}
