package state

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

const (
	// mostPastEpochs bounds the epochs that are decoded to find who watched a line.
	mostPastEpochs = 32
	// keepPastEpochs is how long they are held for the next reader. The first takes as much memory as the inventory.
	keepPastEpochs = 10 * time.Minute
)

// pastEpochs holds those that WatchersSince last needed. The map is never changed.
type pastEpochs = atomic.Pointer[map[uint64]*placement.Epoch]

// WatchersSince returns the members of the committees that have had a line since a window, the latest first. The ids are those that
// its name has had. It leaves out a committee that was evacuated. It is slow once after a move, and quick if there was none.
func (s *Store) WatchersSince(ids []uint32, from int64) (found [][]uint32, _ error) {
	current := s.Head().Current.Epoch
	numbers, err := s.turningPoints(current, ids, from)
	if err != nil {
		return nil, err
	}
	epochs, err := s.readPast(numbers)
	for _, epoch := range slices.Insert(epochs, 0, current) {
		for _, id := range ids {
			if int(id) >= epoch.Inventory.Len() {
				continue
			}
			c, _, watched := epoch.Position(id)
			if !watched || c < len(current.Committees) && current.Committees[c].Evacuated {
				continue
			}
			members := epoch.Committees[c].Members
			if !slices.ContainsFunc(found, func(later []uint32) bool { return slices.Equal(later, members) }) {
				found = append(found, members)
			}
		}
	}
	return found, err
}

// turningPoints returns the epochs since a window after which a line may have changed hands, the latest first.
// Those are the last before each move, and the last before it was retired.
func (s *Store) turningPoints(current *placement.Epoch, ids []uint32, from int64) (numbers []uint64, _ error) {
	epochs := []uint64{current.Number}
	if err := s.Summaries(from, s.Head().Last+1, true, func(summary wire.Summary) bool {
		if summary.Epoch != 0 && summary.Epoch != epochs[len(epochs)-1] {
			epochs = append(epochs, summary.Epoch)
		}
		return true
	}); err != nil {
		return nil, err
	}
	move, later := current.Move(), slices.IndexFunc(ids, current.Inventory.Active)
	for _, number := range epochs[1:] {
		active, moved := later, number < move
		if wasActive, known := current.Inventory.ActiveIn(number); known {
			active = slices.IndexFunc(ids, wasActive)
		}
		if moved {
			heading, err := s.EpochHeading(number)
			if err != nil {
				return nil, err
			}
			move = heading.Move()
		}
		if active >= 0 && (moved || active != later) {
			numbers = append(numbers, number)
		}
		if later = active; len(numbers) == mostPastEpochs {
			break
		}
	}
	return numbers, nil
}

// readPast returns some epochs, given the latest first. It reads the earliest first, since each is the base of the next.
func (s *Store) readPast(numbers []uint64) ([]*placement.Epoch, error) {
	if len(numbers) == 0 {
		return nil, nil
	}
	known := map[uint64]*placement.Epoch{}
	if held := s.pastEpochs.Load(); held != nil {
		for _, number := range numbers {
			known[number] = (*held)[number]
		}
	}
	return view(s, func(r raftlog.Reader) (_ []*placement.Epoch, err error) {
		epochs := make([]*placement.Epoch, len(numbers))
		for i, number := range slices.Backward(numbers) {
			if epochs[i], err = (epochReader{r, known}).read(number); err != nil {
				return nil, err
			}
		}
		if s.pastEpochs.Swap(&known) == nil {
			time.AfterFunc(keepPastEpochs, func() { s.pastEpochs.Store(nil) })
		}
		return epochs, nil
	})
}
