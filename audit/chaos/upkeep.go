package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/quorvet/quorvet/audit/check"
	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/internal/pki/folder"
)

// absent names the time for which a spare aggregator has not been started.
const absent = "not-yet-added"

// replaceAggregator adds one, promotes it and removes another, with a fault during each step, while there are spares.
func (r *run) replaceAggregator(round int) {
	if round >= r.scenario.spares {
		return
	}
	node := aggregators + round
	r.despiteFault("add-aggregator", record.None, node, r.public[node])
	r.setSource(node)
	r.must(os.Mkdir(r.data(node)+".old", 0o700)) // Its first old disk is an empty one.
	r.faults[slices.IndexFunc(r.faults, func(f record.Fault) bool { return f.Name == absent && f.Nodes[0] == node })].End = record.At(time.Now())
	r.members = append(r.members, node)
	if r.start([]int{node}); !r.settle() {
		return
	}
	if r.despiteFault("promote", record.Joins, node, fmt.Sprint(node)); !r.settle() {
		return
	}
	// Two founders are left in the end, so this run's own client always knows of someone.
	founders := slices.DeleteFunc(r.order(), func(n int) bool { return n >= aggregators })
	old := founders[0]
	r.despiteFault("remove-aggregator", record.Leaves, old, fmt.Sprint(old))
	r.members = r.except([]int{old})
	r.sleep(r.between(0, 2*time.Second))
	r.crash("removed", []int{old}, nil)
}

// despiteFault runs `quorvet admin STEP` while an aggregator fails, and again if need be, as an operator would.
func (r *run) despiteFault(step string, effect record.Effect, node int, argument string) {
	victim, inject := r.order()[:1], r.anyOf(singles...)
	ended := r.note(step, effect, []int{node}, nil)
	first := make(chan error)
	go func() { first <- r.command("admin", step, argument, r.Dir) }()
	r.sleep(r.between(0, 120*time.Millisecond))
	undo := inject(r, victim)
	r.hold(12)
	undo()
	err := <-first
	for end := time.Now().Add(settleTimeout); err != nil && time.Now().Before(end) && r.ctx.Err() == nil; r.sleep(time.Second) {
		r.logger.Warn("trying again", "error", err)
		if err = r.command("admin", step, argument, r.Dir); effect == record.Leaves && r.removed(node) {
			err = nil
		}
	}
	if ended(); err != nil {
		r.violate(check.Recovers, "%v", err)
	}
}

// removed reports whether the leader does not list an aggregator, as after a removal whose answer was lost.
func (r *run) removed(node int) bool {
	status, err := r.reader.Status(r.ctx)
	if err == nil && status.Leader >= 0 {
		status, err = r.reader.Pin(r.public[status.Leader]).Status(r.ctx)
	}
	_, listed := status.Aggregator(node)
	return err == nil && status.Leader == status.Self && !listed
}

// command runs the newest quorvet, for no longer than a cluster may take to settle.
func (r *run) command(args ...string) error {
	ctx, cancel := context.WithTimeout(r.ctx, settleTimeout+outage)
	defer cancel()
	if output, err := exec.CommandContext(ctx, r.Quorvet, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("quorvet %v: %w: %s", args, err, output)
	}
	return nil
}

// restore takes a backup, carries on for an act, loses every disk, and follows the manual.
func (r *run) restore(int) {
	backup, all := filepath.Join(r.Dir, "backup"), r.order()
	restored := r.note("restore", record.Undone, nil, nil)
	if err := r.command("backup", backup, r.Dir); err != nil {
		r.violate(check.Recovers, "%v", err)
		restored()
		return
	}
	r.one()
	r.aim()
	restart := r.crash("lost-disks", all, func(node int) error {
		err := errors.Join(os.RemoveAll(r.data(node)), os.RemoveAll(r.data(node)+".old"), r.controls(node).Settle())
		if node == all[0] {
			err = errors.Join(err, r.command("restore", backup, folder.AggregatorDir(r.Dir, node)))
		}
		restored()
		// A disk from before the restore could not join, so the old disks are empty from here on.
		return errors.Join(err, os.Mkdir(r.data(node)+".old", 0o700))
	})
	r.sleep(r.between(time.Second, 4*time.Second))
	restart()
}
