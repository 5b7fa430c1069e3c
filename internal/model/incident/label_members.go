package incident

import (
	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/lineset"
)

// labelMembers has all the lines with each of some labels. To find those reads the whole inventory, so it keeps them
// for young windows, and meanwhile reads only what edits have touched.
type labelMembers struct {
	lines map[facts.Label]lineset.Set
	table *facts.Table // by which they are right
	since int64
}

// find brings it up to date with a table of so many ids, and adds the labels of some groups.
func (m *labelMembers) find(groups []*ruledGroup, table *facts.Table, ids int, window int64) {
	if len(groups) == 0 {
		return
	}
	if m.lines == nil || window-m.since >= young {
		*m = labelMembers{map[facts.Label]lineset.Set{}, table, window}
	}
	if table != m.table {
		edited := lineset.Select(ids, func(at int) uint64 {
			if first := uint32(64 * at); table.LabelsAround(first) == m.table.LabelsAround(first) {
				return 0
			}
			return ^uint64(0)
		})
		m.table = table
		m.read(m.lines, edited)
	}
	missing := map[facts.Label]lineset.Set{}
	for _, g := range groups {
		if _, known := m.lines[g.label]; !known {
			missing[g.label] = nil
		}
	}
	if len(missing) > 0 {
		m.read(missing, lineset.Select(ids, all))
	}
}

// read looks again at which of some lines have each of some labels.
func (m *labelMembers) read(labels map[facts.Label]lineset.Set, lines lineset.Set) {
	found := map[string]map[string]*lineset.Set{}
	for label := range labels {
		if found[label.Name] == nil {
			found[label.Name] = map[string]*lineset.Set{}
		}
		found[label.Name][label.Value] = new(lineset.Set)
	}
	for name, byValue := range found {
		table := m.table.Scanning()
		for line := range lines.All() {
			if having := byValue[table.Label(line, name)]; having != nil {
				having.Push(line)
			}
		}
	}
	unread := func(at int) uint64 { return ^lines.Word(at) }
	for label, before := range labels {
		m.lines[label] = before.In(unread).Union(*found[label.Name][label.Value])
	}
}
