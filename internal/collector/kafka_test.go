package collector

import (
	"fmt"
	"hash/crc32"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorvet/quorvet/internal/collector/kafka"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// producers has the ways in which they key and place their records.
var producers = map[string]func(*plant){
	"a common hash":  func(*plant) {},
	"a strange hash": func(p *plant) { p.partitioner = strangeHash(new(atomic.Uint64)) },
	"gnmic's keys":   func(p *plant) { p.keyOf = func(node int) []byte { return []byte(nodeName(node) + ":57400:::ports") } },
	"opaque keys":    func(p *plant) { p.keyOf = func(node int) []byte { return fmt.Append(nil, "\xff", node) } },
	"a stated hash":  func(p *plant) { p.choice.Hash = "murmur2" },
	"stated keys": func(p *plant) {
		p.keyOf = func(node int) []byte { return []byte(nodeName(node) + ":57400:::ports") }
		p.partitioner = kgo.StickyKeyPartitioner(func(key []byte, n int) int { return int(crc32.ChecksumIEEE(key) % uint32(n)) })
		p.choice = kafka.Choice{Hash: "crc32", Keys: []string{"{node}:57400:::ports", "{node}:57400:::states"}}
	},
	"no keys": func(p *plant) { p.keyOf = func(int) []byte { return nil } },
}

func TestAFaultInAStreamAlertsAsQuicklyAsByDirectWrites(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, setUp := range producers {
		t.Run(name, func(t *testing.T) {
			inPlant(t, setUp, func(p *plant) {
				p.twin = newBench(p.t, "", p.duty(0, 1, 2, 3))
				fault := func(line string, position uint32) {
					p.t.Helper()
					before := len(p.twin.sent())
					p.faulty[line] = true
					reports := p.stream(3 * window)
					clear(p.faulty)
					reports = append(reports, p.stream(4*window)...)
					direct := story(p.twin.sent()[before:], position)
					wantLetters(p.t, direct, `A+\.+`)
					p.wantStories(reports, `\.+`, map[uint32]string{position: strings.ReplaceAll(direct, ".", `\.`)})
				}
				p.warm()
				fault("L3", 3)

				moved := p.duty(0, 1, 2, 9)
				p.assign(moved)
				p.twin.assign(moved)
				p.twin.polled = moved.Lines
				p.wantStories(p.stream(4*window), `\.+`, map[uint32]string{6: `\?{0,2}\.+`, 7: `\?{0,2}\.+`})
				p.warm()
				fault("L19", 7)

				p.restartAfter(10 * time.Second)
				fault("L0", 0)

				p.stall("")
				p.stream(90 * time.Second)
				p.stall("none")
				p.stream(window)
				fault("L4", 4)
				if got := p.read().Partitions; p.choice.Hash != "" && got > 4*max(1, len(p.choice.Keys)) || p.tally.of(unassigned) > 0 {
					p.t.Errorf("it follows %d partitions, and took %d samples of other lines", got, p.tally.of(unassigned))
				}
			})
		})
	}
}

// hitches are the ways in which a stream falls behind. Each returns what ends it.
var hitches = map[string]func(*plant) (end func()){
	"the brokers stall":     func(p *plant) func() { p.stall(""); return func() { p.stall("none") } },
	"the producer stalls":   func(p *plant) func() { p.holding = true; return func() { p.holding = false } },
	"the collector is down": func(p *plant) func() { p.stop(); return func() { p.restartAfter(0) } },
}

func TestOldSamplesNeitherEndAFaultNorPageForOneThatIsOver(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, begin := range hitches {
		t.Run(name, func(t *testing.T) {
			inPlant(t, nil, func(p *plant) {
				p.warm()
				p.faulty["L3"] = true
				p.stream(3 * window)
				end := begin(p)
				p.stream(window)
				p.wantStories(p.stream(3*window), `\?*`, nil)
				p.faulty = map[string]bool{"L5": true}
				p.wantStories(p.stream(25*time.Second), `\?*`, nil)
				p.faulty = map[string]bool{"L3": true, "L6": true}
				p.wantStories(p.stream(25*time.Second), `\?*`, nil)
				end()
				p.wantStories(p.stream(6*window), `\.+`, map[uint32]string{3: `A+`, 6: `A+`})
			})
		})
	}
}

func TestAStateThatChangedWhileTheStreamWasBehindIsNotLost(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, begin := range hitches {
		t.Run(name, func(t *testing.T) {
			inPlant(t, nil, func(p *plant) {
				set := func(line int, state string) {
					p.say(line/2, "interface,line=L%d oper-status=%q %d", line, state, time.Now().UnixNano())
				}
				p.stream(window)
				for line := range 8 {
					set(line, "UP")
				}
				p.warm()
				set(6, "DOWN")
				p.stream(3 * window)
				p.wantLast([]uint32{6}, nil)
				end := begin(p)
				p.stream(window)
				set(1, "DOWN")
				set(6, "UP")
				p.stream(3 * window)
				set(2, "DOWN")
				p.stream(window)
				set(2, "UP")
				p.stream(4 * window)
				end()
				p.wantStories(p.stream(6*window), `\.+`, map[uint32]string{1: `A+`})
			})
		})
	}
}

func TestASlowlyPolledLineIsBlindWhileItsStreamIsBehind(t *testing.T) {
	lengthy.Test(t)
	inPlant(t, func(p *plant) { p.pollEvery = 2 * time.Minute }, func(p *plant) {
		p.warm()
		p.stall("")
		p.wantStories(p.stream(9*window), `\?+`, nil)
		p.wantText("/metrics", `kafka_lag_seconds 9\d`)
		p.wantText("/explain", `L3 is blind: its samples from Kafka are 1m3\ds behind`)
		p.stall("none")
		// Only the first node's poll was missed. Its last verdict would still stand.
		p.wantStories(p.stream(2*window), `\.+`, map[uint32]string{0: `\?+`, 1: `\?+`})
		p.wantStories(p.stream(3*window), `\??\.+`, nil)
		p.wantText("/metrics", `kafka_lag_seconds 0\n`)

		// A poll that is half a minute old is still the news of such a line.
		p.stream(9 * window)
		p.stall("")
		p.stream(4 * window)
		p.stall("none")
		p.wantStories(p.stream(2*window), `\.+`, nil)
	})
}

// A direct write that is so late is not tested either.
func TestAStreamThatIsAlwaysLateNeverReadsHealthy(t *testing.T) {
	inPlant(t, nil, func(p *plant) {
		p.warm()
		p.dead[0] = true
		p.stream(5 * window)
		for range 6 {
			p.say(0, "dsl,line=L0 snr=30 %d", time.Now().Add(-75*time.Second).UnixNano())
			wantStory(p.t, p.stream(window), 0, `\?`)
		}
		p.wantText("/metrics", `kafka_lag_seconds 75`)
		p.wantText("/metrics", `samples_total{outcome="stale"} 6`)
	})
}

func TestARestartGoesOnWhereItStopped(t *testing.T) {
	inPlant(t, producers["a strange hash"], func(p *plant) {
		p.warm()
		p.restartAfter(15 * time.Second)
		p.stream(5 * time.Second)
		if got := p.tally.of(taken) + p.tally.of(delayed); got != 2*8*4 || p.tally.of(stale) > 0 {
			p.t.Errorf("it took %d samples of four polls of eight lines", got)
		}
	})
}

func TestAFailedBrokerBlindsOnlyItsOwnLinesUntilAnotherLeads(t *testing.T) {
	inPlant(t, nil, func(p *plant) {
		p.warm()
		blind := map[uint32]string{}
		var failed int32
		for node := range uint32(4) {
			p.say(int(node), "")
			record := p.queued[0]
			p.stream(window)
			if leader := p.brokers.LeaderFor(topic, record.Partition); node == 0 || leader == failed {
				failed, blind[2*node], blind[2*node+1] = leader, `\?+`, `\?+`
			}
		}
		if len(blind) == 8 {
			p.t.Fatal("one broker has all the nodes")
		}
		p.stall(p.brokers.ListenAddrs()[failed])
		p.wantStories(p.stream(3*window), `\.+`, blind)
		must.Do(p.brokers.RemoveNode(failed))
		p.startProducer()
		p.wantStories(p.stream(6*window), `\?{0,2}\.+`, nil)

		p.brokers.ShufflePartitionLeaders()
		p.startProducer()
		p.wantStories(p.stream(3*window), `\.+`, nil)
	})
}

func TestNodesAreFollowedToOtherPartitions(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	grow := func(p *plant, _ *atomic.Uint64) {
		request := kmsg.NewPtrCreatePartitionsRequest()
		request.Topics = []kmsg.CreatePartitionsRequestTopic{{Topic: topic, Count: 47}}
		must.Get(request.RequestWith(p.t.Context(), p.producer))
		p.stream(4 * window) // Producers take a while to hear of it.
	}
	remake := func(p *plant, _ *atomic.Uint64) {
		must.Do(p.brokers.DeleteTopic(topic))
		must.Do(p.brokers.CreateTopic(topic, 32, nil))
	}
	for name, c := range map[string]struct {
		strange bool
		change  func(*plant, *atomic.Uint64)
		want    string
	}{
		"more partitions":                 {false, grow, `\.+`},
		"more partitions, a strange hash": {true, grow, `\.+`},
		"another hash":                    {true, func(_ *plant, salt *atomic.Uint64) { salt.Add(7) }, `\.+`},
		"the topic is made again":         {false, remake, `\??\.+`},
	} {
		t.Run(name, func(t *testing.T) {
			var salt atomic.Uint64
			inPlant(t, func(p *plant) {
				if c.strange {
					p.partitioner = strangeHash(&salt)
				} else {
					p.choice.Hash = "murmur2"
				}
			}, func(p *plant) {
				p.warm()
				c.change(p, &salt)
				p.startProducer()
				p.wantStories(p.stream(10*window), c.want, nil)
			})
		})
	}
}

func TestAStreamThatBeginsAfterTheCollectorIsFound(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, setUp := range producers {
		t.Run(name, func(t *testing.T) {
			inPlant(t, setUp, func(p *plant) {
				time.Sleep(2 * time.Minute)
				p.warm()
			})
		})
	}
}

func TestABadRecordIsCountedAndExplainedAndStopsNothing(t *testing.T) {
	inPlant(t, producers["a stated hash"], func(p *plant) {
		p.warm()
		p.say(0, "not a point")
		p.say(1, "\x00\xff")
		p.say(2, "")
		p.say(20, "another collector's")
		p.faulty["L1"] = true
		p.wantStories(p.stream(6*window), `\.+`, map[uint32]string{1: `A+`})
		p.wantText("/metrics", `kafka_bad_records_total 2\n`)
		p.stop()
		if log := p.log.String(); !strings.Contains(log, "bad Kafka record") || !strings.Contains(log, "offset=") {
			p.t.Errorf("the log says:\n%s", log)
		}
	})
}

func TestErrorsThatWereCountedWhileTheStreamWasBehindDoNotPage(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, every := range []time.Duration{window, 3 * window} {
		t.Run(every.String(), func(t *testing.T) {
			inPlant(t, func(p *plant) { p.nodes = 4 }, func(p *plant) {
				total := 0
				count := func(d time.Duration, each int) (reports []wire.Report) {
					for range d / every {
						total += each
						p.say(0, "if,line=L0 ifInErrors=%di", total)
						reports = append(reports, p.stream(every)...)
					}
					return reports
				}
				count(30*every, 0)
				p.stall("")
				count(time.Minute, 5000)
				count(30*time.Second, 0)
				p.stall("none")
				wantStory(p.t, count(8*every, 0), 0, `\?*\.+`)
				wantStory(p.t, count(10*every, 5000), 0, `\.{0,6}\?+\.*A+`)
			})
		})
	}
}

// A device stamps a state with the time of its last change, in each heartbeat too.
func TestAnOldStateInAPartitionOfItsOwnIsTested(t *testing.T) {
	inPlant(t, producers["gnmic's keys"], func(p *plant) {
		changed := time.Now().Add(-time.Hour).UnixNano()
		for range 6 {
			p.say(0, "interface,line=L0 oper-status=\"UP\" %d\ninterface,line=L1 oper-status=\"UP\" %[1]d", changed)
			p.queued[0].Key = []byte("olt-0:57400:::states")
			p.stream(window)
		}
		p.wantLast(nil, nil)
		p.say(0, `interface,line=L1 oper-status="DOWN"`)
		p.queued[0].Key = []byte("olt-0:57400:::states")
		p.wantStories(p.stream(6*window), `\.+`, map[uint32]string{1: `A+`})

		p.stall("")
		p.stream(window)
		p.say(0, `interface,line=L1 oper-status="UP"`)
		p.queued[0].Key = []byte("olt-0:57400:::states")
		p.stream(8 * window)
		p.stall("none")
		p.wantStories(p.stream(3*window), `\.+`, nil)
	})
}

// hiddenAtHints puts each node, under an opaque key, in a partition that is already watched for its name.
func hiddenAtHints(p *plant) {
	p.keyOf = func(node int) []byte { return []byte("#" + nodeName(node)) }
	p.partitioner = kgo.StickyKeyPartitioner(func(key []byte, n int) int { return int(crc32.ChecksumIEEE(key[1:]) % uint32(n)) })
}

func TestAnOpaqueKeyIsFoundWhereItsNodesNameWouldBe(t *testing.T) {
	inPlant(t, hiddenAtHints, (*plant).warm)
}

func TestNodesThatFirstStreamAfterTheSweepAreFound(t *testing.T) {
	inPlant(t, func(p *plant) {
		hiddenAtHints(p)
		p.nodes, p.dead = 200, map[int]bool{0: true, 1: true, 2: true, 3: true} // A sweep ends in a partition that has others.
	}, func(p *plant) {
		p.stream(4 * window)
		delete(p.dead, 0)
		wantStory(p.t, p.stream(5*window), 0, `\?*\.+`)
	})
}
