package collector

import (
	"bytes"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// setState streams a line's state, under its node's key with some suffix.
func (p *plant) setState(line int, suffix, state string) {
	p.say(line/2, "interface,line=L%d oper-status=%q", line, state)
	p.queued[len(p.queued)-1].Key = append(p.keyOf(line/2), suffix...)
	p.stream(time.Second)
}

func fewNodes(p *plant) { p.nodes = 6 }

func TestACollectorReadsBackTheStatesOfLinesThatItIsGiven(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, producer := range []string{"a common hash", "a strange hash", "opaque keys"} {
		for _, suffix := range []string{"", ":states", "_states"} {
			t.Run(producer+suffix, func(t *testing.T) {
				inPlant(t, func(p *plant) { fewNodes(p); producers[producer](p) }, func(p *plant) {
					p.stop()
					for _, line := range []int{1, 7, 9} {
						p.setState(line, suffix, "UP")
						p.setState(line, suffix, "DOWN")
						p.setState(line-1, suffix, "DOWN")
						p.setState(line-1, suffix, "UP")
					}
					p.stream(20 * time.Minute)
					partOfANode := p.duty(0, 1, 2, 3)
					partOfANode.Lines = partOfANode.Lines[:7]
					p.start(p.t, partOfANode)
					const down = `\?{0,2}A+`
					p.wantStories(p.stream(5*window), `\?{0,2}\.+`, map[uint32]string{1: down})
					p.assign(p.duty(0, 1, 2, 3))
					p.wantStories(p.stream(3*window), `\.+`, map[uint32]string{1: down, 7: down})
					p.assign(p.duty(0, 1, 2, 3, 4))
					p.wantStories(p.stream(5*window), `\.+`, map[uint32]string{1: down, 7: down, 8: `\?{0,2}\.+`, 9: `A?` + down})
				})
			})
		}
	}
}

func TestTheFirstStateOfAllIsNotSkipped(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, before := range map[string]func(*plant){"in a jump": func(*plant) {}, "in a new topic": (*plant).remakeTopic, "after records expire": (*plant).expire} {
		t.Run(name, func(t *testing.T) {
			inPlant(t, fewNodes, func(p *plant) {
				p.warm()
				p.stop()
				p.stream(window)
				before(p)
				p.setState(3, "", "UP")
				p.setState(3, "", "DOWN")
				p.restartAfter(2 * time.Minute)
				p.wantStories(p.stream(4*window), `\??\.+`, map[uint32]string{3: `\??A+`})
			})
		})
	}
}

func TestAStateThatOnlyItsLabelShowsToBeSentOnChangeMayHaveAnOldTime(t *testing.T) {
	inPlant(t, fewNodes, func(p *plant) {
		p.warm()
		const point = "mine,line=L0,path=/interfaces/interface/state oper_status=%q %d"
		p.say(0, point, "UP", time.Now().Add(-2*time.Hour).UnixNano())
		p.say(0, point, "DOWN", time.Now().Add(-time.Hour).UnixNano())
		p.wantStories(p.stream(3*window), `\.+`, map[uint32]string{0: `A+`})
	})
}

func TestABatchThatCannotBeReadLeavesItsPartitionsStatesUnknown(t *testing.T) {
	inPlant(t, fewNodes, func(p *plant) {
		p.setState(0, "", "UP")
		p.setState(6, "", "UP")
		p.warm()
		large := must.Get(kgo.NewClient(kgo.SeedBrokers(p.brokers.ListenAddrs()...), kgo.Dialer(p.network.DialContext), kgo.DefaultProduceTopic(topic),
			kgo.ProducerBatchMaxBytes(2*feed.MaxBody), kgo.ProducerBatchCompression(kgo.GzipCompression())))
		defer large.Close()
		must.Do(large.ProduceSync(p.t.Context(), kgo.KeyStringRecord(nodeName(0), `interface,line=L0 oper-status="DOWN"`+strings.Repeat("\n", feed.MaxBody))).FirstErr())
		p.wantStories(p.stream(3*window), `\.+`, map[uint32]string{0: `\?+`})
		p.restartAfter(0)
		p.wantStories(p.stream(3*window), `\.+`, map[uint32]string{0: `\?+`})
		p.setState(0, "", "UP")
		p.wantStories(p.stream(3*window), `\.+`, nil)
	})
}

func TestASlowPollThatWasSkippedIsMissedBesideAQuickOne(t *testing.T) {
	lengthy.Test(t)
	inPlant(t, fewNodes, func(p *plant) {
		for range 4 {
			p.say(0, "slow,line=L0 link_up=1")
			p.stream(5 * time.Minute)
		}
		p.stop()
		p.say(0, "slow,line=L0 link_up=0")
		p.restartAfter(2 * time.Minute)
		p.wantStories(p.stream(3*time.Minute), `\.+`, map[uint32]string{0: `\?+`})
		p.say(0, "slow,line=L0 link_up=1")
		p.wantStories(p.stream(window), `\.+`, nil)
	})
}

func TestABrokerIsFollowedToANewAddress(t *testing.T) {
	inPlant(t, fewNodes, func(p *plant) {
		p.warm()
		p.stall(p.brokers.ListenAddrs()[1])
		must.Do(p.brokers.RemoveNode(1))
		_, _, err := p.brokers.AddNode(1, 9)
		must.Do(err)
		for partition := range int32(p.partitions) {
			must.Do(p.brokers.MoveTopicPartition(topic, partition, 1))
		}
		p.startProducer()
		p.wantStories(p.stream(8*window), `\?{0,4}\.+`, nil)
	})
}

func TestAConfirmedChangeOfStateOutlastsACrash(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, c := range map[string]struct {
		damage   func([]byte) []byte
		down, up string
	}{
		"whole":       {func(log []byte) []byte { return log }, `A+`, `\.+`},
		"a torn end":  {func(log []byte) []byte { return append(log, "0123"...) }, `A+`, `\.+`},
		"a wrong bit": {func(log []byte) []byte { return bytes.Replace(log, []byte("L0"), []byte("L4"), 1) }, `\?+`, `\.+`},
		"a full disk": {func([]byte) []byte { return nil }, `\?+`, `\?+`},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				data, a := t.TempDir(), assignment(0, names(0, 2))
				b := newBench(t, data, a)
				play := func(windows int, l0, l1 string) {
					if l0 != "" && b.write("interface,line=L0,name=a oper_status=%q\ninterface,line=L1,name=a oper_status=%q", l0, l1) != http.StatusNoContent {
						t.Fatal("the write was not confirmed")
					}
					for range windows {
						b.write("port,line=L0 link_up=1\nport,line=L1 link_up=1")
						time.Sleep(window)
					}
				}
				play(5, "UP", "UP")
				play(30, "UP", "DOWN")
				play(0, "DOWN", "UP")
				data = copyOf(t, data)
				must.Do(os.WriteFile(disk(data).path(statesFile), c.damage(must.Get(disk(data).read(statesFile))), 0o600))
				for _, windows := range []int{1, 40, 3} {
					b.stop()
					b = newBench(t, data, a)
					play(windows, "", "")
					wantStory(t, b.sent(), 0, c.down)
					wantStory(t, b.sent(), 1, c.up)
					data = copyOf(t, data)
				}
			})
		})
	}
}

// The fake brokers cannot cut a log back, so one answers as a real one would. That it has none of the old records stands for the rest.
func TestALogThatIsCutBackAndGrowsAgainLeavesItsStatesUnknown(t *testing.T) {
	inPlant(t, func(p *plant) { p.nodes, p.partitions = 4, 1 }, func(p *plant) {
		p.setState(0, "", "UP")
		p.warm()
		p.expire()
		p.brokers.ControlKey(kmsg.Fetch.Int16(), func(r kmsg.Request) (kmsg.Response, error, bool) {
			asked := r.(*kmsg.FetchRequest).Topics[0]
			answer, partition := r.ResponseKind().(*kmsg.FetchResponse), kmsg.NewFetchResponseTopicPartition()
			partition.DivergingEpoch.Epoch, partition.DivergingEpoch.EndOffset = asked.Partitions[0].LastFetchedEpoch, 0
			answer.Topics = []kmsg.FetchResponseTopic{{Topic: topic, TopicID: asked.TopicID, Partitions: []kmsg.FetchResponseTopicPartition{partition}}}
			return answer, nil, asked.Partitions[0].LastFetchedEpoch >= 0
		})
		p.wantStories(p.stream(4*window), `\.+`, map[uint32]string{0: `\?+`})
	})
}

func TestStatesThatChangeWhileTheyAreIgnoredAreReadBackOrUnknown(t *testing.T) {
	inPlant(t, fewNodes, func(p *plant) {
		p.twin = newBench(p.t, "", p.duty(0, 1, 2, 3))
		set := func(l0, l1 string) {
			for line, state := range []string{l0, l1} {
				p.twin.write("interface,line=L%d oper-status=%q", line, state)
				p.setState(line, "", state)
			}
			p.stream(3 * window)
		}
		configure := func(metrics string) {
			p.takeMetricConfig("metrics: " + metrics)
			p.twin.takeMetricConfig("metrics: " + metrics)
		}
		set("UP", "UP")
		set("DOWN", "UP")
		configure("{interface_oper-status: {ignore: true}}")
		set("UP", "DOWN")
		configure(`{"*-status": {ignore: true}}`)
		configure("{}")
		before := len(p.twin.sent())
		p.wantStories(p.stream(6*window), `\.+`, map[uint32]string{1: `A+`})
		p.wantStories(p.twin.sent()[before:], `\.+`, map[uint32]string{0: `\?+`, 1: `\?+`})
	})
}

func TestAnOldStateInOnePartitionDoesNotFollowANewerInAnother(t *testing.T) {
	inPlant(t, fewNodes, func(p *plant) {
		for _, suffix := range []string{"", ":states"} {
			p.setState(0, suffix, "UP")
			p.setState(1, suffix, "UP")
			p.warm()
		}
		p.stop()
		p.setState(0, ":states", "UP")
		p.setState(1, ":states", "DOWN")
		p.stream(3 * window)
		p.setState(0, "", "DOWN")
		p.setState(1, "", "UP")
		p.restartAfter(0)
		p.wantStories(p.stream(4*window), `\.+`, map[uint32]string{0: `A+`})
	})
}

// buried has L1 go down, and so many MiB follow under the same key, long before a collector first reads the topic. It returns L1's story.
func (p *plant) buried(suffix string, mib int) string {
	p.stop()
	p.setState(1, suffix, "UP")
	p.setState(1, suffix, "DOWN")
	for range 2 * mib {
		p.queued = append(p.queued, kgo.KeyStringRecord(nodeName(0)+suffix, "#"+strings.Repeat("x", 1<<19)))
	}
	p.stream(time.Second)
	time.Sleep(time.Hour)
	p.data = p.t.TempDir() // The first collector may have saved its place before it stopped.
	p.restartAfter(0)
	for range 6 {
		p.say(0, "interface,line=L1 counters/in_errors=0")
		p.stream(window)
	}
	return story(p.sent(), 1)
}

func TestThePastOfAStreamByGNMIIsReadToItsStart(t *testing.T) {
	inPlant(t, fewNodes, func(p *plant) { wantLetters(p.t, p.buried("", 16), `[.?]{0,4}A+`) })
}

func TestAnotherNodesKeyShowsWhereADeepStateIs(t *testing.T) {
	inPlant(t, fewNodes, func(p *plant) {
		for range 48 {
			p.queued = append(p.queued, kgo.KeyStringRecord("olt-9:states", "#"+strings.Repeat("x", 900<<10)), kgo.KeyStringRecord("olt-0:states", ""))
		}
		wantLetters(p.t, p.buried(":states", 0), `[.?]{0,3}A+`)
	})
}

func TestAStateDeepInAPartitionOfItsOwnIsFound(t *testing.T) {
	inPlant(t, func(p *plant) {
		fewNodes(p)
		p.partitioner = kgo.StickyKeyPartitioner(func(key []byte, _ int) int { return len(key) })
	}, func(p *plant) {
		for range 40 {
			p.queued = append(p.queued, kgo.KeyStringRecord("x", "#"+strings.Repeat("x", 900<<10)), kgo.KeyStringRecord("olt-9:states", ""))
		}
		wantLetters(p.t, p.buried(":states", 0), `[.?]{0,3}A+`)
	})
}

// If a poller drops a change that it could not deliver, the collector gets the very same writes as when nothing has changed.
// To doubt the state then would blind every healthy line, after each restart, until its link next changes.
func TestLimitAChangeThatItsPollerNeverDeliversIsUnseen(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		data, a := t.TempDir(), assignment(0, names(0, 1))
		b := newBench(t, data, a)
		b.write(`interface,line=L0 oper_status="UP"`)
		b.wantRows(2, 0, 0, "port,x=1 link_up=1")
		if b.stop(); b.write(`interface,line=L0 oper_status="DOWN"`) != http.StatusServiceUnavailable {
			t.Error("the poller was not told to retry")
		}
		newBench(t, data, a).wantRows(5, 0, 0, "port,x=1 link_up=1")
	})
}

// Compaction keeps only each key's last record. That loses changes if the key is a node's, and none if each state has its own.
func TestStatesAreKnownAfterCompactionOnlyIfTheirRecordsAreLeft(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, c := range map[string]struct{ keys, want [2]string }{
		"the node's key": {want: [2]string{`\?+`, `\?+`}},
		"their own keys": {[2]string{":a", ":b"}, [2]string{`A+`, `\.+`}},
	} {
		for _, away := range []time.Duration{0, time.Minute} {
			t.Run(name+" "+away.String(), func(t *testing.T) {
				inPlant(t, func(p *plant) { p.nodes, p.partitions = 4, 1 }, func(p *plant) {
					must.Do(p.brokers.DeleteTopic(topic))
					must.Do(p.brokers.CreateTopic(topic, 1, map[string]string{"cleanup.policy": "compact"}))
					p.say(9, "# The log keeps its start.")
					p.setState(0, c.keys[0], "UP")
					p.setState(1, c.keys[1], "UP")
					p.warm()
					p.stop()
					p.setState(0, c.keys[0], "DOWN")
					p.stream(window + away)
					p.brokers.Compact()
					p.restartAfter(0)
					p.wantStories(p.stream(4*window), `\.+`, map[uint32]string{0: c.want[0], 1: c.want[1]})
				})
			})
		}
	}
}

// acceptedDown has L1 go down and be accepted. It returns an assignment that says so.
func (p *plant) acceptedDown() *wire.Assignment {
	p.setState(1, "", "UP")
	p.warm()
	p.setState(1, "", "DOWN")
	wantStory(p.t, p.stream(4*window), 1, `A+`)
	a := p.duty(0, 1, 2, 3)
	a.Accepted = []wire.Acceptance{{Serial: time.Now().UnixMilli(), Lines: []string{"L1"}}}
	p.assign(a)
	wantStory(p.t, p.stream(3*window), 1, `\?+`)
	return a
}

func TestReadingBackUndoesNoAcceptance(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, who := range []string{"the same collector", "a new one"} {
		t.Run(who, func(t *testing.T) {
			inPlant(t, fewNodes, func(p *plant) {
				if a := p.acceptedDown(); who == "a new one" {
					p.stop()
					p.data = p.t.TempDir()
					p.start(p.t, a)
				} else {
					p.stop()
					p.start(p.t, p.duty(0, 1, 2, 3))
				}
				wantStory(p.t, p.stream(5*window), 1, `\?+`)
				p.stop()
				p.setState(1, "", "UP")
				p.setState(1, "", "DOWN")
				p.restartAfter(2 * time.Minute)
				wantStory(p.t, p.stream(5*window), 1, `\?{0,2}A+`)
			})
		})
	}
}

// The cluster forgets an acceptance after 7 days, and a topic may keep its records for longer.
func TestANewCollectorDoesNotAlertForALinkThatWasAcceptedLongAgo(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	for name, c := range map[string]struct {
		down []time.Duration
		want string
	}{
		"down for 8 days":        {[]time.Duration{8 * day}, `\?+`},
		"and said to be so anew": {[]time.Duration{8 * day, day, time.Hour}, `\?+`},
		"down for 6 days":        {[]time.Duration{6 * day}, `\?{0,2}A+`},
	} {
		t.Run(name, func(t *testing.T) {
			inPlant(t, fewNodes, func(p *plant) {
				p.stop()
				p.sayState("UP", 30*day)
				for _, ago := range c.down {
					p.sayState("DOWN", ago)
				}
				p.start(p.t, p.duty(0, 1, 2, 3))
				wantStory(p.t, p.stream(5*window), 1, c.want)
			})
		})
	}
}

// sayState streams L1's state, dated some time ago.
func (p *plant) sayState(state string, ago time.Duration) {
	p.say(0, "interface,line=L1 oper-status=%q %d", state, time.Now().Add(-ago).UnixNano())
	p.stream(time.Minute)
}

func TestAChangeThatIsReadBackIsNotLostIfItsDevicesClockWentBack(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, between := range map[string]func(*plant){
		"both are in the backlog":  func(*plant) {},
		"the first is in the past": func(p *plant) { p.stream(16 * time.Minute) },
		"the first has expired": func(p *plant) {
			p.restartAfter(0)
			p.warm()
			time.Sleep(time.Second)
			p.stop()
			p.expire()
		},
	} {
		t.Run(name, func(t *testing.T) {
			inPlant(t, fewNodes, func(p *plant) {
				p.stop()
				p.sayState("UP", 0)
				between(p)
				p.sayState("DOWN", 24*time.Hour)
				p.restartAfter(0)
				wantStory(p.t, p.stream(5*window), 1, `\?+`)
				p.sayState("UP", 0)
				p.wantThroughRestarts(nil)
			})
		})
	}
}
