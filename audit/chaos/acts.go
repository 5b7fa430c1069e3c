package chaos

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/quorvet/quorvet/audit/check"
	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/audit/recorder"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/sim/pace"
)

// An act begins on a whole cluster, injects some faults, and undoes them.
type act struct {
	name string
	// cards is how often it comes in a deck, which is shuffled and played through.
	cards int
	play  func(*run)
}

var acts = []act{
	{"one", 9, (*run).one},
	{"two", 9, (*run).two},
	{"split", 2, (*run).splitReports},
	{"bridge", 1, (*run).bridge},
	{"chase", 2, (*run).chase},
	{"lone-leader", 1, (*run).loneLeader},
	{"amnesia", 1, (*run).amnesia},
	{"majority", 2, (*run).loseMajority},
	{"all", 1, (*run).loseAll},
	{"blackout", 1, (*run).blackout},
	{"rolling", 1, (*run).roll},
	{"inventory", 1, (*run).changeInventory},
}

// Acts returns the names of the acts.
func Acts() (names []string) {
	for _, a := range acts {
		names = append(names, a.name)
	}
	return names
}

// outage outlasts the deadline, so that windows are deferred unless a majority carries on.
const outage = 17 * time.Second

func (r *run) between(least, most time.Duration) time.Duration {
	return least + time.Duration(r.random.Int64N(int64(most-least)))
}

// hold lets the faults stand: for an outage one time in so many, and otherwise
// for anything from less than an election to a few.
func (r *run) hold(oneIn int) {
	if r.random.IntN(oneIn) == 0 {
		r.sleep(outage)
	} else {
		r.sleep(r.between(50*time.Millisecond, 2*time.Second))
	}
}

// aim waits for a moment between a window's close and its commit, or for the first sight of a window.
func (r *run) aim() {
	const grace, commit = 500 * time.Millisecond, 30 * time.Millisecond
	window := r.cluster.Schedule.LastClosed(time.Now()) + 1
	closes := time.Until(r.cluster.Schedule.Close(window))
	switch draw := r.random.IntN(6); {
	case draw == 0:
		r.awaitSight()
	case (recorder.Script{Seed: r.Seed}).Pace(window) == recorder.Prompt:
		r.sleep(closes + r.between(0, commit))
	case draw < 3:
		r.sleep(closes + r.between(0, grace))
	default:
		r.sleep(closes + grace + r.between(0, commit))
	}
}

// awaitSight returns just as a window becomes readable, if one does soon.
func (r *run) awaitSight() {
	ctx, cancel := context.WithTimeout(r.ctx, 2*time.Second)
	defer cancel()
	if latest, err := r.reader.Latest(ctx); err == nil {
		_, _ = r.reader.Await(ctx, latest.Number+1, time.Second) // Any moment will do otherwise.
	}
}

// order returns the aggregators at random, but in two draws of three with the leader first.
func (r *run) order() []int {
	nodes := r.random.Perm(len(r.members))
	for i, at := range nodes {
		nodes[i] = r.members[at]
	}
	if at := slices.Index(nodes, r.leader); r.random.IntN(3) > 0 && at >= 0 {
		nodes[0], nodes[at] = nodes[at], nodes[0]
	}
	return nodes
}

func (r *run) anyOf(faults ...fault) fault { return faults[r.random.IntN(len(faults))] }

// undo undoes faults in any order, a moment apart.
func (r *run) undo(undos ...func()) {
	for i, at := range r.random.Perm(len(undos)) {
		if i > 0 {
			r.sleep(r.between(0, 300*time.Millisecond))
		}
		undos[at]()
	}
}

func (r *run) one() {
	nodes, inject := r.order()[:1+r.random.IntN(5)/4], r.anyOf(singles...)
	r.aim()
	undo := inject(r, nodes)
	r.hold(12)
	undo()
}

func (r *run) two() {
	nodes, first, second := r.order(), r.anyOf(singles...), r.anyOf(singles...)
	r.aim()
	undos := []func(){first(r, nodes[:1]), second(r, nodes[1:2])}
	r.hold(10)
	r.undo(undos...)
}

// splitReports deals the collectors among the aggregators, and half the time fails another too.
func (r *run) splitReports() {
	nodes, inject := r.order(), r.anyOf(singles...)
	r.aim()
	undos := []func(){r.split(nodes[1:])}
	if r.random.IntN(2) == 0 {
		undos = append(undos, inject(r, nodes[:1]))
	}
	r.sleep(time.Second)
	r.hold(3)
	r.undo(undos...)
}

// bridge cuts some aggregators from each other, while the rest reach them all.
func (r *run) bridge() {
	nodes := r.order()
	r.aim()
	undo := r.cut("partial-partition", record.Cut, nodes[:1], nodes[1:2+r.random.IntN(3)], anyFlow)
	r.hold(2)
	undo()
}

// chase fails the leader, and then its successor as soon as that is elected.
func (r *run) chase() {
	fatal := []fault{(*run).kill, (*run).powerLoss, (*run).pause, (*run).isolate, (*run).wipe, (*run).stale}
	first := r.leader
	r.aim()
	undos := []func(){r.anyOf(fatal...)(r, []int{first})}
	witness := r.reader.Pin(r.public[r.members[(slices.Index(r.members, first)+1)%aggregators]])
	if r.until(5*time.Second, func(ctx context.Context) bool {
		status, err := witness.Status(ctx)
		r.leader = status.Leader
		return err == nil && r.leader != first && r.leader != client.NoLeader
	}) {
		undos = append(undos, r.anyOf(fatal...)(r, []int{r.leader}))
	}
	r.hold(10)
	r.undo(undos...)
}

// loneLeader cuts the leader from the log just before a close, so that it gathers what it must not show.
func (r *run) loneLeader() {
	schedule := r.cluster.Schedule
	r.sleep(time.Until(schedule.Close(schedule.LastClosed(time.Now())+2)) - 20*time.Millisecond)
	undo := r.cutLog([]int{r.leader})
	r.sleep(2 * time.Second)
	undo()
}

// amnesia lets three aggregators commit some windows, gives one of them an old
// disk, and leaves it with the two that never saw them.
func (r *run) amnesia() {
	followers := r.except([]int{r.leader})
	r.random.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	forgetful, ignorant, knowing := followers[:1], followers[1:3], []int{r.leader, followers[3]}
	r.kill(forgetful)()
	if !r.settle() {
		return
	}
	rejoin := r.isolate(ignorant)
	r.sleep(2 * time.Second)
	r.awaitSight()
	restart, heal := r.stale(forgetful), r.isolate(knowing)
	// What was on its way to the ignorant must not teach them after all.
	r.kill(ignorant)()
	restart()
	rejoin()
	r.sleep(4 * time.Second)
	heal()
}

// loseMajority takes three aggregators, or leaves no side with three.
func (r *run) loseMajority() {
	nodes := r.order()
	faults := []fault{(*run).kill, (*run).powerLoss, (*run).pause, (*run).isolate, (*run).isolateFromAll}
	first, second := r.anyOf(append(faults, (*run).wipe, (*run).stale)...), r.anyOf(faults...)
	r.aim()
	undos := []func(){first(r, nodes[:2]), second(r, nodes[2:3])}
	r.hold(3)
	r.undo(undos...)
}

// loseAll takes every aggregator at once. Up to two come back on old or empty disks.
func (r *run) loseAll() {
	nodes, inject, disks := r.order(), r.anyOf((*run).kill, (*run).powerLoss, (*run).pause), r.anyOf((*run).wipe, (*run).stale, (*run).kill)
	r.aim()
	undos := []func(){inject(r, nodes[:3]), disks(r, nodes[3:])}
	r.hold(3)
	r.undo(undos...)
}

// blackout cuts all power just as a window has been read.
func (r *run) blackout() {
	r.awaitSight()
	undo := r.powerLoss(r.order())
	r.sleep(r.between(0, time.Second))
	undo()
}

func (r *run) roll() {
	for _, node := range r.order() {
		r.aim()
		if r.stop([]int{node})(); !r.settle() {
			return
		}
	}
}

// changeInventory retires some lines and adds others. The change takes effect during the acts that follow.
func (r *run) changeInventory() {
	r.changes++
	list := []byte("line\n")
	for line := range lines + 10*r.changes {
		list = fmt.Appendf(list, "line-%d\n", line+40*r.changes)
	}
	path := filepath.Join(r.cluster.Dir, "lines.csv")
	r.must(os.WriteFile(path, list, 0o600))
	var refusal bytes.Buffer
	apply := r.cluster.Command("apply", r.cluster.Dir, "--lines", path, "--warm-up", "2s", "--accept-risks", "--json")
	apply.Stderr = &refusal
	output, err := apply.Output()
	if err != nil {
		r.logger.Warn("the change of inventory was refused", "output", string(bytes.TrimSpace(refusal.Bytes())))
		return
	}
	var plan struct{ Epoch uint64 }
	r.must(json.Unmarshal(output, &plan))
	retired := record.Retirement{Epoch: plan.Epoch}
	for line := range 40 * r.changes {
		retired.Lines = append(retired.Lines, fmt.Sprint("line-", line))
	}
	r.retired = append(r.retired, retired)
	r.note("inventory-change", record.None, nil, nil)()
}

// neverReturn cuts all power, and starts all but one. They must name it, and wait until an operator vouches.
func (r *run) neverReturn() {
	nodes := r.order()
	r.aim()
	r.lost = nodes[:1]
	restart := r.powerLoss(nodes[1:])
	r.crash("never-returns", r.lost, nil)
	restart()
	if !r.until(settleTimeout, func(ctx context.Context) bool {
		status, _ := r.reader.Status(ctx) // Without an answer, nobody waits.
		waiting := slices.DeleteFunc(status.Aggregators, func(a client.AggregatorStatus) bool { return !slices.Equal(a.WaitingFor, r.lost) })
		return len(waiting) == aggregators-1
	}) {
		r.violate(check.Recovers, "status does not say that the survivors wait for aggregator %d", r.lost[0])
	}
	if output, err := r.cluster.Command("vouch", r.cluster.Dir, "--yes").CombinedOutput(); err != nil {
		r.violate(check.Recovers, "vouch failed: %v: %s", err, output)
	}
}

// until reports whether done became true in time.
func (r *run) until(limit time.Duration, done func(context.Context) bool) bool {
	ctx, cancel := context.WithTimeout(r.ctx, limit)
	defer cancel()
	return pace.Until(ctx, func() bool { return done(ctx) }) == nil
}
