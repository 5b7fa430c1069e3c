package demo

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/sim/chance"
	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/sim/pace"
	"github.com/quorvet/quorvet/internal/sim/score"
)

// Kill says which aggregators the demo kills.
type Kill string

// The choices.
const (
	KillNone   Kill = "none"
	KillLeader Kill = "leader"
	// KillTwo kills the leader and another, or, every other time, two followers.
	KillTwo Kill = "two"
	// KillSite kills every aggregator at the leader's site. If the cluster can bear it, another voter then restarts while they are down.
	KillSite Kill = "site"
	// KillMerger kills any one merger.
	KillMerger Kill = "merger"
)

// Failovers is the score of the windows in which aggregators were killed.
type Failovers struct {
	Kills int `json:"kills"`
	// Restarts counts the voters that restarted, and served again, while a site was down.
	Restarts int `json:"restarts_without_site,omitempty"`
	// BeforeCommit counts the kills that came before the window's commit, by
	// the latency in its record. LatencyP99 is over those windows' slowest readers.
	BeforeCommit int     `json:"kills_before_commit"`
	LatencyP99   float64 `json:"failover_latency_p99_ms"`
}

// A killer kills aggregators between a window's close and its commit, and
// starts them again once every reader has the window.
type killer struct {
	cluster *cluster.Cluster
	kill    Kill
	hang    bool
	every   int64
	key     chance.Key

	kills, restarts int
	hit             []int64 // the windows with a kill before the commit

	// read is the last window that every reader has.
	read atomic.Int64
}

func newKiller(c *cluster.Cluster, config Config) *killer {
	return &killer{
		cluster: c, kill: config.Kill, hang: config.Hang, every: int64(config.KillEvery),
		key: chance.Key(config.Scenario.Seed).Named("kill"),
	}
}

func (k *killer) observe(window int64) { k.read.Store(window) }

// run strikes in every Nth window, or as soon after as all aggregators serve again.
func (k *killer) run(ctx context.Context, first int64, windows int) error {
	if k.kill == "" || k.kill == KillNone {
		return nil
	}
	schedule := k.cluster.Schedule
	commit := time.Duration(0) // the shortest time from a close to a commit so far
	for window := first + max(1, k.every-1); windows == 0 || window < first+int64(windows); {
		if !pace.Sleep(ctx, time.Until(schedule.Close(window))-min(schedule.Window/2, time.Second)) {
			return nil
		}
		if latency := k.commitLatency(ctx, window-1); commit == 0 || 0 < latency && latency < commit {
			commit = latency
		}
		leader, amiss := k.cluster.Leader(ctx)
		if amiss != nil {
			window++
			continue
		}
		window = max(window, schedule.LastClosed(time.Now())+1) // On a busy machine, asking takes longer than a window.
		delay := time.Duration(k.key.At(uint64(window)).Uniform() * float64(commit))
		if err := k.strike(ctx, window, delay, k.victims(window, leader)); err != nil {
			return err
		}
		window += k.every
	}
	return nil
}

// commitLatency returns the latency in a window's record, or 0 if it is not decided.
func (k *killer) commitLatency(ctx context.Context, number int64) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, wire.Deadline)
	defer cancel()
	window, err := k.cluster.Reader().Window(ctx, number)
	if err != nil {
		return 0
	}
	return time.Duration(window.LatencyMS) * time.Millisecond
}

func (k *killer) victims(window int64, leader int) []int {
	if k.kill == KillLeader {
		return []int{leader}
	}
	if mergers := k.cluster.Aggregators.Mergers(); k.kill == KillMerger {
		return []int{mergers[k.key.At(uint64(window)).Below(len(mergers))].Index}
	}
	if k.kill == KillSite {
		var site []int
		for _, member := range k.cluster.Aggregators {
			if member.Site == k.cluster.Aggregators[leader].Site {
				site = append(site, member.Index)
			}
		}
		return site
	}
	count, key := len(k.cluster.Aggregators.Replicas()), k.key.At(uint64(window))
	step := key.At(0).Below(count - 1)
	follower := func(step int) int { return (leader + 1 + step%(count-1)) % count }
	if k.kills%2 == 0 {
		return []int{leader, follower(step)}
	}
	return []int{follower(step), follower(step + 1 + key.At(1).Below(count-2))}
}

func (k *killer) strike(ctx context.Context, window int64, delay time.Duration, victims []int) error {
	closed := k.cluster.Schedule.Close(window)
	if !pace.Sleep(ctx, time.Until(closed)+delay) {
		return nil
	}
	for _, index := range victims {
		k.cluster.Aggregator(index).Pause() // At once: Kill first reads what the process has used.
	}
	struck := time.Since(closed)
	if !k.hang {
		for _, index := range victims {
			k.cluster.Aggregator(index).Kill()
		}
	}

	_ = pace.Until(ctx, func() bool { return k.isRead(window) }) // They are started again either way.
	if k.isRead(window) {
		k.kills++
		if latency := k.commitLatency(context.WithoutCancel(ctx), window); latency == 0 || latency > struck {
			k.hit = append(k.hit, window)
		}
	}
	if _, spare := k.cluster.Aggregators.WorstLoss(); k.kill == KillSite && spare > 0 {
		if err := k.restartLeader(ctx, victims); err != nil {
			return err
		}
	}
	for _, index := range victims {
		if err := k.cluster.Restart(index); err != nil {
			return err
		}
	}
	return nil
}

// restartLeader kills the new leader at the next close, starts it at once, and waits until it serves and that window is read.
func (k *killer) restartLeader(ctx context.Context, lost []int) error {
	leader, _ := k.cluster.Ready(ctx, lost...) // It fails only if the run has ended, which Sleep sees too.
	window := k.cluster.Schedule.LastClosed(time.Now()) + 1
	if !pace.Sleep(ctx, time.Until(k.cluster.Schedule.Close(window))) {
		return nil
	}
	if err := k.cluster.Restart(leader); err != nil {
		return err
	}
	if _, err := k.cluster.Ready(ctx, lost...); err == nil && pace.Until(ctx, func() bool { return k.isRead(window) }) == nil {
		k.restarts++
	}
	return nil
}

func (k *killer) isRead(window int64) bool { return k.read.Load() >= window }

// failovers must be called after run has returned.
func (k *killer) failovers(rows []score.Row) Failovers {
	var latencies []float64
	for _, row := range rows {
		if slices.Contains(k.hit, row.Window) {
			latencies = append(latencies, row.LatencyMS)
		}
	}
	slices.Sort(latencies)
	return Failovers{Kills: k.kills, Restarts: k.restarts, BeforeCommit: len(k.hit), LatencyP99: score.Percentile(latencies, 0.99)}
}
