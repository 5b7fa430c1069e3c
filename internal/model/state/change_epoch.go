package state

import (
	"cmp"
	"slices"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/placement"
)

var epochCommands = []func() Command{
	func() Command { return new(ChangeEpoch) },
	func() Command { return new(Checkpoint) },
	func() Command { return new(Piece) },
	func() Command { return new(Assemble) },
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
}

// StartAt sets the first window of the plan's edit, if it has one.
func (p Plan) StartAt(window int64) {
	for _, epoch := range [...]*placement.Epoch{p.Edited, p.Staged} {
		if epoch != nil && epoch.IsEdit() {
			epoch.Edit.First = window
		}
	}
}

// ChangeEpoch edits the lines and their facts, and stages a move, or does none of it. It carries only differences.
type ChangeEpoch struct {
	// Latest and Staged are the numbers of the epochs that it was planned on.
	Latest uint64 `json:"latest"`
	Staged uint64 `json:"staged,omitempty"`
	// Returning has the new id and the old of each line that was retired and is added again.
	Returning [][2]uint32 `json:"returning,omitempty"`
	Evacuated Quarantine  `json:"evacuated,omitzero"`
	// parts has the differences of the edited and the staged epoch, which end where Ends says, and then the facts.
	Ends  [2]int `json:"ends"`
	parts []byte
}

// NewChangeEpoch returns the command for a plan that was made on a head.
func NewChangeEpoch(h *Head, plan Plan) (_ *ChangeEpoch, err error) {
	base := h.Newest().Epoch
	command := &ChangeEpoch{Latest: base.Number, Staged: h.stagedNumber(), Evacuated: plan.Evacuated}
	var edited, staged []byte
	if plan.Edited != nil {
		command.Returning = returning(base.Inventory, plan.Edited.Inventory)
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
		command.parts = slices.Concat(edited, staged, plan.Facts)
	}
	return command, err
}

// Kind implements Command.
func (*ChangeEpoch) Kind() Kind { return 1720 }

func (e *ChangeEpoch) bulk() *[]byte { return &e.parts }

func (e *ChangeEpoch) apply(c *change) ([]byte, error) {
	h := c.head
	if h.Current == nil || e.Ends[1] > 0 && (e.Latest != h.Newest().Number || e.Staged != h.stagedNumber()) { // Facts alone depend on no epoch.
		return nil, ErrReplan
	}
	edited, staged, err := e.open(h)
	if err != nil {
		return nil, err
	}
	amend := func() error { return nil }
	if edits := e.parts[e.Ends[1]:]; len(edits) > 0 {
		amend, err = c.prepareFacts(edits, cmp.Or(edited, h.Newest()).Inventory)
	}
	if err = cmp.Or(err, e.Evacuated.check(h)); err != nil {
		return nil, err
	}

	if staged != nil && h.StagesLines() {
		err = c.dropStagedLines()
	}
	if edited != nil {
		c.storeDifference(edited.Number, e.parts[:e.Ends[0]])
		h.schedule(edited)
		err = cmp.Or(err, c.carryFaults(e.Returning, edited.Inventory.Len()))
	}
	if staged != nil {
		c.storeDifference(staged.Number, e.parts[e.Ends[0]:e.Ends[1]])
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

// open decodes and checks the command's epochs. Either may be nil.
func (e *ChangeEpoch) open(h *Head) (edited, staged *ActiveEpoch, err error) {
	if !slices.IsSorted([]int{0, e.Ends[0], e.Ends[1], len(e.parts)}) {
		return nil, nil, Refusal("the change is malformed")
	}
	latest, newest := h.Newest().Epoch, h.NextNumber()-1
	if data := e.parts[:e.Ends[0]]; len(data) > 0 {
		if edited, err = openDifference(latest, data, newest); err != nil {
			return nil, nil, err
		}
		if edited.First = edited.Edit.First; edited.First < h.FirstEditable() {
			return nil, nil, ErrReplan
		}
		latest, newest = edited.Epoch, edited.Number
	}
	data, base := e.parts[e.Ends[0]:e.Ends[1]], latest
	switch {
	case len(data) == 0 && (edited == nil || e.Staged == 0):
		return edited, nil, nil
	case h.Next != nil && e.Staged == 0:
		return nil, nil, ErrReplan // Its start has been committed.
	case e.Staged != 0 && placement.BaseOf(data) == e.Staged:
		base = h.Next.Epoch
	}
	if staged, err = openDifference(base, data, newest); err != nil {
		return nil, nil, err
	}
	if staged.Inventory.Len() != latest.Inventory.Len() || staged.Inventory.Count() != latest.Inventory.Count() {
		return nil, nil, Refusal("a move cannot change the lines")
	}
	staged.Inventory = latest.Inventory
	return edited, staged, nil
}

func openDifference(base *placement.Epoch, data []byte, newest uint64) (*ActiveEpoch, error) {
	epoch, err := base.After(data)
	if err != nil {
		return nil, Refusal(err.Error())
	}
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
