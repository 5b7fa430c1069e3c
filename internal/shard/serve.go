package shard

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/internal/evidence"
	"github.com/quorvet/quorvet/internal/peer"
	"github.com/quorvet/quorvet/internal/wire"
)

// The calls that a shard answers.
const (
	CountCall   peer.Method[Count, Census]     = "count"
	MergeCall   peer.Method[Selection, []View] = "merge"
	LendCall    peer.Method[Selection, []Loan] = "lend"
	TestifyCall peer.Method[Question, Answers] = "testify"
)

// Serve answers the other aggregators' calls.
func (s *Shard) Serve(mesh *peer.Mesh) {
	CountCall.Serve(mesh, s.Count)
	MergeCall.Serve(mesh, s.Merge)
	LendCall.Serve(mesh, s.Lend)
	TestifyCall.Serve(mesh, s.Testify)
}

// Count asks which reports a shard holds. If it has taken none since the census
// of the given version, it waits for one, for at most countWait.
type Count struct {
	Key
	Version uint64
	// Brief leaves out Heard, which takes a look at every collector.
	Brief bool
	// Within, unless 0, shortens the wait for news.
	Within time.Duration
}

const countWait = 250 * time.Millisecond

// Census has a mask of seats for each committee.
type Census struct {
	Version uint64
	// Held are the seats whose reports are here, and Heard those of Shard.Heard.
	Held, Heard []uint64
	// Punctual are the seats that reported one of the last few windows within the grace.
	// It never changes, so only the first census of a window has it.
	Punctual []uint64
}

// Count implements CountCall.
func (s *Shard) Count(ctx context.Context, count Count) (Census, error) {
	head := s.head()
	term := head.TermFor(count.Window)
	if term == nil || term.Number != count.Epoch || count.Window <= head.Last {
		return Census{}, fmt.Errorf("window %d of epoch %d is not open here", count.Window, count.Epoch)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	w := s.open(count.Key, term)
	if w.version+1 == count.Version {
		if w.grown == nil {
			w.grown = make(chan struct{})
		}
		grown := w.grown
		s.mu.Unlock()
		select {
		case <-grown:
		case <-ctx.Done():
		case <-time.After(min(countWait, cmp.Or(count.Within, countWait))):
		}
		s.mu.Lock()
	}
	census := Census{Version: w.version + 1, Held: make([]uint64, len(w.slots))}
	if !count.Brief {
		census.Heard = s.heard(term)
	}
	if count.Version == 0 {
		census.Punctual = s.punctual(term, count.Window)
	}
	for c, slot := range w.slots {
		census.Held[c] = slot.seats
	}
	return census, nil
}

// Selection picks some seats of some committees in one window.
type Selection struct {
	Key
	Picks []Pick
}

// Pick is a mask of one committee's seats.
type Pick struct {
	Committee int
	Seats     uint64
}

// View is the merge of the reports of the picked seats, with all others missing.
type View struct {
	Pick
	evidence.View
}

// Loan is the reports of the picked seats, by seat.
type Loan struct {
	Pick
	Findings []wire.Findings
}

// Lend implements LendCall. It returns those of the picked reports that are here.
func (s *Shard) Lend(_ context.Context, selection Selection) ([]Loan, error) {
	_, loans, err := s.pick(selection)
	return loans, err
}

// Adopt holds reports that another shard has lent, in the seats that are empty here.
func (s *Shard) Adopt(key Key, loans []Loan) {
	s.mu.Lock()
	defer s.mu.Unlock()
	w := s.windows[key]
	if w == nil {
		return
	}
	for _, loan := range loans {
		for seat, findings := range loan.Findings {
			if (loan.Seats&^w.slots[loan.Committee].seats)>>seat&1 == 1 {
				s.put(w, loan.Committee, seat, findings)
			}
		}
	}
}

// Merge implements MergeCall. It merges those of the picked reports that are here.
func (s *Shard) Merge(ctx context.Context, selection Selection) ([]View, error) {
	w, loans, err := s.pick(selection)
	if err != nil {
		return nil, err
	}
	views := make([]View, len(loans))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, loan := range loans {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return w.decode(loan, func(lines int, reports []*evidence.Report) {
				views[i] = View{Pick: loan.Pick, View: w.term.Merger.Merge(lines, reports)}
			})
		})
	}
	return views, group.Wait()
}

func (s *Shard) pick(selection Selection) (*window, []Loan, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	w := s.windows[selection.Key]
	if w == nil {
		return nil, nil, fmt.Errorf("no reports of window %d are held here", selection.Window)
	}
	loans := make([]Loan, len(selection.Picks))
	for i, pick := range selection.Picks {
		if pick.Committee < 0 || pick.Committee >= len(w.slots) {
			return nil, nil, fmt.Errorf("epoch %d has no committee %d", selection.Epoch, pick.Committee)
		}
		slot := w.slots[pick.Committee]
		pick.Seats &= slot.seats
		loans[i] = Loan{Pick: pick, Findings: make([]wire.Findings, w.term.Rule.PerLine)}
		for seat, findings := range slot.findings {
			if pick.Seats>>seat&1 == 1 {
				loans[i].Findings[seat] = findings
			}
		}
	}
	return w, loans, nil
}

// decode passes a committee's reports to use, by seat, with nil for a missing
// one. They are valid only during the call.
func (w *window) decode(loan Loan, use func(lines int, reports []*evidence.Report)) error {
	lines := len(w.term.Committees[loan.Committee].Lines)
	reports := make([]*evidence.Report, len(loan.Findings))
	for seat, findings := range loan.Findings {
		if findings == nil {
			continue
		}
		reports[seat] = scratch.Get().(*evidence.Report)
		defer scratch.Put(reports[seat])
		if err := findings.Decode(reports[seat], lines); err != nil {
			return err
		}
	}
	use(lines, reports)
	return nil
}
