package uplink

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// An assignment is one aggregator's word, and that one's key may be stolen. Its list of addresses could then hide the
// others, and a high revision would keep their assignments out for ever. So a collector rests on no single aggregator:
//
//   - It forgets an address only when two aggregators have left it out.
//   - While all its connections lead to one aggregator, it tries the addresses that it knows in turn. Those that are parked in an outage
//     count, and each collector begins at another seed. A whole fleet would otherwise dial the first, which is likely to lead.
//   - It fetches the assignment of any other that keeps naming an older revision, for the removals which that proves.
//
// Once the thief is removed, its links therefore end, and the true assignment follows. Everything here needs u.mu.

const (
	// mostKnown bounds the addresses that a liar can add. The oldest stay.
	mostKnown = 128
	// An address has a turn of a tenth of the time that the search has taken, within these bounds.
	shortestTurn, longestTurn = 30 * time.Second, 10 * time.Minute
)

type knownAddress struct {
	address string
	// leftOutBy names the one aggregator whose list has lacked it since it was last listed, if any.
	leftOutBy string
}

// A search looks for a second aggregator.
type search struct {
	// known has the seeds and the assignments' addresses, oldest first.
	known []knownAddress
	// began is zero while two aggregators are linked.
	began, nextTurn time.Time
	turns           int
	// route is the one whose turn it is, or nil. It is among the Uplink's routes, but only seek dials or closes it.
	route *route
	// otherWindowBy names the aggregator that checkWindow has refused, if any.
	otherWindowBy string
}

// note takes one aggregator's list of addresses.
func (s *search) note(listed []string, by string) {
	var kept []knownAddress
	for _, k := range s.known {
		if slices.Contains(listed, k.address) {
			kept = append(kept, knownAddress{k.address, ""})
		} else if k.leftOutBy == "" || k.leftOutBy == by {
			kept = append(kept, knownAddress{k.address, by})
		}
	}
	for _, address := range listed {
		if len(kept) < mostKnown && !slices.Contains(kept, knownAddress{address, ""}) {
			kept = append(kept, knownAddress{address, ""})
		}
	}
	s.known = kept
}

// seek dials the next known address if it is time for that, and returns when to call it again.
func (u *Uplink) seek(ctx context.Context, links *sync.WaitGroup, now time.Time) time.Duration {
	s := &u.search
	switch {
	case u.fetched() == nil || len(s.known) < 2 || u.linksTwoBesides(s.route):
		s.began = time.Time{}
		u.endTurn()
		return time.Hour
	case u.linksTwoBesides(nil):
		return time.Hour
	case s.began.IsZero():
		s.began, s.nextTurn = now, now.Add(jitter(2*shortestTurn))
	case !now.Before(s.nextTurn):
		u.endTurn()
		s.nextTurn = now.Add(min(max(now.Sub(s.began)/10, shortestTurn), longestTurn))
		if address := u.nextToSeek(); address != "" {
			s.route = &route{address: address, failures: 1} // Its failure is no news.
			u.routes = append(u.routes, s.route)
			u.dial(ctx, s.route, links)
		}
	}
	return s.nextTurn.Sub(now)
}

// nextToSeek returns "" if every address is seen to. With no link at all, reconcile comes to every route.
func (u *Uplink) nextToSeek() string {
	s := &u.search
	first := int(u.luck * float64(min(len(u.config.Seeds), len(s.known))))
	for range s.known {
		address := s.known[(first+s.turns)%len(s.known)].address
		s.turns++
		if !slices.ContainsFunc(u.routes, func(r *route) bool { return r.address == address && (r.hangUp != nil || !u.hasLink()) }) {
			return address
		}
	}
	return ""
}

func (u *Uplink) endTurn() {
	if sought := u.search.route; sought != nil {
		sought.close()
		u.routes, u.search.route = slices.DeleteFunc(u.routes, func(r *route) bool { return r == sought }), nil
	}
}

// linksTwoBesides reports whether the links and parked connections of all routes but one lead to two aggregators. One aggregator can have many addresses.
func (u *Uplink) linksTwoBesides(except *route) bool {
	one := ""
	for _, r := range u.routes {
		l := cmp.Or(r.link, r.kept)
		if r == except || l == nil {
			continue
		}
		aggregator := l.aggregator
		if one != "" && one != aggregator {
			return true
		}
		one = aggregator
	}
	return false
}

// checkWindow refuses an assignment that would stop the collector, unless a second aggregator gives one too, or it knows no other.
func (u *Uplink) checkWindow(l *link, a *wire.Assignment) error {
	s, window := &u.search, a.Schedule().Window
	if u.config.Window == 0 || window == u.config.Window || len(u.config.Seeds) < 2 || s.otherWindowBy != "" && s.otherWindowBy != l.aggregator {
		return nil
	}
	s.otherWindowBy = l.aggregator
	return fmt.Errorf("it says that the cluster's window is %v, and this collector's is %v", window, u.config.Window)
}

// consult asks for a link's assignment, once for each of its revisions, if it was sought or has long been behind the one in use.
func (u *Uplink) consult(l *link) {
	if held := u.fetched(); held == nil || l.revision >= held.Revision {
		l.behind = time.Time{}
	} else if l.behind.IsZero() || l.revision >= l.lacked { // One that only trails is not behind for long.
		l.behind, l.lacked = time.Now(), held.Revision
	}
	longBehind := !l.behind.IsZero() && time.Since(l.behind) >= 2*restoreAfter
	if u.fetching != l && l.consulted != l.revision && (l.route == u.search.route || longBehind) {
		l.consulted = l.revision
		l.enqueue(fetchFrame)
	}
}
