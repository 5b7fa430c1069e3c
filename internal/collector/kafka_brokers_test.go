package collector

import (
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorvet/quorvet/internal/collector/kafka"
	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// answerEmpty has the brokers answer some fetches with no records and no error. They say that the partition ends at an offset.
func (p *plant) answerEmpty(times int32, asked func(offset int64) bool, end func() int64) *atomic.Int32 {
	var answered atomic.Int32
	p.brokers.ControlKey(kmsg.Fetch.Int16(), func(r kmsg.Request) (kmsg.Response, error, bool) {
		p.brokers.KeepControl()
		wanted := r.(*kmsg.FetchRequest).Topics[0]
		if answered.Load() >= times || !asked(wanted.Partitions[0].FetchOffset) {
			return nil, nil, false
		}
		answered.Add(1)
		answer, partition := r.ResponseKind().(*kmsg.FetchResponse), kmsg.NewFetchResponseTopicPartition()
		partition.HighWatermark, partition.LastStableOffset = end(), end()
		answer.Topics = []kmsg.FetchResponseTopic{{Topic: topic, TopicID: wanted.TopicID, Partitions: []kmsg.FetchResponseTopicPartition{partition}}}
		return answer, nil, true
	})
	return &answered
}

func onePartition(p *plant) { p.nodes, p.partitions = 4, 1 }

// Brokers answer so if a read of their remote storage takes long.
func TestAnEmptyAnswerSkipsNoOldState(t *testing.T) {
	t.Parallel()
	for _, times := range []int32{1, 30} {
		t.Run(fmt.Sprint(times), func(t *testing.T) {
			inPlant(t, onePartition, func(p *plant) {
				p.stop()
				p.setState(1, "", "UP")
				for range 100 {
					p.queued = append(p.queued, kgo.KeyStringRecord(nodeName(0), "#"))
				}
				p.setState(1, "", "DOWN")
				time.Sleep(time.Hour)
				end := p.brokers.PartitionInfo(topic, 0).HighWatermark
				answered := p.answerEmpty(times, func(offset int64) bool { return offset < end }, func() int64 { return end })
				p.data = p.t.TempDir()
				p.restartAfter(0)
				wantStory(p.t, p.stream(5*window), 1, `[.?]?A+`)
				if answered.Load() != times {
					p.t.Errorf("%d answers were empty", answered.Load())
				}
			})
		})
	}
}

func TestANewLeaderThatLagsLosesNoState(t *testing.T) {
	inPlant(t, onePartition, func(p *plant) {
		p.setState(0, "", "UP")
		p.setState(1, "", "UP")
		p.warm()
		p.stop()
		skipped := p.brokers.PartitionInfo(topic, 0).HighWatermark
		p.setState(1, "", "DOWN")
		p.stream(2 * time.Minute)
		answered := p.answerEmpty(5, func(offset int64) bool { return offset <= skipped }, func() int64 { return 1 })
		p.restartAfter(0)
		p.stream(2 * window)
		p.wantStories(p.stream(3*window), `\.+`, map[uint32]string{1: `A+`})
		if answered.Load() == 0 {
			p.t.Error("no leader lagged")
		}
	})
}

func TestAnOldListOfPartitionsLosesNoState(t *testing.T) {
	inPlant(t, fewNodes, func(p *plant) {
		for line := range 8 {
			p.setState(line, "", "UP")
		}
		p.warm()
		request := kmsg.NewPtrMetadataRequest()
		request.Topics = []kmsg.MetadataRequestTopic{{Topic: new(topic)}}
		old, err := request.RequestWith(p.t.Context(), p.producer)
		if err != nil {
			p.t.Fatal(err)
		}
		old.Topics[0].Partitions = []kmsg.MetadataResponseTopicPartition{{}}
		p.expire() // So no state can be read again.
		var answered atomic.Bool
		p.brokers.ControlKey(kmsg.Metadata.Int16(), func(r kmsg.Request) (kmsg.Response, error, bool) {
			answered.Store(true)
			old.SetVersion(r.GetVersion())
			return old, nil, true
		})
		if p.wantStories(p.stream(6*window), `\.+`, nil); !answered.Load() {
			p.t.Error("the collector never asked")
		}
	})
}

func TestOnlyTheStatedPartitionsAreRead(t *testing.T) {
	inPlant(t, func(p *plant) {
		p.keyOf = func(node int) []byte { return []byte{byte(node)} }
		p.partitioner = kgo.StickyKeyPartitioner(func(key []byte, _ int) int { return int(key[0]) })
		p.choice.Partitions = []string{"0-2", " 3", "900"}
	}, func(p *plant) {
		if p.warm(); p.read().Partitions != 4 {
			p.t.Errorf("it follows %d partitions", p.read().Partitions)
		}
	})
}

func TestTheLogNamesTheFlagsThatFitTheRecords(t *testing.T) {
	t.Parallel()
	const fit = `recent_records_fit="--kafka-hash crc32 --kafka-keys {node}:57400:::ports"`
	for name, c := range map[string]struct {
		change       func(*plant)
		level, story string
	}{
		"nothing is stated": {func(p *plant) { p.choice.Hash, p.choice.Keys = "", nil }, "INFO", `\?*\.+`},
		"a wrong hash":      {func(p *plant) { p.choice.Hash = "fnv1a" }, "WARN", `\?+`},
		"a wrong key":       {func(p *plant) { p.choice.Keys = nil }, "WARN", `\?+`},
		"all is right":      {func(*plant) {}, "", `\?*\.+`},
	} {
		t.Run(name, func(t *testing.T) {
			inPlant(t, func(p *plant) { producers["stated keys"](p); p.nodes = 60; c.change(p) }, func(p *plant) {
				wantStory(p.t, p.stream(5*window), 0, c.story)
				var level string
				for line := range strings.Lines(p.log.String()) {
					if strings.Contains(line, fit) {
						level = strings.TrimPrefix(strings.Fields(line)[1], "level=")
					}
				}
				if level != c.level {
					p.t.Errorf("the advice has level %q, and not %q:\n%s", level, c.level, p.log.String())
				}
			})
		})
	}
}

// A subscription to states may be silent for days, and the advice must not leave out its key.
func TestTheAdviceNamesAKeyThatOnlyThePastHas(t *testing.T) {
	for name, c := range map[string]struct {
		choice kafka.Choice
		level  string
	}{
		"nothing is stated": {kafka.Choice{}, "INFO"},
		"it is left out":    {kafka.Choice{Hash: "murmur2"}, "WARN"},
	} {
		t.Run(name, func(t *testing.T) {
			inPlant(t, func(p *plant) { p.partitions, p.choice = 4, c.choice }, func(p *plant) {
				p.stop()
				for line := range 8 {
					p.setState(line, ":states", "UP")
				}
				time.Sleep(time.Hour)
				p.data = p.t.TempDir()
				p.restartAfter(0)
				p.stream(5 * window)
				p.wantLogged(c.level, "--kafka-hash murmur2 --kafka-keys {node},{node}:states")
			})
		})
	}
}

func TestTheLogSaysWhyStatedFlagsFindNoRecords(t *testing.T) {
	for want, setUp := range map[string]func(*plant){
		"the topic has no such partition": func(p *plant) { p.choice.Partitions = []string{"32-63"} },
		"check --kafka-hash":              func(p *plant) { p.nodes, p.partitions, p.choice.Hash = 4, 256, "crc32" },
		"names one of this collector's nodes": func(p *plant) {
			p.partitions, p.choice.Hash = 4, "murmur2"
			p.keyOf = func(node int) []byte { return []byte(nodeName(node) + "_lines") }
		},
	} {
		t.Run(want, func(t *testing.T) {
			inPlant(t, setUp, func(p *plant) {
				wantStory(p.t, p.stream(5*window), 0, `\?+`)
				p.wantLogged("WARN", want)
			})
		})
	}
}

func (p *plant) wantLogged(level, text string) {
	p.t.Helper()
	for line := range strings.Lines(p.log.String()) {
		if strings.Contains(line, "level="+level) && strings.Contains(line, text) {
			return
		}
	}
	p.t.Errorf("the log has no %s with %q:\n%s", level, text, p.log.String())
}

func TestALineIsBlindWhileItsStateLiesDeepInAPartition(t *testing.T) {
	lengthy.Test(t)
	inPlant(t, fewNodes, func(p *plant) {
		wantLetters(p.t, p.buried("", 80), `\?+`)
		p.wantExplained("L1", whySought)
		for range 20 {
			p.say(0, "interface,line=L1 counters/in_errors=0")
			p.stream(window)
		}
		wantLetters(p.t, story(p.sent(), 1), `\?+A+`)
	})
}

func TestALineWithNoStateIsHealthyOnceThePastIsReadAndAfterARestart(t *testing.T) {
	lengthy.Test(t)
	inPlant(t, fewNodes, func(p *plant) {
		poll := func(windows int) string {
			for range windows {
				p.say(0, "interface,line=L1 counters/in_errors=0")
				p.stream(window)
			}
			return story(p.sent(), 1)
		}
		p.stop()
		for range 96 {
			p.queued = append(p.queued, kgo.KeyStringRecord(nodeName(0), "#"+strings.Repeat("x", 1<<19)))
		}
		p.stream(time.Second)
		time.Sleep(time.Hour)
		p.data = p.t.TempDir()
		p.restartAfter(0)
		wantLetters(p.t, poll(20), `\?{3,}\.+`)
		p.stop()
		p.restartAfter(0)
		wantLetters(p.t, poll(5), `.?\.+`)
	})
}

// storyOverEndlessPast starts a new collector on a partition whose past it never gets through, and sends some fields of L1 for over an hour.
func (p *plant) storyOverEndlessPast(fields string, states ...string) string {
	p.stop()
	for _, state := range states {
		p.setState(1, "", state)
	}
	p.queued = append(p.queued, kgo.KeyStringRecord(nodeName(0), "#"))
	p.stream(time.Second)
	time.Sleep(time.Hour)
	end := p.brokers.PartitionInfo(topic, 0).HighWatermark
	p.answerEmpty(math.MaxInt32, func(offset int64) bool { return offset < end }, func() int64 { return end })
	p.data = p.t.TempDir()
	p.restartAfter(0)
	for range 380 {
		p.say(0, "interface,line=L1 %s", strings.ReplaceAll(fields, "NOW", fmt.Sprint(time.Now().Unix())))
		p.stream(window)
	}
	return story(p.sent(), 1)
}

const noErrors, someTraffic = "counters/in_errors=0", "counters/in_errors=0,counters/in_octets=NOW000"

func TestALineThatShowsNoLifeIsBlindUntilItsStateIsFound(t *testing.T) {
	lengthy.Test(t)
	for name, fields := range map[string]string{"errors alone": noErrors, "lit and idle": "counters/in_octets=5000,rx_power_dbm=-20"} {
		t.Run(name, func(t *testing.T) {
			inPlant(t, onePartition, func(p *plant) {
				p.dead[0] = true
				wantLetters(p.t, p.storyOverEndlessPast(fields, "UP", "DOWN"), `\?+`)
				p.wantExplained("L1", whySought)
			})
		})
	}
}

// Its earlier collectors had not found the state yet, so its anchors are only of its errors.
func TestALineThatMovesWhileItsStateIsSoughtIsSoughtAgain(t *testing.T) {
	lengthy.Test(t)
	inPlant(t, fewNodes, func(p *plant) {
		p.dead[0] = true
		p.buried("", 80)
		counted := gauge("interface_counters/in_errors", 0, 0)
		counted.Kind = anchor.Counter
		p.stop()
		p.data = p.t.TempDir()
		p.restartAfter(0)
		p.store([]uint32{1}, []anchor.Anchor{counted})
		p.tell(troubleOf(nil, nil))
		for range 30 {
			p.say(0, "interface,line=L1 %s", noErrors)
			p.stream(window)
		}
		wantLetters(p.t, story(p.sent(), 1), `\?+A+`)
	})
}

func TestALineWithNoStateIsBlindForAnHourAtMostOnADeepTopic(t *testing.T) {
	lengthy.Test(t)
	inPlant(t, onePartition, func(p *plant) { wantLetters(p.t, p.storyOverEndlessPast(someTraffic), `\?{355,365}\.+`) })
}

// An idle interface sends what one that is down does, so its line waits in both cases. The plant also polls the line, whose modem says that it is up.
func TestAnInterfaceThatShowsNoLifeKeepsItsLineBlindUntilItsStateIsFound(t *testing.T) {
	lengthy.Test(t)
	for name, states := range map[string][]string{"idle": nil, "down": {"UP", "DOWN"}} {
		t.Run(name, func(t *testing.T) {
			inPlant(t, onePartition, func(p *plant) { wantLetters(p.t, p.storyOverEndlessPast(noErrors, states...), `\?+`) })
		})
	}
}

// The line's first link carries traffic. Its second has sent nothing since it went down, and that record has yet to be read.
// To wait for the whole past would show it, but would blind every line with no state for as long.
func TestKnownIssueASilentLinkThatIsOverAnHourOfReadingDeepIsReadLate(t *testing.T) {
	lengthy.Test(t)
	inPlant(t, onePartition, func(p *plant) {
		p.stop()
		for _, state := range []string{"UP", "DOWN"} {
			p.say(0, "interface,line=L1,name=second oper-status=%q", state)
			p.stream(time.Second)
		}
		got := p.storyOverEndlessPast(someTraffic)
		knownbug.Shows(p.t, strings.HasSuffix(got, "..."), "a line with a link that is down reads %s", got)
	})
}

// startAfresh starts a new collector an hour later, for two nodes. The first of them is not polled.
func (p *plant) startAfresh() {
	time.Sleep(time.Hour)
	p.data, p.dead[0] = p.t.TempDir(), true
	p.start(p.t, p.duty(0, 1))
}

func (p *plant) sendNoErrors(windows int) {
	for range windows {
		p.say(0, "interface,line=L1 %s", noErrors)
		p.stream(window)
	}
}

func (p *plant) bury(mib int) {
	for range 2 * mib {
		p.queued = append(p.queued, kgo.KeyStringRecord(nodeName(0), "#"+strings.Repeat("x", 1<<19)))
	}
}

func TestThePastIsReadToItsStartThoughLinesKeepChanging(t *testing.T) {
	lengthy.Test(t)
	for name, c := range map[string]struct {
		states []string
		want   string
	}{"down": {[]string{"UP", "DOWN"}, `\?+A+`}, "no state": {nil, `\?+\.+`}} {
		t.Run(name, func(t *testing.T) {
			inPlant(t, onePartition, func(p *plant) {
				p.stop()
				for _, state := range c.states {
					p.setState(1, "", state)
				}
				p.bury(60)
				p.setState(2, "", "UP")
				p.startAfresh()
				for edit := range 20 {
					p.sendNoErrors(3)
					p.assign(pick(edit%2 == 0, p.duty(0, 1, 2), p.duty(0, 1)))
				}
				wantLetters(p.t, story(p.sent(), 1), c.want)
			})
		})
	}
}

// The reading that goes on for the other lines has passed over L4's repair, and must not give it its earlier fault.
func TestALineThatJoinsDuringAReadingOfThePastGetsNoOutdatedState(t *testing.T) {
	lengthy.Test(t)
	inPlant(t, onePartition, func(p *plant) {
		p.stop()
		p.bury(20)
		p.setState(4, "", "UP")
		p.setState(4, "", "DOWN")
		p.bury(40)
		p.setState(4, "", "UP")
		p.setState(2, "", "UP")
		p.startAfresh()
		p.sendNoErrors(8)
		p.bury(40)
		p.sendNoErrors(1)
		p.assign(p.duty(0, 1, 2))
		p.sendNoErrors(40)
		if got := story(p.sent(), 4); strings.Contains(got, "A") {
			p.t.Errorf("a repaired line reads %s", got)
		}
	})
}

// A stretch of the past is read from its oldest record, and its states wait for its end.
func TestAStateThatWasSeenButNotYetTakenIsStillSought(t *testing.T) {
	lengthy.Test(t)
	for name, interrupt := range map[string]func(*plant){
		"a restart": func(p *plant) { p.restartAfter(0) },
		"edits":     func(p *plant) { p.assign(p.duty(0, 1, 2)); p.assign(p.duty(0, 1, 2, 3)) },
	} {
		t.Run(name, func(t *testing.T) {
			inPlant(t, onePartition, func(p *plant) {
				p.stop()
				p.setState(1, "", "UP")
				p.setState(1, "", "DOWN")
				p.bury(120)
				p.setState(2, "", "UP")
				p.startAfresh()
				p.sendNoErrors(23)
				interrupt(p)
				p.sendNoErrors(60)
				wantLetters(p.t, story(p.sent(), 1), `\?+A+`)
			})
		})
	}
}
