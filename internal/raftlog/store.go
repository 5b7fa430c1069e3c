package raftlog

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"
)

// The first byte of a Pebble key says what it holds.
const (
	spaceBounds    = 'b' // + stream: the range of its items that can be read
	spaceChain     = 'c' // + number: see linkKey
	spaceItems     = 'i' // + stream + seq
	spaceKeys      = 'k' // + the machine's key
	spaceOtherKeys = 'j' // the same: see keySpaceKey
	spaceLog       = 'l' // + index: a Raft entry
	spaceMeta      = 'm'
)

var (
	headKey      = []byte{spaceMeta, 'a'}
	compactedKey = []byte{spaceMeta, 'c'}
	hardKey      = []byte{spaceMeta, 'h'}
)

func boundsKey(s Stream) []byte  { return []byte{spaceBounds, byte(s)} }
func logKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte{spaceLog}, index) }

func itemKey(s Stream, seq uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{spaceItems, byte(s)}, seq)
}

// span returns the range of keys in a space.
func span(space byte) (from, to []byte) { return []byte{space}, []byte{space + 1} }

func clearSpace(b *pebble.Batch, space byte) {
	from, to := span(space)
	_ = b.DeleteRange(from, to, nil)
}

// store is one Pebble database, which holds both the log and the applied
// state. They share its write-ahead log, so a sync of one covers all that came
// before in the other. Methods of a pebble.Batch fail only when it is misused,
// so their errors are dropped here; its Commit's is not.
type store struct {
	db  *pebble.DB
	fs  *failStopFS
	dir string
	log *slog.Logger
	// damaged is set once a corrupt block has been met.
	damaged atomic.Bool
	// oldest has the first item of each stream that has not expired.
	oldest [256]atomic.Uint64
	// expired is set when one of those moves, until reclaim has seen to it.
	expired atomic.Bool
	large   largeKeys
	// order is held from numbering a batch until its place is fixed, and guards end.
	// It may be held across a sync, and waiting for a sync.Mutex would stop simulated time.
	order chan struct{}
	end   chainEnd
	// run is the start of the replica that writes, if one does.
	run uint64
	// lastIndex is that of the stored log. Only the writer of the log uses it.
	lastIndex uint64
	// releasing counts the goroutines of releaseLargeBatch, which end with closing.
	releasing     sync.WaitGroup
	closing       context.Context
	stopReleasing context.CancelFunc
}

func openStore(f *folder, name string, log *slog.Logger) (*store, error) {
	s := &store{fs: newFailStopFS(checkingFS{f.fs}), dir: f.path(name), log: log, order: make(chan struct{}, 1)}
	s.closing, s.stopReleasing = context.WithCancel(context.Background())
	complaints := rate.Sometimes{Interval: time.Minute}
	options := &pebble.Options{
		FS:                 s.fs,
		FormatMajorVersion: pebble.FormatTableFormatV6,
		CacheSize:          24 << 20, // The memtables come out of this too.
		MemTableSize:       memTableSize(f),
		// By default one large command can stop all writes until it is flushed.
		MemTableStopWritesThreshold: 4,
		// A corrupt block can stop compactions until its repair, and by default writes would soon wait for them.
		L0StopWritesThreshold: 1000,
		MaxOpenFiles:          256,
		Logger:                pebbleLogger{s},
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { _ = s.classify(info.Details) },
			BackgroundError: func(err error) {
				complaints.Do(func() { log.Warn("the store's background work failed", "error", s.classify(err)) })
			},
		},
	}
	options.DisableAutomaticCompactions = f.stillTables
	options.Experimental.SpanPolicyFunc = s.endOfTable
	options.Levels[0].BlockSize = 16 << 10 // Each block has a cost of its own, and the default holds only ten records.
	return s, s.fs.await(func() error { return s.open(options) })
}

// endOfTable says where a table that begins with a key must end.
//
// Each stream has tables of its own. A search reads the block after the place where its key would be, and another stream's item there can be tens of megabytes.
// For the same reason the machine's keys are kept apart from the log, and from their own large values.
//
// So are a stream's expired items. A table that held both their deletion and new items would span
// all those in between, and every search for one of them would depend on its first block.
func (s *store) endOfTable(first []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	from, to := span(spaceItems)
	switch {
	case first[0] < spaceItems:
		end = from
	case first[0] >= spaceLog:
	case first[0] > spaceItems:
		end = s.large.cut(first, []byte{spaceLog})
	case len(first) > 1 && bytes.Compare(first, s.oldestKey(Stream(first[1]))) < 0:
		end = s.oldestKey(Stream(first[1]))
	case len(first) > 1 && first[1] < math.MaxUint8:
		end = []byte{spaceItems, first[1] + 1}
	default:
		end = to
	}
	return pebble.SpanPolicy{}, end, nil
}

func (s *store) oldestKey(stream Stream) []byte { return itemKey(stream, s.oldest[stream].Load()) }

// expire adds the deletion of a stream's oldest items to a batch.
func (s *store) expire(b *pebble.Batch, stream Stream, from, to uint64) {
	s.oldest[stream].Store(to)
	_ = b.DeleteRange(itemKey(stream, from), itemKey(stream, to), nil)
}

func (s *store) open(options *pebble.Options) error {
	err := checkManifest(s.fs, s.dir)
	if err == nil {
		err = s.removeLeftovers(options)
	}
	if err == nil {
		s.db, err = pebble.Open(s.dir, options)
	}
	if err != nil {
		return s.classify(err)
	}
	if err = s.checkChain(); err != nil {
		_ = s.db.Close()
	}
	return err
}

// environmental says that an error comes from the machine, and not from what
// the disk holds, so that a copy from a peer would not mend it.
func environmental(err error) bool {
	var errno syscall.Errno
	return errors.As(err, &errno) && errno != syscall.EIO && errno != syscall.ENOENT || errors.Is(err, fs.ErrPermission)
}

// classify takes an error of a read, and notes it if it means damage.
func (s *store) classify(err error) error {
	if err == nil || environmental(err) {
		return err
	}
	if !s.damaged.Swap(true) {
		s.log.Error("the disk has a corrupt block; it will be rebuilt once the peers can spare this replica", "error", err)
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

// commit stores a batch. Every write of the log passes through here.
func (s *store) commit(b *pebble.Batch, durably bool) error {
	defer b.Close()
	s.order <- struct{}{}
	s.link(b)
	large := b.Len() >= largeBatch
	err := b.Commit(pebble.NoSync)
	<-s.order
	if err == nil && large {
		s.releaseLargeBatch()
	}
	if err != nil || !durably {
		return err
	}
	return s.sync()
}

// sync makes every batch so far durable, by syncing an empty record behind them. Others can be committed meanwhile.
func (s *store) sync() error {
	s.order <- struct{}{} // Wait here, and not inside Pebble, for a batch that is starting a new write-ahead log.
	<-s.order
	return s.db.LogData(nil, pebble.Sync)
}

func (s *store) close() error { return s.fs.await(s.closeDB) }

func (s *store) closeDB() error {
	s.stopReleasing()
	s.releasing.Wait()
	return s.db.Close()
}

type pebbleLogger struct{ s *store }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, v ...any) {
	l.s.log.Warn("pebble: " + fmt.Sprintf(format, v...))
}

// Fatalf must not return. It stops the replica as a failed write does.
func (l pebbleLogger) Fatalf(format string, v ...any) { _ = l.s.fs.must(fmt.Errorf(format, v...)) }
