package state

import (
	"maps"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// A Reserve is how a line measured when it was last well, by a majority of its committee. A collector that
// meets the line later needs it to see a fault that began unseen. It is stored by the line's name, so it outlasts a retirement.
type Reserve struct {
	wire.Expected
	// Members is a checksum of that committee's members, and Seats masks those whose own levels were like these.
	Members uint32 `json:"members,omitempty"`
	Seats   uint64 `json:"seats,omitempty"`
	// Apart is stored only by KeepReservesApart.
	Apart Apart `json:"apart,omitzero"`
	// Window is the last that was decided when it was stored.
	Window int64 `json:"window"`
}

// Apart has the metrics of a reserve on whose levels the members differ.
type Apart struct {
	Metrics []SeatLevels `json:"metrics"`
	// Complete says that the reserve lacks nothing else.
	Complete bool `json:"complete,omitempty"`
}

// SeatLevels is a baseline with a level for each seat that Seats masks.
type SeatLevels struct {
	wire.Baseline
	Seats  uint64    `json:"seats"`
	Levels []float32 `json:"levels"`
}

// Of returns one seat's baseline, if it has one.
func (s SeatLevels) Of(seat int) (_ wire.Baseline, ok bool) {
	if s.Seats>>seat&1 == 0 || seat >= len(s.Levels) {
		return wire.Baseline{}, false
	}
	s.Usual, s.Now = float64(s.Levels[seat]), float64(s.Levels[seat])
	return s.Baseline, true
}

const (
	prefixReserve = "reserve/"
	// ReserveRenewal is after how long a reserve is stored again although it has not changed.
	ReserveRenewal = 24 * time.Hour
	// reserveLife is for how long it is then of use, if its line is not well again.
	reserveLife = ReserveRenewal + acceptanceLife
)

func reserveKey(name string) []byte { return []byte(prefixReserve + name) }

// KeepReserves stores some lines' reserves. It skips a line that has an active fault.
type KeepReserves struct {
	// Revision is the head's when the collectors were asked. A later one may hold an acceptance or an evacuation.
	Revision uint64             `json:"revision"`
	Lines    map[uint32]Reserve `json:"lines"`
}

// Kind implements Command.
func (*KeepReserves) Kind() Kind { return 880 }

func (k *KeepReserves) apply(c *change) ([]byte, error) {
	h := c.head
	if h.Current == nil || k.Revision != h.Revision {
		return refuse("these baselines are out of date")
	}
	for _, line := range slices.Sorted(maps.Keys(k.Lines)) {
		if !h.Current.Inventory.Active(line) || h.Faults.Has(line) {
			continue
		}
		if err := c.saveReserve(line, k.Lines[line]); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// KeepReservesApart is a KeepReserves whose reserves may have an Apart, and baselines a Since, which earlier levels would not store.
type KeepReservesApart struct{ KeepReserves }

// Kind implements Command.
func (*KeepReservesApart) Kind() Kind { return 1392 }

func (c *change) saveReserve(line uint32, reserve Reserve) error {
	reserve.Window = c.head.Last
	return c.save(reserveKey(c.head.Current.Inventory.Name(line)), reserve)
}

// distrust keeps, of all that an evacuated committee said of some lines, only the metrics that were alerting.
// That can raise no alert, and end none unless one of them improves.
func (c *change) distrust(lines []uint32) error {
	c.dropReserves(lines)
	for _, line := range lines {
		if !c.head.Faults.Has(line) || !c.head.Faults.Kept(line) {
			continue
		}
		var expected wire.Expected
		if err := load(c.tx, numberedKey(prefixExpected, line), &expected); err != nil {
			return err
		}
		var blame Reserve
		for _, b := range expected.Baselines {
			if b.Alerting {
				blame.Blamed = append(blame.Blamed, b)
			}
		}
		if err := c.saveReserve(line, blame); err != nil {
			return err
		}
	}
	return nil
}

// dropReserves is for lines whose present level is accepted.
func (c *change) dropReserves(lines []uint32) {
	for _, line := range lines {
		c.tx.Delete(reserveKey(c.head.Current.Inventory.Name(line)))
	}
}

// Reserve returns a line's reserve, which is empty if it has none.
func (s *Store) Reserve(head *Head, name string) (Reserve, error) {
	return view(s, func(r raftlog.Reader) (found Reserve, _ error) {
		err := load(r, reserveKey(name), &found)
		if err != nil || head.Last-found.Window > int64(reserveLife/head.Schedule.Window) {
			return Reserve{}, err
		}
		return found, nil
	})
}
