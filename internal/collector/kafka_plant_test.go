package collector

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/kafka"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

const topic = "telemetry"

// A plant streams each node's samples once, into three fake brokers. Its collector tests some of the nodes.
// A twin gets the same samples by direct writes, if twin is set.
type plant struct {
	*bench
	twin     *bench
	data     string
	network  kfake.VirtualNetwork
	brokers  *kfake.Cluster
	producer *kgo.Client
	noise    *rand.Rand

	nodes, linesEach, partitions int
	pollEvery                    time.Duration
	guess                        time.Duration // by how much a collector that starts has the time wrong
	format                       feed.Format
	partitioner                  kgo.Partitioner
	keyOf                        func(node int) []byte
	stamp                        func() time.Time // of a record
	choice                       kafka.Choice
	faulty                       map[string]bool
	dead                         map[int]bool
	queued                       []*kgo.Record // what the producer has not sent
	holding                      bool
	stalled                      atomic.Value // the start of the addresses from which nothing reaches the collector
}

func nodeName(node int) string { return fmt.Sprint("olt-", node) }

// strangeHash is one that no collector knows.
func strangeHash(salt *atomic.Uint64) kgo.Partitioner {
	return kgo.StickyKeyPartitioner(func(key []byte, n int) int { return int((xxhash.Sum64(key) + salt.Load()) % uint64(n)) })
}

// inPlant runs a test once the collector of nodes 0 to 3 has been started. L0 and L1 are on node 0, L2 and L3 on node 1, and so on.
func inPlant(t *testing.T, setUp func(*plant), test func(*plant)) {
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		p := &plant{
			data: data, noise: rand.New(rand.NewPCG(5, 6)), nodes: 24, linesEach: 2, partitions: 32, pollEvery: 5 * time.Second,
			partitioner: kgo.StickyKeyPartitioner(nil), keyOf: func(node int) []byte { return []byte(nodeName(node)) },
			faulty: map[string]bool{}, dead: map[int]bool{}, stamp: time.Now,
		}
		if p.stall("none"); setUp != nil {
			setUp(p)
		}
		p.brokers = kfake.MustCluster(kfake.ListenFn(p.network.Listen), kfake.Ports(1, 2, 3), kfake.SeedTopics(int32(p.partitions), topic))
		defer func() { p.brokers.Close() }()
		p.placeLeaders()
		p.startProducer()
		defer func() { p.producer.Close() }()
		p.start(t, p.duty(0, 1, 2, 3))
		defer func() { p.stall("none"); time.Sleep(time.Second); p.stop() }()
		test(p)
	})
}

func (p *plant) startProducer() {
	if p.producer != nil {
		p.producer.Close()
	}
	p.producer = must.Get(kgo.NewClient(kgo.SeedBrokers(p.brokers.ListenAddrs()...), kgo.Dialer(p.network.DialContext), kgo.ProducerLinger(0),
		kgo.DefaultProduceTopic(topic), kgo.RecordPartitioner(p.partitioner), kgo.ProducerBatchCompression(kgo.NoCompression())))
}

func (p *plant) linesOf(node int) []string { return names(node*p.linesEach, (node+1)*p.linesEach) }

func (p *plant) duty(nodes ...int) *wire.Assignment {
	a := assignment(0, nil)
	for _, node := range nodes {
		a.Nodes, a.Lines = append(a.Nodes, nodeName(node)), append(a.Lines, p.linesOf(node)...)
	}
	return a
}

func (p *plant) start(t *testing.T, a *wire.Assignment) {
	b := newBench(t, p.data, a)
	b.ahead.Store(int64(p.guess))
	b.guessed.Store(p.guess != 0)
	run := must.Get(b.Consumer(kafka.Config{Brokers: p.brokers.ListenAddrs(), Topic: topic, Format: cmp.Or(p.format, feed.Influx), Naming: feed.DefaultNaming(), Dial: p.dial, Choice: p.choice}))
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { must.Do(run(ctx)) })
	stop := b.stop
	b.stop, b.handler = func() { cancel(); stop(); running.Wait() }, b.Handler(Feeds{Naming: feed.DefaultNaming()})
	p.bench = b
}

func (p *plant) restartAfter(d time.Duration) {
	p.stop()
	p.stream(d)
	p.start(p.t, p.currentLineTable().assignment)
}

func (p *plant) stall(addresses string) { p.stalled.Store(addresses) }

type stallingConn struct {
	net.Conn
	stalled func() bool
}

func (c stallingConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	for c.stalled() {
		time.Sleep(100 * time.Millisecond)
	}
	return n, err
}

func (p *plant) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := p.network.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	// A relay holds the answers up, so that the collector's own deadlines still work.
	near, far := net.Pipe()
	relay := func(to net.Conn, from net.Conn) { _, _ = io.Copy(to, from); _ = to.Close(); _ = from.Close() }
	go relay(conn, far)
	go relay(far, stallingConn{conn, func() bool { return strings.HasPrefix(address, p.stalled.Load().(string)) }})
	return near, nil
}

func (p *plant) say(node int, format string, args ...any) {
	p.queued = append(p.queued, &kgo.Record{Key: p.keyOf(node), Value: fmt.Appendf(nil, format, args...), Timestamp: p.stamp()})
}

func (p *plant) setLink(line int, state string) {
	p.say(line/p.linesEach, "interface,line=L%d oper-status=%q %d", line, state, time.Now().UnixNano())
}

// stream plays the plant for so long, and returns the collector's reports of that time. Nodes are polled at different seconds.
func (p *plant) stream(d time.Duration) []wire.Report {
	before := len(p.sent())
	for range d / time.Second {
		next := time.After(time.Second)
		for node := range p.nodes {
			if time.Duration(time.Now().Unix()+int64(node))*time.Second%p.pollEvery == 0 && !p.dead[node] {
				p.pollNode(node)
			}
		}
		if !p.holding {
			must.Do(p.producer.ProduceSync(p.t.Context(), p.queued...).FirstErr())
			p.queued = nil
		}
		<-next
	}
	return p.sent()[before:]
}

func (p *plant) pollNode(node int) {
	var text strings.Builder
	for _, line := range p.linesOf(node) {
		snr, up := 30+0.3*p.noise.NormFloat64(), 1
		if p.faulty[line] {
			up = 0 // One such sample alerts, so a test sees each that is taken.
		}
		fmt.Fprintf(&text, "dsl,line=%s snr=%.3f,link_up=%d %d\n", line, snr, up, time.Now().UnixNano())
	}
	if p.say(node, "%s", &text); p.twin != nil && slices.Contains(p.twin.polled, p.linesOf(node)[0]) {
		request(p.twin.handler, http.MethodPost, "/write", text.String())
	}
}

// warm streams until the collector has found its lines, and checks that all read healthy.
func (p *plant) warm() {
	p.t.Helper()
	p.stream(5 * max(window, p.pollEvery))
	p.wantLast(nil, nil)
}

// wantStories checks every line: those listed against their own patterns, and the rest against one.
func (p *plant) wantStories(reports []wire.Report, rest string, listed map[uint32]string) {
	p.t.Helper()
	for _, line := range p.everyLine() {
		wantStory(p.t, reports, line, cmp.Or(listed[line], rest))
	}
}

func (p *plant) wantText(path, pattern string) {
	p.t.Helper()
	if got := request(p.handler, http.MethodGet, path, "").Body.String(); !regexp.MustCompile(pattern).MatchString(got) {
		p.t.Errorf("%s lacks %s:\n%s", path, pattern, regexp.MustCompile(`(?m)^(#|go_).*\n`).ReplaceAllString(got, ""))
	}
}

func (p *plant) read() kafka.Stats { return p.kafka.Load().Stats() }

// expire removes every record so far. A collector's fetch that is due at this very moment goes first, or chance would decide what it has read.
func (p *plant) expire() {
	synctest.Wait()
	for _, partition := range p.brokers.PartitionInfos(topic) {
		must.Do(p.brokers.DeleteRecords(topic, partition.Partition, partition.HighWatermark))
	}
}

func (p *plant) remakeTopic() {
	must.Do(p.brokers.DeleteTopic(topic))
	must.Do(p.brokers.CreateTopic(topic, int32(p.partitions), nil))
	p.placeLeaders()
	p.startProducer()
}

// placeLeaders keeps the brokers from choosing at random.
func (p *plant) placeLeaders() {
	for partition := range int32(p.partitions) {
		must.Do(p.brokers.MoveTopicPartition(topic, partition, partition%3))
	}
}
