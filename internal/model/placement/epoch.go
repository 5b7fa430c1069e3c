package placement

import (
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/paged"
)

// Collector is one enrolled collector. Its id is its index in an epoch's
// list, and neither the id nor the name is ever given to another.
type Collector struct {
	Name string `json:"name"`
	Host string `json:"host,omitempty"` // empty: a machine of its own
	Vantage
	Retired bool `json:"retired,omitempty"`

	// Leaving says that it retires as soon as its seat can be handed over.
	Leaving bool `json:"leaving,omitempty"`
	// Succeeds names the leaving collector whose seat it waits for.
	Succeeds string `json:"succeeds,omitempty"`
	// Doubtful says that it may be a liar who gave up a seat in order to draw
	// another. No draw puts two such collectors in one committee.
	Doubtful bool `json:"doubtful,omitempty"`
}

// machine names what an attacker must take over to control c.
func (c Collector) machine() string {
	if c.Host == "" {
		return "\x00" + c.Name // No host's name has a control character.
	}
	return c.Host
}

// Committee is a set of collectors, all on different hosts, that watch the
// same lines.
type Committee struct {
	// Region is the one whose lines it tests, or empty if regions do not bind.
	Region string `json:"region,omitempty"`
	// Members gives the collector in each seat. The seat of a retired
	// collector is vacant, and only such a one may be listed twice.
	Members []uint32 `json:"members"`
	// Lines gives the line id at each position, ascending. It may be empty.
	Lines []uint32 `json:"-"`
	// Revision is the last edit of its lines since the move, or 0. Edits has the recent ones, oldest first. See revision.go.
	Revision uint64     `json:"revision,omitempty"`
	Edits    []ListEdit `json:"edits,omitempty"`

	// Newcomers masks the seats whose members took them in this epoch.
	Newcomers uint64 `json:"newcomers,omitempty"`
	// Stale masks the seats that a rotation has yet to draw again.
	Stale uint64 `json:"stale,omitempty"`
	// Closed says that it is giving up its lines for good. It keeps its index.
	Closed bool `json:"closed,omitempty"`
	// Evacuated says that it was closed because its word cannot be trusted.
	Evacuated bool `json:"evacuated,omitempty"`
}

// Change says why an epoch was made, and how the work that it began goes on.
type Change struct {
	What string `json:"what,omitempty"`
	By   string `json:"by,omitempty"`
	// After is the latest epoch that was sure to take effect when this move was staged.
	After uint64 `json:"after,omitempty"`
	// Ready is the first window after its warm-up.
	Ready int64 `json:"ready,omitempty"`
	// Learnt is the window by which the lines that a whole file added have had a warm-up. Only those who wait for the change use it.
	Learnt int64 `json:"learnt,omitempty"`
	// WarmUp is how many windows a collector is given to learn new lines.
	WarmUp int64 `json:"warm_up,omitempty"`
	// Batch is how many committees a rotation touches at a time.
	Batch int `json:"batch,omitempty"`
	// PerLine is the size to which committees are being widened, or were in this epoch.
	PerLine int `json:"per_line,omitempty"`
	// Forced says that lines and seats move even while lines are pinned.
	Forced bool `json:"forced,omitempty"`
	// ForceEnds says that this is the forced work's last step. If more must follow, edits have called for them since.
	ForceEnds bool `json:"force_ends,omitempty"`
	// Routine says that it only carries on the work of the epoch before, so that
	// nothing an operator asked for is lost if it is drawn again.
	Routine bool `json:"routine,omitempty"`
	// Unfinished says that more steps must follow this epoch.
	Unfinished bool `json:"unfinished,omitempty"`
}

// Epoch fixes everything that deciding a window depends on. It must not be
// changed once it is in use.
type Epoch struct {
	Number     uint64              `json:"number"`
	Inventory  *topology.Inventory `json:"-"`
	Collectors []Collector         `json:"collectors"`
	Committees []Committee         `json:"committees"`
	Rule       fdr.Params          `json:"rule"`

	// Compromised is the share of liars that the fleet was sized for.
	Compromised float64 `json:"compromised"`
	// Whole says that ports and nodes are kept together. Formats before 4 dealt each line by itself.
	Whole bool `json:"whole,omitempty"`
	// Quotas are what the change that made this epoch works towards.
	Quotas []Quota `json:"quotas,omitempty"`
	// Departed counts the collectors that ever left a seat without a successor.
	Departed int    `json:"departed,omitempty"`
	Change   Change `json:"change,omitzero"`
	Edit     Edit   `json:"edit,omitzero"`

	key Key // draws the next change
	// unfolded is set if it has the inventory of a later epoch. See fold.go.
	unfolded *unfolding

	seatsOnce sync.Once
	seats     []slot // by collector
	ids       map[string]uint32

	linesOnce sync.Once
	homeOf    paged.List[uint32] // see homeIndex

	captureOnce sync.Once
	capture     float64
}

// slot is a seat in a committee.
type slot struct {
	committee, index uint32
	taken            bool
}

func (e *Epoch) indexSeats() {
	e.seats = make([]slot, len(e.Collectors))
	for c, committee := range e.Committees {
		for seat, id := range committee.Members {
			e.seats[id] = slot{uint32(c), uint32(seat), !e.Collectors[id].Retired}
		}
	}
	e.ids = make(map[string]uint32, len(e.Collectors))
	for id, collector := range e.Collectors {
		if !collector.Retired {
			e.ids[collector.Name] = uint32(id)
		}
	}
}

// Seat returns where a collector sits. A spare or retired one has no seat.
func (e *Epoch) Seat(collector uint32) (committee, seat int, ok bool) {
	e.seatsOnce.Do(e.indexSeats)
	if int(collector) >= len(e.seats) {
		return 0, 0, false
	}
	s := e.seats[collector]
	return int(s.committee), int(s.index), s.taken
}

// CollectorID returns the id of an enrolled collector that is not retired.
func (e *Epoch) CollectorID(name string) (uint32, bool) {
	e.seatsOnce.Do(e.indexSeats)
	id, ok := e.ids[name]
	return id, ok
}

// Position returns the committee that watches a line, and the line's place in
// its list. A retired line has none.
func (e *Epoch) Position(line uint32) (committee int, position uint32, ok bool) {
	if e.Inventory == nil {
		return e.search(line)
	}
	if e.unfolded != nil {
		return e.unfoldedPosition(line)
	}
	home := e.homeIndex().At(line)
	if home == 0 {
		return 0, 0, false
	}
	at, _ := slices.BinarySearch(e.Committees[home-1].Lines, line)
	return int(home - 1), uint32(at), true
}

// homeIndex returns each line's committee plus one, or 0 if it is retired.
func (e *Epoch) homeIndex() *paged.List[uint32] {
	e.linesOnce.Do(func() {
		for _, home := range e.homes() {
			e.homeOf.Add(home + 1)
		}
	})
	return &e.homeOf
}

// shareSeats spares e an index of its own. The other epoch has the same collectors and members.
func (e *Epoch) shareSeats(other *Epoch) {
	other.seatsOnce.Do(other.indexSeats)
	e.seatsOnce.Do(func() { e.seats, e.ids = other.seats, other.ids })
}

// Secret derives a secret for some purpose from the epoch's key, which it does not reveal.
func (e *Epoch) Secret(purpose string) [sha256.Size]byte {
	return sha256.Sum256(append([]byte("quorvet secret for "+purpose), e.key[:]...))
}
