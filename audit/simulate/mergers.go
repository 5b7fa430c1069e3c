package simulate

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quorvet/quorvet/audit/check"
	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// mergerCount is few enough to share the committees with the replicas, or in two runs of three enough to carry them all.
func (r *run) mergerCount(replicas int) int {
	all := (2*replicas/sites + 1) * sites
	return draw(r, 2*sites, all, all)
}

// everyone returns the replicas and the mergers.
func (r *run) everyone() []int { return slices.Concat(r.members, r.mergers) }

// addMergers gives mergers to a cluster that began without.
func (r *run) addMergers(count int) {
	for range count {
		merger := r.NewAggregator()
		merger.Merger = true
		must.Do(r.insist(r.Operator(r.members...), func(ctx context.Context, c *client.Client) error { return c.ChangeMembers(ctx, r.adding(merger)) }))
		r.enrol(merger)
	}
}

// withoutElection plays an act that fails only mergers.
func withoutElection(play func(*run)) func(*run) {
	return func(r *run) {
		time.Sleep(10 * time.Second) // A voter that has just started causes one.
		witness := r.Aggregators[r.voters[0]]
		before, _ := witness.Status()
		leader, earlier := r.leader, len(r.faults)
		play(r)
		r.settle()
		after, _ := witness.Status()
		handedOver := after.Term == before.Term+1 && betterPlaced(r.faults[earlier:], r.owners(before.Committees), r.leader, leader)
		if after.Term != before.Term && !handedOver {
			r.violate(check.NoElection, "only mergers failed, and the term went from %d to %d", before.Term, after.Term)
		}
	}
}

// betterPlaced reports whether, at some moment, a leader was parted from all owners of more committees than its heir was.
// Mergers that have stopped are parted from both, so they never allow that.
func betterPlaced(faults record.Faults, owners [][]int, heir, leader int) bool {
	unreached := func(voter int, at record.Time) (committees int) {
		reaches := func(owner int) bool {
			return !slices.ContainsFunc(faults, func(f record.Fault) bool {
				return f.Start <= at && at < f.End && (f.Silences(owner, voter) || f.Silences(voter, owner))
			})
		}
		for _, three := range owners {
			if !slices.ContainsFunc(three, reaches) {
				committees++
			}
		}
		return committees
	}
	return slices.ContainsFunc(faults, func(f record.Fault) bool {
		return unreached(heir, f.Start) < unreached(leader, f.Start) || unreached(heir, f.End) < unreached(leader, f.End)
	})
}

// owners returns the aggregators to which each of so many committees reports.
func (r *run) owners(committees int) [][]int {
	head := state.Head{}
	head.Sites = placement.Sites{}
	for _, node := range r.everyone() {
		id := uint64(node) + 1
		head.Aggregators, head.Sites[id] = append(head.Aggregators, state.Aggregator{ID: id, Merger: r.Aggregators[node].Merger}), r.siteOf(node)
	}
	owners := make([][]int, committees)
	for committee := range owners {
		for _, id := range head.Owners(committee)[:wire.Owners] {
			owners[committee] = append(owners[committee], int(id)-1)
		}
	}
	return owners
}

// loseMergers fails up to four mergers, each in its own way. Half the time, any number have wrong clocks meanwhile, which excuses nothing.
func (r *run) loseMergers() {
	mergers := without(r.order(), r.members)
	for _, node := range mergers[draw(r, len(mergers), r.random.IntN(len(mergers))):] {
		defer r.skew([]int{node}, r.anyOffset())()
	}
	r.aim()
	r.failEach(mergers[:1+r.random.IntN(4)])
}

// loseOwners fails the first two or all three owners of one committee, and half the time the leader.
func (r *run) loseOwners() {
	nodes := r.owners(collectors / perLine)[r.random.IntN(collectors/perLine)][:draw(r, 2, wire.Owners)]
	r.aim()
	r.failEach(append(nodes, without(draw(r, nil, []int{r.leader}), nodes)...))
}

// loseAllMergers fails them all in one way.
func (r *run) loseAllMergers() {
	r.aim()
	undo := draw(r, fatal...)(r, r.mergers)
	r.hold()
	undo()
}

// cutFeeds cuts one voter from some or all of the mergers, in both directions or in one. Those that it fed must find another.
func (r *run) cutFeeds() {
	voter := without(r.order(), without(r.everyone(), r.voters))[:1]
	mergers := draw(r, r.mergers, r.beside(voter[0], r.mergers), without(r.order(), r.members)[:3])
	r.aim()
	var undo func()
	switch r.random.IntN(4) {
	case 0:
		undo = r.oneWay("feed-unheard", voter, mergers, sender)
	case 1:
		undo = r.oneWay("feed-deaf", mergers, voter, sender)
	default:
		undo = r.partition("feed-cut", record.Cut, voter, mergers, between(voter, mergers))
	}
	r.hold()
	undo()
}

// partReplicas parts the replicas, while every merger reaches both sides.
func (r *run) partReplicas() {
	nodes := without(r.order(), r.mergers)[:1+r.random.IntN(len(r.members)/2)]
	others := without(r.members, nodes)
	r.aim()
	undo := r.partition("partition-behind-mergers", record.Cut, nodes, others, between(nodes, others))
	r.hold()
	undo()
}

// replaceMerger adds the spare merger and removes one of its site, with a fault during each step. That one runs on for a while.
func (r *run) replaceMerger() {
	spare := r.Aggregators[len(r.Aggregators)-1]
	if slices.Contains(r.mergers, spare.Index) || !r.despiteFault(r.adding(spare), record.None) {
		return
	}
	old := r.beside(spare.Index, without(r.order(), r.members))[:1]
	if r.enrol(spare); r.settle() && r.despiteFault(client.Membership{Action: "remove", Index: old[0]}, record.Leaves) {
		r.dismiss(old)
	}
}

// renewMergers starts each merger again once it has heard of a restore, as `quorvet aggregator` does.
func (r *run) renewMergers() {
	waiting := slices.Clone(r.mergers)
	for began := time.Now(); len(waiting) > 0; time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > settleTimeout {
			r.violate(check.Recovers, "mergers %v have not heard of the restore", waiting)
			return
		}
		waiting = slices.DeleteFunc(waiting, func(node int) bool {
			heard := errors.Is(r.Aggregators[node].Err(), aggregator.ErrRestored)
			if heard {
				r.Aggregators[node].Start()
			}
			return heard
		})
	}
}
