// Package kafka feeds a collector from a topic that carries the samples of a whole plant.
//
// A collector needs a few of the topic's partitions, and only the producers know which. It never guesses:
//
//   - choice.go computes them from what the operator has stated. If that is nothing, they are all.
//   - follow.go reads them. If it falls behind, it jumps to the present.
//
// fresh.go keeps old samples from the test, and status.go says which lines may not be called healthy meanwhile.
//
// brokers.go makes the requests through franz-go, and batches.go reads the answers. That library's own consumer is not used:
// it does not say when a partition has been read to its end, and it decodes every record, though most are for other collectors.
//
// A line is behind if its partition was last read to its end over half a window ago, plus the lag, and at least 2 s ago.
// It is also behind after a jump, until it has a fresh sample, and while hold.go finds its partition held up by a transaction.
//
// A state that is sent only on change is known only if every record since has been read. So nothing is passed over for good:
//
//   - What a jump skips is the partition's backlog, and is read next. If any such state is in use, its lines stay behind until then.
//   - scope.go notes since when each line's records have been kept. past.go reads back from there, and past_deeper.go keeps that going while lines change.
//   - sought.go says which lines still wait for that.
//   - states.go holds old states until the later records are read. If some cannot be, losses.go has the host forget the states.
//     So does garbled.go, for a line with a record that is too malformed to tell.
package kafka

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/unwind"
)

const (
	// tick is the pause of a job that has nothing to do, or has failed.
	tick = 500 * time.Millisecond
	// layoutEvery is how often the brokers are asked for new partitions. After a failure they are asked at once.
	layoutEvery = 30 * time.Second
	// longestName bounds a node's. A key of colons would otherwise cost the square of its length.
	longestName = 4096
)

// A Host is the collector that a consumer feeds.
type Host interface {
	feed.Sink
	Duty() Duty
	// Now is the cluster's time.
	Now() time.Time
	// OnChange reports whether a series gives a state that may be sent only when it changes.
	OnChange(*feed.Series) bool
	// ForgetStates says that changes of such states may have been lost.
	ForgetStates(lines []string)
	// HasUnprovenState reports whether a line has been given such a state that could not yet show a fault, as of a link that was never seen up.
	HasUnprovenState(line string) bool
}

// A Duty is what a collector needs at present. It never changes once made.
type Duty struct {
	Lines       map[string]int // only the keys count
	Nodes       map[string]bool
	NodeOf      map[string]string // by line, for those that have one
	Window, Lag time.Duration
	// Lead is how far the cluster's time is ahead of the clocks, if they have been set further back than it can follow.
	Lead time.Duration
	// Guessed says that no aggregator has confirmed the time yet.
	Guessed bool
	// Generation is never 0, and grows with each change of the lines, their nodes, or what their metrics mean.
	Generation int32
	// Configured is the last generation in which that meaning changed.
	Configured int32
	// OnChange has the metrics known so far for which [Host.OnChange] holds. LacksStates says that the past could tell more of those.
	OnChange    []string
	LacksStates bool
	// Inherited has lines whose earlier collectors have said which series they have.
	Inherited map[string]bool
	// Alive has lines whose other samples show that they work, if LacksStates is set.
	Alive map[string]bool
}

func (d *Duty) hasLine(name string) bool {
	_, has := d.Lines[name]
	return has
}

// nodeOf returns the part of a record's key that names one of the nodes, or nil. A port or a subscription may follow it.
func (d *Duty) nodeOf(key []byte) []byte {
	for ; len(key) > 0; key = key[:max(0, bytes.LastIndexAny(key, separators))] {
		if len(key) <= longestName && d.Nodes[string(key)] {
			return key
		}
	}
	return nil
}

// A Consumer reads one topic for one collector, in no consumer group. It is safe for concurrent use.
type Consumer struct {
	config  Config
	host    Host
	logger  *slog.Logger
	chooser chooser
	brokers *brokers

	layout                              atomic.Pointer[layout]
	failed                              atomic.Bool // since the layout was last asked for
	seeksOwnStates                      atomic.Bool // some line has only a state that may be outdated
	ownBytes, badRecords                atomic.Int64
	failureLog, badLog, keyLog, lossLog rate.Sometimes
	silenceLog                          rate.Sometimes
	advised                             string // the flags that were last logged; only Run uses it
	pastPace                            *rate.Limiter

	parsing sync.Mutex // guards the next four, and is taken before mu
	reader  *feed.RecordReader
	// backReader is for records out of their order, which would spoil the other's sums of deltas. It is dropped when it has been idle for a while.
	backReader *feed.RecordReader
	readBackAt time.Time
	filter     freshFilter

	mu          sync.Mutex // guards what follows, and the partitions themselves
	topicID     [16]byte   // of the topic that the offsets are in
	partitions  map[int32]*partition
	lines       map[string]*hearing
	streams     streamTable
	knownStates knownStates
	chosen      map[int32]bool // the partitions to follow. Others are left once the lines have gone from them.
	scope       scope
	keys        keySample
	suffixes    map[string]bool // of all the keys that have been read: see noteKey
	foundOwnKey bool
	soughtAt    time.Time // when Sought was last called
}

// New returns a consumer that goes on from what an earlier one saved, which may be nothing.
func New(config Config, saved Saved, host Host, logger *slog.Logger) (*Consumer, error) {
	options, err := config.options()
	if err != nil {
		return nil, err
	}
	chooser, err := config.Choice.check()
	if err != nil {
		return nil, err
	}
	c := &Consumer{
		config: config, host: host, logger: logger.With("topic", config.Topic), partitions: map[int32]*partition{}, lines: map[string]*hearing{},
		chooser: chooser, brokers: &brokers{options: options, topic: config.Topic, host: host}, keys: keySample{},
		pastPace: rate.NewLimiter(pastRate, fetchBytes), suffixes: map[string]bool{}, streams: streamTable{edition: 1},
	}
	for _, log := range []*rate.Sometimes{&c.failureLog, &c.badLog, &c.keyLog, &c.lossLog, &c.silenceLog} {
		log.Interval = time.Minute
	}
	c.reader = feed.NewRecordReader(config.Format, config.Naming, &c.filter)
	c.restore(saved)
	return c, nil
}

// Run feeds the host until ctx ends. It outlasts any failure of the brokers.
func (c *Consumer) Run(ctx context.Context) error {
	if err := c.brokers.open(); err != nil {
		return err
	}
	defer c.brokers.client.Close()
	var jobs sync.WaitGroup
	defer unwind.Wait(&jobs)
	var asked time.Time
	for known := map[int32]bool{noLeader: true}; ctx.Err() == nil; _ = clock.Sleep(ctx, 2*tick) {
		if !c.host.Ready() {
			continue
		}
		if c.failed.Swap(false) || time.Since(asked) >= layoutEvery {
			c.askForLayout(ctx)
			asked = time.Now()
		}
		l := c.layout.Load()
		if l == nil {
			continue
		}
		c.choose(len(l.leaders))
		for _, leader := range l.leaders {
			if !known[leader] {
				known[leader] = true
				jobs.Go(func() { c.followLeader(ctx, leader) })
			}
		}
	}
	return nil
}

func (c *Consumer) askForLayout(ctx context.Context) {
	l, err := c.brokers.layout(ctx)
	if err == nil {
		err = c.adopt(l)
	}
	if err != nil {
		c.fail(ctx, err)
		return
	}
	duty := c.host.Duty()
	c.advise(&duty, len(l.leaders))
	c.warnOfSilence(&duty, len(l.leaders))
}

// adopt forgets the partitions of a topic that has been deleted and made again.
// A topic never loses partitions, so a shorter list under the same id is only out of date. Brokers before Kafka 2.8 give no id.
func (c *Consumer) adopt(l *layout) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.streams.prune(c.lines, c.host.Now())
	known := 0
	if before := c.layout.Load(); before != nil {
		known = len(before.leaders)
	}
	for number := range c.partitions {
		known = max(known, int(number)+1)
	}
	if l.id == c.topicID && l.id != [16]byte{} && len(l.leaders) < known {
		return fmt.Errorf("a broker knows only %d of the topic's %d partitions", len(l.leaders), known)
	}
	for number, p := range c.partitions {
		if l.id != c.topicID || int(number) >= len(l.leaders) {
			c.loseRecords(number, p)
			delete(c.partitions, number)
		}
	}
	c.topicID = l.id
	c.layout.Store(l)
	return nil
}

// choose notes which partitions to follow, and forgets what is no longer the collector's.
func (c *Consumer) choose(partitions int) {
	duty := c.host.Duty()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.chosen = c.chooser.choose(&duty, partitions)
	c.followDutyLocked(&duty)
	for number, p := range c.partitions {
		// A partition that carries states may be silent for as long as none changes.
		if !c.chosen[number] && (len(p.Lines) == 0 || len(duty.OnChange) == 0 && p.deserted()) {
			delete(c.partitions, number)
		}
	}
}

func (c *Consumer) fail(ctx context.Context, err error) {
	if ctx.Err() == nil {
		c.failed.Store(true)
		c.failureLog.Do(func() { c.logger.Warn("cannot read from Kafka, and will keep trying", "error", err) })
	}
}
