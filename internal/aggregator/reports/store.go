// Package reports holds the reports that have reached one aggregator. Nothing here
// is durable: collectors give each report to two aggregators, keep it until its window is final,
// and send it again on need.
package reports

import (
	"bytes"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

const (
	// lead is how far ahead of the cluster's time a reported window may start.
	lead = 2 * time.Second
	// keptBytes bounds the reports of windows that are final, which are kept as evidence.
	keptBytes = wire.Copies * 24 << 20
	// keptAtLeast is how long after it is over a window is kept regardless.
	keptAtLeast = 5 * time.Second
)

// Store is safe for concurrent use.
type Store struct {
	// Names, if set, returns those of some lines. Set it before the first report.
	Names func(lines []uint32) ([]string, error)

	head                func() *state.Head
	now                 func() time.Time
	grown, backlogGrown chan struct{}
	// These pace the old epochs that reports have unfolded. The second is kept for the committees that their windows wait for.
	unfolds, neededUnfolds *rate.Limiter

	mu      sync.Mutex
	windows map[Key]*window // changed only by keep and drop
	// sorted is nil, or has the windows in order. Most sweeps find the same hundreds as the last.
	sorted []keyed
	// collectors is indexed by collector id, and grows as needed.
	collectors []account
	// callers are those that have ever been heard here. In a large cluster they are few of the fleet.
	callers []uint32
	// epochs are those that have been current, back to the last that may still take reports.
	epochs []*state.ActiveEpoch
	// newlyMissed has the committees that NewlyMissed has yet to return. Their Seats are 0.
	newlyMissed map[Holding]bool
	// backlog is the bytes that count against backlogBytes.
	backlog int
	// finals has Head.Final as it was at finalsAt, and a cutoff before. Every collector has had time to hear of the first.
	finals   [2]int64
	finalsAt time.Time
}

// Key names one window's reports. The epoch gives meaning to seats and positions.
type Key struct {
	Window int64
	Epoch  uint64
}

type keyed struct {
	key Key
	*window
}

type account struct {
	// heardMS is when it last reported, however late, or connected.
	heardMS int64
	// newest is the latest window on which it has sent a report that was admitted.
	newest int64
	// backlog is the bytes that count against its quota, and counted what they were before the last shedding.
	backlog, counted int
	taken            uint64
	posts            bool // its last report came in JSON
	answersPulls     bool
}

type window struct {
	// activeEpoch has its seats. It has its lines too, unless the window is too old to be evidence.
	activeEpoch *state.ActiveEpoch
	slots       []slot // by committee
	bytes       int
	// pulled says that the leader is pulling its reports, and unranked that it was seen to be deferred without a set.
	pulled, unranked bool
	// evidence says that its reports fit the room for evidence, so that those which are spent need none of the backlog's.
	evidence bool
	// final and ended are when Sweep first saw that the window was final, and past its cutoff.
	final, ended time.Time
	// rested is when its last turn ended.
	rested time.Time
}

// slot is one committee's reports. A seat's findings never change while they are held.
type slot struct {
	// copies are those of the seats that have come only as second copies.
	seats, copies uint64
	// none are the seats whose collectors have said that they have no report.
	none     uint64
	findings []wire.Findings
	// spent says that the leader has pulled what it needs of them.
	spent bool
}

// New returns an empty report store that follows a state and the cluster's time.
func New(head func() *state.Head, now func() time.Time) *Store {
	return &Store{
		head: head, now: now, grown: make(chan struct{}, 1), backlogGrown: make(chan struct{}, 1), windows: map[Key]*window{}, newlyMissed: map[Holding]bool{},
		unfolds: rate.NewLimiter(unfoldsPerSecond, unfoldsPerSecond), neededUnfolds: rate.NewLimiter(neededUnfoldsPerSecond, neededUnfoldsPerSecond),
	}
}

// lastOver returns the last window up to which only missed ones take reports. One that is final takes them
// until its cutoff all the same, so that evidence and suspects can tell a slow collector from a silent one.
func lastOver(head *state.Head, now time.Time) int64 {
	return max(head.First-1, min(head.Passed, head.Schedule.LastClosed(now.Add(-wire.Cutoff))))
}

// over reports whether a window takes no more reports.
func over(head *state.Head, now time.Time, window int64) bool {
	return overAmong(head, lastOver(head, now), window)
}

// overAmong is over for a caller that has the lastOver already.
func overAmong(head *state.Head, last, window int64) bool {
	_, missed := head.FindMissed(window)
	return window <= last && !missed
}

// Over returns the last window that can be reviewed.
func (s *Store) Over() int64 {
	head := s.head()
	if head.Current == nil {
		return 0
	}
	return lastOver(head, s.now())
}

// gone reports whether a window is too old to be awaited. One that has its set is not, since late alerts may rest on its reports.
func gone(head *state.Head, now time.Time, window int64) bool {
	return window > head.Decided() && window < head.OldestAwaited(head.Schedule.LastClosed(now))
}

// shelved reports whether a window is on a shelf, or bound for one. It takes reports once its turn has come.
func shelved(head *state.Head, now time.Time, window int64) bool {
	return head.Shelved(window) || window > head.Decided() && old(head, now, window)
}

// stale reports whether a window is old, and has no open late list that a report could add to.
func stale(head *state.Head, now time.Time, window int64) bool {
	_, open := slices.BinarySearch(head.Open, window)
	return old(head, now, window) && !open && !shelved(head, now, window)
}

func old(head *state.Head, now time.Time, window int64) bool {
	return window < head.Schedule.LastClosed(now)-head.Schedule.ReportLife()
}

// epochFor is Head.EpochFor, also for a final window that still takes reports. It is nil if this store never saw that epoch.
func (s *Store) epochFor(head *state.Head, window int64) *state.ActiveEpoch {
	active := head.EpochFor(window) // It may have to unfold, so it holds no lock.
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.epochs) == 0 || s.epochs[len(s.epochs)-1].Number != head.Current.Number {
		s.epochs = append(s.epochs, head.Current)
	}
	for len(s.epochs) > 1 && s.epochs[1].First <= lastOver(head, s.now())+1 {
		s.epochs = slices.Delete(s.epochs, 0, 1)
	}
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

// Admit returns the epoch and committee in which a collector may report on a window. key has the revision that the report names.
func (s *Store) Admit(collector uint32, key Key) (active *state.ActiveEpoch, committee, seat int, refusal *wire.Refusal) {
	head, now := s.head(), s.now()
	s.Hear(collector)
	refuse := func(code int, format string, args ...any) (*state.ActiveEpoch, int, int, *wire.Refusal) {
		return nil, 0, 0, wire.Refuse(key.Window, code, format, args...)
	}
	if gone(head, now, key.Window) || stale(head, now, key.Window) {
		return refuse(http.StatusConflict, "window %d is too old to be reported", key.Window)
	} else if shelved(head, now, key.Window) {
		return nil, 0, 0, noRoom(key.Window)
	}
	if !over(head, now, key.Window) || s.justSpent(head, now, collector, key.Window) {
		if epoch := head.EpochNumberFor(key.Window); head.WouldUnfold(epoch) && !s.awaited(head, key.Window) && !s.mayUnfold(head, collector, key.Window) {
			return nil, 0, 0, noRoom(key.Window)
		}
		active = s.epochFor(head, key.Window)
	}
	switch current := head.Schedule.At(now.Add(lead)); {
	case key.Window > current:
		return refuse(http.StatusTooEarly, "window %d has not started: the cluster is at window %d", key.Window, head.Schedule.At(now))
	case active == nil:
		return refuse(http.StatusConflict, "window %d is already decided", key.Window)
	}
	committee, seat, seated := active.Seat(collector)
	if !seated {
		committee = -1
	}
	if refusal := s.checkRevision(head, active, collector, committee, key); refusal != nil {
		return nil, 0, 0, refusal
	}
	return active, committee, seat, nil
}

var scratch = sync.Pool{New: func() any { return new(fdr.Report) }}

// Take holds a collector's report, and keeps findings. The first report stands:
// the same one again is taken with no effect, and a different one is refused.
func (s *Store) Take(collector uint32, key Key, findings wire.Findings) *wire.Refusal {
	return s.take(collector, key, findings, onLink, nil)
}

// TakePosted is Take for a report that came in JSON. Those go to several owners at once.
func (s *Store) TakePosted(collector uint32, key Key, findings wire.Findings) *wire.Refusal {
	return s.take(collector, key, findings, posted, nil)
}

// TakeCopy is Take for the second copy of a report that has gone to another aggregator.
func (s *Store) TakeCopy(collector uint32, key Key, findings wire.Findings) *wire.Refusal {
	return s.take(collector, key, findings, copied, nil)
}

// manner is how a report came.
type manner int

const (
	onLink manner = iota
	posted
	copied
)

func (s *Store) take(collector uint32, key Key, findings wire.Findings, how manner, leavers wire.Leavers) *wire.Refusal {
	active, committee, seat, refusal := s.Admit(collector, key)
	if refusal != nil {
		return refusal
	}
	lister, theirs, _ := Lister(s.head(), active, collector, key)
	listed, _ := lister.LinesAt(theirs, key.Epoch)
	lines, err := s.asListed(active.Committees[committee].Lines, listed)
	if err != nil {
		return noNames(key.Window)
	}
	findings, err = findings.Relisted(listed, lines)
	if key.Epoch = active.Number; err != nil {
		return wire.Refuse(key.Window, http.StatusBadRequest, "bad report: %v", err)
	}
	if findings, err = s.withLeavers(findings, active.Committees[committee].Lines, listed, leavers); err != nil {
		return noNames(key.Window)
	}
	// A backlog is mostly reports that are not needed now, so those are turned away before they are decoded.
	if settled, refusal := s.offer(collector, key, active, committee, seat, findings, how, false); settled {
		return refusal
	}
	if how != copied { // A copy gets no answer, and is seldom merged. Batch.Decode copes with one that is malformed.
		if err := check(findings, len(active.Committees[committee].Lines)); err != nil {
			return wire.Refuse(key.Window, http.StatusBadRequest, "bad report: %v", err)
		}
	}
	_, refusal = s.offer(collector, key, active, committee, seat, findings, how, true)
	return refusal
}

func check(findings wire.Findings, lines int) error {
	report := scratch.Get().(*fdr.Report)
	defer scratch.Put(report)
	return findings.Decode(report, lines)
}

func noNames(window int64) *wire.Refusal {
	return wire.Refuse(window, http.StatusServiceUnavailable, "cannot look up the lines of an earlier list: send the report again")
}

// offer answers a report that would change nothing. It holds any other if that has been checked.
func (s *Store) offer(collector uint32, key Key, active *state.ActiveEpoch, committee, seat int, findings wire.Findings, how manner, checked bool) (settled bool, _ *wire.Refusal) {
	head := s.head()
	overdue := head.Schedule.Overdue(key.Window, s.now())
	if !overdue && !checked {
		return false, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	w, a := s.open(key, active), s.account(collector)
	slot, inBacklog := &w.slots[committee], overdue && !w.pulled
	a.newest, a.answersPulls = max(a.newest, key.Window), a.answersPulls && how != posted
	switch first := slot.at(seat); {
	case first != nil && bytes.Equal(first, findings):
		if how != copied && slot.copies>>seat&1 == 1 { // Its first owner has failed it.
			slot.copies, a.taken = slot.copies&^(1<<seat), a.taken+1
			notify(s.grown)
		}
		return true, nil
	case first != nil:
		return true, wire.Refuse(key.Window, http.StatusConflict, "window %d is already reported, and the first report stands", key.Window)
	case inBacklog && slot.spent, len(head.Missed) > 0 && head.LateFinal(key.Window) && w.bytes > evidenceRoom(head):
		return true, nil
	case inBacklog && !s.hasRoom(head, key, w, committee, collector, size(findings)):
		return true, noRoom(key.Window)
	case !checked:
		return false, nil
	case inBacklog:
		a.backlog, s.backlog = a.backlog+size(findings), s.backlog+size(findings)
	}
	if s.put(w, committee, seat, findings); how == copied {
		slot.copies |= 1 << seat
	}
	if _, missed := head.FindMissed(key.Window); missed {
		s.newlyMissed[Holding{key, Pick{Committee: committee}}] = true
		notify(s.backlogGrown)
	}
	a.taken, a.posts = a.taken+1, how == posted
	return true, nil
}

// evidenceRoom returns how many bytes of final windows' reports are kept. Only a storm's evidence needs more.
func evidenceRoom(head *state.Head) int {
	if len(head.Missed) > 0 {
		return keptBytes - backlogBytes
	}
	return keptBytes
}

// Taken returns how many reports a collector has had taken, repeats aside.
func (s *Store) Taken(collector uint32) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.account(collector).taken
}

// Sweep keeps the backlog within its budget, and forgets what is no longer needed. It returns the windows
// that have ended since the last call, in order. It leaves out those with no set, of which only a part was ever here.
func (s *Store) Sweep() (ended []Key) {
	head, now := s.head(), s.now()
	if head.Current == nil {
		return nil
	}
	s.epochFor(head, head.Last+1) // It notes the current epoch.
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.finalsAt).Abs() >= wire.Cutoff {
		s.finals, s.finalsAt = [2]int64{s.finals[1], head.Final}, now
	}
	s.shed(head, now)
	room, kept, last := evidenceRoom(head), 0, lastOver(head, now)
	oldest := last - wire.EvidenceWindows + 1
	for _, held := range slices.Backward(s.inOrder()) {
		key, w := held.key, held.window
		entry, missed := head.FindMissed(key.Window)
		w.unranked = w.unranked || entry.Unranked || w.pulled && w.ended.IsZero() && !missed
		if w.final.IsZero() && head.LateFinal(key.Window) {
			w.final = now
		}
		// During a backlog, a storm's evidence must be gone before the next window's reports come.
		crowds := len(head.Missed) > 0 && w.bytes > room && !w.final.IsZero() && now.Sub(w.final) > keptAtLeast
		if crowds || gone(head, now, key.Window) || shelved(head, now, key.Window) {
			s.drop(key)
		}
		if !w.final.IsZero() || missed && !w.unranked {
			kept += w.bytes
			w.evidence = kept <= room
		}
		if key.Window > last {
			continue
		}
		if w.ended.IsZero() {
			if w.ended = now; !w.unranked && (!missed || !head.Schedule.Overdue(key.Window, now)) {
				ended = append(ended, key)
			}
		}
		if missed {
			continue
		}
		if kept > room && (w.unranked || len(head.Missed) > 0) || (kept > room || key.Window < oldest) && now.Sub(w.ended) > keptAtLeast {
			s.drop(key)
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

func (s *Store) keep(key Key, w *window) { s.windows[key], s.sorted = w, nil }

func (s *Store) drop(key Key) {
	delete(s.windows, key)
	s.sorted = nil
}

// inOrder returns the windows that are here, oldest first. The caller may drop some as it goes.
func (s *Store) inOrder() []keyed {
	if s.sorted == nil {
		s.sorted = make([]keyed, 0, len(s.windows))
		for key, w := range s.windows {
			s.sorted = append(s.sorted, keyed{key, w})
		}
		slices.SortFunc(s.sorted, func(a, b keyed) int { return int(a.key.Window - b.key.Window) })
	}
	return s.sorted
}

func (s *Store) open(key Key, active *state.ActiveEpoch) *window {
	w := s.held(key, active)
	if w == nil {
		w = &window{activeEpoch: active, slots: make([]slot, len(active.Committees))}
		s.keep(key, w)
	}
	return w
}

func (s *Store) put(w *window, committee, seat int, findings wire.Findings) {
	slot := &w.slots[committee]
	if slot.findings == nil {
		slot.findings = make([]wire.Findings, w.activeEpoch.Rule.PerLine)
	}
	slot.findings[seat] = findings
	slot.seats |= 1 << seat
	w.bytes += size(findings)
	notify(s.grown)
}

func notify(grown chan<- struct{}) {
	select {
	case grown <- struct{}{}:
	default:
	}
}

func (s slot) at(seat int) wire.Findings {
	if s.findings == nil {
		return nil
	}
	return s.findings[seat]
}
