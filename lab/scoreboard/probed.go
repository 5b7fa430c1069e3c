package main

import (
	"math/rand/v2"
	"time"

	"github.com/quorvet/quorvet/lab/probing/access"
	"github.com/quorvet/quorvet/lab/probing/committee"
	"github.com/quorvet/quorvet/lab/trial/jury"
)

// A probing says what the collectors' own probers meet.
type probing struct {
	fault committee.Kind
	// modems, if any, are what the odd lines have. They are then the only ones that are scored.
	modems []access.Modem
}

var (
	deadLines     = probing{fault: committee.Dead}
	lossyLines    = probing{fault: committee.Lossy}
	slowLines     = probing{fault: committee.Slow}
	flappingLines = probing{fault: committee.Flapping}
	deadLimited   = probing{committee.Dead, access.Modems}
	lossyLimited  = probing{committee.Lossy, access.Modems}
	longPeriods   = probing{committee.Dead, []access.Modem{{Rate: 1, Burst: 60, Periodic: true}, {Rate: 1, Burst: 30, Periodic: true}, {Rate: 2, Burst: 120, Periodic: true}}}
)

// probedWarmUp lets the probers learn each line's delay and limit.
const probedWarmUp = 15 * time.Minute

// runProbed plays a committee of real probers. Liars change what is probed, so each sort needs a run of its own.
func (r run) runProbed(lie liars) *tally {
	seed, length := r.dice("network", 0).Uint64(), r.size.probedFor
	lines := access.New(r.size.probedLines, access.Mix{Queued: access.Usual.Queued}, seed)
	committee.Plant(lines, seed, 0.25, probedWarmUp, length-r.lasts-2*time.Minute, r.lasts, r.probed.fault)
	truths, random := make([]truth, len(lines)), rand.New(rand.NewPCG(seed, 0))
	for i := range lines {
		switch modems := r.probed.modems; {
		case modems != nil && i%2 == 0:
			truths[i].neighbour, lines[i].Fault = true, access.Fault{}
		case modems != nil:
			lines[i].Modem = modems[random.IntN(len(modems))]
		}
		if f := lines[i].Fault; f.Until > 0 {
			truths[i].faults = []fault{{from: f.From, until: f.Until, firstPoll: f.From, excusedUntil: f.Until}}
		}
	}
	c := committee.New(committee.Config{Lines: lines, Seats: seats, Seed: seed, Liars: committee.Liars{Hide: lie == hide, Frame: lie == frame}})
	score, verdicts := newScore(truths, probedWarmUp, r.log(lie)), make([]jury.Verdict, len(lines))
	for c.Now < probedWarmUp+length {
		for line, verdict := range c.Next() {
			verdicts[line] = jury.Verdict(verdict)
		}
		score.add(c.Now, verdicts, verdicts)
	}
	return score.finish()
}
