package census

import (
	"math/bits"
	"slices"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

const (
	// lateAfter warns while a report still counts.
	lateAfter = wire.Cutoff / 2
	// A collector is blind if over one in blindShare of its lines are. In a real network each has a few.
	blindShare = 10
	// expiringWithin is when the shipped alert on certificates fires.
	expiringWithin = 7 * 24 * time.Hour
)

// states is a set, and is never empty.
type states uint16

// These are in the order of client.CollectorStates. A row has at most one of silent, unseen and unknown, and ok only alone.
const (
	silent states = 1 << iota
	unseen
	unknown
	revoked
	quarantined
	late
	blind
	expiring
	outdated
	learning
	spare
	ok
)

func stateNamed(name string) states {
	if at := slices.Index(client.CollectorStates, name); at >= 0 {
		return 1 << at
	}
	return 0
}

func (s states) worst() int { return bits.TrailingZeros16(uint16(s)) }

func (s states) names(yield func(string) bool) {
	for s != 0 && yield(client.CollectorStates[s.worst()]) {
		s &= s - 1
	}
}

func (s states) when(holds bool) states {
	if holds {
		return s
	}
	return 0
}

func (l *List) statesOf(r *Row) states {
	name := l.enrolled[r.Collector].Name
	if len(l.head.Revoked) > 0 && l.head.IsRevoked(principal.Identity{Role: principal.Collector, Name: name}) {
		return revoked
	}
	_, held := l.head.Quarantined[r.Collector]
	s := quarantined.when(held) | spare.when(r.lines == 0) | expiring.when(r.ExpiresMS != 0 && -l.since(r.ExpiresMS) < expiringWithin)
	switch {
	case l.working(r):
		s |= late.when(r.lines > 0 && l.lag(r) > lateAfter) | r.sight() | outdated.when(l.outdated(r))
	case l.hidden(r):
		s |= unknown
	case r.HeardMS == 0:
		s |= unseen
	default:
		s |= silent
	}
	return s | ok.when(s == 0)
}

// sight tells a collector that only needs time from one that needs an operator. That goes by its own word, so neither is ok.
func (r *Row) sight() states {
	unexplained := r.Blind
	for _, reason := range r.said().Blind {
		if reason.Why == wire.Learning {
			unexplained -= int(reason.Lines)
		}
	}
	if blindShare*unexplained > r.lines {
		return blind
	}
	return learning.when(blindShare*r.Blind > r.lines)
}

// working allows for one lost report. A collector with no lines sends none, so it need only keep its link.
func (l *List) working(r *Row) bool {
	if r.lines == 0 {
		return l.since(r.HeardMS) < wire.IdleTimeout
	}
	return l.since(r.ReportedMS) < 2*l.head.Schedule.Window+lateAfter
}

// outdated reports whether a collector lacks the config that the cluster has for it. One that cannot take any names none.
func (l *List) outdated(r *Row) bool {
	inUse := r.said().Config
	return inUse != "" && inUse != wire.LocalConfig && inUse != l.head.MetricConfigOf(r.Collector).ID
}

// hidden reports whether all the aggregators that would get a collector's reports went unasked.
func (l *List) hidden(r *Row) bool {
	if len(l.unasked) == 0 || r.committee < 0 {
		return len(l.unasked) > 0
	}
	owners := l.head.Owners(r.committee)
	return !slices.ContainsFunc(owners[:min(wire.Copies, len(owners))], func(owner uint64) bool {
		return !slices.ContainsFunc(l.unasked, func(a state.Aggregator) bool { return a.ID == owner })
	})
}
