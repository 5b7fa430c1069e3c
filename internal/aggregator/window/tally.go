package window

import (
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

const (
	// soonestCall is the least time before the leader asks for the committees that nobody has delivered.
	soonestCall = 200 * time.Millisecond
	// splitTime is how long reports stay split between holders before the leader fetches them.
	splitTime = 100 * time.Millisecond
	// splitPatience is how long after the last call a set waits for the rest of a committee that has a view.
	splitPatience = 300 * time.Millisecond
	// lastWait bounds the wait for the answers to a last call.
	lastWait = 2 * time.Second
	// repeat is how often a request is sent again.
	repeat = time.Second
)

type tallyPhase int

const (
	// gathering waits for a view of each committee.
	gathering tallyPhase = iota
	// ranked has a set, and waits for one to be committed. That may be another leader's.
	ranked
	// open turns further views into late alerts.
	open
	// finished has the final late list.
	finished
)

// tally is the leader's part in one window. It has no I/O and no clock.
//
// Any view of a committee will do for the false discovery rate, whatever liars
// told other holders. A view that lacks reports names the lines that those could
// have made clear faults, so stopping early never hides one.
//
// Gathering and the open phase end in the same way. Either nothing is lacking, or
// the leader makes a last call, and every aggregator that is not silent answers it.
type tally struct {
	key         reports.Key
	head        *state.Head // the last whose quarantines it was checked against
	activeEpoch *state.ActiveEpoch
	self        uint64
	phase       tallyPhase
	committees  []committee
	holders     map[uint64]*account
	// thin counts the committees that have been thin.
	thin int
	// mostAt is when most committees had a view.
	mostAt time.Time
	// requestedAt is the time of the last request, and calledAt that of the last call.
	requestedAt, calledAt time.Time

	// set is there while the window is ranked.
	set *rankedSet
	// late has the late alerts that are not yet proposed.
	late    []wire.Alert
	scratch []uint32
}

// committee is the leader's knowledge of one. Each mask has a bit for each seat.
type committee struct {
	counted uint64
	// merged are the seats of the best view, and known all that any holder has told of.
	merged, known uint64
	// view is the best one, until the set is committed.
	view *view
	// doubts are the positions of the undecided lines that may yet be clear faults.
	doubts []uint32
	// splitAt is since when its reports have been split between holders.
	splitAt time.Time
	// thin says that its view has lacked many reports that other holders have.
	thin bool
	// wanted and fetching say what the last request asked for.
	wanted, fetching bool
}

// account is what one holder has told.
type account struct {
	started, answers time.Time
	held             []uint64
}

func newTally(head *state.Head, key reports.Key, self uint64) *tally {
	active := head.EpochFor(key.Window)
	t := &tally{key: key, head: head, activeEpoch: active, self: self, committees: make([]committee, len(active.Committees)), holders: map[uint64]*account{}}
	for i := range t.committees {
		t.committees[i].counted = countedSeats(head, active, i)
	}
	return t
}

// outdated reports whether other seats count now, in a window that has no set yet. A new leader
// takes views before it has applied all of its log, which may hold a quarantine.
func (t *tally) outdated(head *state.Head) bool {
	if t.head == head || t.key.Window <= head.Decided() {
		return false
	}
	t.head = head
	for i := range t.committees {
		if t.committees[i].counted != countedSeats(head, t.activeEpoch, i) {
			return true
		}
	}
	return false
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
	a.answers = later(a.answers, d.Answers)
	for _, packed := range d.Views {
		c := &t.committees[packed.Committee]
		if packed.Counted != c.counted || count(packed.Seats) <= count(c.merged) {
			continue
		}
		v, err := packed.unpack(len(t.activeEpoch.Committees[packed.Committee].Lines), &t.scratch)
		if err != nil {
			return err
		}
		if c.merged = v.seats; t.phase < open {
			c.view = v
		} else {
			t.resolve(packed.Committee, v)
		}
	}
	return nil
}

// step returns what to ask of the holders now, if anything, and ends a phase whose time has come.
// members are the aggregators, and faulty says which lines have an active fault.
func (t *tally) step(m moment, members []uint64, faulty func(line uint32) bool) *request {
	if t.phase != gathering && t.phase != open {
		return nil
	}
	var live []*account
	answered := true
	for _, id := range members {
		if a := t.holders[id]; !m.silent(id) {
			answered = answered && a != nil && !a.answers.Before(t.calledAt)
			if a != nil {
				live = append(live, a)
			}
		}
	}
	lastCall := t.lastCall(m)
	called := !t.calledAt.Before(lastCall)
	wants, news, lacking, mendable := t.wants(m, live, lastCall, called && answered)
	switch {
	case !lacking, called && answered && !mendable, called && m.now.Sub(t.calledAt) >= lastWait:
		t.end(faulty)
		return nil
	case !called && !m.now.Before(lastCall):
		t.calledAt = m.now
	case len(wants) == 0, !news && m.now.Sub(t.requestedAt) < repeat:
		return nil
	}
	t.requestedAt = m.now
	return &request{Key: t.key, Call: t.calledAt, Wants: wants}
}

// lastCall returns when to ask once more for all that is lacking, and then go on without it.
// For the set, that follows the time which most committees took. With few views by then, it would be mostly blind.
func (t *tally) lastCall(m moment) time.Time {
	cutoff := m.start.Add(wire.Cutoff)
	if t.phase == open {
		return cutoff
	}
	if t.mostAt.Before(m.start) {
		var viewed, all int
		for i := range t.committees {
			viewed, all = viewed+min(1, count(t.committees[i].merged)), all+min(1, count(t.committees[i].counted))
		}
		if 2*viewed < all && (10*viewed < all || m.now.Sub(m.start) < longPatience) {
			return cutoff
		}
		t.mostAt = later(m.now, m.start)
	}
	return m.start.Add(min(max(soonestCall, t.mostAt.Sub(m.start)*5/4+50*time.Millisecond), wire.Cutoff))
}

// wants lists the committees to ask for. news says that the last request did not, lacking
// that the phase has reason to go on, and mendable that holders have what would make a better view.
func (t *tally) wants(m moment, live []*account, lastCall time.Time, answered bool) (wants []want, news, lacking, mendable bool) {
	overdue := !m.now.Before(lastCall) || m.now.Sub(m.start) >= longPatience
	for i := range t.committees {
		c := &t.committees[i]
		if c.merged == c.counted || t.phase == open && len(c.doubts) == 0 {
			continue
		}
		all, most := uint64(0), count(c.merged)
		for _, a := range live {
			all, most = all|a.held[i], max(most, count(a.held[i]))
		}
		w := want{Committee: i, Counted: c.counted, Merged: c.merged, Ask: c.counted}
		split := majority(all, c.counted) && count(all) > most
		if t.phase == open {
			w.Ask &^= all
		} else if c.merged != 0 {
			split = split && (3*(count(all)-most) > count(c.counted) || 2*len(c.view.undecided) > len(t.activeEpoch.Committees[i].Lines))
			if split && !c.thin {
				c.thin, t.thin = true, t.thin+1
			}
			// Liars can make a few views thin, and an owner's trouble makes many so. A set waits only for many, and not for long.
			if split = split && 100*t.thin > len(t.committees) && m.now.Sub(lastCall) < splitPatience; !split {
				continue
			}
		}
		lacking, mendable = true, mendable || majority(all, c.counted) && count(all) > count(c.merged)
		if !split {
			c.splitAt = time.Time{}
		} else if c.splitAt.IsZero() {
			c.splitAt = m.now
		}
		if t.phase == gathering && !split && !overdue {
			continue
		}
		fetching := split && (answered || m.now.Sub(c.splitAt) >= splitTime)
		if fetching {
			w.Fetch = c.counted
			if own := t.holders[t.self]; own != nil {
				w.Fetch &^= own.held[i]
			}
		}
		news = news || !c.wanted || fetching && !c.fetching
		c.wanted, c.fetching, wants = true, fetching, append(wants, w)
	}
	return wants, news, lacking, mendable
}

func (t *tally) end(faulty func(line uint32) bool) {
	if t.phase == gathering {
		t.phase, t.set = ranked, t.rank(faulty)
	} else {
		t.phase = finished
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
