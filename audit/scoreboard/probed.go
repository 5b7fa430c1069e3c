package main

import (
	"cmp"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/audit/probing/committee"
	"github.com/quorvet/quorvet/audit/trial/jury"
)

// A probing says what the collectors' own probers meet.
type probing struct {
	fault committee.Kind
	// modems, if any, are what the odd lines have. They are then the only ones that are scored.
	modems []access.Modem
	// swapped says that they are put in only as scoring begins, in a break that is too short to be a fault.
	swapped bool
}

var (
	deadLines     = probing{fault: committee.Dead}
	lossyLines    = probing{fault: committee.Lossy}
	slowLines     = probing{fault: committee.Slow}
	flappingLines = probing{fault: committee.Flapping}
	deadLimited   = probing{fault: committee.Dead, modems: access.Modems}
	lossyLimited  = probing{fault: committee.Lossy, modems: access.Modems}
	turningStrict = probing{modems: []access.Modem{{Rate: 1, Burst: 5}}, swapped: true}
	longPeriods   = probing{fault: committee.Dead, modems: []access.Modem{{Rate: 1, Burst: 60, Periodic: true}, {Rate: 1, Burst: 30, Periodic: true}, {Rate: 2, Burst: 120, Periodic: true}}}
)

// probedWarmUp lets the probers learn each line's delay and limit.
const probedWarmUp = 15 * time.Minute

// runProbed plays a committee of real probers. Liars change what is probed, so each sort needs a run of its own.
func (r run) runProbed(lie liars) *tally {
	seed, length := r.dice("network", 0).Uint64(), r.size.probedFor
	lines := access.New(r.size.probedLines, access.Mix{Queued: access.Usual.Queued}, seed)
	if r.lasts > 0 {
		committee.Plant(lines, seed, 0.25, probedWarmUp, length-r.lasts-2*time.Minute, r.lasts, r.probed.fault)
	}
	truths := make([]truth, len(lines))
	for i := range lines {
		truths[i].neighbour = r.probed.modems != nil && i%2 == 0
		if f := &lines[i].Fault; truths[i].neighbour {
			*f = access.Fault{}
		} else if f.Until > 0 {
			truths[i].faults = []fault{{from: f.From, until: f.Until, firstPoll: f.From, excusedUntil: f.Until}}
		}
	}
	if !r.probed.swapped {
		r.fitModems(lines, truths, access.Fault{})
	}
	c := committee.New(committee.Config{Lines: lines, Seats: seats, Seed: seed, Liars: committee.Liars{Hide: lie == hide, Frame: lie == frame}})
	score, verdicts := newScore(truths, probedWarmUp, r.log(lie)), make([]jury.Verdict, len(lines))
	for c.Now < probedWarmUp+length {
		if r.probed.swapped && c.Now == probedWarmUp {
			r.fitModems(lines, truths, access.Fault{From: c.Now, Until: c.Now + 4*time.Second, Loss: 1})
		}
		for line, verdict := range c.Next() {
			verdicts[line] = jury.Verdict(verdict) //nolint:unconvert // An older commit, under compare, has a type of its own.
		}
		score.add(c.Now, verdicts, verdicts)
	}
	return score.finish()
}

// fitModems gives them to the lines that are scored, which may take a break.
func (r run) fitModems(lines []access.Line, truths []truth, during access.Fault) {
	dice, modems := r.dice("modems", 0), r.probed.modems
	for i := range lines {
		if modems != nil && !truths[i].neighbour {
			lines[i].Modem, lines[i].Fault = modems[dice.IntN(len(modems))], cmp.Or(during, lines[i].Fault)
		}
	}
}
