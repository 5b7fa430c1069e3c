package window

import (
	"maps"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

const (
	// soonestCall is the least time before the leader asks for the committees that nobody has delivered.
	soonestCall = 200 * time.Millisecond
	// lastWait bounds the wait for the answers to a last call.
	lastWait = 2 * time.Second
	// shortWait is how long a holder may say nothing after a last call, once its late list is lastWait past the cutoff.
	shortWait = 400 * time.Millisecond
	// longestDetour is how long a report may take to reach another aggregator, if all that its collector is linked to are silent.
	longestDetour = 2750 * time.Millisecond
	// repeat is how often a request is sent again.
	repeat = time.Second
)

// calmViewBytes is the size of a window's views beyond which it is a storm, whose reports are too large to fetch for weak faults.
const calmViewBytes = 256 << 10

// tallyPhase is the state of a window on the leader.
//
//	gathering → gathered → open → finished                  a live window
//	    ↓          ↓         ↓       ↓
//	    ↓          ↓         missing ←
//	    ↓          ↓         ↓       ↓
//	    → → → → → → → → → → resting ⇄ pulling → ended       a missed window
//
// The first two arrows down are taken when the window is deferred with no set: at its deadline, or if it holds up a live one.
// The last is taken when the list ends with an addendum. The log decides between them all, so a new leader starts from gathering, open or resting.
type tallyPhase int

const (
	// gathering waits for a view of each committee. It ends by the deadline, and waits for no other window.
	gathering tallyPhase = iota
	// gathered takes better views until its turn to be ranked, and waits for a set to be committed. That may be another leader's.
	gathered
	// open turns further views into late alerts. From here on the window is in the log, and its doubts only shrink.
	open
	// finished has the final late list of a live window. Such lists are committed in order.
	finished
	// missing waits for the log to mark the window as missed. It has doubts.
	missing
	// resting waits for its turn. Holders keep its reports only within their budget, and nothing waits for it.
	resting
	// pulling has its turn: holders ask for its reports, and take them whatever the budget.
	pulling
	// ended has the final list or addendum of a missed window.
	ended
)

// tally is the leader's part in one window. It has no I/O and no clock.
//
// Any view of a committee will do for the false discovery rate, whatever liars
// told other holders. A view that lacks reports names the lines that those could
// have made clear faults, so stopping early never hides one.
//
// Gathering and the open phase end in the same way. Either nothing is lacking, or
// the leader makes a last call, and every aggregator that is not silent answers it.
// Most voters must be among them: a leader that hears fewer is itself the one that is cut off.
type tally struct {
	key         reports.Key
	head        *state.Head // the last whose quarantines it was checked against
	activeEpoch *state.ActiveEpoch
	self        uint64
	phase       tallyPhase
	committees  []committee
	holders     map[uint64]*account
	// viewBytes is the weight of the committees' first views.
	viewBytes int
	// thin counts the committees that have been thin, and awaitedLines the lines of those that have awaited seats.
	thin, awaitedLines int
	// lookedAgain says that awaitLastStrays has had its turn.
	lookedAgain bool
	// mostAt is when most committees were accounted for, halfAt when most seats had reported, and turnedOutAt when views had four fifths.
	// backAt is when they had nearly all, and viewedAt when they had four fifths and each committee had one.
	mostAt, halfAt, turnedOutAt, backAt, viewedAt time.Time
	// grewAt is when holders had last told of a fiftieth more of the seats, which made grownTo.
	grewAt  time.Time
	grownTo int
	// steppedAt, requestedAt and calledAt are the times of the last step, the last request and the last call.
	steppedAt, requestedAt, calledAt time.Time
	// unansweredAt is the last step at which most voters owed an answer, and deafAt the last at which most were silent.
	unansweredAt, deafAt time.Time
	// endedAt is when the phase before this one did.
	endedAt time.Time
	turns

	// inSet and listed count the alerts of the set, and the late ones that the log has. undecided counts the lines that the set left so.
	inSet, listed, undecided int
	// graded counts the alerts of a storm's set by strength. No committee lists those as weak.
	graded map[wire.Strength]int
	// settled says that this node has proposed none since it looked, and proposing that its commit is under way.
	settled, proposing bool
	// late has the clear faults that are not among those, and admitted the weak lines that may join them all.
	late, admitted []wire.Alert
	// shed says that the live windows' goroutine has left it, and has it marked as missed.
	shed bool
	// ranked says that nothing has changed since admitted was worked out.
	ranked bool
	// reign is the last in which the tally was settled.
	reign int
	// confirmed says that a commit has succeeded since the list was finished.
	confirmed bool
	// board is nil from the time that the set is committed.
	board   *board
	scratch listing
	every   []uint32
}

// committee is the leader's knowledge of one. Each mask has a bit for each seat.
type committee struct {
	firstOwner, counted uint64
	// merged are the seats of the best view, and known all that any holder has told of.
	merged, known uint64
	// examined has the seats of each view that the doubts were checked against. A view with fewer
	// seats can show a fault that a larger one does not, so only one that has all of another's replaces it.
	examined []uint64
	// view is the best one, until the set is committed.
	view *view
	// doubts are the positions of the undecided lines that may yet alert. weak has what is known of those, and of the weak alerts.
	doubts []uint32
	weak   []evidence
	// awaited are the seats that were known of when the set began to wait for them, since its view was unsettled.
	awaited uint64
	// arrived are the seats that holders have named ahead of their views, and away those that had yet to come back at the close.
	// In a turn, holders name all that they have lately heard from.
	arrived, away uint64
	// copied are the seats whose second copies some holder has named.
	copied uint64
	// thin says that its view has lacked many reports that other holders have, or may have.
	thin bool
	// recounted says that its holders must be told which seats count now.
	recounted bool
	// wanted and fetching say what the last request asked for.
	wanted, fetching bool
	// asked are the seats that requests have asked for, since the set was committed.
	asked uint64

	// The rest is for a missed window. none are the seats that have said that they have no report.
	none uint64
	// answered are the seats that had reported, or said so, by the end of the last turn. turned says that there was one.
	answered uint64
	turned   bool
	// split says that holders together had more than any view in the last turn. fetched has what they have sent on in this one.
	split   bool
	fetched reports.Batch
}

// account is what one holder has told.
type account struct {
	started, answers, heardAt time.Time
	held                      []uint64
	over, deserted            bool
}

func newTally(head *state.Head, key reports.Key, self uint64) *tally {
	active := head.EpochFor(key.Window)
	t := &tally{key: key, head: head, activeEpoch: active, self: self, committees: make([]committee, len(active.Committees)), holders: map[uint64]*account{}}
	for i := range t.committees {
		if t.committees[i].counted = countedSeats(head, active, i); len(head.Aggregators) > 0 {
			t.committees[i].firstOwner = head.Owners(i)[0]
		}
	}
	return t
}

// recount starts afresh with the committees in which other seats count now. A quarantine can come or go at any moment, and
// a new leader takes views before it has applied all of its log. It reports whether the tally still holds. An open
// list's does not, since it has ended doubts on the word of the old seats.
func (t *tally) recount(head *state.Head) (holds bool) {
	before := t.head
	if t.head = head; sameSeats(before, head) {
		return true
	}
	for i := range t.committees {
		c := &t.committees[i]
		if counted := countedSeats(head, t.activeEpoch, i); counted != c.counted {
			if t.phase >= open {
				return false
			}
			*c = committee{firstOwner: c.firstOwner, counted: counted, away: c.away, thin: c.thin, recounted: true}
			t.phase, t.calledAt = gathering, time.Time{}
			for _, a := range t.holders {
				a.held[i] = 0
			}
		}
	}
	return true
}

func sameSeats(a, b *state.Head) bool {
	return a == b || maps.Equal(a.Quarantined, b.Quarantined) && maps.Equal(a.Revoked, b.Revoked)
}

// take accepts a delivery from a holder that started at the given time.
func (t *tally) take(from uint64, started time.Time, d *delivery) error {
	a := t.holders[from]
	if a == nil || !a.started.Equal(started) {
		a = &account{started: started, held: make([]uint64, len(t.committees))}
		t.holders[from] = a
	}
	// Nothing waits for what a holder takes after its answer, or liars could bring one committee after another.
	if t.calledAt.IsZero() || a.answers.Before(t.calledAt) {
		for _, pick := range d.Held {
			c := &t.committees[pick.Committee]
			a.held[pick.Committee] = pick.Seats & c.counted
			c.known |= pick.Seats & c.counted
		}
	}
	a.deserted = d.Deserted
	a.answers, a.over, a.heardAt = later(a.answers, d.Answers), a.over || d.Over, t.steppedAt
	for _, pick := range d.Arrived {
		t.committees[pick.Committee].arrived |= pick.Seats
	}
	for _, pick := range d.Copies {
		t.committees[pick.Committee].copied |= pick.Seats
	}
	for _, pick := range d.None {
		t.committees[pick.Committee].none |= pick.Seats
	}
	for _, packed := range d.Views {
		if err := t.takeView(packed); err != nil {
			return err
		}
	}
	return nil
}

func (t *tally) takeView(packed packedView) error {
	c := &t.committees[packed.Committee]
	if packed.Counted != c.counted || packed.Seats == 0 || t.phase < open && count(packed.Seats) <= count(c.merged) || c.covers(packed.Seats) {
		return nil
	}
	v, err := packed.unpack(len(t.activeEpoch.Committees[packed.Committee].Lines), &t.scratch)
	switch {
	case err != nil:
	case t.phase >= open:
		t.resolve(packed.Committee, v)
	default:
		if c.merged == 0 {
			t.viewBytes += v.weight
			t.awaitStrays(packed.Committee, v)
		}
		c.merged, c.view = v.seats, v
		t.post(packed.Committee)
	}
	return err
}

// step returns what to ask of the holders now, if anything, and ends a phase whose time has come.
// members are the aggregators, of which some are voters.
func (t *tally) step(m moment, members, voters []uint64) *request {
	if t.resume(m); t.phase != gathering && t.phase != open {
		return nil
	}
	t.steppedAt = m.now
	lastCall := t.lastCall(m)
	called := !t.calledAt.Before(lastCall)
	heard := t.heardByMost(m, voters) && called
	live, answered := t.live(m, members, heard && t.phase == open && m.now.Sub(lastCall) >= lastWait)
	wants, news, lacking, mendable := t.wants(m, live, lastCall)
	lacking = lacking || t.awaitsFarHolders(m, members)
	if t.phase == gathering && !lacking && !t.recovering(m) && t.awaitLastStrays() {
		wants, news, lacking, mendable = t.wants(m, live, lastCall)
	}
	if t.phase == open && t.noteAsked(wants) {
		called, heard, news = false, false, wants // A holder is gone, and the others need their time to get its reports again.
	}
	waited := m.now.Sub(t.calledAt) >= lastWait && m.now.Sub(t.unansweredAt) >= shortWait
	detoured := t.awaitsDetour(m, lastCall)
	lacking = lacking || detoured
	switch {
	case heard && detoured && m.now.Sub(t.calledAt) >= repeat:
		t.calledAt = m.now
	case !lacking && !t.recovering(m), heard && !detoured && (answered && !mendable || waited):
		t.phase, t.endedAt = t.phase+1, m.now
		return nil
	case !called && !m.now.Before(lastCall):
		t.calledAt = m.now
	case len(wants) == 0, len(news) == 0 && m.now.Sub(t.requestedAt) < repeat:
		return nil
	case m.now.Sub(t.requestedAt) < repeat: // Holders send again all that a request names, and the rest is on its way.
		return &request{Key: t.key, Call: t.calledAt, Wants: news}
	}
	t.requestedAt = m.now
	return &request{Key: t.key, Call: t.calledAt, Wants: wants}
}

// resume takes back the end of a phase if an outage came before its outcome was committed.
func (t *tally) resume(m moment) {
	if (t.phase == gathered || t.phase == finished) && m.start.After(t.endedAt) {
		t.phase, t.calledAt, t.confirmed = t.phase-1, time.Time{}, false
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}
