package handover

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// learnt returns what one collector offers of some lines at 20 dB, after so many polls with its own noise.
func learnt(seed uint64, lines, polls int) (offers []wire.Expected) {
	const window = 10 * time.Second
	names := make([]string, lines)
	for line := range names {
		names[line] = fmt.Sprint(line)
	}
	d, random := detect.New(detect.Config{}, window), rand.New(rand.NewPCG(seed, 0))
	d.SetLines(names)
	d.Open(1000, 0)
	metric, _ := d.Metric("snr_margin_db")
	for poll := range int64(polls) {
		for line := range lines {
			d.Observe(line, metric, time.Unix(0, 0).Add(time.Duration(1000+poll)*window), 20+0.2*random.NormFloat64())
		}
		d.Close(1000 + poll)
	}
	for line := range lines {
		b := d.Baselines(line)[0]
		offers = append(offers, wire.Expected{Complete: true, Baselines: []wire.Baseline{{
			Metric: b.Metric, Usual: b.Usual, Now: b.Now, Noise: b.Noise, Wander: b.Wander, Step: b.Step, Strays: b.Strays, Below: b.Below, Above: b.Above,
		}}})
	}
	return offers
}

// The others are silent, so each honest member must agree with all the rest. The polls are those of the second round, and of later ones.
func TestABareMajorityOfHonestMembersAgreeOnAReserve(t *testing.T) {
	const lines = 300
	for _, majority := range []int{2, 3, 11} {
		for _, polls := range []int{60, 110, 400} {
			answers := make([][]wire.Expected, lines)
			for member := range majority {
				for line, offer := range learnt(uint64(member), lines, polls) {
					answers[line] = append(answers[line], offer)
				}
			}
			failed := 0
			for _, said := range answers {
				if !agreeOnReserve(said, majority, false, nil).Complete {
					failed++
				}
			}
			if failed > 0 {
				t.Errorf("after %d polls, %d members differ on %d of %d lines", polls, majority, failed, lines)
			}
		}
	}
}
