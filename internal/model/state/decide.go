package state

import (
	"errors"
	"fmt"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// Decide commits a window's set, with its blind and undecided lines. Only the
// next window is accepted, and only once, so a second proposal changes nothing.
// Readers have the set at once, and the labelled record after AppendRecord.
type Decide struct {
	Window   int64  `json:"window"`
	Epoch    uint64 `json:"epoch"`
	Degraded int    `json:"degraded"`
	// lists is the alerts, and then packed sets: all blind lines, the undecided
	// lines, and those of them that are blind for no other reason.
	lists []byte
}

// NewDecide returns the command for a set. All lists ascend by line id. Blind lines have too few
// verdicts. Undecided lines do not alert, may be blind too, and are shown to readers as blind either way.
func NewDecide(window int64, epoch uint64, alerts []wire.Alert, blind, undecided []uint32, degraded int) *Decide {
	return NewPackedDecide(window, epoch, wire.AppendAlerts(nil, alerts), blind, undecided, degraded)
}

// NewPackedDecide is NewDecide, for alerts that are encoded. It appends to them.
func NewPackedDecide(window int64, epoch uint64, alerts []byte, blind, undecided []uint32, degraded int) *Decide {
	lists, only := alerts, lineset.Without(undecided, blind)
	for _, lines := range [][]uint32{lineset.Xor(blind, only), undecided, only} {
		lists = lineset.AppendPacked(lists, lines)
	}
	return &Decide{Window: window, Epoch: epoch, Degraded: degraded, lists: lists}
}

// Kind implements Command.
func (*Decide) Kind() Kind { return 512 }

func (d *Decide) bulk() *[]byte { return &d.lists }

// decision is a Decide, decoded.
type decision struct {
	wire.Set
	alerted, blind, undecided []uint32
	strengths                 []byte
	packedUndecided           []byte
}

func (d *Decide) decode(limit int) (got decision, err error) {
	var rest []byte
	if got.alerted, got.strengths, rest, err = wire.CutAlerts(d.lists, limit); err != nil {
		return got, err
	}
	if got.blind, got.packedUndecided, err = lineset.DecodePacked(nil, rest, limit); err != nil {
		return got, err
	}
	got.undecided, _, err = lineset.DecodePacked(nil, got.packedUndecided, limit)
	got.Set = wire.Set{
		Window: d.Window, Epoch: d.Epoch, Packed: d.lists[:len(d.lists)-len(rest)],
		AlertLines: len(got.alerted), BlindLines: len(got.blind), UndecidedLines: len(got.undecided), DegradedLines: d.Degraded,
	}
	return got, err
}

// check returns what d holds, or a Refusal.
func (d *Decide) check(h *Head) (got decision, err error) {
	switch {
	case h.Current == nil || h.Pending || d.Window != h.Last+1:
		err = errors.New("it is not the next to be decided")
	case d.Epoch != h.Current.Number:
		err = fmt.Errorf("it is in epoch %d, not %d", h.Current.Number, d.Epoch)
	default:
		got, err = d.decode(h.Current.Inventory.Len())
	}
	if err == nil && (!lineset.Within(got.undecided, got.blind) || !lineset.Disjoint(got.undecided, got.alerted)) {
		err = errors.New("an undecided line alerts, or is not blind")
	}
	if err != nil {
		_, err = refuse("window %d: %v", d.Window, err)
	}
	return got, err
}

func (d *Decide) apply(c *change) ([]byte, error) {
	h := c.head
	got, err := d.check(h)
	if err != nil {
		return nil, err
	}
	if got.UndecidedLines > 0 {
		c.tx.Append(streamUndecided, uint64(d.Window), got.packedUndecided)
		h.Open = append(slices.Clip(h.Open), d.Window)
	}
	set := got.Set
	h.unlabelled = &set
	return nil, c.awaitLabel(d)
}

func (c *change) awaitLabel(decide Command) error {
	pending, err := Encode(decide)
	if err != nil {
		return err
	}
	c.tx.Set(keyPending, pending)
	c.head.Pending = true
	return c.save(keyChain, c.head.Chain)
}

// hiddenDecide is the retired kind of Decide. It has plain lists and no undecided lines, and its set is not served before its label.
type hiddenDecide struct{ Decide }

// Kind implements Command.
func (*hiddenDecide) Kind() Kind { return 1 }

func (d *hiddenDecide) current(limit int) (*Decide, error) {
	alerts, blind, err := plainLines.decodeLists(d.lists, limit)
	return NewDecide(d.Window, d.Epoch, alerts, blind, nil, d.Degraded), err
}

func (d *hiddenDecide) apply(c *change) ([]byte, error) {
	if c.head.Current == nil {
		return refuse("window %d is not the next to be decided", d.Window)
	}
	decide, err := d.current(c.head.Current.Inventory.Len())
	if err != nil {
		return refuse("window %d: %v", d.Window, err)
	}
	if _, err := decide.check(c.head); err != nil {
		return nil, err
	}
	return nil, c.awaitLabel(d)
}

// readDecision decodes a Decide that was stored, and reports whether readers may have its set.
func readDecision(stored []byte, limit int) (got decision, served bool, err error) {
	command, err := Decode(stored)
	switch d := command.(type) {
	case *Decide:
		got, err = d.decode(limit)
		return got, true, err
	case *hiddenDecide:
		current, err := d.current(limit)
		if err == nil {
			got, err = current.decode(limit)
		}
		return got, false, err
	}
	return got, false, errors.Join(errors.New("a stored set is malformed"), err)
}

// pendingDecision returns the set that awaits its label.
func (h *Head) pendingDecision(r raftlog.Reader) (got decision, served bool, err error) {
	stored, err := r.Get(keyPending)
	if err != nil {
		return got, false, err
	}
	return readDecision(stored, h.Current.Inventory.Len())
}

// Decided returns the last window whose set can be read, or is lost: Last, or the one after it.
func (h *Head) Decided() int64 {
	if h.unlabelled != nil {
		return h.unlabelled.Window
	}
	return h.Last
}

// SetAbsent returns why a window has no set, or nil if it has one. The errors are those of Absent.
func (h *Head) SetAbsent(window int64) error {
	err := h.Absent(window)
	if h.unlabelled != nil && window == h.unlabelled.Window || errors.Is(err, ErrLost) && covers(h.Kept, window) {
		return nil
	}
	return err
}

// Set returns a window's set, or the error of Head.SetAbsent. The caller must not change it.
func (s *Store) Set(window int64) (*wire.Set, error) {
	head := s.Head()
	if err := head.SetAbsent(window); err != nil {
		return nil, err
	}
	if window > head.Last {
		return head.unlabelled, nil
	}
	limit := head.Current.Inventory.Len()
	return view(s, func(r raftlog.Reader) (*wire.Set, error) {
		if covers(head.Kept, window) {
			stored, err := item(r, streamKept, window)
			if err != nil {
				return nil, err
			}
			got, _, err := readDecision(stored, limit)
			set := got.Set
			return &set, err
		}
		stored, err := loadRecord(r, window)
		if err != nil {
			return nil, err
		}
		// Replicas may hold one record in different formats, so it is encoded again.
		alerts, _, err := stored.format.lines().decodeLists(stored.lists, limit)
		if err != nil {
			return nil, err
		}
		undecided, err := countUndecided(r, window)
		return &wire.Set{
			Window: window, Epoch: stored.Epoch, Packed: wire.AppendAlerts(nil, alerts),
			AlertLines: stored.AlertLines, BlindLines: stored.BlindLines, UndecidedLines: undecided, DegradedLines: stored.DegradedLines,
		}, err
	})
}

// Undecided returns the lines that absent reports could have made clear faults
// when a window's set was decided, ascending, or the error of Head.SetAbsent.
func (s *Store) Undecided(window int64) ([]uint32, error) { return s.undecided(window, readUndecided) }

// OnlyUndecided returns the undecided lines that had enough verdicts, and so are blind for no other reason.
func (s *Store) OnlyUndecided(window int64) ([]uint32, error) {
	return s.undecided(window, readOnlyUndecided)
}

func (s *Store) undecided(window int64, read func(raftlog.Reader, int64, int) ([]uint32, error)) ([]uint32, error) {
	head := s.Head()
	if err := head.SetAbsent(window); err != nil {
		return nil, err
	}
	return view(s, func(r raftlog.Reader) ([]uint32, error) {
		lines, err := read(r, window, head.Current.Inventory.Len())
		return lines, errors.Join(err, stillKept(r, window))
	})
}

func readUndecided(r raftlog.Reader, window int64, limit int) ([]uint32, error) {
	packed, err := r.Item(streamUndecided, uint64(window))
	if packed == nil {
		return nil, err
	}
	lines, _, err := lineset.DecodePacked(nil, packed, limit)
	return lines, err
}

func readOnlyUndecided(r raftlog.Reader, window int64, limit int) (lines []uint32, err error) {
	packed, err := r.Item(streamUndecided, uint64(window))
	if packed == nil {
		return nil, err
	}
	if _, _, packed, err = lineset.FindPacked(packed, 0); err == nil {
		lines, _, err = lineset.DecodePacked(nil, packed, limit)
	}
	return lines, err
}

func countUndecided(r raftlog.Reader, window int64) (int, error) {
	packed, err := r.Item(streamUndecided, uint64(window))
	if packed != nil {
		_, size, _, err := lineset.FindPacked(packed, 0)
		return size, err
	}
	return 0, errors.Join(err, stillKept(r, window))
}

// stillKept fails if a window was trimmed since the caller looked at the head. A list that is gone would pass for an empty one.
func stillKept(r raftlog.Reader, window int64) error {
	var chain Chain
	err := load(r, keyChain, &chain)
	if err == nil && window < chain.Oldest {
		return ErrExpired
	}
	return err
}
