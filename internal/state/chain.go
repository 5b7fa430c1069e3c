package state

import (
	"slices"

	"github.com/quorvet/quorvet/internal/wire"
)

var chainCommands = []func() Command{
	func() Command { return new(Decide) },
	func() Command { return new(Settle) },
	func() Command { return new(Abandon) },
	func() Command { return new(Lose) },
}

// Decide commits a window's set. Only the next window is accepted, and only
// once, so a second proposal changes nothing. Readers see it after Settle.
type Decide struct {
	Window   int64  `json:"window"`
	Epoch    uint64 `json:"epoch"`
	Degraded int    `json:"degraded"`
	lists    []byte
}

// NewDecide returns the command for a set. Both lists ascend by line id.
func NewDecide(window int64, epoch uint64, alerts []wire.Alert, blind []uint32, degraded int) *Decide {
	return &Decide{Window: window, Epoch: epoch, Degraded: degraded, lists: plainLines.appendLists(nil, alerts, blind)}
}

// Kind implements Command.
func (*Decide) Kind() Kind { return 1 }

func (d *Decide) bulk() *[]byte { return &d.lists }

func (d *Decide) apply(c *change) ([]byte, error) {
	h := c.head
	switch {
	case h.Current == nil || h.Pending || d.Window != h.Last+1:
		return refuse("window %d is not the next to be decided", d.Window)
	case d.Epoch != h.Current.Number:
		return refuse("window %d is in epoch %d, not %d", d.Window, h.Current.Number, d.Epoch)
	}
	if _, _, err := plainLines.decodeLists(d.lists, h.Current.Inventory.Len()); err != nil {
		return refuse("window %d: %v", d.Window, err)
	}
	pending, err := Encode(d)
	if err != nil {
		return nil, err
	}
	c.tx.Set(keyPending, pending)
	h.Pending = true
	return nil, c.save(keyChain, h.Chain)
}

// Settle labels the pending window and makes its record readable. A proposal
// can commit long after it was made, so only a leader that has seen the set
// committed can say whether that was in time. Its result is the label.
type Settle struct {
	Window int64 `json:"window"`
	// NowMS is the cluster's time at a moment when the set was known to be
	// committed, or to be too late.
	NowMS int64 `json:"now_ms"`
}

// Kind implements Command.
func (*Settle) Kind() Kind { return 2 }

// Label returns the label that s gives.
func (s *Settle) Label(schedule wire.Schedule) wire.Label {
	return labelAt(schedule, s.Window, s.NowMS)
}

func labelAt(schedule wire.Schedule, window, nowMS int64) wire.Label {
	if latencyMS(schedule, window, nowMS) <= wire.Deadline.Milliseconds() {
		return wire.Published
	}
	return wire.Deferred
}

func latencyMS(schedule wire.Schedule, window, nowMS int64) int64 {
	return max(0, nowMS-schedule.Close(window).UnixMilli())
}

func (s *Settle) apply(c *change) ([]byte, error) {
	h := c.head
	if !h.Pending || s.Window != h.Last+1 {
		return refuse("window %d does not wait for its label", s.Window)
	}
	pending, err := c.tx.Get(keyPending)
	if err != nil {
		return nil, err
	}
	command, err := Decode(pending)
	if err != nil {
		return nil, err
	}
	decided := command.(*Decide)
	record := h.nextRecord(s.NowMS)
	if record.Alerts, record.Blind, err = plainLines.decodeLists(decided.lists, h.Current.Inventory.Len()); err != nil {
		return nil, err
	}
	record.AlertLines, record.BlindLines, record.DegradedLines = len(record.Alerts), len(record.Blind), decided.Degraded
	if record.BlindLines == h.Current.Inventory.Count() {
		record.AllBlind, record.Blind = true, nil
	}
	record.Status = s.Label(h.Schedule)
	return []byte{byte(record.Status)}, c.extend(record)
}

// Abandon defers the windows up to Through, whose reports are beyond the
// horizon, with every line blind. It lets a cluster catch up after a long outage.
type Abandon struct {
	Through int64 `json:"through"`
	NowMS   int64 `json:"now_ms"`
}

// MaxAbandoned is the most windows that one Abandon may cover.
const MaxAbandoned = 8192

// Kind implements Command.
func (*Abandon) Kind() Kind { return 3 }

func (a *Abandon) apply(c *change) ([]byte, error) {
	h := c.head
	switch {
	case h.Current == nil || h.Pending || a.Through <= h.Last || a.Through > h.Last+MaxAbandoned:
		return refuse("the windows up to %d are not the next to be decided", a.Through)
	case labelAt(h.Schedule, a.Through, a.NowMS) == wire.Published:
		return refuse("window %d can still be published", a.Through)
	}
	for h.Last < a.Through {
		record := h.nextRecord(a.NowMS)
		lines := h.Current.Inventory.Count()
		record.AllBlind, record.BlindLines, record.DegradedLines = true, lines, lines
		if err := c.extend(record); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// Lose marks the undecided windows up to Through as lost. Resume applies
// it, since the cluster that was backed up may have decided them.
type Lose struct {
	Through int64 `json:"through"`
}

// Kind implements Command.
func (*Lose) Kind() Kind { return 4 }

func (l *Lose) apply(c *change) ([]byte, error) {
	h := c.head
	if h.Current == nil || l.Through <= h.Last {
		return refuse("no window up to %d is undecided", l.Through)
	}
	h.Lost = append(slices.Clone(h.Lost), Span{From: h.Last + 1, Through: l.Through})
	if err := c.advance(l.Through); err != nil {
		return nil, err
	}
	return c.saveSetup()
}

// nextRecord starts the next window's record, as deferred and empty.
func (h *Head) nextRecord(nowMS int64) *wire.Record {
	window := h.Last + 1
	return &wire.Record{Summary: wire.Summary{
		Window: window, Epoch: h.Current.Number, Status: wire.Deferred, Previous: h.Digest,
		LatencyMS: latencyMS(h.Schedule, window, nowMS),
	}}
}

// extend seals a record and adds it to the chain.
func (c *change) extend(record *wire.Record) error {
	h := c.head
	record.Digest = record.Sum(h.Cluster, h.Current.Inventory.Name)
	c.appendRecord(record)
	h.Latest, h.Digest = record.Window, record.Digest
	if h.Retention > 0 {
		h.Oldest = max(h.Oldest, record.Window-h.Retention+1)
	}
	if h.Oldest-h.Trimmed >= trimStep {
		h.Trimmed = h.Oldest
		if err := trimRecords(c.tx, h.Oldest); err != nil {
			return err
		}
	}
	return c.advance(record.Window)
}

// advance moves past a window, and into the next epoch if that starts there.
func (c *change) advance(last int64) error {
	h := c.head
	if h.Pending {
		c.tx.Delete(keyPending)
	}
	h.Last, h.Pending = last, false
	if h.TermFor(last+1) != h.Current {
		h.Current, h.Next, h.Tenures = h.Next, nil, [2]Tenure{h.Tenures[1]}
		h.Revision++
		if _, err := c.saveSetup(); err != nil {
			return err
		}
	}
	return c.save(keyChain, h.Chain)
}
