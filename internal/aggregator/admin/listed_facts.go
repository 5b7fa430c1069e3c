package admin

import (
	"context"
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// factsPlan is what a whole list of lines does to their facts.
type factsPlan struct {
	edits facts.Batch
	after *facts.Table
	// changed lists the lines that stay, and get other facts.
	changed []uint32
	risks   []string
}

// planFacts takes the facts that were listed with an inventory, and compares them with the cluster's.
func planFacts(head *state.Head, next *topology.Inventory) (p factsPlan, _ error) {
	known, listed, before := head.Facts.Scanning(), next.TakeListed().Scanning(), latest(head).Inventory
	var edits facts.Sorter
	for line := range uint32(max(next.Len(), before.Len())) {
		if !next.Active(line) {
			if before.Active(line) {
				edits.Add(facts.Retiring(line))
			}
		} else if former, returns := returnsFrom(before, next, line); returns {
			edits.Add(known.ReturnTo(listed, line, former))
		} else if patch, differs := known.PatchTo(listed, line); differs {
			edits.Add(facts.Edit{Line: line, Patch: patch})
			if head.Current.Inventory.Active(line) {
				p.changed = append(p.changed, line)
			}
		}
	}
	var err error
	p.edits = edits.Batch()
	p.after, p.risks, err = tryFacts(head, p.edits)
	p.risks = append(p.risks, labelRisk(head, p.edits)...)
	return p, err
}

// returnsFrom returns the id with which a line of the next inventory was retired, if it was.
func returnsFrom(before, next *topology.Inventory, line uint32) (former uint32, returns bool) {
	if before.Active(line) {
		return 0, false
	}
	return before.Lookup(next.Name(line))
}

// labelsLevel is the command level of 0.5.0. Earlier releases ignored a file's further columns, so those may be private.
const labelsLevel = 7

// labelRisk names the columns that a whole list would show to readers for the first time, in a cluster that once ignored them.
func labelRisk(head *state.Head, edits facts.Batch) []string {
	if names := head.Facts.NewLabels(edits.All); len(names) > 0 && head.OldestLevel() < labelsLevel {
		return []string{fmt.Sprintf("it makes labels of the columns %q, which every reader can see, and which releases before 0.5.0 ignored", names)}
	}
	return nil
}

// tryFacts returns the table that some edits would make, and what an operator must accept of it. It reads the whole table.
func tryFacts(head *state.Head, edits facts.Batch) (_ *facts.Table, risks []string, _ error) {
	if err := head.Facts.Admits(edits.All); err != nil || len(edits) == 0 {
		return head.Facts, nil, err
	}
	amended, err := head.Facts.Amend(facts.NewIndex(head.Facts), head.NextRevision(), edits.All)
	if err != nil {
		return nil, nil, err
	}
	return amended.Table, addressRisks(head, amended.Table), nil
}

// addressRisks returns what an operator must accept of a table that has been amended from the head's.
func addressRisks(head *state.Head, amended *facts.Table) (risks []string) {
	lost, lines := 0, latest(head).Inventory
	given, before := []uint64(nil), head.Facts.Scanning()
	seed := maphash.MakeSeed()
	for line, target := range amended.TargetsOfLatest {
		switch now := target.Address; now {
		case before.Target(line).Address:
		case facts.Address{}:
			lost++
		default:
			given = append(given, maphash.Comparable(seed, now))
		}
	}
	if many(lost, lines) {
		risks = append(risks, fmt.Sprintf("it takes away the addresses of %d lines, which collectors then cannot probe", lost))
	}
	if shared := repeated(given); many(shared, lines) {
		risks = append(risks, fmt.Sprintf("it gives %d lines an address that another of them has, so one line's answers would count for the others", shared))
	}
	return risks
}

// repeated sorts the hashes of some addresses, and counts those that are not the only one of their kind.
func repeated(all []uint64) (count int) {
	slices.Sort(all)
	for i, a := range all {
		if i > 0 && all[i-1] == a || i+1 < len(all) && all[i+1] == a {
			count++
		}
	}
	return count
}

// MarkSharing has the lines that share an address marked, as soon as any line has facts. It is the leader's duty, and ends only with ctx or an error.
func (o *Planner) MarkSharing(ctx context.Context) error {
	for {
		_, err := o.store.Await(ctx, func(h *state.Head) bool {
			return h.Current != nil && !h.Restored && !h.Facts.Empty() && !h.Facts.Header().SharingMarked
		})
		if err == nil {
			_, err = o.cluster.Submit(ctx, &state.MarkSharing{})
		}
		if err != nil {
			return err
		}
	}
}
