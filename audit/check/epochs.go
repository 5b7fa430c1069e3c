package check

import (
	"slices"

	"github.com/quorvet/quorvet/audit/record"
)

// epoch is who tests what, as the collectors were told.
type epoch struct {
	perLine int
	duties  map[string]*record.Duty
	// panels groups the collectors that were given the same lines.
	panels []*panel
}

type panel struct {
	lines   []string
	members []*record.Duty
}

func (e *epoch) lies(collector string) bool {
	return e.duties[collector] != nil && e.duties[collector].Lies
}

func (c *checker) epochs() map[uint64]*epoch {
	epochs := map[uint64]*epoch{}
	for i := range c.Duties {
		duty := &c.Duties[i]
		if epochs[duty.Epoch] == nil {
			epochs[duty.Epoch] = &epoch{perLine: c.PerLine, duties: map[string]*record.Duty{}}
		}
		e := epochs[duty.Epoch]
		e.duties[duty.Collector] = duty
		if at := slices.IndexFunc(e.panels, func(p *panel) bool { return slices.Equal(p.lines, duty.Lines) }); at >= 0 {
			e.panels[at].members = append(e.panels[at].members, duty)
		} else if len(duty.Lines) > 0 {
			e.panels = append(e.panels, &panel{duty.Lines, []*record.Duty{duty}})
		}
	}
	for number, e := range epochs {
		if at := slices.IndexFunc(c.Tables, func(t record.Table) bool { return t.Epoch == number }); at >= 0 {
			e.perLine = c.Tables[at].PerLine
			c.checkTable(c.Tables[at], e)
		} else if c.decidedUnder(number) && !c.probed() {
			c.checkSizes(number, e)
		}
	}
	return epochs
}

func (c *checker) decidedUnder(epoch uint64) bool {
	for number, w := range c.windows {
		if w.Epoch == epoch && c.First <= number && number <= c.Last {
			return true
		}
	}
	return false
}

// checkSizes holds an epoch whose table nobody read to the first size of committee.
func (c *checker) checkSizes(number uint64, e *epoch) {
	for _, p := range e.panels {
		if len(p.members) != e.perLine {
			c.fail(WholeRecord, 0, "in epoch %d, %d recorded collectors test %s, not %d", number, len(p.members), p.lines[0], e.perLine)
		}
	}
}

// checkTable wants each line to have one whole committee, as the table lists it. Only a revoked member may not have been told.
// The record lacks what real collectors were told.
func (c *checker) checkTable(table record.Table, e *epoch) {
	if !c.decidedUnder(table.Epoch) {
		return // It began as the recorders ended.
	}
	seated := slices.Sorted(slices.Values(slices.Concat(table.Committees...)))
	if len(slices.Compact(seated)) != len(table.Committees)*table.PerLine {
		c.fail(Seated, 0, "in epoch %d, a committee does not have %d collectors of its own: %v", table.Epoch, table.PerLine, table.Committees)
	}
	var lines []string
	for _, p := range e.panels {
		lines = append(lines, p.lines...)
		var seats []string
		if at := slices.IndexFunc(table.Committees, func(names []string) bool { return slices.Contains(names, p.members[0].Collector) }); at >= 0 {
			seats = table.Committees[at]
		}
		told := slices.DeleteFunc(slices.Clone(seats), func(name string) bool { return e.duties[name] == nil && (c.probed() || c.mayBeRevoked(name)) })
		if len(seats) != table.PerLine || len(told) != len(p.members) ||
			slices.ContainsFunc(p.members, func(d *record.Duty) bool { return !slices.Contains(told, d.Collector) }) {
			c.fail(Seated, 0, "in epoch %d, %d collectors were told to test %s, of a committee of %d that is listed as %v",
				table.Epoch, len(p.members), p.lines[0], table.PerLine, seats)
		}
	}
	assigned := len(lines)
	if slices.Sort(lines); assigned > table.Lines || assigned < table.Lines && !c.probed() || len(slices.Compact(lines)) != assigned {
		c.fail(Seated, 0, "epoch %d has %d lines, and its committees were given %d, or some line twice", table.Epoch, table.Lines, assigned)
	}
}

func (c *checker) mayBeRevoked(collector string) bool {
	return slices.ContainsFunc(c.Changes, func(change record.Change) bool {
		return change.Key == record.Key{Kind: record.Revoke, Subject: collector} && !change.Refused()
	})
}
