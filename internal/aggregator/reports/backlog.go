package reports

import (
	"net/http"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// The backlog is the reports on windows that are past their deadlines and not final. Collectors keep all
// of it. An aggregator holds the few windows that the leader is pulling, and of the rest what fits its budget.

// backlogBytes is that budget.
const backlogBytes = 32 << 20

// quota returns a collector's share of the budget: an equal part among those that have this aggregator as their first owner.
func quota(head *state.Head, active *state.ActiveEpoch, committee int) int {
	equal := backlogBytes * head.OwnerCount() / (len(active.Committees) * active.Rule.PerLine)
	return min(equal, head.Schedule.Allowance(len(active.Committees[committee].Lines)))
}

func size(findings wire.Findings) int { return len(findings) + wire.ReportOverhead }

func noRoom(window int64) *wire.Refusal {
	return wire.Refuse(window, http.StatusTooManyRequests, "no room for more reports on missed windows: send it again later")
}

// These keep liars from taking the processor with reports on old windows or lists. At the second, the longest
// backlog is read within the shortest horizon, even if each of its windows has an epoch of its own.
const unfoldsPerSecond, neededUnfoldsPerSecond = 10, 40

// mayUnfold spends from the allowance for unfolding. Liars cannot use up that of a committee which they are not in, unless a window waits for theirs too.
func (s *Store) mayUnfold(head *state.Head, collector uint32, window int64) bool {
	committee, _, seated := head.SeatsFor(window).Seat(collector)
	if entry, missed := head.FindMissed(window); seated && missed && entry.Awaits(committee) {
		return s.neededUnfolds.Allow()
	}
	return s.unfolds.Allow()
}

// awaited reports whether a window is the oldest, or is being pulled. Its reports are taken whatever the budget.
func (s *Store) awaited(head *state.Head, window int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	w := s.windows[Key{window, head.EpochNumberFor(window)}]
	return window == head.Final+1 || w != nil && w.pulled
}

// justSpent reports whether a turn has just settled all the lines of a collector's committee, perhaps with a bare majority.
// The rest of its reports are then right behind. They change nothing, and their senders have done nothing wrong.
func (s *Store) justSpent(head *state.Head, now time.Time, collector uint32, window int64) bool {
	committee, _, seated := head.SeatsFor(window).Seat(collector)
	s.mu.Lock()
	defer s.mu.Unlock()
	w := s.windows[Key{window, head.EpochNumberFor(window)}]
	return seated && w != nil && (w.pulled || w.slots[committee].spent && now.Sub(w.rested) < keptAtLeast)
}

// Pull has a window's reports taken whatever the budget, until Rest.
func (s *Store) Pull(key Key, active *state.ActiveEpoch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open(key, active).pulled = true
}

// Rest ends a Pull. The reports of all but the needed committees have served their purpose, and give way to others.
func (s *Store) Rest(key Key, needed func(committee int) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	w, head, useful := s.windows[key], s.head(), false
	if w == nil {
		return
	}
	w.pulled, w.rested = false, s.now()
	for committee := range w.slots {
		slot := &w.slots[committee]
		slot.spent = !needed(committee)
		useful = useful || slot.seats != 0 && (!slot.spent || key.Window >= head.Decided()-wire.EvidenceWindows)
	}
	if !useful && key.Window < head.Decided()-head.Schedule.Horizon() {
		s.drop(key) // There can be thousands of them.
	}
}

// A Holding is the seats of one committee whose reports on a window are here.
type Holding struct {
	Key
	Pick
}

// NewlyMissed returns the committees of missed windows in which a report has been taken since the last call.
func (s *Store) NewlyMissed() (grown []Holding) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for held := range s.newlyMissed {
		if w := s.windows[held.Key]; w != nil {
			held.Seats = w.slots[held.Committee].seats
			grown = append(grown, held)
		}
	}
	clear(s.newlyMissed)
	return grown
}

// TakeNone notes a collector's word that it has no report on a window which was pulled.
func (s *Store) TakeNone(collector uint32, window int64) {
	head := s.head()
	committee, seat, seated := head.SeatsFor(window).Seat(collector)
	s.mu.Lock()
	defer s.mu.Unlock()
	if w := s.windows[Key{window, head.EpochNumberFor(window)}]; w != nil && seated {
		w.slots[committee].none |= 1 << seat
	}
}

// None returns the seats of which that has been said.
func (s *Store) None(key Key) (none []Pick) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if w := s.windows[key]; w != nil {
		for committee, slot := range w.slots {
			if slot.none != 0 {
				none = append(none, Pick{committee, slot.none})
			}
		}
	}
	return none
}

// SetAnswersPulls notes whether a collector sends its newest report first, and leaves the backlog to be pulled.
func (s *Store) SetAnswersPulls(collector uint32, answers bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.account(collector).answersPulls = answers
}

// Behind returns the seats whose collectors are alive, and have yet to get as far as a window.
// They send their oldest reports first, and may not go on until earlier lists are final.
func (s *Store) Behind(key Key, active *state.ActiveEpoch) []Pick {
	lags := func(a *account) bool { return !a.answersPulls && s.finals[0] < a.newest && a.newest < key.Window }
	return picks(s.heardWhere(active, lags))
}

// Shed drops the reports of the backlog that are over the budget, newest window first.
func (s *Store) Shed() {
	head, now := s.head(), s.now()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shed(head, now)
}

// The rest needs s.mu.

// hasRoom reports whether a report fits the budget. The oldest window's always does, since all
// that a collector sends oldest first waits for it.
func (s *Store) hasRoom(head *state.Head, key Key, w *window, committee int, collector uint32, bytes int) bool {
	if w.pulled || key.Window == head.Final+1 {
		return true
	}
	return s.backlog+bytes <= backlogBytes && s.account(collector).backlog+bytes <= quota(head, w.activeEpoch, committee)
}

// shed counts the backlog afresh.
func (s *Store) shed(head *state.Head, now time.Time) {
	crowded := s.backlog > backlogBytes/2
	if s.backlog > 0 {
		for i := range s.collectors {
			s.collectors[i].counted, s.collectors[i].backlog = s.collectors[i].backlog, 0
		}
		s.backlog = 0
	}
	last := lastOver(head, now)
	for _, held := range s.inOrder() {
		key, w := held.key, held.window
		if overAmong(head, last, key.Window) || w.pulled || !head.Schedule.Overdue(key.Window, now) {
			continue
		}
		if key.Window < head.Decided()-wire.EvidenceWindows { // Its own epoch may be folded, and must not stay unfolded for its sake.
			w.activeEpoch = head.SeatsFor(key.Window)
		}
		for committee := range w.slots {
			if w.slots[committee].findings == nil {
				continue
			}
			slot, half := &w.slots[committee], quota(head, w.activeEpoch, committee)/2
			for seat, findings := range slot.findings {
				collector := w.activeEpoch.Committees[committee].Members[seat]
				switch a := s.account(collector); {
				case findings == nil, slot.spent && w.evidence:
				case slot.spent && (crowded || a.counted > half), !s.hasRoom(head, key, w, committee, collector, size(findings)):
					slot.findings[seat], slot.seats, slot.copies = nil, slot.seats&^(1<<seat), slot.copies&^(1<<seat)
					w.bytes -= size(findings)
				default:
					a.backlog, s.backlog = a.backlog+size(findings), s.backlog+size(findings)
				}
			}
			if slot.seats == 0 {
				slot.findings = nil
			}
		}
	}
}
