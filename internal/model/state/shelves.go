package state

import (
	"bytes"
	"slices"
)

// Every command copies Head.Missed, and every step of the leader goes through it. So of the missed windows that are over a day old,
// only the first few of a kind have entries there. The others lie on shelves, which take the same room however many they are.
// A shelved window is open to readers, and collectors keep its reports, but it takes none until it has an entry again.

// A Shelf is consecutive missed windows that wait for the same committees.
type Shelf struct {
	Span
	// Like is the entry of each of them, but for its Window.
	Like MissedWindow `json:"like"`
}

func (s Shelf) entry(window int64) MissedWindow {
	s.Like.Window = window
	return s.Like
}

// leadsTo reports whether a shelf can take in another that follows it.
func (s Shelf) leadsTo(next Shelf) bool {
	a, b := s.Like, next.Like
	return s.Through+1 == next.From && a.Unranked == b.Unranked && a.Addendum == b.Addendum && bytes.Equal(a.Committees, b.Committees)
}

// shelfOf returns where a window's shelf is, or would be.
func (h *Head) shelfOf(window int64) (at int, shelved bool) {
	at, _ = slices.BinarySearchFunc(h.Shelves, window, func(s Shelf, window int64) int { return int(s.Through - window) })
	return at, at < len(h.Shelves) && h.Shelves[at].From <= window
}

// Shelved reports whether a window is on a shelf.
func (h *Head) Shelved(window int64) bool {
	_, shelved := h.shelfOf(window)
	return shelved
}

func (h *Head) addShelf(added Shelf) {
	at, _ := h.shelfOf(added.From)
	var joined []Shelf
	for _, s := range slices.Concat(h.Shelves[:at], []Shelf{added}, h.Shelves[at:]) {
		if len(joined) == 0 || !joined[len(joined)-1].leadsTo(s) {
			joined = append(joined, s)
			continue
		}
		last := &joined[len(joined)-1]
		last.Through, last.Like.Partial = s.Through, last.Like.Partial || s.Like.Partial
	}
	h.Shelves = joined
}

// Shelve puts some missed windows on shelves. They have addenda, which stay open.
type Shelve struct {
	Windows []int64 `json:"windows"`
}

// Kind implements Command.
func (*Shelve) Kind() Kind { return 2980 }

func (s *Shelve) apply(c *change) ([]byte, error) {
	h := c.head
	for _, window := range s.Windows {
		at, missed := h.searchMissed(window)
		if !missed || !h.Missed[at].Addendum { // It has ended since.
			continue
		}
		like := h.Missed[at]
		like.Window = 0
		h.addShelf(Shelf{Span{window, window}, like})
	}
	h.Missed = slices.DeleteFunc(slices.Clone(h.Missed), func(m MissedWindow) bool { return h.Shelved(m.Window) })
	h.Open = slices.DeleteFunc(slices.Clone(h.Open), h.Shelved)
	return nil, c.saveChain()
}

// Unshelve gives the first windows of a shelf their entries again.
type Unshelve struct{ Span }

// Kind implements Command.
func (*Unshelve) Kind() Kind { return 2981 }

func (u *Unshelve) apply(c *change) ([]byte, error) {
	h := c.head
	at, shelved := h.shelfOf(u.From)
	if !shelved || h.Shelves[at].From != u.From || u.Through < u.From || u.Through > min(h.Shelves[at].Through, u.From+MaxAbandoned) {
		return refuse("the windows from %d to %d do not begin a shelf", u.From, u.Through)
	}
	var windows []int64
	var entries []MissedWindow
	for window := u.From; window <= u.Through; window++ {
		windows, entries = append(windows, window), append(entries, h.Shelves[at].entry(window))
	}
	entryAt, _ := h.searchMissed(u.From)
	openAt, _ := slices.BinarySearch(h.Open, u.From)
	h.Missed, h.Open = slices.Concat(h.Missed[:entryAt], entries, h.Missed[entryAt:]), slices.Concat(h.Open[:openAt], windows, h.Open[openAt:])
	h.Shelves = slices.Clone(h.Shelves)
	h.Shelves[at].From = u.Through + 1
	if h.Shelves[at].From > h.Shelves[at].Through {
		h.Shelves = append([]Shelf(nil), slices.Delete(h.Shelves, at, at+1)...)
	}
	return nil, c.saveChain()
}

// mostOldMoves bounds the moves that windows of over a day keep in memory, since each leaves a whole epoch there.
const mostOldMoves = 16

// OldestAwaited returns the oldest window for which the cluster still waits for reports, when some window is the last to have closed.
// It waits for as long as it keeps windows, unless that takes the epochs of more edits or moves than memory is planned for.
// It always waits for a report's life.
func (h *Head) OldestAwaited(last int64) (oldest int64) {
	life := h.Schedule.ReportLife()
	if h.Retention > 0 {
		oldest = last - h.Retention
	}
	if excess := len(h.Earlier) - int(life); excess > 0 {
		oldest = max(oldest, h.Earlier[excess].First)
	}
	if len(h.earlier) > mostOldMoves && h.earlier[mostOldMoves].First < last-life {
		oldest = max(oldest, h.earlier[1].First)
	}
	return min(oldest, last-life)
}
