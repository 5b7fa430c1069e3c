package simcluster

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator"
	"github.com/quorvet/quorvet/internal/aggregator/notify"
	"github.com/quorvet/quorvet/internal/collector/profile"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/must"
	"github.com/quorvet/quorvet/internal/support/volatile"
)

// Aggregator is one machine, and the aggregator that it may be running.
type Aggregator struct {
	Index int
	// Host is its name in the network.
	Host, Address string
	Merger        bool
	// Disk may be replaced while it does not run.
	Disk *Disk

	cluster *Cluster
	memory  *volatile.Simulated
	// offset and syncTime are durations.
	offset, syncTime atomic.Int64
	// taken is the part of DiskBytes that counts as used.
	taken atomic.Int64
	// process is nil while it does not run.
	process *process
	asker   *client.Client
}

// process is one run of an aggregator. Goroutines cannot be killed, so a killed one
// is told to stop, and loses its sockets, its disk and its log at once.
type process struct {
	sockets *simnet.Process
	stop    context.CancelFunc
	killed  atomic.Bool
	// ended is closed once err is set.
	ended chan struct{}
	err   error
}

// NewAggregator adds a machine with an empty disk. It has no folder, and is no member.
func (c *Cluster) NewAggregator() *Aggregator {
	index := len(c.Aggregators)
	a := &Aggregator{Index: index, Host: Hosts(index)[0], Disk: NewDisk(), cluster: c, memory: new(volatile.Simulated)}
	a.Address = a.Host + ":7400"
	c.Aggregators = append(c.Aggregators, a)
	return a
}

// Start runs the aggregator, unless it is running.
func (a *Aggregator) Start() {
	if a.Running() {
		return
	}
	a.Kill() // It may have stopped by itself.
	c := a.cluster
	ctx, stop := context.WithCancel(c.life)
	p := &process{sockets: c.Network.Start(a.Host), stop: stop, ended: make(chan struct{})}
	var alertmanager notify.Target
	must.Do(alertmanager.UnmarshalText([]byte("http://" + AlertmanagerAddress)))
	config := aggregator.Config{
		CheckMetricConfig: profile.Check,
		Folder:            a.folder(), Data: dataDir, Listener: p.sockets.Listen(a.Address), Alertmanagers: []notify.Target{alertmanager},
		Logger: slog.New(muted{c.logger.Handler(), &p.killed}).With("aggregator", a.Index),
		Host: aggregator.Host{
			Dial:   p.sockets.Dial,
			FS:     measured{a.Disk.mount(func() { a.awaitSync(p) }), &a.taken},
			Memory: a.memory,
			Wall:   func() time.Time { return clock.Wall().Add(time.Duration(a.offset.Load())) },
			Pipe: func() (io.ReadCloser, io.WriteCloser, error) {
				out, in := io.Pipe()
				return out, in, nil
			},
		},
	}
	a.process = p
	c.running.Go(func() {
		defer close(p.ended)
		p.err = aggregator.Run(ctx, config)
		p.sockets.Kill()
	})
}

func (a *Aggregator) folder() *folder.Aggregator {
	return must.Get(folder.LoadAggregator(folder.AggregatorDir(a.cluster.Dir, a.Index)))
}

// Running reports whether it has been started, and has not ended since.
func (a *Aggregator) Running() bool {
	if a.process == nil {
		return false
	}
	select {
	case <-a.process.ended:
		return false
	default:
		return true
	}
}

// Err returns the error with which it stopped by itself, if it did.
func (a *Aggregator) Err() error {
	if a.process == nil || a.Running() {
		return nil
	}
	return a.process.err
}

// Stop asks it to finish, as SIGTERM does, and waits for that.
func (a *Aggregator) Stop() {
	if p := a.process; p != nil {
		p.stop()
		<-p.ended
		a.process = nil
	}
}

// Kill ends it as SIGKILL does. Its connections are closed, and its disk keeps all that was written.
func (a *Aggregator) Kill() { a.crash((*simnet.Process).Kill, (*Disk).Copy) }

// PowerOff ends it without a word to its peers. Its disk loses what was not synced.
func (a *Aggregator) PowerOff() {
	a.crash((*simnet.Process).PowerOff, (*Disk).Synced)
	a.memory = new(volatile.Simulated)
}

func (a *Aggregator) crash(disconnect func(*simnet.Process), remains func(*Disk) *Disk) {
	if p := a.process; p != nil {
		p.killed.Store(true)
		disconnect(p.sockets)
		a.Disk, a.memory, a.process = remains(a.Disk), a.memory.Copy(), nil
		p.stop()
	}
}

// Freeze holds all its traffic and its syncs until thaw is called. To others it
// looks like a paused process, but its own timers go on.
func (a *Aggregator) Freeze() (thaw func()) {
	heal := a.cluster.Network.Cut(simnet.Touching(a.Host))
	before := a.syncTime.Swap(int64(24 * time.Hour))
	return func() {
		a.syncTime.Store(before)
		heal()
	}
}

// SetClock puts the machine's wall clock ahead of the true time by offset.
func (a *Aggregator) SetClock(offset time.Duration) { a.offset.Store(int64(offset)) }

// SetSyncTime makes each sync of the write-ahead log take so long, those under way included.
func (a *Aggregator) SetSyncTime(d time.Duration) { a.syncTime.Store(int64(d)) }

// SetFree has its disk say that so many bytes are free, whatever it holds.
func (a *Aggregator) SetFree(bytes int64) { a.taken.Store(DiskBytes - bytes) }

func (a *Aggregator) awaitSync(p *process) {
	for began := time.Now(); !p.killed.Load(); {
		left := time.Duration(a.syncTime.Load()) - time.Since(began)
		if left <= 0 {
			return
		}
		time.Sleep(min(left, 50*time.Millisecond))
	}
}

// Restore gives it a new disk that holds a backup, as `quorvet restore` does. It must not be running.
func (a *Aggregator) Restore(backup []byte) error {
	data := filepath.Join(a.cluster.t.TempDir(), "data")
	if _, err := aggregator.Restore(a.folder(), data, bytes.NewReader(backup), false); err != nil {
		return err
	}
	a.Disk = NewDisk()
	return a.Disk.fill(vfs.Default, data)
}

// Status returns its own view of the cluster, if it runs and answers.
func (a *Aggregator) Status() (_ client.Status, answered bool) {
	if !a.Running() || a.Merger {
		return client.Status{}, false
	}
	if a.asker == nil {
		a.asker = a.cluster.Operator(a.Index)
	}
	ctx, cancel := context.WithTimeout(a.cluster.life, 3*time.Second)
	defer cancel()
	status, err := a.asker.Status(ctx)
	return status, err == nil
}

// muted drops what a process logs after it was killed.
type muted struct {
	slog.Handler
	killed *atomic.Bool
}

func (m muted) Enabled(ctx context.Context, level slog.Level) bool {
	return !m.killed.Load() && m.Handler.Enabled(ctx, level)
}

func (m muted) WithAttrs(attrs []slog.Attr) slog.Handler {
	return muted{m.Handler.WithAttrs(attrs), m.killed}
}
