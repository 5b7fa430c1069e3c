package simulate

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
)

// These acts keep collectors from a cluster that works. They go on testing, so none of their faults may be lost.

func isCollector(host string) bool {
	return strings.HasPrefix(host, "collector-") || strings.HasPrefix(host, "heir-")
}

// anyCommittee returns the collectors of one, or none if the cluster does not say.
func (r *run) anyCommittee() (names []string) {
	var all [][]string
	pick := r.random.IntN(collectors)
	for committee, err := range r.Operator(r.members...).Committees(r.ctx) {
		if err != nil {
			return nil
		}
		for _, member := range committee.Members {
			names = append(names, member.Name)
		}
		all, names = append(all, names), nil
	}
	return all[pick%len(all)]
}

func (r *run) cutOff(names []string) func() {
	undos := []func(){r.partition(record.CommitteeCutOff, record.Split, nil, nil, simnet.Touching(names...))}
	for _, name := range names {
		undos = append(undos, r.note(record.CutOff+name, record.None, nil, nil))
	}
	return func() {
		for _, undo := range undos {
			undo()
		}
	}
}

// loseCommittee cuts one off, and half the time fails an aggregator meanwhile.
func (r *run) loseCommittee() {
	names := r.anyCommittee()
	r.aim()
	defer r.cutOff(names)()
	if r.random.IntN(2) == 0 {
		r.overlap(1)
	}
	time.Sleep(r.between(5*time.Second, 3*time.Minute))
}

// returnSlowly has one committee come back from an outage long after the rest. Half the time, most of it is quarantined for part of that.
func (r *run) returnSlowly() {
	names := r.anyCommittee()
	defer r.cutOff(names)()
	r.outage(r.between(20*time.Second, time.Minute))
	if r.random.IntN(2) == 0 && r.settle() && !r.work.bans() {
		banned := names[:(len(names)+1)/2]
		r.ban(record.Quarantine, banned, func(ctx context.Context, c *client.Client) error {
			_, err := c.Quarantine(ctx, client.QuarantineRequest{Collectors: banned, AcceptBlindLines: 100 * lines})
			return err
		})
		r.hold()
		r.ban(record.Release, banned, func(ctx context.Context, c *client.Client) error {
			_, err := c.Release(ctx, banned...)
			return err
		})
	}
	time.Sleep(r.between(10*time.Second, 2*time.Minute))
}

// bans reports whether the operators quarantine collectors themselves, or count the events of that.
func (w work) bans() bool {
	return w.config.Operate || w.config.Adjust || w.config.Churn || w.config.Move != ""
}

// ban makes a change of the quarantine, and records it.
func (r *run) ban(kind record.Kind, names []string, change func(context.Context, *client.Client) error) {
	began, code := record.At(time.Now()), http.StatusOK
	if r.insist(r.Operator(r.members...), change) != nil {
		code = 0
	}
	for _, name := range names {
		r.bans = append(r.bans, record.Change{Key: record.Key{Kind: kind, Subject: name}, Began: began, Ended: record.At(time.Now()), Code: code})
	}
}

// keepFromMergers cuts every collector from every merger. The voters still reach both.
func (r *run) keepFromMergers() {
	mergers := simcluster.Hosts(r.mergers...)
	r.aim()
	defer r.partition("no-merger-reached", record.Split, nil, nil, func(f simnet.Flow) bool {
		return isCollector(f.Dialer) && (slices.Contains(mergers, f.From) || slices.Contains(mergers, f.To))
	})()
	time.Sleep(r.between(5*time.Second, 2*time.Minute))
}
