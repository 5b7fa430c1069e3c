package state

import (
	"cmp"
	"errors"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// An edit of most lines' facts takes seconds to apply, and windows wait behind any command. So it is built in small
// steps on a shadow of the table, which nobody reads, and one last command swaps that in.
//
// It takes effect as of its BeginEdit. Edits that come after that change the live table at once, and are also kept,
// to be made again on the shadow. So they win, and none is lost. Every step is stored, so any replica can go on after a crash.

var (
	keyLargeEdit = []byte("edit")
	// tableLaterEdits has those that the shadow lacks, by revision.
	tableLaterEdits table = "edit/"
)

const (
	// StepRows is the most edits that one step should have. They take a few tens of milliseconds.
	StepRows = 1 << 16
	// mostReplayed bounds the bytes of later edits that a command makes again. Those are scattered, so each costs a whole page.
	mostReplayed = 128 << 10
	// mostLater bounds the bytes that wait for that. The large edit is given up beyond it.
	mostLater = 16 << 20
	// laterRevisions is how many revisions may pass while it is built.
	laterRevisions = 1 << 16
	// editStall is after how long without a step it is given up.
	editStall = 30 * time.Second
)

// A LargeEdit is one that is being built. It never changes once a Head holds it, but for its settlement, which only commands use.
type LargeEdit struct {
	ID uint64 `json:"id"`
	// Begun is the position just after its BeginEdit.
	Begun Position `json:"begun"`
	// Revision is the edit's own, and Latest that of the last edit after it.
	Revision uint64 `json:"revision"`
	Latest   uint64 `json:"latest"`
	// Steps counts those that are made, and Stepped is the window of the last.
	Steps   int   `json:"steps"`
	Stepped int64 `json:"stepped"`
	// Lines is how many ids there were at its start, with those that it issues, and Settled counts the steps of its settlement, which follow those with edits.
	Lines   int          `json:"lines"`
	Settled int          `json:"settled"`
	Header  facts.Header `json:"header"`
	// Claimed counts the chunks of its Claims that are stored. See large_claims.go.
	Claims  claimChunks `json:"claims,omitzero"`
	Claimed uint32      `json:"claimed,omitempty"`
	// HoldsLines says that it changes the lines too, and retiring has those that it may retire. See large_lines.go.
	HoldsLines bool `json:"holds_lines,omitempty"`
	retiring   lineset.Bitmap

	shadow     *facts.Table
	settlement *facts.Settlement
	// stored has the pages that are in their other slots. The rest are the live table's.
	stored     lineset.Bitmap
	later      []laterEdit
	laterBytes int
}

type laterEdit struct {
	revision uint64
	edits    facts.Edits
}

// building returns a copy of the large edit with some id, for a step to change.
func (h *Head) building(id uint64) (e LargeEdit, ours bool) {
	if h.LargeEdit == nil || h.LargeEdit.ID != id {
		return e, false
	}
	e = *h.LargeEdit
	e.Stepped = h.Last
	return e, true
}

// Shadow returns the table so far.
func (e *LargeEdit) Shadow() *facts.Table { return e.shadow }

func (e *LargeEdit) isSettled() bool { return e.Settled == facts.SettlementSteps(e.Lines) }

// Ready reports whether it is settled, and so few later edits wait that a SwapEdit can make them. Steps with no edits make it so.
func (e *LargeEdit) Ready() bool { return e.isSettled() && e.laterBytes <= mostReplayed }

// BeginEdit starts a large edit. Like a change of the whole list of lines, it overtakes every request that has not seen it.
type BeginEdit struct {
	ID uint64 `json:"id"`
	// Latest is the number of the epoch in which all its lines are active.
	Latest uint64 `json:"latest"`
	// Retiring is empty unless it holds the lines, and then needs no Latest. It is the packed set of those that it retires.
	Retiring []byte `json:"-"`
}

// Kind implements Command.
func (*BeginEdit) Kind() Kind { return 2901 }

func (b *BeginEdit) bulk() *[]byte { return &b.Retiring }

func (b *BeginEdit) apply(c *change) ([]byte, error) {
	h := c.head
	switch {
	case h.Current == nil || len(b.Retiring) == 0 && b.Latest != h.Newest().Number:
		return nil, ErrReplan
	case h.LargeEdit != nil:
		return nil, ErrOvertaken
	}
	e := LargeEdit{ID: b.ID, Stepped: h.Last, Lines: h.Newest().Inventory.Len()}
	if len(b.Retiring) > 0 {
		if err := e.hold(b.Retiring); err != nil {
			return refuse("the lines to retire: %v", err)
		}
		c.tx.Set(keyRetiring, b.Retiring)
	}
	var o order
	err := load(c.tx, keyOrder, &o)
	if !h.Facts.Header().SharingMarked && err == nil { // Or that could happen to the live table alone.
		_, err = new(MarkSharing).apply(c)
	}
	if c.guarded {
		o.Count++
	}
	revision := h.NextRevision()
	e.Begun, e.Revision, e.Latest = Position{Command: o.Count, Window: h.Last}, revision, revision
	e.shadow = h.Facts.Shadow(revision + laterRevisions)
	return nil, errors.Join(err, c.saveLargeEdit(e))
}

// StepEdit makes some of a large edit on its shadow. A repeat does nothing.
type StepEdit struct {
	ID   uint64 `json:"id"`
	Step int    `json:"step"`
	// Edits ascend by line. Steps that have none come last.
	Edits []byte `json:"-"`
}

// Kind implements Command.
func (*StepEdit) Kind() Kind { return 2902 }

func (s *StepEdit) bulk() *[]byte { return &s.Edits }

func (s *StepEdit) apply(c *change) (_ []byte, err error) {
	e, ours := c.head.building(s.ID)
	if !ours || s.Step > e.Steps {
		return nil, ErrOvertaken
	} else if s.Step < e.Steps {
		return nil, nil
	}
	e.Steps++
	switch {
	case len(s.Edits) > 0:
		err = c.editShadow(&e, facts.EditsIn(s.Edits))
	case !e.isSettled():
		if e.Settled == 0 {
			e.settlement = facts.NewSettlement(e.shadow, e.Lines, 0)
		}
		c.storeShadow(&e, e.settlement.Step(e.shadow, e.Settled))
		e.Settled++
	default:
		err = c.replayLater(&e)
	}
	if err != nil {
		return nil, c.giveUpEdit(err)
	}
	return nil, c.saveLargeEdit(e)
}

// SwapEdit makes the shadow the live table. Guard it with the edit's Begun, so that a change of the whole list since then refuses it.
type SwapEdit struct {
	ID    uint64 `json:"id"`
	Steps int    `json:"steps"`
	// Seen is the Command of the position that a put was sent with. The guard keeps it with the put's claims, as it does
	// for a small edit, so that a repeat of an older edit leaves those lines alone. Command level 10 had the claims in Lines.
	Seen  uint64 `json:"seen,omitempty"`
	Lines []byte `json:"-"`
}

// Kind implements Command.
func (*SwapEdit) Kind() Kind { return 2903 }

func (s *SwapEdit) bulk() *[]byte { return &s.Lines }

func (s *SwapEdit) apply(c *change) ([]byte, error) {
	if c.head.HoldsLines() {
		return nil, ErrOvertaken
	}
	return nil, s.swap(c)
}

func (s *SwapEdit) swap(c *change) error {
	h := c.head
	e, ours := h.building(s.ID)
	switch {
	case !ours || e.Steps != s.Steps || e.Claimed != e.Claims.Count || h.NextRevision() > e.Header.Revision:
		return ErrOvertaken
	case !e.Ready():
		return ErrReplan
	}
	if err := c.replayLater(&e); err != nil {
		return c.giveUpEdit(err)
	}
	if c.swapped = s; e.Claimed > 0 {
		s.Lines = e.Claims.encode()
	}
	c.storeShadow(&e, e.shadow.Succeed(h.Facts, e.Revision))
	pages := e.stored.IDs()
	slots := slices.Concat(h.secondSlots, make(lineset.Bitmap, max(0, len(e.stored)-len(h.secondSlots))))
	for i, swapped := range e.stored {
		slots[i] ^= swapped
	}
	for _, page := range pages {
		c.tx.Delete(h.livePageKey(page))
	}
	c.forgetLargeEdit()
	h.Facts, *c.owners, h.secondSlots = e.shadow, builtIndex(e.settlement.Index()), slots
	var committees []int
	for active := range h.Epochs {
		for len(committees) < len(active.Committees) {
			committees = append(committees, len(committees))
		}
	}
	header := h.Facts.Header()
	return errors.Join(c.revise(committees, Revisions{Facts: header.Revision}), c.save(keyFacts, header), c.save(keyFactSlots, slots))
}

// DropEdit gives up a large edit, if it is still being built.
type DropEdit struct {
	ID uint64 `json:"id"`
}

// Kind implements Command.
func (*DropEdit) Kind() Kind { return 2904 }

func (d *DropEdit) apply(c *change) ([]byte, error) {
	if e := c.head.LargeEdit; e != nil && e.ID == d.ID {
		c.dropLargeEdit()
	}
	return nil, nil
}

func (c *change) saveLargeEdit(e LargeEdit) error {
	e.Header = e.shadow.Header()
	c.head.LargeEdit = &e
	return c.save(keyLargeEdit, e)
}

func (c *change) editShadow(e *LargeEdit, edits facts.Edits) error {
	if e.Settled > 0 {
		return errors.New("a step of the edit came after its last")
	}
	if err := edits.Check(); err != nil {
		return err
	}
	amended, err := e.shadow.Unsettled(e.Revision, edits)
	if err == nil {
		c.storeShadow(e, amended)
	}
	return err
}

func (c *change) storeShadow(e *LargeEdit, amended facts.Amendment) {
	e.shadow, e.stored = amended.Table, withPages(e.stored, amended.Pages)
	for _, page := range amended.Pages {
		c.tx.Set(c.head.shadowPageKey(page), []byte(e.shadow.Page(page)))
	}
}

// replayLater makes the oldest of the later edits again. If one fails, the head gets what is left to drop.
func (c *change) replayLater(e *LargeEdit) error {
	for done := 0; len(e.later) > 0 && done <= mostReplayed; e.later = e.later[1:] {
		next := e.later[0]
		amended, err := e.shadow.AmendShadow(e.settlement.Index(), next.revision, next.edits)
		if err != nil {
			c.head.LargeEdit = e
			return err
		}
		c.storeShadow(e, amended)
		c.tx.Delete(tableLaterEdits.key(next.revision))
		done, e.laterBytes = done+len(next.edits), e.laterBytes-len(next.edits)
	}
	return nil
}

// keepForLargeEdit follows an amendment of the live table, which has yet to be stored. It keeps even edits that changed nothing there.
func (c *change) keepForLargeEdit(revision uint64, edits iter.Seq[facts.Edit]) error {
	if c.head.LargeEdit == nil {
		return nil
	}
	e, encoded := *c.head.LargeEdit, []byte(nil)
	for edit := range edits {
		if encoded = facts.AppendEdit(encoded, edit); e.laterBytes+len(encoded) > mostLater {
			c.dropLargeEdit()
			return nil
		}
	}
	c.tx.Set(tableLaterEdits.key(revision), encoded)
	e.later, e.laterBytes, e.Latest = append(e.later, laterEdit{revision, facts.EditsIn(encoded)}), e.laterBytes+len(encoded), revision
	return c.saveLargeEdit(e)
}

// sparePages gives the shadow its own copies of some live pages, before those change.
func (c *change) sparePages(pages []uint32) {
	if c.head.LargeEdit != nil {
		e := *c.head.LargeEdit
		c.storeShadow(&e, facts.Amendment{Table: e.shadow, Pages: slices.DeleteFunc(slices.Clone(pages), e.stored.Has)})
		c.head.LargeEdit = &e
	}
}

// giveUpEdit drops an edit whose shadow cannot be amended, and returns the refusal.
func (c *change) giveUpEdit(why error) error {
	c.dropLargeEdit()
	return Refusal(why.Error())
}

func (c *change) dropLargeEdit() {
	h := c.head
	if h.LargeEdit == nil {
		return
	}
	for _, page := range h.LargeEdit.stored.IDs() {
		c.tx.Delete(h.shadowPageKey(page))
	}
	for _, later := range h.LargeEdit.later {
		c.tx.Delete(tableLaterEdits.key(later.revision))
	}
	c.forgetLargeEdit()
}

func (c *change) forgetLargeEdit() {
	if c.head.HoldsLines() {
		c.tx.Delete(keyRetiring)
	}
	c.tx.Delete(keyLargeEdit)
	c.head.LargeEdit = nil
}

// dropStalledEdit ends one whose sender has gone.
func (c *change) dropStalledEdit() {
	h := c.head
	stalled := h.Last - max(2, int64(editStall/h.Schedule.Window))
	if e := h.LargeEdit; e != nil && e.Stepped < stalled {
		c.dropLargeEdit()
	}
	if r := h.rehearsal; r != nil && r.stepped < stalled {
		h.rehearsal = nil
	}
}

// reservedRevision is the greatest that a large edit, or one that it keeps, has taken.
func (h *Head) reservedRevision() uint64 {
	if h.LargeEdit == nil {
		return 0
	}
	return h.LargeEdit.Latest
}

// loadLargeEdit follows the loading of the live table.
func (h *Head) loadLargeEdit(r raftlog.Reader) error {
	if err := load(r, keyLargeEdit, &h.LargeEdit); err != nil || h.LargeEdit == nil {
		return err
	}
	e := h.LargeEdit
	if e.HoldsLines {
		retiring, err := r.Get(keyRetiring)
		if err = cmp.Or(err, e.hold(retiring)); err != nil {
			return err
		}
	}
	loader := facts.NewLoader(e.Header)
	for number, page := range h.Facts.Pages() {
		loader.Add(number, page)
	}
	var stored []uint32
	pagesErr := h.scanPages(r, false, func(number uint32, page string) {
		loader.Add(number, page)
		stored = append(stored, number)
	})
	slices.Sort(stored)
	e.shadow, e.stored = loader.Table(), withPages(nil, stored)
	if e.isSettled() { // Later edits may have added lines since.
		e.settlement = facts.NewSettlement(e.shadow, max(e.Lines, h.Newest().Inventory.Len()), math.MaxInt)
	} else {
		e.settlement = facts.NewSettlement(e.shadow, e.Lines, e.Settled)
	}
	return errors.Join(pagesErr, tableLaterEdits.scan(r, 0, math.MaxUint64, false, func(revision uint64, edits []byte) (bool, error) {
		e.later, e.laterBytes = append(e.later, laterEdit{revision, facts.Edits(edits)}), e.laterBytes+len(edits)
		return true, nil
	}))
}
