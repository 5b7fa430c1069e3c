// Package relay takes one poller's writes, and hands each line's samples to the members of its committee. So a device is polled once.
//
// A write is parsed by the collectors' own feeds. Each sample then goes three ways, under one lock:
//
//   - Into its series, which holds its last few values (values.go). A member gets those whenever it connects, so no state that is sent on change is lost.
//     A series is kept until something shows that it is dead (dead.go).
//   - Into the queue of its committee's stream (stream.go). All members read the same bytes, each at its own pace (member.go), so none holds up another.
//   - Into the journal (journal.go). The write is confirmed once that is synced, and a restart reads it back.
//
// The cluster says which lines and members each stream has (duty.go). Package relayed has the stream's format, and the collector's end.
package relay

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/internal/collector/relayed"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// Config describes a relay.
type Config struct {
	// Credentials are its own. It sets their Pinned and Ended.
	Credentials *identity.Credentials
	// Seeds are aggregators' addresses, for as long as it has heard of no others.
	Seeds []string
	// Data is the folder for its journal and its duty.
	Data string
	// Home, if set, is the folder with its key: see bookmark.go.
	Home string
	// Serve is where to listen for collectors. If it is empty, the relay takes the port that the cluster's table gives it.
	Serve  string
	Logger *slog.Logger
	// Dial is a [net.Dialer]'s DialContext.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Listen, if set, stands in for [net.Listen].
	Listen func(network, address string) (net.Listener, error)
}

// A Relay is a [feed.Sink], and safe for concurrent use.
type Relay struct {
	config  Config
	journal *journal
	counts  counts
	// asked is closed once every aggregator has been tried for the duty, or one has given it.
	asked chan struct{}
	// duty is nil until it has had one.
	duty     atomic.Pointer[duty]
	adopted  chan struct{} // signals a new duty
	rejected chan struct{} // and that an aggregator turned the certificate down
	stopped  atomic.Bool

	mu sync.Mutex // guards what follows
	shelf
	queue
	// logging has the samples that are not in the journal yet.
	logging relayed.Chunk
	// forgotten has the series that the journal must drop too, before the duty is saved.
	forgotten []uint64
}

// New returns a relay with what its data folder holds.
func New(config Config) (*Relay, error) {
	if config.Listen == nil {
		config.Listen = net.Listen
	}
	r := &Relay{config: config, asked: make(chan struct{}), adopted: make(chan struct{}, 1), rejected: make(chan struct{}, 1)}
	r.lines, r.bases, r.lastNumber = map[string]*line{}, map[*series]float64{}, uint64(time.Now().UnixMicro())
	r.evictionWarning.Interval = warnEvery
	r.queue = queue{streams: map[wire.StreamID]*stream{}}
	config.Credentials.Pinned, config.Credentials.Ended = r.pinned, r.ended
	if err := r.recallDuty(); err != nil {
		return nil, err
	}
	var err error
	r.journal, err = r.openJournal()
	return r, err
}

// Run follows the cluster and feeds the members until ctx ends.
func (r *Relay) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { r.stopped.Store(true) })
	group.Go(func() error { r.followDuty(ctx); return nil })
	group.Go(func() error { r.keepJournal(ctx); return nil })
	group.Go(func() error { r.awaitFirstAnswer(ctx); return r.serveMembers(ctx) })
	group.Go(func() error { r.keepTidy(ctx); return nil })
	group.Go(func() error { r.keepBookmark(ctx); return nil })
	return group.Wait()
}

// keepTidy frees what is no longer needed, until ctx ends.
func (r *Relay) keepTidy(ctx context.Context) {
	for clock.Sleep(ctx, time.Second) == nil {
		r.mu.Lock()
		r.trim(time.Now())
		r.dropOpenings(time.Now())
		r.mu.Unlock()
		r.tidySome(secondOf(unixNow()))
	}
}

// signal never waits: one that is pending stands for any number.
func signal(to chan struct{}) {
	select {
	case to <- struct{}{}:
	default:
	}
}
