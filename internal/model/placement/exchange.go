package placement

import "slices"

// An exchange finds a member for a seat. That is a spare if one suits. Otherwise it is a member of
// another committee, whose seat is filled in the same way, until a spare ends the chain. The
// shortest chain is taken, and it touches a committee once.
type exchange struct {
	*step
	pools    []*pool
	reaching map[string][]*pool // by region
	poolOf   map[Vantage]*pool
	seatOf   map[uint32]seat
	// blocked says that a search passed over a seat which may change in a later step.
	blocked bool
	// undo takes back the moves made since it was last cleared.
	undo []func()
	// movable says which seats a chain may pass through.
	movable func(c, index int) bool
}

// A pool is the available collectors of one vantage, in random order.
type pool struct {
	Vantage
	// spares has the doubtful ones last.
	spares []uint32
	// members have sat on open committees since the exchange began, and strays have done so without reaching their lines.
	members, strays []uint32
}

// rigour is how much is asked of a new member.
type rigour int

const (
	anybody  rigour = iota // It can sit with the others.
	reaching               // It also reaches the committee's region.
	even                   // It also keeps to the spread.
)

func (s *step) newExchange() *exchange {
	x := &exchange{step: s, reaching: map[string][]*pool{}, poolOf: map[Vantage]*pool{}, seatOf: make(map[uint32]seat, len(s.Collectors)), movable: s.mayChange}
	for c, committee := range s.Committees {
		for index, id := range committee.Members {
			x.seatOf[id] = seat{c, index}
		}
	}
	var doubtful []uint32
	for _, i := range s.random.Perm(len(s.Collectors)) {
		id := uint32(i)
		if !s.available(id) {
			continue
		}
		p := x.pool(id)
		switch at, seated := x.seatOf[id]; {
		case !seated && s.Collectors[id].Doubtful:
			doubtful = append(doubtful, id)
		case !seated:
			p.spares = append(p.spares, id)
		case s.Committees[at.committee].Closed:
		case s.stray(at):
			p.strays = append(p.strays, id)
		default:
			p.members = append(p.members, id)
		}
	}
	for _, id := range doubtful {
		x.pool(id).spares = append(x.pool(id).spares, id)
	}
	return x
}

func (x *exchange) pool(id uint32) *pool {
	v := x.Collectors[id].Vantage
	if x.poolOf[v] == nil {
		x.poolOf[v] = &pool{Vantage: v}
		x.pools = append(x.pools, x.poolOf[v])
	}
	return x.poolOf[v]
}

// suited returns the pools that a seat can be filled from, those of the regions that its committee has least of first.
func (x *exchange) suited(at seat, r rigour) []*pool {
	if r == anybody {
		return x.pools
	}
	region, others := x.Committees[at.committee].Region, x.others(at)
	if _, known := x.reaching[region]; !known {
		x.reaching[region] = slices.DeleteFunc(slices.Clone(x.pools), func(p *pool) bool { return !p.Covers(region) })
	}
	pools := slices.DeleteFunc(slices.Clone(x.reaching[region]), func(p *pool) bool { return r == even && x.crowds(at.committee, others, p.Region) })
	shuffle(x.random, pools)
	slices.SortStableFunc(pools, func(a, b *pool) int { return others.of(a.Region) - others.of(b.Region) })
	return pools
}

// refill fills again the seats of open committees that match, and returns those for which it found nobody.
func (x *exchange) refill(match func(seat) bool, r rigour) (short []seat) {
	failed := map[string]bool{} // A search that fails looks at the whole table, so a region has one such a step.
	for _, c := range x.openAtRandom() {
		for _, index := range x.random.Perm(len(x.Committees[c].Members)) {
			switch at, region := (seat{c, index}), x.Committees[c].Region; {
			case !match(at):
			case !x.movable(c, index):
				x.blocked = true
			case !x.fill(at, r, !failed[region]):
				short, failed[region] = append(short, at), true
			}
			x.undo = nil
		}
	}
	return short
}

// A hop is a seat in a chain. Its holder goes to the seat before it.
type hop struct {
	seat
	before *hop
}

func (h *hop) touches(c int) bool {
	for ; h != nil; h = h.before {
		if h.committee == c {
			return true
		}
	}
	return false
}

// fill gives a seat a new member, if it can. Unless chains are allowed, it must be a spare or a stray.
func (x *exchange) fill(at seat, r rigour, chains bool) bool {
	first := &hop{seat: at}
	if x.finish(first, at, r) {
		return true
	}
	// Seats of one committee whose holders are alike would lead to the same spares, so one stands for all.
	type opening struct {
		committee int
		origin    string
		doubtful  bool
	}
	untried, opened := map[*pool][]uint32{}, map[opening]bool{}
	for queue := []*hop{first}; chains && len(queue) > 0; queue = queue[1:] {
		last := queue[0]
		for _, p := range x.suited(last.seat, r) {
			if _, begun := untried[p]; !begun {
				untried[p] = slices.Concat(p.strays, p.members)
			}
			var later []uint32
			for _, id := range untried[p] {
				from, seated := x.seatOf[id]
				opens := opening{from.committee, p.Region, x.Collectors[id].Doubtful}
				switch {
				case !seated || opened[opens]:
				case !x.movable(from.committee, from.index):
					x.blocked = true
				case last.touches(from.committee) || !x.fits(last.seat, id):
					later = append(later, id)
				default:
					opened[opens] = true
					if queue = append(queue, &hop{from, last}); x.finish(queue[len(queue)-1], at, r) {
						return true
					}
				}
			}
			untried[p] = later
		}
	}
	return false
}

// finish makes the moves of a chain, if its last seat can be filled without taking a useful member from another.
// The holder of the first seat is ousted: it may fill the last, or trade places with a stray.
func (x *exchange) finish(last *hop, first seat, r rigour) bool {
	ousted := *x.holder(first)
	stays := x.available(ousted)
	pools := x.suited(last.seat, r)
	if stays && last.before != nil && slices.Contains(pools, x.pool(ousted)) && x.fits(last.seat, ousted) {
		x.shift(last, ousted)
		return true
	}
	for _, p := range pools {
		if i := slices.IndexFunc(p.spares, func(id uint32) bool { return x.fits(last.seat, id) }); i >= 0 {
			id := p.spares[i]
			p.spares, p.members = slices.Delete(p.spares, i, i+1), append(p.members, id)
			x.undo = append(x.undo, func() { p.spares = slices.Insert(p.spares, i, id) })
			x.shift(last, id)
			x.dismiss(ousted)
			return true
		}
		if !stays {
			continue
		}
		for i := 0; i < len(p.strays); i++ {
			id := p.strays[i]
			switch from, seated := x.seatOf[id]; {
			case !seated || !x.stray(from) || !x.movable(from.committee, from.index):
				x.blocked = x.blocked || seated && x.stray(from)
				p.strays[i], p.strays = p.strays[len(p.strays)-1], p.strays[:len(p.strays)-1]
				i--
			case !last.touches(from.committee) && x.fits(last.seat, id) && x.fits(from, ousted):
				x.shift(last, id)
				x.place(from, ousted)
				x.pool(ousted).strays = append(x.pool(ousted).strays, ousted)
				return true
			}
		}
	}
	return false
}

// shift puts a collector in the last seat of a chain, and moves each holder to the seat before.
func (x *exchange) shift(last *hop, id uint32) {
	for ; last != nil; last = last.before {
		id = x.place(last.seat, id)
	}
}

// place seats a collector, and returns the one that sat there.
func (x *exchange) place(at seat, id uint32) uint32 {
	held, worn, changed := *x.holder(at), x.worn[at.committee], x.changed
	was, seated := x.seatOf[id]
	x.undo = append(x.undo, func() {
		*x.holder(at), x.worn[at.committee], x.changed, x.seatOf[id] = held, worn, changed, was
		if !seated {
			delete(x.seatOf, id)
		}
	})
	x.put(at, id)
	x.seatOf[id] = at
	return held
}

// dismiss retires a leaver that has lost its seat, and makes any other a spare.
func (x *exchange) dismiss(id uint32) {
	delete(x.seatOf, id)
	if x.Collectors[id].Leaving {
		x.retire(id)
		x.Departed++
	} else if x.available(id) {
		x.pool(id).spares = append(x.pool(id).spares, id)
	}
}

// fillAll fills vacant seats, each as rigorously as it can but no less than least, or changes nothing.
// It returns a seat for which it found nobody.
func (x *exchange) fillAll(vacant []seat, least rigour) (short seat, ok bool) {
	x.undo = nil
	for _, at := range vacant {
		if !x.fillBest(at, least) {
			x.undoTo(0)
			return at, false
		}
	}
	return seat{}, true
}

func (x *exchange) fillBest(at seat, least rigour) bool {
	for r := even; r >= least; r-- {
		if x.fill(at, r, true) {
			return true
		}
	}
	return false
}

// undoTo takes back all but the first so many moves.
func (x *exchange) undoTo(moves int) {
	for _, undo := range slices.Backward(x.undo[moves:]) {
		undo()
	}
	x.undo = x.undo[:moves]
}
