package netbox

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// massRetirement is the share of a sync's lines whose retirement suggests a wrong filter, or a token that has lost its rights.
const massRetirement = 0.1

// A Plan is what one pass has found.
type Plan struct {
	Put    []topology.Row
	Retire []string
	// Unchanged counts the lines that agree already.
	Unchanged int
	// Skipped says why some objects cannot be lines. Their lines are left as they are, so that one slip holds up no other line's address.
	Skipped []error
	// Kept says which lines are not added, retired or renamed yet, since that would end their incidents, or another line has the name.
	Kept []string
	// Risk is set if it retires so many lines that somebody must look first.
	Risk error
}

// Plan reads the whole list, and compares it with the inventory. If any request fails, there is no plan.
//
// A line is the object of its name, or else the object that it was synced from. If both are listed, award chooses.
func (s Sync) Plan(ctx context.Context, inventory iter.Seq2[client.Line, error]) (Plan, error) {
	listed, err := s.read(ctx)
	if err != nil {
		return Plan{}, err
	}
	var plan Plan
	var unlisted, contested []client.Line
	var names []string
	renamed := map[*entry]bool{}
	own := 0
	for line, err := range inventory {
		if err != nil {
			return Plan{}, err
		}
		names = append(names, line.Line)
		named, source := listed.byName[line.Line], line.Labels[SourceLabel]
		if source == s.Source {
			own++
			if object := listed.objectOf(line); object != nil && object != named {
				renamed[object] = true
			}
		}
		switch {
		case source == s.Source && named == nil:
			unlisted = append(unlisted, line)
		case named == nil:
		case source == s.Source && listed.objectOf(line) != named:
			contested = append(contested, line)
		case source != "" && source != s.Source:
			named.err = fmt.Errorf("that line belongs to the sync %q", source)
			fallthrough
		default:
			named.match(line)
		}
	}
	passedOn := listed.award(contested, renamed)
	unlisted = append(unlisted, passedOn...)
	s.checkNewNames(listed, names)
	faulty, err := s.faultyLines()
	if err != nil {
		return Plan{}, err
	}
	for _, line := range unlisted {
		plan.settle(line, listed.objectOf(line), faulty[line.Line])
	}
	for _, e := range listed.entries {
		switch {
		case e.err != nil:
			plan.Skipped = append(plan.Skipped, fmt.Errorf("NetBox's object %d (line %.200q): %w", e.id, e.row.Line, e.err))
		case e.awaitsName && !e.found:
			plan.Kept = append(plan.Kept, fmt.Sprintf("NetBox's object %d becomes the line %q in a pass after that name is free", e.id, e.row.Line))
		case e.agrees:
			plan.Unchanged++
		default:
			plan.Put = append(plan.Put, e.row)
		}
	}
	if n := len(plan.Retire); n > 1 && float64(n) > massRetirement*float64(own) || own > 0 && len(unlisted) == own {
		plan.Risk = fmt.Errorf("NetBox no longer lists %d of its %d lines, such as %q", len(unlisted), own, unlisted[0].Line)
	}
	if n := len(passedOn); n > 2 && float64(n) > massRetirement*float64(own) {
		plan.Risk = fmt.Errorf("the names of %d of its %d lines, such as %q, have passed to other objects: if NetBox's ids have changed, first empty the lines' %s", n, own, passedOn[0].Line, ObjectLabel)
	}
	return plan, nil
}

// checkNewNames skips each object for whose name the cluster, which has lines of some names, would refuse the whole edit.
func (s Sync) checkNewNames(listed listing, names []string) {
	present := sync.OnceValue(func() topology.LineNames { return topology.NewLineNames(names) }) // Most passes add no line.
	for _, e := range listed.entries {
		if e.err != nil || e.found || e.awaitsName {
			continue
		}
		e.err = cmp.Or(topology.CheckNewLine(e.row.Line), present().CheckSpelling(e.row.Line))
		if twin, found := present().NumberTwin(e.row.Line); found && !s.AcceptRisks {
			e.err = fmt.Errorf("the name is the line %q without its first zeros or plus sign, as a spreadsheet saves numbers: if it is right, sync once with --accept-risks", twin)
		}
	}
}

func (s Sync) faultyLines() (map[string]bool, error) {
	faulty := map[string]bool{}
	if s.Faulty != nil {
		for line, err := range s.Faulty {
			if err != nil {
				return nil, err
			}
			faulty[line.Line] = true
		}
	}
	return faulty, nil
}

// settle deals with one of the sync's lines whose name is not listed, or has passed to another line's object. Its object is nil if that is not listed either.
func (p *Plan) settle(line client.Line, object *entry, faulty bool) {
	renamed := object != nil && !object.found
	switch {
	case object != nil && object.err != nil:
	case faulty && renamed:
		p.Kept = append(p.Kept, fmt.Sprintf("%q is faulty, so it becomes %q only once it is well", line.Line, object.row.Line))
		object.match(line)
	case renamed && object.awaitsName:
		p.Kept = append(p.Kept, fmt.Sprintf("%q becomes %q in a pass after that name is free", line.Line, object.row.Line))
		object.match(line)
	case faulty:
		p.Kept = append(p.Kept, fmt.Sprintf("%q is no longer listed, but is faulty, so it stays until it is well or you retire it", line.Line))
	case renamed:
		object.row.Labels = append(object.row.Labels, facts.Label{Name: facts.FormerNameLabel, Value: line.Line}) // The cluster carries the rest over.
		fallthrough
	default:
		p.Retire = append(p.Retire, line.Line)
	}
}

// match makes a line the entry's own.
func (e *entry) match(line client.Line) {
	e.row.Line, e.found, e.agrees = line.Line, true, agree(e.row, line)
}

func placeOf(line client.Line) topology.Place {
	return topology.Place{Region: line.Region, Node: line.Node, Port: line.Port}
}

func agree(row topology.Row, line client.Line) bool {
	return differences(row, line) == 0 && slices.Contains(row.Labels, facts.Label{Name: ObjectLabel, Value: line.Labels[ObjectLabel]})
}

// differences counts the facts that a row would change of a line, but for its name and its object.
func differences(row topology.Row, line client.Line) (count int) {
	differs := []bool{
		row.Placed(placeOf(line)) != placeOf(line),
		row.Address != nil && row.Address.String() != line.Address,
		row.PingLimit != nil && row.PingLimit.PerSecond() != line.PingLimit,
	}
	for _, label := range row.Labels {
		differs = append(differs, label.Name != ObjectLabel && line.Labels[label.Name] != label.Value)
	}
	for _, does := range differs {
		if does {
			count++
		}
	}
	return count
}
