package detect

import "math"

const (
	// A poll counts for at most mostTrickle errors, so a large fault is repaired by one clean poll. A fault brings at least leastTrickle.
	mostTrickle, leastTrickle = 32, 0.25
	// A fault's mean follows about trickleMemory polls.
	trickleMemory = 16
)

// A trickle is a fault of a few errors a poll, on a line that has too few of its own for a steady rate. It has clean polls by chance.
// So the line is healthy only once a CUSUM has repairedEvidence that the errors have fallen e times.
type trickle struct {
	Mean float32 // errors in one of its polls, or 0 before it alerts
	Owed float32 // evidence of a repair that is still missing
}

// trickles takes a window of a series that has a fault, and reports whether its errors may be going on.
func (t *sideTest) trickles(alerting bool) bool {
	s, k := t.series, &t.series.Fault.Trickle
	if !t.events || !t.m.testsRate() || s.Baseline.Rate.steady(t.m) || !s.Reader.Counter && s.Baseline.Fractional {
		*k = trickle{}
		return false
	}
	perPoll := 1.0
	if s.Reader.Counter {
		perPoll = float64(s.Reader.Interval) / 1e9
	}
	errors := func(v float64) float32 { return float32(min(max(v*perPoll, 0), mostTrickle)) }
	if k.Mean == 0 && (alerting || s.Departed) {
		*k = trickle{Mean: max(errors(s.Fault.Onset), 1), Owed: repairedEvidence}
	}
	least := max(errors(t.anchor+t.tolerance[high]), leastTrickle) // Or else a healthy line could never give that evidence.
	for _, v := range t.values {
		if k.Owed > 0 || alerting {
			k.Owed = min(max(k.Owed+errors(v)-(1-1/math.E)*max(k.Mean, least), 0), repairedEvidence)
		}
		if alerting && k.Owed > repairedEvidence/2 {
			k.Mean = max(k.Mean+(errors(v)-k.Mean)/trickleMemory, least)
		}
	}
	return k.Owed > 0
}
