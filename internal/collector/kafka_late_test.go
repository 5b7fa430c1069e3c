package collector

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// large is a plant of which the collector needs a hundredth.
func large(producer string) func(*plant) {
	return func(p *plant) {
		producers[producer](p)
		p.nodes, p.partitions, p.pollEvery = 400, 128, window
	}
}

// streamAlso has a second producer say for some windows that the first line of each node is down.
func (p *plant) streamAlso(windows int, key func(node int) string, nodes ...int) (reports []wire.Report) {
	for range windows {
		for _, node := range nodes {
			p.say(node, "dsl,line=%s link_up=0", p.linesOf(node)[0])
			p.queued[len(p.queued)-1].Key = []byte(key(node))
		}
		reports = append(reports, p.stream(window)...)
	}
	return reports
}

func secondKey(node int) string { return nodeName(node) + ":states" }

func TestASecondPartitionThatANodeGainsLaterIsFound(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, key := range map[string]func(int) string{"named": secondKey, "opaque": func(int) string { return "states" }} {
		t.Run(name, func(t *testing.T) {
			inPlant(t, large("a common hash"), func(p *plant) {
				p.warm()
				p.wantStories(p.streamAlso(5, key, 1), `\.+`, map[uint32]string{2: `\.{0,3}A+`})
			})
		})
	}
}

func TestASingleRecordInAnotherPartitionIsFound(t *testing.T) {
	inPlant(t, large("a common hash"), func(p *plant) {
		p.say(1, `interface,line=L2 oper-status="UP"`)
		p.warm()
		p.say(1, `interface,line=L2 oper-status="DOWN"`)
		p.queued[0].Key = []byte(secondKey(1))
		wantStory(p.t, p.stream(4*window), 2, `\.{0,2}A+`)
	})
}

func TestASubscriptionThatTheWholePlantGainsIsFound(t *testing.T) {
	inPlant(t, large("a strange hash"), func(p *plant) {
		p.warm()
		all := make([]int, p.nodes)
		for node := range all {
			all[node] = node
		}
		const found = `\.{0,5}A+`
		p.wantStories(p.streamAlso(7, secondKey, all...), `\.+`, map[uint32]string{0: found, 2: found, 4: found, 6: found})
	})
}

func TestANodeThatStartsLateIsFoundUnderAnyHash(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, name := range []string{"a strange hash", "opaque keys"} {
		t.Run(name, func(t *testing.T) {
			inPlant(t, large(name), func(p *plant) {
				p.dead[1] = true
				p.stream(9 * window)
				clear(p.dead)
				p.wantStories(p.stream(5*window), `\.+`, map[uint32]string{2: `\?{0,3}\.+`, 3: `\?{0,3}\.+`})
			})
		})
	}
}

// replacing runs a test in which node 1's second key goes to the partition of another node, which has just fallen silent.
func replacing(t *testing.T, partition int, test func(*plant)) {
	inPlant(t, func(p *plant) {
		p.nodes, p.partitions, p.pollEvery = 128, 128, window
		p.partitioner = kgo.StickyKeyPartitioner(func(key []byte, _ int) int {
			node, err := strconv.Atoi(string(key[len("olt-"):]))
			if err != nil {
				return partition
			}
			return node
		})
	}, func(p *plant) {
		p.warm()
		p.dead[partition] = true
		test(p)
	})
}

func TestASecondPartitionThatGetsNoBusierIsReadAtOnce(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, partition := range []int{5, 60, 100, 127} {
		t.Run(strconv.Itoa(partition), func(t *testing.T) {
			replacing(t, partition, func(p *plant) { wantStory(p.t, p.streamAlso(4, secondKey, 1), 2, `A+`) })
		})
	}
}

// Its past takes several fetches to read.
func TestAPartitionThatIsReadLateGivesOnlyItsLastStates(t *testing.T) {
	lengthy.Test(t)
	replacing(t, 80, func(p *plant) {
		p.say(1, "interface,line=L2 oper-status=\"UP\"\ninterface,line=L3 oper-status=\"UP\"")
		p.stream(window)
		p.stop()
		padding := "# " + strings.Repeat("x", 900<<10)
		for _, record := range []string{`interface,line=L2 oper-status="DOWN"`, `interface,line=L3 oper-status="DOWN"`, padding, padding, padding, `interface,line=L2 oper-status="UP"`} {
			p.say(1, "%s", record)
			p.queued[len(p.queued)-1].Key = []byte(secondKey(1))
			p.stream(window)
		}
		p.restartAfter(0)
		p.wantStories(p.stream(6*window), `\??\.+`, map[uint32]string{3: `\??A+`})
	})
}

func TestAPipelineThatIsSteadilyLateIsTestedLikeDirectWrites(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, ages := range [][]time.Duration{{25}, {55}, {18, 23, 24}, {35, 48, 41}} {
		t.Run(fmt.Sprintf("%d s", ages), func(t *testing.T) {
			inPlant(t, func(p *plant) { p.nodes, p.dead[0] = 4, true }, func(p *plant) {
				p.twin = newBench(p.t, "", p.duty(0, 1, 2, 3))
				play := func(windows, up int) (reports []wire.Report) {
					for i := range windows {
						point := fmt.Sprintf("dsl,line=L0 link_up=%d %d", up, time.Now().Add(-ages[i%len(ages)]*time.Second).UnixNano())
						p.say(0, "%s", point)
						request(p.twin.handler, http.MethodPost, "/write", point)
						reports = append(reports, p.stream(window)...)
					}
					return reports
				}
				play(6, 1)
				p.restartAfter(0)
				before := len(p.twin.sent())
				got := story(play(3, 1), 0) + story(play(3, 0), 0) + story(play(6, 1), 0)
				direct := story(p.twin.sent()[before:], 0)
				if wantLetters(p.t, direct, `\.+A+\.+`); got != direct {
					p.t.Errorf("from Kafka the line reads %s, and by direct writes %s", got, direct)
				}
			})
		})
	}
}

// Telegraf gives a record the time of its sample, and a producer may give it none.
func TestNodesAreFoundWhateverTimesTheirRecordsHave(t *testing.T) {
	t.Parallel()
	for name, stamp := range map[string]func() time.Time{
		"8 s ago":  func() time.Time { return time.Now().Add(-8 * time.Second) },
		"40 s ago": func() time.Time { return time.Now().Add(-40 * time.Second) },
		"none":     noTime,
	} {
		t.Run(name, func(t *testing.T) {
			inPlant(t, func(p *plant) {
				producers["a strange hash"](p)
				p.nodes, p.pollEvery, p.stamp = 300, window, stamp
			}, (*plant).warm)
		})
	}
}

func noTime() time.Time { return time.UnixMilli(-1) }

func TestASampleWithNoTimeInARecordWithNoneIsTested(t *testing.T) {
	inPlant(t, func(p *plant) { p.stamp, p.dead[0] = noTime, true }, func(p *plant) {
		var reports []wire.Report
		for _, up := range []int{1, 1, 1, 1, 0, 0} {
			p.stream(window / 2)
			p.say(0, "dsl,line=L0 link_up=1\ndsl,line=L1 link_up=%d", up)
			reports = append(reports, p.stream(window/2)...)
		}
		wantStory(p.t, reports, 0, `\??\.+`)
		wantStory(p.t, reports, 1, `\??\.+A+`)
	})
}

func TestAPipelineThatCatchesUpSlowlyDoesNotPageForAFaultThatIsOver(t *testing.T) {
	inPlant(t, func(p *plant) { p.nodes = 4 }, func(p *plant) {
		p.warm()
		p.holding = true
		p.stream(7 * window)
		p.faulty["L5"] = true
		p.stream(2 * window)
		p.faulty = map[string]bool{"L6": true}
		var reports []wire.Report
		for range 24 {
			reports = append(reports, p.stream(p.pollEvery)...)
			twoPolls := min(len(p.queued), 2*p.nodes)
			must.Do(p.producer.ProduceSync(p.t.Context(), p.queued[:twoPolls]...).FirstErr())
			p.queued = p.queued[twoPolls:]
		}
		p.wantStories(reports, `\?+\.+`, map[uint32]string{6: `\?+A+`})
	})
}

func TestAStateSentBeforeNewPartitionsAreNoticedIsNotLost(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, name := range []string{"a stated hash", "a common hash", "a strange hash", "opaque keys"} {
		for _, suffix := range []string{"", ":states"} { // Under a key of its own, no later record shows where the state went.
			for _, heardAfter := range []time.Duration{0, 3 * time.Minute} {
				t.Run(fmt.Sprintf("%s%s after %v", name, suffix, heardAfter), func(t *testing.T) {
					inPlant(t, func(p *plant) {
						if producers[name](p); p.choice.Hash != "" {
							p.choice.Keys = []string{"{node}", "{node}" + suffix}
						}
					}, func(p *plant) {
						setAll := func(state string) {
							for line := range 8 {
								p.say(line/2, "interface,line=L%d oper-status=%q", line, state)
								p.queued[line].Key = append(p.keyOf(line/2), suffix...)
							}
						}
						for range 5 {
							setAll("UP")
							p.stream(window)
						}
						p.wantLast(nil, nil)
						p.stream(12 * time.Second) // The collector has just asked for the partitions.
						request := kmsg.NewPtrCreatePartitionsRequest()
						request.Topics = []kmsg.CreatePartitionsRequestTopic{{Topic: topic, Count: 99}}
						must.Get(request.RequestWith(p.t.Context(), p.producer))
						p.stream(heardAfter)
						p.startProducer()
						setAll("DOWN")
						p.wantStories(p.stream(9*window), pick(name == "a common hash" || name == "a stated hash", `[.?]{0,3}A+`, `([.?]{0,4}|A\?{1,3})A+`), nil)
					})
				})
			}
		}
	}
}
