package collector

import (
	"flag"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

var kafkaLong = flag.Bool("kafka-long", false, "measure what is read from Kafka for longer, with larger nodes")

func TestACollectorReadsLittleOfALargeTopic(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	cases, lines, span := []string{"a stated hash"}, 60, time.Minute
	if *kafkaLong {
		cases, lines, span = []string{"a stated hash", "stated keys"}, 240, 5*time.Minute
	}
	for _, name := range cases {
		t.Run(name, func(t *testing.T) {
			inPlant(t, func(p *plant) {
				producers[name](p)
				p.nodes, p.partitions, p.linesEach, p.pollEvery = 1000, 256, lines, window
			}, func(p *plant) {
				measure := func(when string, d time.Duration) float64 {
					before := p.read()
					p.stream(d)
					now := p.read()
					own := float64(now.OwnBytes - before.OwnBytes)
					followed := float64(now.FollowedBytes-before.FollowedBytes) / own
					p.t.Logf("%s: %.1f times its own bytes from %d partitions", when, followed, now.Partitions)
					return followed
				}
				measure("the first minute", time.Minute)
				before := p.tally.of(taken) + p.tally.of(delayed)
				if ratio := measure("then", span); ratio > 10 {
					p.t.Errorf("it reads %.1f times what it needs", ratio)
				}
				if got, want := p.tally.of(taken)+p.tally.of(delayed)-before, 2*4*lines*int(span/window); int(got) != want {
					p.t.Errorf("it took %d samples of %d", got, want)
				}
				if *kafkaLong {
					p.dead[0] = true
					measure("the minute in which a node dies", time.Minute)
					measure("while it is dead", span)
				}
			})
		})
	}
}
