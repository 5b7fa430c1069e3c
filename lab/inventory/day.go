package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/must"
)

// day commits a day's changes to a real log with one voter, as fast as it can, and times restarts before and after.
type day struct {
	Lines     int  `default:"20000000"`
	Rate      int  `default:"250" help:"Addresses a second. Each minute's are one command."`
	Hours     int  `default:"24"`
	Scattered bool `help:"Change random lines, and not each in turn. That writes far more, for the same table."`
}

func (d day) Run() error {
	dir := must.Get(os.MkdirTemp("", "quorvet-day-"))
	defer os.RemoveAll(dir)
	must.Do(folder.Init(dir, folder.Options{Inventory: inventory(d.Lines), Collectors: placement.SyntheticCollectors(max(1, d.Lines/3500)), PerLine: 1, Aggregators: []string{"127.0.0.1:1"}}))
	home, random := must.Get(folder.LoadAggregator(folder.AggregatorDir(dir, 0))), rand.New(rand.NewPCG(1, 1))
	run := func(work func(commit func(state.Command))) { runLog(home, filepath.Join(dir, "data"), work) }
	run(func(commit func(state.Command)) {
		commit(&state.Bootstrap{Cluster: home.ID, Schedule: home.Schedule})
		commit(&state.Stage{Epoch: must.Get(os.ReadFile(home.FirstEpochPath))})
		commit(&state.Activate{Epoch: 1, First: 100})
	})
	restart := func() {
		for range 3 {
			run(func(func(state.Command)) {})
		}
	}
	restart()
	run(func(commit func(state.Command)) {
		var took []int64
		for minute := range d.Hours * 60 {
			edits := make([]facts.Edit, 60*d.Rate)
			for i := range edits {
				line := (minute*len(edits) + i) % d.Lines
				if d.Scattered {
					line = random.IntN(d.Lines)
				}
				edits[i] = facts.Edit{Line: uint32(line), Patch: patch(random.IntN(2 * d.Lines))}
			}
			began := time.Now()
			commit(&state.Amend{Edits: facts.EncodeEdits(edits)})
			took = append(took, time.Since(began).Milliseconds())
		}
		summarise("a minute's changes", took)
	})
	restart()
	return nil
}

func runLog(home *folder.Aggregator, dir string, work func(commit func(state.Command))) {
	began, used := time.Now(), processorTime()
	log := must.Get(raftlog.Open(raftlog.Config{
		Dir: dir, Cluster: home.ID, ID: 1, Members: []raftlog.Member{{ID: 1, Address: home.Address(), Voter: true}}, TokenPath: home.TokenPath,
		Machine: state.NewStore(nil), Logger: slog.New(slog.DiscardHandler),
		Dial: func(context.Context, raftlog.Member) (net.Conn, error) { return nil, errors.New("there are no peers") },
	}))
	ctx, stop := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() { stopped <- log.Run(ctx) }()
	must.Get(log.Lead(ctx))
	took, used := time.Since(began), processorTime()-used
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	fmt.Printf("started in %.1f s and %.1f core-seconds, with a heap of %d MiB\n", took.Seconds(), used.Seconds(), memory.HeapAlloc>>20)
	work(func(command state.Command) {
		must.Get(state.Outcome(must.Get(log.Propose(ctx, must.Get(state.Encode(command))))))
	})
	stop()
	must.Do(<-stopped)
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	must.Do(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
