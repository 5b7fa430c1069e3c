package anchors

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// learnt returns what one collector offers of some lines at 20 dB, after so many polls with its own noise.
func learnt(seed uint64, lines, polls int) (offers [][]anchor.Anchor) {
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
		a, _ := d.Survey(line)[0].Anchor()
		offers = append(offers, []anchor.Anchor{a})
	}
	return offers
}

// The others are silent, so each honest member must agree with all the rest.
func TestABareMajorityOfHonestMembersAgreeOnAnAnchor(t *testing.T) {
	lengthy.Test(t)
	const lines = 300
	for _, majority := range []int{2, 3, 11} {
		for _, polls := range []int{22, 60, 110, 400} {
			answers := make([][][]anchor.Anchor, lines)
			for member := range majority {
				for line, offer := range learnt(uint64(member), lines, polls) {
					answers[line] = append(answers[line], offer)
				}
			}
			failed := 0
			for _, said := range answers {
				if _, waiting := (&ballot{offers: said, majority: majority}).agree(nil); waiting {
					failed++
				}
			}
			if failed > 0 {
				t.Errorf("after %d polls, %d members differ on %d of %d lines", polls, majority, failed, lines)
			}
		}
	}
}
