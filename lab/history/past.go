package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/sim/cluster"
)

type past struct {
	windows int64
	alerts  int
	outage  time.Duration
}

// batched applies many of the product's commands for each entry of the log, so that a year takes minutes to write.
type batched struct{ *state.Store }

func (b batched) Apply(tx raftlog.Tx, batch []byte) ([]byte, error) {
	for len(batch) > 0 {
		end := 4 + binary.BigEndian.Uint32(batch)
		outcome, err := b.Store.Apply(tx, batch[4:end])
		if err == nil {
			_, err = state.Outcome(outcome)
		}
		if err != nil {
			return nil, err
		}
		batch = batch[end:]
	}
	return nil, nil
}

// write gives aggregator 0 the history, by a backup of a scratch log, and leaves the others empty.
func (p past) write(ctx context.Context, c *cluster.Cluster, scratch string) (first int64, alerts int, err error) {
	var members []raftlog.Member
	var home *folder.Aggregator
	for _, m := range slices.Backward(c.Aggregators) {
		members = slices.Insert(members, 0, raftlog.Member{ID: uint64(m.Index) + 1, Address: m.Address, Voter: true})
		if home, err = folder.LoadAggregator(folder.AggregatorDir(c.Dir, m.Index)); err != nil {
			return 0, 0, err
		}
		if err := os.Rename(home.TokenPath, filepath.Join(scratch, "token")); err != nil {
			return 0, 0, err
		}
	}
	log, err := raftlog.Open(raftlog.Config{
		Dir: filepath.Join(scratch, "data"), Cluster: c.ID, ID: 1, Members: members[:1], TokenPath: filepath.Join(scratch, "token"),
		Machine: batched{state.NewStore(nil)}, Logger: slog.New(slog.DiscardHandler),
		Dial: func(context.Context, raftlog.Member) (net.Conn, error) { return nil, errors.New("there are no peers") },
	})
	if err != nil {
		return 0, 0, err
	}
	ctx, stop := context.WithCancel(ctx)
	stopped := make(chan error)
	go func() { stopped <- log.Run(ctx) }()
	defer func() {
		stop()
		err = errors.Join(err, <-stopped, os.RemoveAll(filepath.Join(scratch, "data")))
	}()
	first = c.Schedule.At(time.Now().Add(-p.outage)) - p.windows
	if alerts, err = p.fill(ctx, log, home, first); err != nil {
		return 0, 0, err
	}
	report("as written", filepath.Join(scratch, "data"), alerts)
	backup, sink := io.Pipe()
	defer backup.Close()
	go func() { sink.CloseWithError(log.Backup(ctx, sink)) }()
	return first, alerts, raftlog.Restore(dataDir(c, 0), backup, raftlog.RestoreOptions{Cluster: c.ID, Members: members})
}

// fill draws every window's alerts anew, with e-values from the whole range, which is the worst case for storage.
func (p past) fill(ctx context.Context, log *raftlog.Log, home *folder.Aggregator, first int64) (total int, err error) {
	epoch, err := os.ReadFile(home.FirstEpochPath)
	if err != nil {
		return 0, err
	}
	if _, err := log.Lead(ctx); err != nil {
		return 0, err
	}
	commands := []state.Command{
		&state.Bootstrap{Cluster: home.ID, Schedule: home.Schedule}, &state.Stage{Epoch: epoch}, &state.Activate{Epoch: 1, First: first},
	}
	random := rand.New(rand.NewPCG(1, 1))
	for window := first; window < first+p.windows; window++ {
		var alerts []wire.Alert
		gap := 2e6 / (float64(p.alerts) * random.ExpFloat64())
		for line := gap * random.ExpFloat64(); line < 2e6; line += 1 + gap*random.ExpFloat64() {
			alerts = append(alerts, wire.Alert{Line: uint32(line), E: wire.Strength(100 + random.IntN(156))})
		}
		total += len(alerts)
		commands = append(commands, state.NewDecide(window, 1, alerts, nil, nil, 0),
			&state.AppendRecord{Window: window, NowMS: home.Schedule.Close(window).UnixMilli() + 100 + random.Int64N(600)})
		if len(commands) >= 2000 || window == first+p.windows-1 {
			if err := propose(ctx, log, commands); err != nil {
				return 0, err
			}
			commands = nil
		}
		if done := window - first + 1; done%max(1, p.windows/6) == 0 {
			fmt.Printf("after %d windows the writer's heap is %d MiB\n", done, heapInUse()>>20)
		}
	}
	return total, nil
}

// heapInUse includes the store's cache only in a build without cgo, as releases are.
func heapInUse() uint64 {
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	return memory.HeapAlloc
}

func propose(ctx context.Context, log *raftlog.Log, commands []state.Command) error {
	var batch []byte
	for _, command := range commands {
		encoded, err := state.Encode(command)
		if err != nil {
			return err
		}
		batch = append(binary.BigEndian.AppendUint32(batch, uint32(len(encoded))), encoded...)
	}
	_, err := log.Propose(ctx, batch)
	return err
}
