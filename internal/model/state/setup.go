package state

import (
	"maps"
	"slices"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/wire"
)

var setupCommands = []func() Command{
	func() Command { return new(Bootstrap) },
	func() Command { return new(Stage) },
	func() Command { return new(Activate) },
	func() Command { return new(SetAggregators) },
	func() Command { return new(Quarantine) },
	func() Command { return new(Release) },
	func() Command { return new(Revoke) },
	func() Command { return new(Retain) },
	func() Command { return new(Expire) },
	func() Command { return new(Forgo) },
	func() Command { return new(Accept) },
	func() Command { return new(Evacuate) },
	func() Command { return new(BeginMemberChange) },
}

// Bootstrap is a cluster's first command.
type Bootstrap struct {
	Cluster  string        `json:"cluster"`
	Schedule wire.Schedule `json:"schedule"`
}

// Kind implements Command.
func (*Bootstrap) Kind() Kind { return 16 }

func (f *Bootstrap) apply(c *change) ([]byte, error) {
	if c.head.Cluster != "" {
		return refuse("the cluster is already founded")
	}
	c.head.Cluster, c.head.Schedule = f.Cluster, f.Schedule
	return c.saveSetup()
}

// Stage announces a whole epoch: a cluster's first, or any of 0.4.0 and earlier.
// It replaces a staged epoch that is not yet activated.
type Stage struct {
	// Epoch is a placement.Epoch, marshalled. Its number must exceed the
	// current and the staged epoch's.
	Epoch []byte `json:"-"`
	// After is the current epoch that it was derived from, or 0 for the first.
	After uint64 `json:"after"`
}

// Kind implements Command.
func (*Stage) Kind() Kind { return 17 }

func (s *Stage) bulk() *[]byte { return &s.Epoch }

func (s *Stage) apply(c *change) ([]byte, error) {
	h := c.head
	now, staged := h.Tenures[0], h.Tenures[1]
	switch {
	case staged.First != 0:
		return refuse("epoch %d starts at window %d: wait for it", staged.Epoch, staged.First)
	case s.After != now.Epoch || len(h.coming) > 0:
		return refuse("the change was made for epoch %d, and the cluster is in epoch %d", s.After, now.Epoch)
	}
	active, err := openEpoch(s.Epoch)
	switch {
	case err != nil:
		return refuse("%v", err)
	case active.Number <= max(now.Epoch, staged.Epoch):
		return refuse("epoch %d does not follow epoch %d", active.Number, max(now.Epoch, staged.Epoch))
	case h.Current != nil && !keepsIDs(h.Current.Epoch, active.Epoch):
		return refuse("epoch %d reuses or drops a line's or a collector's id", active.Number)
	}
	if listed := active.Inventory.TakeListed(); listed != nil {
		if err := c.adoptFacts(listed); err != nil {
			return nil, err
		}
	}
	c.tx.Append(streamEpochs, active.Number, s.Epoch)
	h.Next, h.Tenures[1] = active, Tenure{Epoch: active.Number}
	h.reviseAll()
	return c.saveSetup()
}

func openEpoch(encoded []byte) (*ActiveEpoch, error) {
	epoch, err := placement.UnmarshalEpoch(encoded)
	if err != nil {
		return nil, err
	}
	return activeEpoch(epoch, 0)
}

// keepsIDs reports whether every id of one epoch has the same name in the next.
func keepsIDs(old, next *placement.Epoch) bool {
	if next.Inventory.Len() < old.Inventory.Len() || len(next.Collectors) < len(old.Collectors) {
		return false
	}
	for id := range uint32(old.Inventory.Len()) {
		if old.Inventory.Name(id) != next.Inventory.Name(id) {
			return false
		}
	}
	return slices.EqualFunc(old.Collectors, next.Collectors[:len(old.Collectors)],
		func(a, b placement.Collector) bool { return a.Name == b.Name })
}

// Activate fixes the staged epoch's first window. Choose one that closes at
// least three windows and ten seconds later, so that every collector hears of it in time.
type Activate struct {
	// Epoch is the number under which it was staged.
	Epoch uint64 `json:"epoch"`
	First int64  `json:"first"`
}

// Kind implements Command.
func (*Activate) Kind() Kind { return 18 }

func (a *Activate) apply(c *change) ([]byte, error) {
	h := c.head
	switch {
	case h.Next == nil || h.Next.Move() != a.Epoch || h.Next.First != 0:
		return refuse("epoch %d is not the one that waits to be activated", a.Epoch)
	case a.First <= h.Last+1:
		return refuse("window %d is too soon for a new epoch", a.First)
	}
	first := a.First
	if h.Current != nil { // It has the lines of every coming edit.
		first = max(first, h.Newest().First)
	}
	h.Next = &ActiveEpoch{Epoch: h.Next.Epoch, First: first, Merger: h.Next.Merger}
	h.Tenures[1].First = first
	h.reviseAll()
	if h.Current == nil {
		h.First, h.Oldest, h.Trimmed = a.First, a.First, a.First
		if err := c.advance(a.First - 1); err != nil {
			return nil, err
		}
	}
	return c.saveSetup()
}

// SetAggregators mirrors the log's membership, from which committees get their owners. It leaves the mergers alone.
type SetAggregators struct {
	Aggregators []Aggregator `json:"aggregators"`
}

// Kind implements Command.
func (*SetAggregators) Kind() Kind { return 19 }

func (s *SetAggregators) apply(c *change) ([]byte, error) {
	return c.setAggregators(s.Aggregators, c.head.Mergers())
}

// Quarantine makes collectors' reports count as missing.
type Quarantine struct {
	Collectors []uint32 `json:"collectors"`
	Mark
}

// Kind implements Command.
func (*Quarantine) Kind() Kind { return 20 }

func (q *Quarantine) check(h *Head) (err error) {
	if at := slices.IndexFunc(q.Collectors, func(id uint32) bool { return h.Current == nil || int(id) >= len(h.Current.Collectors) }); at >= 0 {
		_, err = refuse("there is no collector with id %d", q.Collectors[at])
	}
	return err
}

func (q *Quarantine) apply(c *change) ([]byte, error) {
	if err := q.check(c.head); err != nil {
		return nil, err
	}
	marks := map[uint32]Mark{}
	for _, id := range q.Collectors {
		marks[id] = q.Mark
	}
	if err := c.keepPastQuarantine(); err != nil {
		return nil, err
	}
	maps.Copy(marks, c.head.Quarantined) // An earlier mark stands.
	c.head.Quarantined = marks
	return c.saveSetup()
}

// Evacuate, which 0.4.0 and earlier proposed, stages the move of some committees' lines and quarantines their members, or does neither.
type Evacuate struct {
	Stage      StageWithFaults `json:"stage"`
	Quarantine Quarantine      `json:"quarantine"`
}

// Kind implements Command.
func (*Evacuate) Kind() Kind { return 770 }

func (e *Evacuate) bulk() *[]byte { return e.Stage.bulk() }

func (e *Evacuate) apply(c *change) ([]byte, error) {
	if err := e.Quarantine.check(c.head); err != nil {
		return nil, err
	}
	if _, err := e.Stage.apply(c); err != nil {
		return nil, err
	}
	return e.Quarantine.apply(c)
}

// Release ends a Quarantine.
type Release struct {
	Collectors []uint32 `json:"collectors"`
	Mark
}

// Kind implements Command.
func (*Release) Kind() Kind { return 21 }

func (r *Release) apply(c *change) ([]byte, error) {
	if err := c.keepPastQuarantine(); err != nil {
		return nil, err
	}
	c.head.Quarantined = maps.Clone(c.head.Quarantined)
	for _, id := range r.Collectors {
		delete(c.head.Quarantined, id)
	}
	return c.saveSetup()
}

// Revoke refuses, for good, every certificate and token of one name.
type Revoke struct {
	Role principal.Role `json:"role"`
	Name string         `json:"name"`
	Mark
}

// Kind implements Command.
func (*Revoke) Kind() Kind { return 22 }

func (r *Revoke) apply(c *change) ([]byte, error) {
	marks := map[string]Mark{RevocationKey(principal.Identity{Role: r.Role, Name: r.Name}): r.Mark}
	maps.Copy(marks, c.head.Revoked)
	c.head.Revoked = marks
	return c.saveSetup()
}

// Retain sets how many windows are kept. 0 keeps all that have not yet expired.
type Retain struct {
	Windows int64 `json:"windows"`
	Mark
}

// Kind implements Command.
func (*Retain) Kind() Kind { return 23 }

func (r *Retain) apply(c *change) ([]byte, error) {
	if r.Windows < 0 {
		return refuse("a retention cannot be negative")
	}
	c.head.Retention = r.Windows
	return c.saveSetup()
}
