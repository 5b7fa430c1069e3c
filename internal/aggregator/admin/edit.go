package admin

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/paged"
	"github.com/quorvet/quorvet/internal/support/table"
)

// maxInventoryText bounds a file once it is unzipped, which can make it a thousand times larger. It allows 100 bytes for each of 20 million lines.
const maxInventoryText = 2 << 30

// readLines returns what a request's list of lines changes. Without one, that is nothing.
func readLines(head *state.Head, request client.ChangeRequest) (lineEdit, factsPlan, error) {
	before, amended := head.Newest().Inventory, factsPlan{after: head.Facts}
	if table.Exceeds(request.Lines, maxInventoryText) || table.Exceeds(request.Collectors, maxInventoryText) {
		return lineEdit{}, amended, fmt.Errorf("a file is over %d GiB once it is unzipped", maxInventoryText>>30)
	}
	if request.Lines == nil {
		return lineEdit{}, amended, nil
	}
	var stamps paged.List[topology.Stamp]
	after, err := topology.ReadStamped(bytes.NewReader(request.Lines), before, &stamps)
	if err != nil {
		return lineEdit{}, amended, fmt.Errorf("lines: %w", err)
	}
	amended, err = planFacts(head, after)
	lines := newLineEdit(before, after, amended.edits)
	amended.risks = slices.Concat(amended.risks, lines.identityRisks(head), lines.undoRisks(head, &stamps))
	return lines, amended, err
}

// edit writes the rest of a request into a draft, and returns the listed collectors that it skipped.
func edit(draft *placement.Draft, request client.ChangeRequest) (skipped []string, err error) {
	if skipped, err = editCollectors(draft, request); err != nil {
		return nil, err
	}
	if request.Trust {
		draft.Trust()
	}
	if request.Regroup {
		draft.Regroup()
	}
	if request.PerLine != 0 {
		err = draft.Widen(request.PerLine)
	}
	if request.Rotate {
		err = errors.Join(err, draft.Rotate(placement.NewKey(), request.Batch))
	}
	for _, c := range request.Evacuate {
		err = errors.Join(err, draft.Evacuate(c))
	}
	if request.Force {
		draft.Force()
	}
	return skipped, err
}

func editCollectors(draft *placement.Draft, request client.ChangeRequest) (skipped []string, err error) {
	edits := len(request.Enrol)+len(request.Remove) > 0
	switch {
	case request.Collectors != nil && edits:
		return nil, errors.New("give either the whole list of collectors, or some to enrol and remove")
	case request.Collectors != nil:
		list, err := placement.ReadCollectors(bytes.NewReader(request.Collectors))
		if err != nil {
			return nil, fmt.Errorf("collectors: %w", err)
		}
		return draft.SetCollectors(list)
	case !edits:
		return nil, nil
	}
	list, err := editedRoster(draft.Roster(), request)
	if err == nil {
		skipped, err = draft.SetCollectors(list)
	}
	if len(skipped) > 0 {
		return nil, fmt.Errorf("the name %q has been used, and cannot be enrolled again", skipped[0])
	}
	return nil, err
}

func editedRoster(roster []placement.Collector, request client.ChangeRequest) ([]placement.Collector, error) {
	stays, vantages := make(map[string]bool, len(roster)), make(map[string]placement.Vantage, len(roster))
	for _, c := range roster {
		stays[c.Name], vantages[c.Name] = true, c.Vantage
	}
	for _, name := range request.Remove {
		if _, enrolled := stays[name]; !enrolled {
			return nil, fmt.Errorf("collector %.200q is not enrolled, or is already leaving", name)
		}
		stays[name] = false
	}
	for _, e := range request.Enrol {
		c, err := placement.NewCollector(e.Name, e.Host)
		if err != nil {
			return nil, err
		}
		if _, enrolled := stays[c.Name]; enrolled {
			return nil, fmt.Errorf("collector %q is already enrolled", c.Name)
		}
		region, reaches := e.Region, e.Reaches
		if old := vantages[e.Replaces]; region == "" {
			if region = old.Region; len(reaches) == 0 {
				reaches = old.Further()
			}
		}
		if c.Vantage, err = placement.NewVantage(region, reaches); err != nil {
			return nil, fmt.Errorf("collector %q: %w", c.Name, err)
		}
		if c.Succeeds = e.Replaces; c.Succeeds != "" {
			stays[c.Succeeds] = false
		}
		roster, stays[c.Name] = append(roster, c), true
	}
	return slices.DeleteFunc(roster, func(c placement.Collector) bool { return !stays[c.Name] }), nil
}
