package simulate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quorvet/quorvet/audit/check"
	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/must"
)

// absent names the time for which a spare aggregator has not been started.
const absent = "not-yet-added"

// insist repeats an operator's request, as a person would, and reports whether it succeeded in time.
func (r *run) insist(operator *client.Client, request func(context.Context, *client.Client) error) (err error) {
	defer operator.Close()
	for began := time.Now(); time.Since(began) < 5*time.Minute; time.Sleep(2 * time.Second) {
		ctx, cancel := context.WithTimeout(r.ctx, 20*time.Second)
		err = request(ctx, operator)
		if cancel(); err == nil {
			break
		}
	}
	return err
}

// changeInventory retires some lines and adds others. The change takes effect during the acts that follow.
func (r *run) changeInventory() {
	if r.has(withEdits) {
		return // A whole file would undo them.
	}
	r.changes++
	list := linesFile(r.rows(20*r.changes, lines+25*r.changes))
	operator := r.Operator(r.members...)
	defer operator.Close()
	plan, err := operator.Change(r.ctx, client.ChangeRequest{Lines: list, WarmUpMS: 2000, AcceptRisks: true})
	if err != nil {
		r.logger.Warn("the change of inventory was refused", "error", err)
		return
	}
	retired := record.Retirement{Epoch: plan.Epoch}
	for _, row := range r.rows(0, 20*r.changes) {
		retired.Lines = append(retired.Lines, row.Line)
	}
	r.retired = append(r.retired, retired)
	r.note("inventory-change", record.None, nil, nil)()
}

// replaceAggregator adds the spare, promotes it and removes a voter of its site, with a fault during each step.
// The one that was removed runs on for a while.
func (r *run) replaceAggregator() {
	spare := r.spare
	if spare == nil || slices.Contains(r.members, spare.Index) || !r.despiteFault(r.adding(spare), record.None) {
		return
	}
	if r.enrol(spare); !r.settle() || !r.despiteFault(client.Membership{Action: "promote", Index: spare.Index}, record.Joins) {
		return
	}
	old := r.beside(spare.Index, without(r.order(), without(r.everyone(), r.voters)))[:1]
	if r.voters = append(r.voters, spare.Index); r.settle() && r.despiteFault(client.Membership{Action: "remove", Index: old[0]}, record.Leaves) {
		r.dismiss(old)
	}
}

func (r *run) newSpare() *simcluster.Aggregator {
	spare := r.NewAggregator()
	r.note(absent, record.Down, []int{spare.Index}, nil)
	return spare
}

func (r *run) adding(a *simcluster.Aggregator) client.Membership {
	return client.Membership{Action: "add", Index: a.Index, Address: a.Address, Site: r.siteOf(a.Index), Merger: a.Merger}
}

// enrol makes the folder of an aggregator that was added, and starts it.
func (r *run) enrol(a *simcluster.Aggregator) {
	home, member := must.Get(folder.LoadOperator(r.Cluster.Dir)), folder.Member{Index: a.Index, Address: a.Address, Site: r.siteOf(a.Index), Merger: a.Merger}
	must.Do(errors.Join(home.SetAggregators(append(home.Aggregators, member)), home.WriteAggregator(member)))
	if at := slices.IndexFunc(r.faults, func(f record.Fault) bool { return f.Name == absent && f.Nodes[0] == a.Index }); at >= 0 {
		r.faults[at].End = record.At(time.Now())
	}
	if a.Start(); a.Merger {
		r.mergers = append(r.mergers, a.Index)
	} else {
		r.members = append(r.members, a.Index)
	}
}

// dismiss lets an aggregator that was removed run on for a while.
func (r *run) dismiss(old []int) {
	r.members, r.voters, r.mergers = without(r.members, old), without(r.voters, old), without(r.mergers, old)
	r.note("removed", record.Down, old, nil)
	r.hold()
	r.Aggregators[old[0]].Kill()
}

// despiteFault takes one step in changing the members while an aggregator fails, and reports whether it could.
func (r *run) despiteFault(step client.Membership, effect record.Effect) bool {
	defer r.note(step.Action+"-aggregator", effect, []int{step.Index}, nil)()
	done, operator := make(chan error, 1), r.Operator(without(r.members, []int{step.Index})...)
	go func() {
		done <- r.insist(operator, func(ctx context.Context, c *client.Client) error { return c.ChangeMembers(ctx, step) })
	}()
	time.Sleep(r.between(0, 200*time.Millisecond))
	undo := r.anyFault(r.order()[:1])
	r.hold()
	undo()
	err := <-done
	if err != nil {
		r.violate(check.Recovers, "%+v failed: %v", step, err)
	}
	return err == nil
}

// restore takes a backup, carries on for an act, loses every disk, and follows the manual.
// The record knows an epoch by its number, so no change of epoch may be under way.
func (r *run) restore() {
	if r.work.config.Churn || r.work.config.Move != "" {
		return
	}
	if r.has(withEdits) {
		defer r.pauseRewiring()()
	}
	var backup bytes.Buffer
	restored := r.note("restore", record.Undone, nil, nil)
	if err := r.insist(r.Operator(r.members...), func(ctx context.Context, c *client.Client) error {
		if progress, err := c.Progress(ctx); err != nil || !progress.Done {
			return errors.Join(err, fmt.Errorf("a change is under way: %+v", progress))
		}
		backup.Reset()
		_, err := c.Backup(ctx, &backup, false)
		return err
	}); err != nil {
		r.violate(check.Recovers, "no backup could be taken: %v", err)
		restored()
		return
	}
	r.overlap(1)
	r.aim()
	restart := r.each("lost-disks", record.Down, r.members, func(a *simcluster.Aggregator) {
		a.PowerOff()
		a.Disk = simcluster.NewDisk()
	}, (*simcluster.Aggregator).Start)
	clear(r.old) // A disk from before the restore could not join.
	r.hold()
	if err := r.Aggregators[draw(r, r.voters...)].Restore(backup.Bytes()); err != nil {
		r.violate(check.Recovers, "the backup could not be restored: %v", err)
	}
	restored()
	restart()
	r.renewMergers()
}

// pauseRewiring leaves only addresses to change, and waits until the lines have moved to their committees.
func (r *run) pauseRewiring() (resume func()) {
	r.rewiring <- struct{}{}
	operator := r.Operator(r.members...)
	defer operator.Close()
	for began := time.Now(); time.Since(began) < 20*time.Minute; {
		time.Sleep(3 * Window)
		if progress, err := operator.Progress(r.ctx); err == nil && progress.Done {
			break
		}
	}
	return func() { <-r.rewiring }
}

// vouch cuts all power, and starts all but one voter. They must serve once an operator has vouched for their disks.
func (r *run) vouch() {
	missing := []int{draw(r, r.voters...)}
	survivors := without(r.members, missing)
	r.aim()
	defer r.powerLoss(missing)()
	restart := r.powerLoss(survivors)
	time.Sleep(r.between(0, 5*time.Second))
	restart()
	waiting := r.note("awaiting-vouch", record.Slow, survivors, nil)
	time.Sleep(r.between(2*time.Second, 30*time.Second))
	err := r.insist(r.Operator(), func(ctx context.Context, c *client.Client) error {
		return c.Vouch(ctx, r.Aggregators[without(r.voters, missing)[0]].Address)
	})
	if waiting(); err != nil {
		r.violate(check.Recovers, "vouching failed: %v", err)
	}
	time.Sleep(20 * time.Second)
	if status, _ := r.Aggregators[survivors[0]].Status(); status.Leader == client.NoLeader {
		r.violate(check.Recovers, "20 s after an operator vouched, there is no leader: %+v", status.Aggregators)
	}
}
