package state

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/topology"
)

var epochCommands = []func() Command{
	func() Command { return new(ChangeEpoch) },
	func() Command { return new(Checkpoint) },
	func() Command { return new(Piece) },
	func() Command { return new(Assemble) },
	func() Command { return new(Rehearse) },
	func() Command { return new(DropUpload) },
}

// ErrReplan refuses a change that was planned on epochs, or for a window, that the log has since left behind.
const ErrReplan = Refusal("the cluster changed while this change was planned")

// A Plan is what one ChangeEpoch does. Any part may be left out.
type Plan struct {
	// Edited is the head's latest epoch with other lines.
	Edited *placement.Epoch
	// Staged is a new move, or the staged one with the lines of Edited.
	Staged *placement.Epoch
	// Facts is what facts.EncodeEdits returned.
	Facts []byte
	// Evacuated are the members of the committees that Staged evacuates.
	Evacuated Quarantine
	// Swap ends the large edit that has built the facts for Edited.
	Swap *SwapEdit
}

// StartAt sets the first window of the plan's edit, if it has one.
func (p Plan) StartAt(window int64) {
	for _, epoch := range [...]*placement.Epoch{p.Edited, p.Staged} {
		if epoch != nil && epoch.IsEdit() {
			epoch.Edit.First = window
		}
	}
}

// Lines returns how many change their committees or places, in a plan that was made on a head.
func (p Plan) Lines(h *Head) (count int) {
	base := h.Newest().Epoch
	if p.Edited != nil {
		count, base = p.Edited.LinesUnlike(base), p.Edited
	}
	if p.Staged == nil {
		return count
	}
	if p.Staged.IsEdit() {
		base = h.Next.Epoch
	}
	return count + p.Staged.LinesUnlike(base)
}

// ChangeEpoch edits the lines and their facts, and stages a move, or does none of it. It carries only differences.
type ChangeEpoch struct {
	// Latest and Staged are the numbers of the epochs that it was planned on.
	Latest uint64 `json:"latest"`
	Staged uint64 `json:"staged,omitempty"`
	// Returning has the new id and the old of each line that was retired and is added again.
	Returning [][2]uint32 `json:"returning,omitempty"`
	Evacuated Quarantine  `json:"evacuated,omitzero"`
	// Swap has the formers of its lines in the parts, in place of Returning, and IssueLines has copied their anchors.
	Swap *SwapEdit `json:"swap,omitempty"`
	// Upload has the parts, of some Size, if they are not in the command. See rehearsal.go.
	Upload uint64 `json:"upload,omitempty"`
	Size   int    `json:"size,omitempty"`
	// parts has the differences of the edited and the staged epoch, which end where Ends says, so many bytes of Formers, and then the facts.
	Ends    [2]int `json:"ends"`
	Formers int    `json:"formers,omitempty"`
	parts   []byte
}

// NewChangeEpoch returns the command for a plan that was made on a head.
func NewChangeEpoch(h *Head, plan Plan) (_ *ChangeEpoch, err error) {
	base := h.Newest().Epoch
	command := &ChangeEpoch{Latest: base.Number, Staged: h.stagedNumber(), Evacuated: plan.Evacuated, Swap: plan.Swap}
	var edited, staged, formers []byte
	if plan.Edited != nil {
		if plan.Swap == nil {
			command.Returning = slices.Collect(returning(base.Inventory, plan.Edited.Inventory))
		} else {
			formers = formersOf(base.Inventory, plan.Edited.Inventory)
		}
		edited, err = plan.Edited.MarshalAfter(base)
		base = plan.Edited
	}
	if plan.Staged != nil && err == nil {
		if plan.Staged.IsEdit() {
			base = h.Next.Epoch
		}
		staged, err = plan.Staged.MarshalAfter(base)
	}
	command.Ends, command.parts = [2]int{len(edited), len(edited) + len(staged)}, plan.Facts
	if command.Ends[1] > 0 {
		command.Formers, command.parts = len(formers), slices.Concat(edited, staged, formers, plan.Facts)
	}
	return command, err
}

// formersOf returns those of a rehearsal.
func formersOf(before, after *topology.Inventory) (formers []byte) {
	for pair := range returning(before, after) {
		formers = append(formers, make([]byte, 4*(int(pair[0])-before.Len())-len(formers))...)
		formers = binary.LittleEndian.AppendUint32(formers, pair[1]+1)
	}
	return formers
}

// Uploaded takes the command's parts out, and returns the pieces that must go before it. It can then be rehearsed.
func (e *ChangeEpoch) Uploaded() (pieces []Command) {
	e.Upload, pieces = piecesOf(e.parts)
	e.Size, e.parts = len(e.parts), nil
	return pieces
}

// plannedOn reports whether a head has the epochs that it was planned on. Facts alone depend on none.
func (e *ChangeEpoch) plannedOn(h *Head) bool {
	return h.Current != nil && (e.Ends[1] <= 0 || e.Latest == h.Newest().Number && e.Staged == h.stagedNumber())
}

// Kind implements Command.
func (*ChangeEpoch) Kind() Kind { return 1720 }

func (e *ChangeEpoch) bulk() *[]byte { return &e.parts }

func (e *ChangeEpoch) apply(c *change) ([]byte, error) {
	h := c.head
	if !e.plannedOn(h) || e.Ends[0] > 0 && e.Swap == nil && h.HoldsLines() {
		return nil, ErrReplan
	}
	r, _, err := c.rehearse(e, math.MaxInt)
	if err != nil {
		return nil, err
	}
	edited, staged, err := e.open(h, r)
	if err != nil {
		return nil, err
	}
	amend := func() error { return nil }
	if len(r.facts) > 0 {
		amend, err = c.prepareFacts(r.facts, cmp.Or(edited, h.Newest()).Inventory)
	}
	if err = cmp.Or(err, e.Evacuated.check(h)); err != nil {
		return nil, err
	}
	if e.Swap != nil { // This is the last thing that can be refused.
		if h.LargeEdit == nil || !h.LargeEdit.fits(r.latest.Inventory, edited) {
			return nil, ErrOvertaken
		}
		if err := e.Swap.swap(c); err != nil {
			return nil, err
		}
	}

	if e.Upload != 0 {
		err = c.dropUpload(e.Upload)
	}
	if staged != nil && h.StagesLines() {
		err = cmp.Or(err, c.dropStagedLines())
	}
	if edited != nil {
		c.storeDifference(edited.Number, r.differences[0])
		h.schedule(edited)
		back, ids := r.returning, edited.Inventory.Len()
		if e.Swap == nil {
			back, err = slices.Values(e.Returning), cmp.Or(err, c.carryAnchors(r.latest.Inventory.Len(), ids, e.Returning))
		}
		err = cmp.Or(err, c.carryFaults(back, ids))
	}
	if staged != nil {
		c.storeDifference(staged.Number, r.differences[1])
		err = cmp.Or(err, c.restage(staged))
	}
	if err = cmp.Or(err, amend()); err != nil {
		return nil, err
	}
	if len(e.Evacuated.Collectors) > 0 {
		return e.Evacuated.apply(c)
	}
	return c.saveSetup()
}

// open checks the command's epochs. Either may be nil.
func (e *ChangeEpoch) open(h *Head, r *rehearsal) (edited, staged *ActiveEpoch, err error) {
	latest, newest := h.Newest().Epoch, h.NextNumber()-1
	if r.epochs[0] != nil {
		if edited, err = activeAfter(r.epochs[0], newest); err != nil {
			return nil, nil, err
		}
		if edited.First = edited.Edit.First; edited.First < h.FirstEditable() {
			return nil, nil, ErrReplan
		}
		latest, newest = edited.Epoch, edited.Number
	}
	switch {
	case r.epochs[1] == nil && (edited == nil || e.Staged == 0):
		return edited, nil, nil
	case h.Next != nil && e.Staged == 0:
		return nil, nil, ErrReplan // Its start has been committed.
	case r.epochs[1] == nil:
		return nil, nil, Refusal("a move cannot change the lines")
	}
	if staged, err = activeAfter(r.epochs[1], newest); err != nil {
		return nil, nil, err
	}
	if staged.Inventory.Len() != latest.Inventory.Len() || staged.Inventory.Count() != latest.Inventory.Count() {
		return nil, nil, Refusal("a move cannot change the lines")
	}
	staged.Inventory = latest.Inventory
	return edited, staged, nil
}

func activeAfter(epoch *placement.Epoch, newest uint64) (*ActiveEpoch, error) {
	if epoch.Number <= newest {
		return nil, ErrReplan
	}
	active, err := activeEpoch(epoch, 0)
	if err != nil {
		return nil, Refusal(err.Error())
	}
	return active, nil
}

// dropStagedLines forgets the lines that only a staged epoch of 0.4.0 or earlier has, since others will get their ids.
func (c *change) dropStagedLines() error {
	var edits []facts.Edit
	for line := c.head.Current.Inventory.Len(); line < c.head.Next.Inventory.Len(); line++ {
		edits = append(edits, facts.Edit{Line: uint32(line), Retire: true})
	}
	return cmp.Or(c.forgetUnissued(), c.amend(slices.Values(edits)))
}

// restage makes an epoch the staged one, and tells the collectors whom that concerns.
func (c *change) restage(staged *ActiveEpoch) error {
	h := c.head
	before, distrusted := h.Next, h.evacuating()
	if h.Next, h.Tenures[1] = staged, staged.tenure(); staged.IsEdit() {
		return c.reviseEdited(before, staged)
	}
	h.reviseAll()
	return c.distrustEvacuated(distrusted)
}

// reviseEdited has the members of the committees whose lists differ between two epochs fetch them.
func (c *change) reviseEdited(before, after *ActiveEpoch) error {
	var edited []int
	for committee := range after.Committees {
		if after.Revision(committee) != before.Revision(committee) {
			edited = append(edited, committee)
		}
	}
	return c.revise(edited, Revisions{Duty: c.head.NextRevision()})
}
