package collector

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// wantThroughRestarts checks that the stories hold, also when the past is read again.
func (p *plant) wantThroughRestarts(want map[uint32]string) {
	p.t.Helper()
	p.stream(2 * window)
	for range 2 {
		p.wantStories(p.stream(3*window), `\.+`, want)
		p.restartAfter(0)
	}
}

// The fake brokers cannot cut a log back, so one says that it has, as a real one would.
func TestNoStateFromBeforeALogWasCutBackIsTrusted(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, saysWhere := range []bool{false, true} {
		t.Run(fmt.Sprint("the broker says where: ", saysWhere), func(t *testing.T) {
			inPlant(t, func(p *plant) { p.nodes, p.partitions = 4, 1 }, func(p *plant) {
				p.setState(0, "", "UP")
				p.warm()
				p.setState(1, "", "UP") // It is still fresh when it is read again.
				cut := p.brokers.PartitionInfo(topic, 0).HighWatermark
				p.setState(2, "", "UP")
				p.brokers.ControlKey(kmsg.Fetch.Int16(), func(r kmsg.Request) (kmsg.Response, error, bool) {
					asked := r.(*kmsg.FetchRequest).Topics[0]
					answer, partition := r.ResponseKind().(*kmsg.FetchResponse), kmsg.NewFetchResponseTopicPartition()
					if saysWhere {
						partition.DivergingEpoch.Epoch, partition.DivergingEpoch.EndOffset = 0, cut
					} else {
						partition.ErrorCode = kerr.OffsetOutOfRange.Code
					}
					answer.Topics = []kmsg.FetchResponseTopic{{Topic: topic, TopicID: asked.TopicID, Partitions: []kmsg.FetchResponseTopicPartition{partition}}}
					return answer, nil, asked.Partitions[0].LastFetchedEpoch >= 0
				})
				p.wantThroughRestarts(map[uint32]string{0: `\?+`, 1: `\?+`, 2: pick(saysWhere, `\.+`, `\?+`)})
				for line, state := range []string{"DOWN", "UP", "UP"} {
					p.setState(line, "", state)
				}
				p.wantThroughRestarts(map[uint32]string{0: `A+`})
			})
		})
	}
}

func TestAStateIsUnknownIfRecordsAreLostWhereItsKeyMayHaveMoved(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, c := range map[string]struct {
		suffix string
		isNew  bool
	}{"the node's key": {}, "its own key": {suffix: ":states"}, "a new collector": {isNew: true}} {
		t.Run(name, func(t *testing.T) {
			inPlant(t, func(p *plant) {
				p.nodes, p.partitions = 4, 1
				p.partitioner = kgo.StickyKeyPartitioner(func(_ []byte, n int) int { return n - 1 })
			}, func(p *plant) {
				p.setState(0, c.suffix, "UP")
				p.warm()
				more := kmsg.NewPtrCreatePartitionsRequest()
				more.Topics = []kmsg.CreatePartitionsRequestTopic{{Topic: topic, Count: 2}}
				must.Get(more.RequestWith(p.t.Context(), p.producer))
				p.startProducer()
				if p.stream(2 * time.Minute); c.isNew {
					p.data = p.t.TempDir()
					p.restartAfter(0)
				}
				p.warm()
				p.stop()
				p.setState(0, c.suffix, "DOWN")
				must.Do(p.brokers.DeleteRecords(topic, 1, p.brokers.PartitionInfo(topic, 1).HighWatermark))
				p.restartAfter(0)
				p.wantThroughRestarts(map[uint32]string{0: `\?+`})
				p.setState(0, c.suffix, "UP")
				p.wantThroughRestarts(nil)
			})
		})
	}
}

// The brokers come back from a copy of their data that has all which the collector had read. Either the link failed after that copy
// was made, or it is still up. Records, offsets, epochs and the collector's disk are the same in both, and no later sample differs.
// The second is any restart of the brokers, so to doubt the first would blind every line whose collector was off for one.
func TestLimitAChangeThatKafkaLosesWhileItsCollectorIsOffIsUnseen(t *testing.T) {
	t.Parallel()
	t.Run("it failed", func(t *testing.T) { wantHealthyAfterARestoreOfKafka(t, true) })
	t.Run("it is up", func(t *testing.T) { wantHealthyAfterARestoreOfKafka(t, false) })
}

func wantHealthyAfterARestoreOfKafka(t *testing.T, failed bool) {
	data, older := t.TempDir(), t.TempDir()
	inPlant(t, func(p *plant) { p.nodes, p.partitions = 4, 1 }, func(p *plant) {
		restartBrokers := func(from string) {
			p.brokers.Close()
			p.brokers = kfake.MustCluster(kfake.ListenFn(p.network.Listen), kfake.Ports(1, 2, 3), kfake.SeedTopics(1, topic), kfake.DataDir(from))
			p.placeLeaders()
			p.startProducer()
		}
		p.stop()
		restartBrokers(data)
		p.restartAfter(0)
		p.setState(0, "", "UP")
		p.warm()
		p.stop()
		restartBrokers(data)
		must.Do(os.CopyFS(older, os.DirFS(data)))
		if failed {
			p.setState(0, "", "DOWN")
		}
		restartBrokers(older)
		p.restartAfter(0)
		wantLetters(p.t, story(p.stream(5*window), 0), `\?*\.+`)
	})
}
