package state

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/topology"
)

var factCommands = []func() Command{
	func() Command { return new(Amend) },
	func() Command { return new(MarkSharing) },
	func() Command { return new(BeginEdit) },
	func() Command { return new(StepEdit) },
	func() Command { return new(ClaimEdit) },
	func() Command { return new(IssueLines) },
	func() Command { return new(SwapEdit) },
	func() Command { return new(DropEdit) },
}

// Amend changes the facts of lines at once.
type Amend struct {
	// Edits is what facts.EncodeEdits returned.
	Edits []byte `json:"-"`
}

// Kind implements Command.
func (*Amend) Kind() Kind { return 1750 }

func (a *Amend) bulk() *[]byte { return &a.Edits }

func (a *Amend) apply(c *change) ([]byte, error) {
	if c.head.Current == nil {
		return refuse("the cluster has no lines yet")
	}
	commit, err := c.prepareFacts(a.Edits, c.head.Newest().Inventory)
	if err != nil {
		return nil, err
	}
	return nil, commit()
}

// MarkSharing has the facts say, from now on, which lines share an address.
type MarkSharing struct{}

// Kind implements Command.
func (*MarkSharing) Kind() Kind { return 2300 }

func (*MarkSharing) apply(c *change) ([]byte, error) {
	return nil, c.storeAmendment(c.head.Facts.MarkSharing(c.owners.get(), c.head.NextRevision()))
}

// prepareFacts checks encoded edits against the inventory as it will be, and returns what makes them. That refuses nothing.
func (c *change) prepareFacts(data []byte, lines *topology.Inventory) (commit func() error, _ error) {
	edits := facts.EditsIn(data)
	if err := cmp.Or(edits.Check(), c.head.Facts.Admits(edits.All)); err != nil {
		return nil, Refusal(err.Error())
	}
	for edit := range edits.All {
		if !edit.Retire && !lines.Active(edit.Line) || c.head.HoldsFacts(edit.Line) {
			return nil, ErrOvertaken // It was retired after the edit was planned, or is about to be.
		}
	}
	trimmed := func(yield func(facts.Edit) bool) {
		edits.All(func(edit facts.Edit) bool {
			if !edit.Retire && len(c.newer) > 0 {
				c.newer.trim(lines.Name(edit.Line), &edit.Patch)
			}
			return yield(edit)
		})
	}
	return func() error { return c.amend(trimmed) }, nil
}

func (c *change) amend(edits iter.Seq[facts.Edit]) error {
	revision := c.head.NextRevision()
	amended, err := c.head.Facts.Amend(c.owners.get(), revision, edits)
	if err == nil {
		err = c.keepForLargeEdit(revision, edits)
	}
	if err != nil || len(amended.Pages) == 0 {
		return err
	}
	return c.storeAmendment(amended)
}

func (c *change) storeAmendment(amended facts.Amendment) error {
	h, revision := c.head, amended.Table.Header().Revision
	c.sparePages(amended.Pages)
	h.Facts = amended.Table
	for _, number := range amended.Pages {
		c.tx.Set(h.livePageKey(number), []byte(h.Facts.Page(number)))
	}
	committees := map[int]bool{}
	for active := range h.Epochs {
		for _, line := range amended.Retargeted {
			if committee, _, watched := active.Position(line); watched {
				committees[committee] = true
			}
		}
	}
	return cmp.Or(c.revise(slices.Sorted(maps.Keys(committees)), Revisions{Facts: revision}), c.save(keyFacts, h.Facts.Header()))
}

// adoptFacts replaces the whole table with one that came in an epoch: the cluster's first, or one of 0.4.0 or earlier.
func (c *change) adoptFacts(listed *facts.Table) error {
	c.dropLargeEdit()
	for number := range c.head.Facts.Pages() {
		if listed.Page(number) == "" {
			c.tx.Delete(c.head.livePageKey(number))
		}
	}
	c.head.Facts, *c.owners = listed, indexAddresses(listed)
	return c.storeFacts()
}

// An addressIndex is that of a table of facts. Its get waits until it is built.
type addressIndex struct{ get func() *facts.Index }

func builtIndex(x *facts.Index) addressIndex { return addressIndex{func() *facts.Index { return x }} }

// indexAddresses starts on an index in the background. That takes over a second at 20 million lines, and no window needs it.
func indexAddresses(known *facts.Table) addressIndex {
	index := addressIndex{sync.OnceValue(func() *facts.Index { return facts.NewIndex(known) })}
	if !known.Empty() {
		go index.get()
	}
	return index
}

func (c *change) storeFacts() error {
	c.head.factsUnstored = false
	return c.head.writeFacts(c.tx.Set)
}
