package window

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// answerTime is the least that collectors have to answer a request.
const answerTime = 120 * time.Millisecond

// holderPhase says which committees a holder delivers to the leader. Each phase adds to the one before, but for the last.
type holderPhase int

const (
	// collecting delivers those that have all their reports, or all the punctual ones.
	collecting holderPhase = iota
	// nearlyAllIn delivers those that await at most a tenth.
	nearlyAllIn
	// ripe delivers all, and again whenever a report comes.
	ripe
	// setDecided delivers only those that the leader wants, for their late alerts.
	setDecided
)

// holder is one aggregator's part in one window: it says when to merge which
// committee, and what to ask of collectors. It has no I/O and no clock.
type holder struct {
	self        uint64
	activeEpoch *state.ActiveEpoch
	phase       holderPhase
	committees  []holding
	// concerned lists, in order, the committees that are expected, wanted, stood in for, or have reports here.
	// In a large cluster they are few, and a step visits no others.
	concerned []int
	// firstOwners has the committees of each other aggregator.
	firstOwners map[uint64][]int
	arrivals    Arrivals
	// start is when the reports were due, as of the last step, and seats how many could come here.
	start time.Time
	seats int
	// usual is the turnout of an earlier window, at its cutoff. It leaves out the collectors that are dead, but not those that are slow.
	usual float64
	// toldOver says that the leader has been told that the rush is over, and toldDeserted that none is expected.
	toldOver, toldDeserted bool

	// call is the leader's last call. It came at called, and replies counts the reports of wanted committees since.
	call, called time.Time
	answered     bool
	replies      Arrivals
}

// holding is a holder's knowledge of one committee. Each mask has a bit for each seat.
type holding struct {
	// before are those of its owners that it prefers to this aggregator.
	owners, before []uint64
	counted        uint64
	// punctual are the seats that were in time in the last window, or all if that is not known.
	punctual uint64
	// skipped are the others, if the holder does not wait for them.
	skipped uint64
	// expected says that its reports are due here, at its first owner or at one that asked for them ahead.
	expected bool
	// told are the seats that the leader knows to be here, and merged those of the best view that it is known to have.
	told, merged uint64
	// named are those that it has heard of before the committee was due.
	named uint64
	// namedCopies are those that it knows to be here as second copies.
	namedCopies uint64
	// toAsk are the collectors that should be asked for their reports, and asked those that have been.
	toAsk, asked uint64
	// fetch are the reports to send on, and fetched those that have been.
	fetch, fetched uint64
	wanted         bool
	majorityAt     time.Time
	// view is the last one that was merged here. It is kept for the next leader.
	view packedView
}

// moment is what a step sees of the world.
type moment struct {
	now, closed time.Time
	// resumed is when the last outage ended. start is the later of that and the close: collectors send from then on.
	resumed, start time.Time
	// lostAt is the last time that any aggregator was heard from which is now silent.
	lostAt time.Time
	// ledSince is when the leader took over. Only its tallies are told.
	ledSince time.Time
	// decided says that the window's set is committed.
	decided bool
	// silent reports whether an aggregator has missed its heartbeats.
	silent func(id uint64) bool
}

// interrupted reports whether an outage has ended since the close.
func (m moment) interrupted() bool { return m.resumed.After(m.closed) }

// justResumed reports whether collectors may still be coming back from one.
func (m moment) justResumed() bool { return m.start.Sub(m.resumed) < wire.Cutoff }

// chores is what a holder's step leaves to be done.
type chores struct {
	ask, arrived, copies, held, merge, fetch []reports.Pick
	answers                                  time.Time
	over, changed                            bool // changed is about toldDeserted
}

func newHolder(head *state.Head, active *state.ActiveEpoch, self uint64, usual float64, last roll) *holder {
	h := &holder{self: self, usual: usual, activeEpoch: active, committees: make([]holding, len(active.Committees)), firstOwners: map[uint64][]int{}}
	for i := range h.committees {
		owners := head.Owners(i)
		h.committees[i] = holding{owners: owners, before: ownersBefore(self, owners), counted: countedSeats(head, active, i), expected: len(owners) > 0 && owners[0] == self}
		h.committees[i].punctual = last.of(active, i, h.committees[i].counted)
		if h.committees[i].expected {
			h.concern(i)
		} else if len(owners) > 0 {
			h.firstOwners[owners[0]] = append(h.firstOwners[owners[0]], i)
		}
	}
	h.skipUnpunctual()
	return h
}

func (h *holder) concern(committee int) {
	if at, found := slices.BinarySearch(h.concerned, committee); !found {
		h.concerned = slices.Insert(h.concerned, at, committee)
	}
}

// standIn has the collectors asked whose earlier owners are all silent.
func (h *holder) standIn(m moment) {
	for owner, committees := range h.firstOwners {
		for i := 0; i < len(committees) && m.silent(owner); i++ {
			if c := &h.committees[committees[i]]; standsIn(c.before, m.silent) {
				c.toAsk = c.counted
				h.concern(committees[i])
			}
		}
	}
}

// expect notes that some committees were asked for their reports before the close.
func (h *holder) expect(committees []int) {
	for _, i := range committees {
		h.committees[i].expected = true
		h.concern(i)
	}
}

func allSeats(active *state.ActiveEpoch) uint64 { return 1<<active.Rule.PerLine - 1 }

// countedSeats returns those whose reports count. A committee without lines, or with too few to alert, has none.
func countedSeats(head *state.Head, active *state.ActiveEpoch, committee int) uint64 {
	seats := allSeats(active) &^ head.Excluded(active, committee)
	if len(active.Committees[committee].Lines) == 0 || count(seats) < active.Merger.Need() {
		return 0
	}
	return seats
}

// newLeader forgets what the last one was told. That may be the same one, after a moment in which nothing was sent.
func (h *holder) newLeader() {
	h.answered, h.toldOver, h.toldDeserted = false, false, false
	for i := range h.committees {
		c := &h.committees[i]
		c.named, c.namedCopies, c.told, c.merged, c.fetched = 0, 0, 0, 0, 0
	}
}

// take accepts a request. Whatever it names is delivered again, so asking twice makes up for a lost note.
func (h *holder) take(r *request, now time.Time) {
	if h.answered, h.toldOver = false, false; !r.Call.Equal(h.call) {
		h.call, h.called, h.replies = r.Call, now, Arrivals{}
	}
	for _, w := range r.Wants {
		c := &h.committees[w.Committee]
		c.wanted, c.counted, c.told, c.merged, c.fetch, c.fetched = true, w.Counted, 0, w.Merged, w.Fetch, 0
		c.toAsk |= w.Ask
		h.concern(w.Committee)
	}
}

// waiting reports whether time alone can give the holder something to do.
func (h *holder) waiting() bool { return h.phase != setDecided || h.owesAnswer() }

func (h *holder) owesAnswer() bool { return !h.call.IsZero() && !h.answered }

// repliesAreIn reports whether collectors have had their time to reply to the last call. Most of the
// replies may be liars', so it is bounded by the time that half of all the reports here took.
func (h *holder) repliesAreIn(m moment) bool {
	longest := answerTime + 2*later(h.arrivals.reached(0.5), m.start).Sub(m.start)
	return m.now.Sub(h.called) >= answerTime && h.replies.quiet(h.called) || h.replies.previous.Sub(h.called) >= longest
}

// reveal takes out of held the second copies that are not needed yet, so that a calm window is merged once.
// Copies count once their collectors would be asked, or another of the committee reports here: its first owner may lack that one.
func (h *holder) reveal(held, copies []uint64) []uint64 {
	for i := range h.committees {
		if c := &h.committees[i]; held[i] != 0 && held[i] == copies[i] && !c.wanted && c.toAsk == 0 {
			held[i] = 0
		}
	}
	return held
}

// nameCopies returns the second copies that the leader has yet to hear of. They wait for the end of the holder's own rush, to go with its views.
func (h *holder) nameCopies(copies []uint64) (news []reports.Pick) {
	if h.phase == setDecided || h.phase == collecting && h.seats > 0 {
		return nil
	}
	for i, seats := range copies {
		if c := &h.committees[i]; seats&^c.namedCopies != 0 {
			news, c.namedCopies = append(news, reports.Pick{Committee: i, Seats: seats}), seats
		}
	}
	return news
}

// step takes the seats whose reports are here, for each committee.
func (h *holder) step(m moment, held []uint64) (todo chores) {
	h.advance(m, held)
	answering := h.owesAnswer() && h.repliesAreIn(m)
	if answering {
		todo.answers, h.answered = h.call, true
	}
	if !h.toldOver && h.rushIsOver(m) {
		todo.over, h.toldOver = true, true
	}
	if deserted := h.usual == 0 && h.arrivals.total() == 0 && !m.decided; deserted != h.toldDeserted {
		todo.changed, h.toldDeserted = true, deserted
	}
	// A holder in mid-rush is slow to hear its peers, and must not add to its own load. An answer takes a round trip, though.
	if h.phase != setDecided && (h.phase != collecting || h.seats > 0 && 20*h.arrivals.total() >= 17*h.expected()) {
		h.standIn(m)
	}
	add := func(picks *[]reports.Pick, committee int, seats uint64) {
		if seats != 0 {
			*picks = append(*picks, reports.Pick{Committee: committee, Seats: seats})
		}
	}
	for _, i := range h.concerned {
		c := &h.committees[i]
		seats := held[i] & c.counted
		add(&todo.ask, i, c.toAsk&^c.asked&^seats)
		add(&todo.fetch, i, c.fetch&seats&^c.fetched)
		c.asked, c.fetched = c.asked|c.toAsk, c.fetch&seats
		if !h.due(c, seats, m) {
			if h.phase != setDecided {
				add(&todo.arrived, i, seats&^c.named)
				c.named = seats
			}
			continue
		}
		if seats != c.told || c.wanted && answering { // An earlier note may be lost.
			add(&todo.held, i, seats)
			c.told = seats
		}
		if majority(seats, c.counted) && seats&^c.merged != 0 {
			add(&todo.merge, i, seats)
			c.merged = seats
		}
	}
	return todo
}

// advance notes the arrivals, and moves to the phase that they call for.
func (h *holder) advance(m moment, held []uint64) {
	if m.start.Sub(h.start) > Outage/2 {
		h.phase = collecting
	}
	h.start = m.start
	for i, seats := range held {
		if seats != 0 {
			h.concern(i)
		}
	}
	var replies int
	for _, i := range h.concerned {
		c := &h.committees[i]
		seats := held[i] & c.counted
		if c.majorityAt.IsZero() && majority(seats, c.counted) {
			c.majorityAt = m.now
		}
		if c.wanted {
			replies += count(seats)
		}
	}
	got, all := h.received(held)
	h.seats = all
	h.arrivals.Observe(m.now, got)
	h.replies.Observe(m.now, replies)
	switch {
	case m.decided:
		h.phase = setDecided
	case h.waitedEnough(m):
		h.phase = max(h.phase, ripe)
	case all > 0 && (h.arrivals.NearlyAll(all) || h.punctualAreIn(held, m)):
		h.phase = max(h.phase, nearlyAllIn)
	}
}

// rushIsOver reports whether the missing reports are not worth the leader's wait. A fifth of the usual is twice what liars can send.
func (h *holder) rushIsOver(m moment) bool {
	got := h.arrivals.total()
	return h.phase == ripe && got > 0 && 5*got >= h.expected() && h.waitedEnough(m)
}

// waitedEnough reports whether it is time to go on without the reports that are missing.
func (h *holder) waitedEnough(m moment) bool {
	back := m.justResumed() && m.now.Sub(m.start) >= earliest && mostlyBack(h.arrivals.total(), h.seats)
	return back || h.arrivals.Ripe(h.expected(), m.start) || h.arrivals.Outlasted(h.seats, m.start)
}

// mostlyBack reports whether so many seats have reported since an outage that no set need wait for another wave.
// The rest count as away, so the weak faults that they prove are late alerts.
func mostlyBack(reports, seats int) bool { return seats > 0 && 20*reports >= 19*seats }

// expected returns how many reports would come here at the usual turnout. If that was none, nothing is known of who is alive.
func (h *holder) expected() int { return int(cmp.Or(h.usual, 1) * float64(h.seats)) }

// turnout returns the share that came of the reports that could have. A storm's are no longer held by the cutoff, so those that it has seen count too.
func (h *holder) turnout(held []uint64) float64 {
	got, all := h.received(held)
	if all == 0 {
		return 1
	}
	if len(h.arrivals.samples) > 0 {
		got = max(got, h.arrivals.total())
	}
	return float64(got) / float64(all)
}

// received counts the reports and the seats of the committees that report here.
func (h *holder) received(held []uint64) (got, all int) {
	for _, i := range h.concerned {
		if c := &h.committees[i]; c.reportsHere() {
			got, all = got+count(held[i]&c.counted), all+count(c.counted)
		}
	}
	return got, all
}

func (c *holding) reportsHere() bool { return !c.majorityAt.IsZero() || c.expected }

// due reports whether the leader should now have what is here of a committee.
func (h *holder) due(c *holding, seats uint64, m moment) bool {
	awaited := count(c.awaited(seats, m))
	switch {
	case h.phase == setDecided:
		return c.wanted
	case c.counted&^seats == 0, h.phase >= nearlyAllIn && 10*awaited <= count(c.counted), c.wanted && h.answered:
		return true
	case awaited == 0 && c.merged == 0: // Only once in the rush, or liars could have it merged for each of their reports.
		return true
	case h.phase < ripe && !c.wanted:
		return false
	}
	// A standby's reports come in a rush of their own.
	return !majority(seats, c.counted) || m.now.Sub(c.majorityAt) >= c.majorityAt.Sub(m.start)/8
}
