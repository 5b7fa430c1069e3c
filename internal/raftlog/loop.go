package raftlog

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/raftlog/core"
)

const (
	handOverLimit = time.Second
	// reminderInterval separates the warnings of a recovery that is held up.
	reminderInterval = 5 * time.Second
)

var errDiscarded = fmt.Errorf("%w, or has never run and gives way to a later restore", ErrDamaged)

// loop owns the node until the replica stops.
func (r *replica) loop(ctx context.Context) {
	alarm, reminders := time.NewTimer(0), time.NewTicker(reminderInterval)
	defer alarm.Stop()
	defer reminders.Stop()
	asked, ticked := ctx.Done(), time.Now()
	var leaveBy <-chan time.Time
	for {
		status := r.flush()
		if leaveBy != nil && status.Leader != 0 && status.Leader != r.raftLog.cfg.ID {
			r.stop(ErrStopped)
		}
		idle := min(r.node.Idle(), r.node.WakeTicks())
		alarm.Reset(time.Until(ticked.Add(time.Duration(idle) * core.TickInterval)))
		select {
		case <-r.life.Done():
			return
		case <-asked:
			if asked, leaveBy = nil, time.After(handOverLimit); !r.node.HandOver() {
				r.stop(ErrStopped)
			}
		case <-leaveBy:
			r.stop(ErrStopped)
		case <-reminders.C:
			r.remind()
		case <-alarm.C:
			ticked = r.tick(ticked, idle)
		case event := <-r.events:
			ticked = r.tick(ticked, idle)
			event()
			for range len(r.events) {
				(<-r.events)()
			}
		}
	}
}

// tick delivers the ticks that are due since the last, and returns the time of
// the latest. Any beyond the limit passed while this process was not running, and
// say nothing about its peers, so they are dropped. Nor do those at which it is behind with its sockets.
func (r *replica) tick(last time.Time, limit int) time.Time {
	if r.store.damaged.Load() && r.raftLog.IsLoaded() { // A repair draws on what the machine holds.
		r.node.Damaged()
	}
	if busy := r.raftLog.cfg.Busy; busy != nil {
		urgent := busy()
		r.node.SetBusy(urgent)
		r.node.SetThrifty(!urgent)
	}
	if patience := r.raftLog.cfg.Patience; patience != nil {
		r.node.SetPatience(patience())
	}
	r.node.SetFull(r.raftLog.Room().Full())
	now := time.Now()
	due, tick := now.Sub(last)/core.TickInterval, r.node.Tick
	if r.echo.overdue(now, time.Duration(r.node.WakeTicks())*core.TickInterval) {
		tick = r.node.TickDeaf
	}
	for range min(int(due), limit) {
		tick()
	}
	return last.Add(due * core.TickInterval)
}

func (r *replica) remind() {
	switch status := r.raftLog.Status(); {
	case status.Phase == PhaseOutside:
		r.log.Warn("this replica is not a member of the cluster; it waits to be added")
	case r.node.Status().Contested:
		r.log.Warn("another voter was restored from an older backup than this one: stop them all, keep the data of only the one that you want, and start them again")
	case status.Phase == PhaseSuperseded:
		r.log.Warn("the cluster has been restored from a backup: stop this replica, empty its data folder and start it again")
	case r.node.Status().Outnumbered:
		r.log.Warn(core.ErrOutnumbered.Error(), "members", indexes(status.WaitingFor))
	case r.node.Status().Lacking:
		r.log.Warn("too few voters are left with their data: restore a backup, which `quorvet backup --stale` can take from a survivor")
	case r.node.Status().Vouched:
		r.log.Info("the vouch takes effect once each voter has run for a while: restart none of them", "run_for", core.VouchWait)
	case !status.Serving && len(status.WaitingFor) > 0:
		r.log.Warn("recovery waits for voters: start them, or vouch for the surviving disks if they are gone for good",
			"members", indexes(status.WaitingFor))
	}
}

func indexes(ids []uint64) (members []int) {
	for _, id := range ids {
		members = append(members, core.Index(id))
	}
	return members
}

// flush publishes the node's status, and then starts the work that it asks for.
// In that order, the published term is never behind the applied state's.
func (r *replica) flush() core.Status {
	out, status := r.node.Drain(), r.node.Status()
	r.report(status)
	r.answerCalls(status)
	r.writes.push(out.Writes)
	r.steps.push(out.Steps)
	if peers := r.peers(status); !slices.Equal(peers, r.meshMembers) {
		r.meshMembers = peers
		r.raftLog.mesh.SetMembers(peers)
	}
	for _, m := range out.Messages {
		if !r.raftLog.mesh.Send(m) {
			r.node.Unreachable(m.To)
		}
	}
	if out.FetchFrom != 0 {
		r.workers.Go(func() { r.fetch(r.life, out.FetchFrom) })
	}
	if out.Resigned {
		r.raftLog.mesh.Resign()
	}
	if out.Salvage {
		r.advanceSalvage()
	}
	if out.Forked {
		r.stop(ErrForked)
	} else if out.Discard {
		r.stop(errDiscarded)
	}
	return status
}

// peers returns the members to stay connected to. An empty disk waits for word of their
// addresses, which a restore may have changed. Until then the mesh dials the seeds that it polls.
func (r *replica) peers(status core.Status) []Member {
	if status.Applied == 0 && status.Polling {
		return nil
	}
	return r.node.KnownMembership().Members
}

func (r *replica) report(node core.Status) {
	membership := r.node.KnownMembership()
	_, member := membership.Member(r.raftLog.cfg.ID)
	status := Status{
		Leader: node.Leader, Term: node.Term, Vote: node.Vote, Applied: node.Applied,
		WaitingFor: node.WaitingFor, Members: membership.Members, Damaged: r.store.damaged.Load(), Full: node.Full,
	}
	switch {
	case node.Superseded:
		status.Phase, status.WaitingFor = PhaseSuperseded, nil
	case !member && len(membership.Members) > 0:
		status.Phase, status.WaitingFor = PhaseOutside, nil
	case node.Polling:
		status.Phase = PhaseRecovering
	case !node.Current:
		status.Phase = PhaseCatchingUp
	default:
		status.Phase, status.Serving = PhaseServing, true
	}
	status.Apart = node.Succeeded || status.Phase == PhaseOutside
	if was := r.serving.Swap(status.Serving); status.Serving && !was {
		r.raftLog.mesh.SetMembers(membership.Members) // This hangs up on the seeds that are not members.
		r.work(r.recovered)
	}
	r.raftLog.publish(status, node.Leading && status.Serving)
}

// recovered notes that the disk and its members are the cluster's.
func (r *replica) recovered() error {
	r.machineMu.Lock()
	head := r.head
	r.machineMu.Unlock()
	l := r.raftLog
	l.remember(head, highestID(l.cfg.Members))
	l.folder.aside <- struct{}{}
	defer func() { <-l.folder.aside }()
	return l.folder.fs.RemoveAll(l.folder.path(damagedName))
}

// answerCalls answers the calls whose outcome the status shows.
func (r *replica) answerCalls(status core.Status) {
	r.barriers = slices.DeleteFunc(r.barriers, func(b barrier) bool {
		if b.number <= status.Barrier {
			b.reply <- outcome{}
		}
		return b.number <= status.Barrier || b.ctx.Err() != nil
	})
	r.answerProposals(status)
}
