package gather

import (
	"math/bits"
	"time"

	"github.com/quorvet/quorvet/internal/shard"
	"github.com/quorvet/quorvet/internal/state"
)

// Tally is what the leader knows of one window. It has no I/O and no clock.
//
// It keeps one view of each committee. Any view will do for the false discovery
// rate, whatever liars told other shards, and one that lacks too much to rule
// out a clear fault keeps the window open.
type Tally struct {
	term   *state.Term
	self   uint64
	limits Limits

	committees []committee
	// held has the last census of each shard that answers.
	held map[uint64][]uint64
	// untold has the shards that may yet tell of a report that came by the cutoff.
	untold map[uint64]bool
	// unheard has the shards whose first census is still out.
	unheard map[uint64]bool
	// behind has the shards that may yet tell of a report that came within the grace.
	behind map[uint64]bool
	// lending has the shards whose loan is on its way.
	lending map[uint64]bool
	// ripe says that the grace is over, and habitual that enough collectors are known to be punctual to go by them.
	ripe, habitual bool
	// early says that a line which would be blind still waits for any report that could save it.
	early    bool
	timeline Timeline
	// set ranks the current views. It is nil when they have changed.
	set *Set
}

type committee struct {
	owners []uint64 // all shards, in order of preference
	// counted are the seats that are not excluded, and awaited those of them that are not gone.
	counted, awaited uint64
	// punctual are the seats that some shard knows to report within the grace.
	punctual uint64
	// known are the seats that any shard has told of, even if it is silent now.
	known uint64

	view *shard.View
	// current says that view holds all that one shard was known to have at some moment after the grace.
	current bool

	// asked has the shards that are merging this committee, and askedAt the time of the last request.
	asked   map[uint64]bool
	askedAt time.Time
	// most is the most reports that one shard has held, and movedAt when that last grew or a loan was asked.
	most    int
	movedAt time.Time
}

// Order asks one shard to merge some committees, or to lend reports to the leader's own shard.
type Order struct {
	Shard uint64
	Lend  bool
	// Ripe says that the order was given after the grace.
	Ripe  bool
	Picks []shard.Pick
}

// NewTally starts on a window of the given epoch, on the leader self.
func NewTally(head *state.Head, term *state.Term, self uint64, limits Limits) *Tally {
	t := &Tally{term: term, self: self, limits: limits, committees: make([]committee, len(term.Committees)), held: map[uint64][]uint64{}, untold: map[uint64]bool{}, unheard: map[uint64]bool{}, behind: map[uint64]bool{}, lending: map[uint64]bool{}}
	for _, aggregator := range head.Aggregators {
		t.untold[aggregator.ID], t.unheard[aggregator.ID], t.behind[aggregator.ID] = true, true, true
	}
	for c := range t.committees {
		counted := (1<<term.Rule.PerLine - 1) &^ head.Excluded(term, c)
		t.committees[c] = committee{owners: head.Owners(c), counted: counted, awaited: counted, asked: map[uint64]bool{}}
	}
	return t
}

// Await sets the seats that are not gone.
func (t *Tally) Await(seats []uint64) {
	for c := range t.committees {
		t.committees[c].awaited = seats[c] & t.committees[c].counted
	}
}

// Awaits reports whether none of the seats is gone.
func (t *Tally) Awaits(seats []uint64) bool {
	for i := range t.committees {
		if c := &t.committees[i]; seats[i]&c.counted&^c.awaited != 0 {
			return false
		}
	}
	return true
}

// Counted takes the census that a shard was asked for at some moment, or nil if it did not answer.
func (t *Tally) Counted(id uint64, held []uint64, asked time.Time) {
	t.held[id], t.untold[id] = held, true
	delete(t.unheard, id)
	for c, seats := range held {
		t.committees[c].known |= seats & t.committees[c].counted
	}
	if held == nil {
		delete(t.held, id)
	}
	if held == nil || !asked.Before(t.limits.Due) {
		delete(t.behind, id)
	}
	if held == nil || !asked.Before(t.limits.Cutoff) {
		delete(t.untold, id)
	}
}

// Forgo stops waiting for a shard's census, until it gives one.
func (t *Tally) Forgo(id uint64) {
	delete(t.untold, id)
	delete(t.unheard, id)
	delete(t.behind, id)
}

// Merged takes the answer to a merge order, which has no views if it failed.
// Their contested lines must be only those that have a standing fault.
func (t *Tally) Merged(order Order, views []shard.View) {
	for _, pick := range order.Picks {
		delete(t.committees[pick.Committee].asked, order.Shard)
	}
	if views == nil {
		delete(t.held, order.Shard) // Until its next census.
	}
	for i := range views {
		c := &t.committees[views[i].Committee]
		if c.view == nil || c.worth(views[i].Seats) > c.worth(c.view.Seats) {
			c.view, t.set = &views[i], nil
			c.current = c.current || order.Ripe
		}
	}
}

// Lent says that a lend order has ended, well or not.
func (t *Tally) Lent(order Order) { delete(t.lending, order.Shard) }

// Orders returns what to ask of the shards now.
func (t *Tally) Orders(now time.Time) []Order {
	t.ripen(now)
	t.early = now.Before(t.limits.Grace) || len(t.behind) > 0
	merges, loans := map[uint64][]shard.Pick{}, map[uint64][]shard.Pick{}
	for i := range t.committees {
		c := &t.committees[i]
		if t.complete(i) {
			continue
		}
		best, union := t.holdings(i)
		if most := count(best); most > c.most {
			c.most, c.movedAt = most, now
		}
		best, union = t.usable(i, best), t.usable(i, union)
		if c.worth(best) <= c.worth(c.merged()) {
			c.current = t.ripe
		} else if t.worthMerging(i, best, now) {
			if id, ok := t.merger(i, now); ok {
				c.asked[id], c.askedAt = true, now
				merges[id] = append(merges[id], shard.Pick{Committee: i, Seats: c.counted})
			}
		}
		if t.ripe && union != best && t.doubtful(i) && now.Sub(c.movedAt) >= t.stall(now) {
			c.movedAt = now
			t.borrow(i, loans)
		}
	}
	var orders []Order
	for id, picks := range merges {
		orders = append(orders, Order{Shard: id, Ripe: t.ripe, Picks: picks})
	}
	for id, picks := range loans {
		t.lending[id] = true
		orders = append(orders, Order{Shard: id, Lend: true, Picks: picks})
	}
	return orders
}

// Done returns the window's set, once there is no reason to wait longer. Call it after Orders.
func (t *Tally) Done(now time.Time) (*Set, bool) {
	if !now.Before(t.limits.Cutoff.Add(linger)) {
		return t.rank(), true
	}
	over := !now.Before(t.limits.Cutoff) && len(t.untold) == 0
	var doubts []int
	for i := range t.committees {
		c := &t.committees[i]
		if t.complete(i) {
			continue
		}
		if !c.current || t.early && t.cures(i, c.awaited|c.merged()) {
			return nil, false
		}
		if !t.doubtful(i) {
			continue
		}
		_, union := t.holdings(i)
		if now.Before(t.limits.Overtime) {
			union |= c.known
		}
		if over && c.worth(t.usable(i, union)) <= c.worth(c.merged()) {
			continue
		}
		if t.dark(i, c.merged()) || t.curable(i) {
			return nil, false
		}
		doubts = append(doubts, i)
	}
	set := t.rank()
	for _, i := range doubts {
		for line := range t.doubtfulLines(i) {
			if !set.Has(line) {
				return nil, false
			}
		}
	}
	return set, true
}

// worthMerging reports whether a view of the given seats could bring the window's
// end nearer or, while it stays open anyway, find many more weak faults.
func (t *Tally) worthMerging(i int, seats uint64, now time.Time) bool {
	switch c := &t.committees[i]; {
	case t.suffice(i, seats):
		return true
	case !t.ripe:
		return t.habitual && c.view == nil && c.expected()&^seats == 0 && count(seats) >= t.term.Merger.Need()
	case c.current && !t.doubtful(i):
		return count(seats) >= count(c.merged())+3
	}
	return !t.dark(i, seats) || !now.Before(t.limits.Cutoff)
}

// holdings returns the counted seats of the shard that holds the most of a committee, and of all shards together.
func (t *Tally) holdings(i int) (best, union uint64) {
	c := &t.committees[i]
	for _, held := range t.held {
		seats := held[i] & c.counted
		if union |= seats; c.worth(seats) > c.worth(best) {
			best = seats
		}
	}
	return best, union
}

// usable returns no seats if they are too few for any verdict, and would leave the
// committee dark. Its reports then need be neither moved nor merged. Otherwise
// even a blind view is wanted: it can show that the rest are not worth waiting for.
func (t *Tally) usable(i int, seats uint64) uint64 {
	if count(seats) < t.term.Merger.Need() && t.dark(i, seats) {
		return 0
	}
	return seats
}

// merger picks, of the shards not yet asked, the one that holds most, unless a recent request is still out.
func (t *Tally) merger(i int, now time.Time) (id uint64, ok bool) {
	c := &t.committees[i]
	if len(c.asked) > 0 && now.Sub(c.askedAt) < hedge {
		return 0, false
	}
	top := c.worth(c.merged())
	for _, owner := range c.owners {
		if held := t.held[owner]; held != nil && !c.asked[owner] && c.worth(held[i]&c.counted) > top {
			id, ok, top = owner, true, c.worth(held[i]&c.counted)
		}
	}
	return id, ok
}

// borrow asks for each report of a split committee that the leader's own shard lacks.
func (t *Tally) borrow(i int, loans map[uint64][]shard.Pick) {
	lacking := t.committees[i].counted
	if own := t.held[t.self]; own != nil {
		lacking &^= own[i]
	}
	for id, held := range t.held {
		if seats := held[i] & lacking; seats != 0 && !t.lending[id] {
			loans[id] = append(loans[id], shard.Pick{Committee: i, Seats: seats})
		}
	}
}

func (t *Tally) stall(now time.Time) time.Duration {
	if now.Before(t.limits.Cutoff) {
		return stall
	}
	return dwell
}

func (c *committee) merged() uint64 {
	if c.view == nil {
		return 0
	}
	return c.view.Seats
}

// worth orders sets of reports: by how many are awaited, then by how many there are.
func (c *committee) worth(seats uint64) int { return count(seats&c.awaited)<<8 | count(seats) }

func count(seats uint64) int { return bits.OnesCount64(seats) }
