package state

import (
	"errors"
	"fmt"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/pooled"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Decide commits a window's set, with its blind and undecided lines. Only the
// next window is accepted, and only once, so a second proposal changes nothing.
// Readers have the set at once, and the labelled record after AppendRecord.
type Decide struct {
	Window   int64  `json:"window"`
	Epoch    uint64 `json:"epoch"`
	Degraded int    `json:"degraded"`
	// AnnexSize is how many bytes at the end of lists are the annex.
	AnnexSize int `json:"annex_size,omitempty"`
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

// With adds the window's annex, and returns d.
func (d *Decide) With(annex wire.Annex) *Decide {
	before := len(d.lists)
	d.lists = annex.Append(d.lists)
	d.AnnexSize = len(d.lists) - before
	return d
}

// Kind implements Command.
func (*Decide) Kind() Kind { return 512 }

func (d *Decide) bulk() *[]byte { return &d.lists }

// decision is a Decide, decoded.
type decision struct {
	wire.Set
	alerts           wire.AlertList
	blind, undecided lineset.Set
	packedUndecided  []byte
	annex            wire.Annex
}

func (d *Decide) decode(limit int) (got decision, err error) {
	if d.AnnexSize < 0 || d.AnnexSize > len(d.lists) {
		return got, errors.New("its annex is cut short")
	}
	lists := d.lists[:len(d.lists)-d.AnnexSize]
	if got.annex, err = wire.DecodeAnnex(d.lists[len(lists):], limit); err != nil {
		return got, err
	}
	var rest []byte
	if got.alerts, rest, err = wire.CutAlertList(lists, limit); err != nil {
		return got, err
	}
	if got.blind, got.packedUndecided, err = lineset.DecodePackedSet(rest, limit); err != nil {
		return got, err
	}
	got.undecided, _, err = lineset.DecodePackedSet(got.packedUndecided, limit)
	got.Set = wire.Set{
		Window: d.Window, Epoch: d.Epoch, Packed: got.alerts.Packed, OffLines: len(got.annex.Off), PlaceAlerts: len(got.annex.Places),
		AlertLines: got.alerts.Len(), BlindLines: got.blind.Len(), UndecidedLines: got.undecided.Len(), DegradedLines: d.Degraded,
	}
	return got, err
}

func overlap(a, b lineset.Set) bool { return a.Without(b).Len() < a.Len() }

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
	if err == nil && (len(got.undecided.Without(got.blind)) > 0 || overlap(got.undecided, got.alerts.Lines)) {
		err = errors.New("an undecided line alerts, or is not blind")
	}
	if off := lineset.SetOf(got.annex.Off...); err == nil && (overlap(off, got.blind) || overlap(off, got.alerts.Lines)) {
		err = errors.New("an off line alerts, or is blind")
	}
	if err == nil && !pooled.Known(h.Current.Inventory, got.annex.Places) {
		err = errors.New("a place that alerts is not in the inventory")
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
	if h.AnnexFrom == 0 && d.AnnexSize > 0 {
		h.AnnexFrom = d.Window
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
	return c.saveChain()
}

// hiddenDecide is the retired kind of Decide. It has plain lists and no undecided lines, and its set is not served before its label.
type hiddenDecide struct{ Decide }

// Kind implements Command.
func (*hiddenDecide) Kind() Kind { return 1 }

func (d *hiddenDecide) current(limit int) (*Decide, error) {
	lists, err := plainRecord.splitLists(d.lists, limit)
	return NewDecide(d.Window, d.Epoch, lists.alerts.Slice(), lists.blind, nil, d.Degraded), err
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
