package probe

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/places"
	"github.com/quorvet/quorvet/internal/model/fdr"
)

// A port's lines are tested together too: see package places. Their turns are timed to leave in pairs, which costs nothing.
// A member with cause sends extra pings (pool_follow.go). Only the place's test sees those, so the lines' tests stay as they are.

const (
	// A ping that is unanswered after a glance tells a member where to look, and begins a silence.
	glance = 200 * time.Millisecond
	// A line is benched while it has lost benchedAt more than twice as many pings as the middle line of its pool, over benchMemory.
	// Otherwise a few lossy lines would raise their port.
	benchedAt, benchMemory = 2.5, 10 * time.Minute
)

// A PlaceHost is a collector that tests places.
type PlaceHost interface {
	// FoundPlaces is given all the findings in each round that has any, and once more when none is left. It must not keep the slice.
	FoundPlaces(findings []places.Finding)
	// TipPlace passes a tip on a line's pool to the other members.
	TipPlace(line string)
	// KeepAcceptedLoss is told the share of pings that the operator has accepted as lost on a line's pool, or 0 once that is over.
	KeepAcceptedLoss(line string, loss float64)
}

// A pool is one member's view of a place.
type pool struct {
	key, node fdr.PlaceKey
	whole     bool
	lines     []*line // by hash, so that neighbours in the street are not neighbours here
	// Pools with the same side cannot speak for each other's path.
	side  fdr.PlaceKey
	alibi alibi

	// An acceptance is awaited if it came as the pool was made, when nothing was known of its loss.
	madeAt  time.Duration
	awaited bool

	accepted places.Accepted
	scatter  places.Scatter
	silence  places.Silence
	heardAt  time.Duration // when the latest answer came from any of its lines
	// silentAt is when the first ping left that has been overdue since, or never.
	silentAt time.Duration

	// single is the number of a ping that has no partner yet, if it left in the round at singleAt.
	single   uint64
	singleAt time.Duration

	usualLosses float64 // of its middle line
	fadedAt     time.Duration
	following
}

// pooled is what a pool knows of one of its lines.
type pooled struct {
	pool   *pool   // or nil
	couple float64 // how far through a turn it is pinged, with its partner
	// These count extra pings too, which the line's own fields leave out.
	pingedAt, silentSince time.Duration
	unanswered            int // pings since the last answer came
	hasAnswered           bool
	slow                  bool    // its last answer took most of a glance
	losses                float64 // fading over benchMemory
	allowance             allowance
	// justAccepted says that the latest targets brought a new acceptance of the line.
	justAccepted bool
	acceptedLoss float64
}

// sturdy reports whether the line's modem answers so many pings that no other member can make it lose one.
func (l *line) sturdy() bool {
	doubted := l.spare.untried || l.spare.owed && l.spare.worth <= 0 && !l.saves(l.sent)
	mayBeSpent := l.modem.Counts > 0 || l.waitsOutLongSilence()
	measuring := l.trial.open || l.modem.train != nil
	needed := headroom * trainRate
	if !l.measured && l.Seats > 1 { // A stated limit is exact, and a committee at full pace would come too near it.
		needed *= 2
	}
	return l.rate >= needed && !doubted && !measuring && !mayBeSpent
}

// witness reports whether the loss of the line's next ping would be news. It would not from a modem that is off, or in a burst of its own.
func (l *line) witness() bool {
	return l.pooled.hasAnswered && l.pooled.unanswered == 0 && l.sturdy()
}

// wasUp reports whether the line answered until its whole pool fell silent.
func (l *line) wasUp() bool {
	s := &l.pooled
	return s.hasAnswered && (s.unanswered == 0 || s.silentSince >= s.pool.heardAt-timeout)
}

func (l *line) benched() bool { return l.pooled.losses >= 2*l.pooled.pool.usualLosses+benchedAt }

// regroup puts the lines in their pools. A pool whose lines change keeps its evidence of loss, to which each pair has added by itself.
func (p *Prober) regroup() {
	old, members := map[fdr.PlaceKey]*pool{}, map[fdr.PlaceKey][]*line{}
	for _, pl := range p.pools {
		old[pl.key] = pl
	}
	for _, l := range p.queue {
		if l.pooled.pool = nil; l.Pool != nil && p.testsPlaces() {
			members[l.Pool.Key] = append(members[l.Pool.Key], l)
		}
	}
	p.pools = nil
	for key, lines := range members {
		pl := cmp.Or(old[key], newPool(key, p.now))
		slices.SortFunc(lines, func(a, b *line) int { return cmp.Compare(a.hash, b.hash) })
		if !slices.Equal(lines, pl.lines) { // It may have been silent only at addresses that are no longer its own.
			pl.endSilence(p.now)
		}
		pl.lines, pl.node, pl.whole = lines, lines[0].Pool.Node, lines[0].Pool.Whole
		for i, l := range lines {
			l.pooled.pool, l.pooled.couple = pl, fraction(uint64(key))+float64(i/2)/float64((len(lines)+1)/2)
		}
		p.pools = append(p.pools, pl)
	}
	slices.SortFunc(p.pools, func(a, b *pool) int { return cmp.Compare(a.key, b.key) })
	for _, pl := range p.pools {
		p.settleAcceptance(pl)
	}
	findControls(p.pools)
}

func newPool(key fdr.PlaceKey, now time.Duration) *pool {
	return &pool{key: key, madeAt: now, heardAt: now, silentAt: never, singleAt: longAgo, fadedAt: now, following: following{tippedFrom: longAgo, tippedAt: longAgo}}
}

// testsPlaces leaves out connections, which may take different paths, and a fixed rate, which measures no modem.
func (p *Prober) testsPlaces() bool { return p.Places != nil && p.Method == ICMP && p.Every == 0 }

func (p *Prober) law() places.Law {
	return places.Law{Allowed: p.Probing.Allowed, Burst: p.Probing.Burst}
}

// enlist takes the ping that has just left for a line, and makes a pair of it if another of its pool left in this round.
func (p *Prober) enlist(l *line) {
	s, number := &l.pooled, p.first+uint64(len(p.flights)-1)
	pl, f := s.pool, &p.flights[len(p.flights)-1]
	if pl == nil {
		return
	}
	// A ping that a tip has moved is no look, since a liar would move it into a harmless burst.
	f.pool, f.witness, f.slow = pl, l.witness(), s.slow
	f.look = f.tipAt == longAgo && l.sturdy() && l.wasUp()
	if f.tipAt != longAgo {
		pl.prompt(p.now)
	}
	if s.unanswered == 0 {
		s.silentSince = p.now
	}
	s.pingedAt = p.now
	l.charge(p.now)
	s.unanswered++
	switch {
	case !f.witness || l.benched():
	case pl.singleAt != p.now:
		pl.single, pl.singleAt = number, p.now
	default:
		first := &p.flights[pl.single-p.first]
		first.partner, pl.singleAt = int32(number-pl.single), longAgo
		first.slow = first.slow || f.slow
		pl.hunch.spend()
	}
}

// prompt takes a tip, which brings further pings. In a silence it changes nothing: the looks then come as fast as they can count.
func (pl *pool) prompt(now time.Duration) {
	if pl.silentAt == never {
		pl.silence.Prompted(now)
	}
}

// hearPooled takes the answer to any ping of a pool's line.
func (p *Prober) hearPooled(f *flight) {
	s := &f.line.pooled
	if s.pool == nil {
		return
	}
	s.hasAnswered, s.unanswered, s.slow = true, 0, f.took > glance*3/4
	s.pool.endSilence(p.now)
	if f.hunched != 0 {
		f.pool.hunch.takeBack(int(f.hunched))
	}
}

func (pl *pool) endSilence(now time.Duration) {
	pl.silence.End(now)
	pl.heardAt, pl.silentAt = now, never
}

// glanceAtPings looks at those that left a glance ago. The pings of slow lines are left until their time is up.
func (p *Prober) glanceAtPings() {
	for p.glanced = max(p.glanced, p.first); p.glanced-p.first < uint64(len(p.flights)); p.glanced++ {
		pings := p.flights[p.glanced-p.first:]
		if pings[0].sent+glance > p.now {
			return
		}
		if pings[0].pool != nil && !pings[0].slow {
			p.glanceAt(pings)
		}
	}
}

// glanceAt takes the first of some pings, with any partner.
func (p *Prober) glanceAt(pings []flight) {
	f, pl := &pings[0], pings[0].pool
	if f.look && !f.answered && pl.heardAt <= f.sent {
		pl.silence.Look(f.sent, p.law())
		pl.silentAt = min(pl.silentAt, f.sent)
	}
	if other := &pings[f.partner]; f.answered != other.answered && pl.accepted.Loss == 0 { // An accepted loss splits pairs all the time.
		if f.answered {
			f = other
		}
		f.hunched = int16(pl.hunch.split())
		p.tipPool(pl)
	}
}

// judgePooled takes the first of some pings, whose time is up, with any partner.
func (p *Prober) judgePooled(pings []flight) {
	f, other, pl := &pings[0], &pings[pings[0].partner], pings[0].pool
	if p.void(f) || p.void(other) {
		return
	}
	if f.slow {
		p.glanceAt(pings)
	}
	if !f.answered {
		f.line.pooled.allowance.hearsay = minute{}
	}
	if f.witness && !f.answered && pl.heardAt > f.sent {
		pl.countLoss(f.line, p.now)
	}
	if f.partner == 0 {
		return
	}
	lost := 0
	for _, ping := range [...]*flight{f, other} {
		if !ping.answered {
			lost++
		}
	}
	if left, eased := pl.accepted.Pair(lost, p.law()); eased {
		p.acceptLoss(pl, left)
	}
	pl.scatter.Pair(f.sent, lost, pl.accepted.Law(p.law()))
	p.acceptAwaited(pl)
	if (f.turn || f.control) && (other.turn || other.control) {
		p.weighPath(pl, lost)
	}
}

// countLoss takes one that followed an answer.
func (pl *pool) countLoss(l *line, now time.Duration) {
	l.pooled.losses++
	// A large pool loses pings all the time, and its middle line changes slowly.
	if now-pl.fadedAt >= time.Duration(len(pl.lines))*10*time.Millisecond {
		pl.fade(now)
	}
}

// fade brings the lines' counts of losses up to date, and finds the middle one.
func (pl *pool) fade(now time.Duration) {
	kept := math.Exp(float64(pl.fadedAt-now) / float64(benchMemory))
	counts := make([]float64, 0, 64)
	for _, l := range pl.lines {
		if l.pooled.losses *= kept; l.pooled.hasAnswered && l.sturdy() {
			counts = append(counts, l.pooled.losses)
		}
	}
	slices.Sort(counts)
	if pl.fadedAt = now; len(counts) > 0 {
		pl.usualLosses = counts[len(counts)/2]
	}
}
