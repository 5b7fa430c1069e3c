// Package reports holds the reports that have reached one aggregator. Nothing here
// is durable: collectors give each report to two aggregators, keep it until its window is final,
// and send it again on need.
package reports

import (
	"bytes"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

const (
	// lead is how far ahead of the cluster's time a reported window may start.
	lead = 2 * time.Second
	// keptBytes bounds the reports of windows that are over, which are kept as evidence.
	keptBytes = wire.Copies * 24 << 20
	// keptAtLeast is how long after it is over a window is kept regardless.
	keptAtLeast = 5 * time.Second
)

// Store is safe for concurrent use.
type Store struct {
	head  func() *state.Head
	now   func() time.Time
	grown chan struct{}

	mu      sync.Mutex
	windows map[Key]*window
	// collectors is indexed by collector id, and grows as needed.
	collectors []account
	// epochs are those that have been current, back to the last that may still take reports.
	epochs []*state.ActiveEpoch
}

// Key names one window's reports. The epoch gives meaning to seats and positions.
type Key struct {
	Window int64
	Epoch  uint64
}

type account struct {
	heardMS int64      // when it last reported, however late, or connected
	held    wire.Share // by its reports on windows that are not over
	taken   uint64
	posts   bool // its last report came in JSON
	// fullAt is when it last held so much that it may have stopped sending.
	fullAt time.Time
	// Its last run of reports that were past their cutoffs came from overdueFrom until overdueAt.
	// lag is the least age among them, and gainedAt when that last fell.
	overdueFrom, overdueAt, gainedAt time.Time
	lag                              time.Duration
}

type window struct {
	activeEpoch *state.ActiveEpoch
	slots       []slot // by committee
	bytes       int
	// ended is when Sweep first saw that the window was over.
	ended time.Time
	// released says that its reports no longer count against their collectors' allowances.
	released bool
}

// slot is one committee's reports. A seat's findings never change once set.
type slot struct {
	// copies are those of the seats that have come only as second copies.
	seats, copies uint64
	findings      []wire.Findings
	// cameMS is when each came, or 0 if it had been kept out for want of room.
	cameMS []int64
}

// New returns an empty report store that follows a state and the cluster's time.
func New(head func() *state.Head, now func() time.Time) *Store {
	return &Store{head: head, now: now, grown: make(chan struct{}, 1), windows: map[Key]*window{}}
}

// over returns the last window that takes no more reports. One that is final takes them until its
// cutoff all the same, so that evidence and suspects can tell a slow collector from a silent one.
func over(head *state.Head, now time.Time) int64 {
	return max(head.First-1, min(head.Final, head.Schedule.LastClosed(now.Add(-wire.Cutoff))))
}

// Over returns the last window that takes no more reports, and so can be reviewed.
func (s *Store) Over() int64 {
	head := s.head()
	if head.Current == nil {
		return 0
	}
	return over(head, s.now())
}

// gone reports whether a window is beyond the horizon. One that has its set is not, since late alerts may rest on its reports.
func gone(head *state.Head, now time.Time, window int64) bool {
	return window > head.Decided() && window < head.Schedule.LastClosed(now)-head.Schedule.Horizon()
}

// stale reports whether a window is beyond the horizon, and has no open late list that a report could add to.
func stale(head *state.Head, now time.Time, window int64) bool {
	return window < head.Schedule.LastClosed(now)-head.Schedule.Horizon() && !slices.Contains(head.Open, window)
}

// epochFor is Head.EpochFor, also for a final window that still takes reports. It is nil if this store never saw that epoch.
func (s *Store) epochFor(head *state.Head, window int64) *state.ActiveEpoch {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.epochs) == 0 || s.epochs[len(s.epochs)-1].Number != head.Current.Number {
		s.epochs = append(s.epochs, head.Current)
	}
	for len(s.epochs) > 1 && s.epochs[1].First <= over(head, s.now())+1 {
		s.epochs = slices.Delete(s.epochs, 0, 1)
	}
	active := head.EpochFor(window)
	for _, before := range slices.Backward(s.epochs) {
		if window < active.First && before.First < active.First {
			active = before
		}
	}
	if window < active.First {
		return nil
	}
	return active
}

// Admit returns the epoch and committee in which a collector may report on a window.
func (s *Store) Admit(collector uint32, key Key) (active *state.ActiveEpoch, committee, seat int, refusal *wire.Refusal) {
	head, now := s.head(), s.now()
	s.Hear(collector)
	refuse := func(code int, format string, args ...any) (*state.ActiveEpoch, int, int, *wire.Refusal) {
		return nil, 0, 0, wire.Refuse(key.Window, code, format, args...)
	}
	active = s.epochFor(head, key.Window)
	switch current := head.Schedule.At(now.Add(lead)); {
	case key.Window > current:
		return refuse(http.StatusTooEarly, "window %d has not started: the cluster is at window %d", key.Window, head.Schedule.At(now))
	case key.Window <= over(head, now), active == nil:
		return refuse(http.StatusConflict, "window %d is already decided", key.Window)
	case stale(head, now, key.Window):
		return refuse(http.StatusConflict, "window %d is too old to be reported", key.Window)
	case key.Epoch > active.Number: // This replica may be the one that is behind.
		return refuse(http.StatusTooEarly, "window %d is in epoch %d, not %d", key.Window, active.Number, key.Epoch)
	case key.Epoch < active.Number:
		return refuse(http.StatusUnprocessableEntity, "window %d is in epoch %d, not %d: fetch the assignment", key.Window, active.Number, key.Epoch)
	}
	committee, seat, seated := active.Seat(collector)
	if !seated {
		return refuse(http.StatusUnprocessableEntity, "this collector has no lines in epoch %d", active.Number)
	}
	return active, committee, seat, nil
}

var scratch = sync.Pool{New: func() any { return new(fdr.Report) }}

// Take holds a collector's report, and keeps findings. The first report stands:
// the same one again is taken with no effect, and a different one is refused.
func (s *Store) Take(collector uint32, key Key, findings wire.Findings) *wire.Refusal {
	return s.take(collector, key, findings, onLink)
}

// TakePosted is Take for a report that came in JSON. Those go to several owners at once.
func (s *Store) TakePosted(collector uint32, key Key, findings wire.Findings) *wire.Refusal {
	return s.take(collector, key, findings, posted)
}

// TakeCopy is Take for the second copy of a report that has gone to another aggregator.
func (s *Store) TakeCopy(collector uint32, key Key, findings wire.Findings) *wire.Refusal {
	return s.take(collector, key, findings, copied)
}

// manner is how a report came.
type manner int

const (
	onLink manner = iota
	posted
	copied
)

func (s *Store) take(collector uint32, key Key, findings wire.Findings, how manner) *wire.Refusal {
	active, committee, seat, refusal := s.Admit(collector, key)
	if refusal != nil {
		return refusal
	}
	lines := len(active.Committees[committee].Lines)
	report := scratch.Get().(*fdr.Report)
	err := findings.Decode(report, lines)
	scratch.Put(report)
	if err != nil {
		return wire.Refuse(key.Window, http.StatusBadRequest, "bad report: %v", err)
	}

	head, most := s.head(), wire.WholeShare
	if key.Window <= over(head, s.now())+Room(head.Schedule) { // Later windows must not keep out those that they wait for.
		most *= 2
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	w, a := s.open(key, active), s.account(collector)
	slot := &w.slots[committee]
	switch first := slot.at(seat); {
	case first != nil && bytes.Equal(first, findings):
		if how != copied && slot.copies>>seat&1 == 1 { // Its first owner has failed it.
			slot.copies, a.taken = slot.copies&^(1<<seat), a.taken+1
			s.notify()
		}
		return nil
	case first != nil:
		return wire.Refuse(key.Window, http.StatusConflict, "window %d is already reported, and the first report stands", key.Window)
	case !s.hasRoom(collector, most-head.Schedule.Share(findings, lines)):
		return wire.Refuse(key.Window, http.StatusTooManyRequests, "over %d bytes of undecided reports: send again later", head.Schedule.Allowance(lines))
	}
	if s.put(w, committee, seat, findings); how == copied {
		slot.copies |= 1 << seat
	}
	a = s.account(collector) // The table may have grown.
	a.taken, a.posts = a.taken+1, how == posted
	a.noteAge(head.Schedule, s.now().Sub(head.Schedule.Close(key.Window)))
	return nil
}

// Taken returns how many reports a collector has had taken, repeats aside.
func (s *Store) Taken(collector uint32) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.account(collector).taken
}

// Sweep frees the allowance of windows that are over, forgets what is no longer
// needed, and returns the windows that have ended since the last call, in order.
func (s *Store) Sweep() (ended []Key) {
	head, now := s.head(), s.now()
	if head.Current == nil {
		return nil
	}
	last := over(head, now)
	s.epochFor(head, head.Last+1) // It notes the current epoch.
	s.mu.Lock()
	defer s.mu.Unlock()
	keys := slices.SortedFunc(maps.Keys(s.windows), func(a, b Key) int { return int(a.Window - b.Window) })
	kept := 0
	for _, key := range slices.Backward(keys) {
		w := s.windows[key]
		if key.Window > last && !gone(head, now, key.Window) {
			continue
		}
		if w.ended.IsZero() {
			w.ended = now
			s.release(w)
			if key.Window <= last {
				ended = append(ended, key)
			}
		}
		kept += w.bytes
		old := now.Sub(w.ended) > keptAtLeast && (kept > keptBytes || key.Window <= last-wire.EvidenceWindows)
		if old || key.Window > last {
			delete(s.windows, key)
		}
	}
	slices.Reverse(ended)
	return ended
}

// The rest needs s.mu.

func (s *Store) account(collector uint32) *account {
	if missing := int(collector) + 1 - len(s.collectors); missing > 0 {
		s.collectors = append(s.collectors, make([]account, missing)...)
	}
	return &s.collectors[collector]
}

func (s *Store) open(key Key, active *state.ActiveEpoch) *window {
	w := s.windows[key]
	if w == nil {
		w = &window{activeEpoch: active, slots: make([]slot, len(active.Committees))}
		s.windows[key] = w
	}
	return w
}

func (s *Store) put(w *window, committee, seat int, findings wire.Findings) {
	members, slot := w.activeEpoch.Committees[committee].Members, &w.slots[committee]
	if slot.findings == nil {
		slot.findings, slot.cameMS = make([]wire.Findings, len(members)), make([]int64, len(members))
	}
	if !s.account(members[seat]).wasFull() {
		slot.cameMS[seat] = s.now().UnixMilli()
	}
	slot.findings[seat] = findings
	slot.seats |= 1 << seat
	w.bytes += len(findings) + wire.ReportOverhead
	if !w.released {
		s.account(members[seat]).held += s.head().Schedule.Share(findings, len(w.activeEpoch.Committees[committee].Lines))
	}
	s.notify()
}

func (s *Store) notify() {
	select {
	case s.grown <- struct{}{}:
	default:
	}
}

func (s slot) at(seat int) wire.Findings {
	if s.findings == nil {
		return nil
	}
	return s.findings[seat]
}
