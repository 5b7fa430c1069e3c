package check

import (
	"math/bits"
	"slices"

	"github.com/quorvet/quorvet/audit/record"
)

// timeline knows, from the faults and the probes, whether a majority could work at each moment.
type timeline struct {
	*record.Record
	// moments are all the times at which that may change, in order.
	moments []record.Time
}

func newTimeline(r *record.Record) timeline {
	t := timeline{Record: r}
	for _, f := range r.Faults {
		t.moments = append(t.moments, f.Start, f.End)
	}
	for _, p := range r.Probes {
		t.moments = append(t.moments, p.At)
	}
	slices.Sort(t.moments)
	return t
}

// ever reports whether holds is true at some moment from one time to another.
func (t timeline) ever(from, to record.Time, holds func(record.Time) bool) bool {
	first, _ := slices.BinarySearch(t.moments, from)
	end, _ := slices.BinarySearch(t.moments, to)
	return holds(from) || slices.ContainsFunc(t.moments[first:max(first, end)], holds)
}

// healthy reports whether a majority of recovered voters, each connected to all
// the others, existed throughout. It need not be the same majority.
func (t timeline) healthy(from, to record.Time) bool {
	return !t.ever(from, to, func(at record.Time) bool { return !t.clique(at, t.slow) })
}

// connected is healthy, but for voters that are slow.
func (t timeline) connected(from, to record.Time) bool {
	return !t.ever(from, to, func(at record.Time) bool { return !t.clique(at, t.down) })
}

// possible reports whether, at some moment, some voter could hear a majority. That is enough for
// it to know of a commit, since voters tell every member what they have stored.
func (t timeline) possible(from, to record.Time) bool {
	return t.ever(from, to, func(at record.Time) bool {
		reach := t.reach(at)
		return slices.ContainsFunc(t.electorates(at), func(voters uint) bool {
			for voter, peers := range reach {
				if voters>>voter&1 == 1 && majority(peers, voters) {
					return true
				}
			}
			return false
		})
	})
}

func majority(set, voters uint) bool { return 2*bits.OnesCount(set&voters) > bits.OnesCount(voters) }

// electorates returns every set that may be the voters. There are several while a change of members is under way.
func (t timeline) electorates(at record.Time) []uint {
	sets := []uint{1<<t.Voters - 1}
	for _, f := range t.Faults {
		if f.Effect != record.Joins && f.Effect != record.Leaves || at < f.Start {
			continue
		}
		changed := slices.Clone(sets)
		for i := range changed {
			for _, node := range f.Nodes {
				if changed[i] |= 1 << node; f.Effect == record.Leaves {
					changed[i] &^= 1 << node
				}
			}
		}
		if at < f.End {
			changed = append(changed, sets...)
		}
		sets = changed
	}
	return sets
}

func (t timeline) clique(at record.Time, unfit func(replica int, at record.Time) bool) bool {
	reach := t.reach(at)
	for voter := range reach {
		if !t.recovered(voter, at) || unfit(voter, at) {
			reach[voter] = 0
		}
	}
	return !slices.ContainsFunc(t.electorates(at), func(voters uint) bool { return !hasClique(reach, voters) })
}

func hasClique(reach []uint, voters uint) bool {
	for set := range voters + 1 {
		whole := majority(set, voters)
		for voter, peers := range reach {
			whole = whole && (set>>voter&1 == 0 || peers&set == set)
		}
		if whole {
			return true
		}
	}
	return false
}

// reach returns for each aggregator the set of those, itself included, that it hears.
func (t timeline) reach(at record.Time) []uint {
	active := t.active(at)
	reach := make([]uint, t.Aggregators)
	for a := range reach {
		for b := range reach {
			if !slices.ContainsFunc(active, func(f record.Fault) bool { return f.Silences(b, a) }) {
				reach[a] |= 1 << b
			}
		}
	}
	return reach
}

func (t timeline) active(at record.Time) (active []record.Fault) {
	for _, f := range t.Faults {
		if f.Start <= at && at < f.End {
			active = append(active, f)
		}
	}
	return active
}

func (t timeline) down(replica int, at record.Time) bool {
	return slices.ContainsFunc(t.active(at), func(f record.Fault) bool { return f.Silences(replica, replica) })
}

// leaves reports whether a replica's removal had begun.
func (t timeline) leaves(replica int, at record.Time) bool {
	return slices.ContainsFunc(t.Faults, func(f record.Fault) bool {
		return f.Effect == record.Leaves && f.Start <= at && slices.Contains(f.Nodes, replica)
	})
}

func (t timeline) slow(replica int, at record.Time) bool {
	return slices.ContainsFunc(t.active(at), func(f record.Fault) bool { return f.Effect == record.Slow && slices.Contains(f.Nodes, replica) })
}

// calm reports whether no fault stood at any moment from one time to another, but for aggregators that were absent all along.
func (t timeline) calm(from, to record.Time) bool {
	return t.healthy(from, to) && !slices.ContainsFunc(t.Faults, func(f record.Fault) bool {
		absent := f.Effect == record.Down && f.Start < from && f.End > to
		return f.Start <= to && f.End >= from && !absent && f.Disturbs()
	})
}

// working reports whether, from one time to another, a majority was connected and no collector was kept from the aggregators.
func (t timeline) working(from, to record.Time) bool {
	return t.healthy(from, to) && !t.split(from, to) && !t.marooned(from, to)
}

// split reports whether collectors were kept from their owners. So they are while every merger has failed, if the mergers own all committees.
func (t timeline) split(from, to record.Time) bool {
	return t.stood(record.Split, from, to) || t.Mergers > 2*t.Voters && t.ever(from, to, func(at record.Time) bool {
		for merger := range t.Mergers {
			if !t.troubled(t.Aggregators+merger, at, at) {
				return false
			}
		}
		return true
	})
}

// marooned reports whether, at some moment, most voters reached each other and no collector.
func (t timeline) marooned(from, to record.Time) bool {
	return slices.ContainsFunc(t.Faults, func(f record.Fault) bool {
		return f.Effect == record.Stranded && f.Start <= to && f.End >= from && t.holdsMost(maskOf(f.Nodes), f.Start)
	})
}

// givingWay is how long a leader that is cut from a committee's mergers may take to hand over.
const givingWay = cutoff

// troubled reports whether, at some moment, a fault slowed a replica, or parted it from most voters or from a leader that kept them.
func (t timeline) troubled(replica int, from, to record.Time) bool {
	return slices.ContainsFunc(t.Faults, func(f record.Fault) bool {
		if f.Start > to || f.End < from || !f.Disturbs() {
			return false
		}
		if !f.Separates() {
			return slices.Contains(f.Nodes, replica)
		}
		var parted uint
		for peer := range t.Aggregators {
			if f.Silences(replica, peer) || f.Silences(peer, replica) {
				parted |= 1 << peer
			}
		}
		far := (maskOf(f.Nodes) | maskOf(f.Others)) &^ maskOf(f.Victims())
		stillLeads := f.Leader && (replica < t.Aggregators || from <= f.Start.Add(givingWay))
		return t.holdsMost(parted, f.Start) || stillLeads && far>>replica&1 == 1 && !t.holdsMost(far, f.Start)
	})
}

// failed reports whether a replica is down or cut off at some moment of a span, and not merely slow.
func (t timeline) failed(replica int, from, to record.Time) bool {
	whole := *t.Record
	whole.Faults = slices.DeleteFunc(slices.Clone(t.Faults), func(f record.Fault) bool { return f.Effect == record.Slow })
	return timeline{Record: &whole}.troubled(replica, from, to)
}

// holdsMost reports whether a set of replicas may have been a majority of the voters.
func (t timeline) holdsMost(set uint, at record.Time) bool {
	return slices.ContainsFunc(t.electorates(at), func(voters uint) bool { return majority(set, voters) })
}

func maskOf(replicas []int) (set uint) {
	for _, replica := range replicas {
		set |= 1 << replica
	}
	return set
}

// stood reports whether a fault with some effect stood at any moment from one time to another.
func (t timeline) stood(effect record.Effect, from, to record.Time) bool {
	return slices.ContainsFunc(t.Faults, func(f record.Fault) bool { return f.Effect == effect && f.Start <= to && f.End >= from })
}

// recovered is what the replica last said. Before the first probe, it is taken as true.
func (t timeline) recovered(replica int, at record.Time) bool {
	last := record.Probe{Recovered: true}
	for _, p := range t.Probes {
		if p.Replica == replica && p.At <= at && p.At > last.At {
			last = p
		}
	}
	return last.Recovered
}

func (t timeline) recoveredWithin(replica int, from, to record.Time) bool {
	return t.ever(from, to, func(at record.Time) bool { return at > from && t.recovered(replica, at) }) || t.recovered(replica, to)
}

// steady reports whether no aggregator failed or came back from one time to another.
func (t timeline) steady(from, to record.Time) bool {
	return !slices.ContainsFunc(t.Faults, func(f record.Fault) bool { return changes(f, from, to) })
}

// changes reports whether a fault began or ended from one time to another.
func changes(f record.Fault, from, to record.Time) bool {
	return f.Disturbs() && (f.Start >= from && f.Start <= to || f.End >= from && f.End <= to)
}
