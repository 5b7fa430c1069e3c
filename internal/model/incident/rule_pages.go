package incident

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/lineset"
)

// rulePages narrows down which pages one rule's groups could continue. A rule for single lines can have
// tens of thousands of groups and as many pages, which is too many to try each against each.
type rulePages struct {
	rule    PageRule
	all     []*tracked
	byLabel map[facts.Label][]*tracked
	// byLine has the pages that have ever had each of the groups' first lines.
	firsts lineset.Bitmap
	byLine map[uint32][]*tracked
}

func (s side) pagesOf(rule PageRule, groups []*ruledGroup) *rulePages {
	if len(groups) == 0 {
		return nil
	}
	p := &rulePages{rule: rule, byLabel: map[facts.Label][]*tracked{}, firsts: lineset.NewBitmap(s.topology.Len()), byLine: map[uint32][]*tracked{}}
	for _, g := range groups {
		p.firsts.Add(g.first())
	}
	for _, c := range s.cases {
		if c.Ruled && rule.gives(c.pagedLabel()) {
			p.add(c)
		}
	}
	return p
}

func (p *rulePages) add(c *tracked) {
	if p.rule.By != "" {
		p.byLabel[c.pagedLabel()] = append(p.byLabel[c.pagedLabel()], c)
		return
	}
	p.all = append(p.all, c)
	for line := range c.ever.In(p.firsts.Word).All() {
		p.byLine[line] = append(p.byLine[line], c)
	}
}

// candidates returns, by id, all the pages that formerPage could choose for a group.
func (p *rulePages) candidates(g *ruledGroup) []*tracked {
	found := p.byLine[g.first()]
	switch from := g.parts[0].from; {
	case p.rule.By != "":
		found = p.byLabel[g.label]
	case from != nil && from.pagedForPlace():
		found = p.all
	}
	if !slices.IsSortedFunc(found, byID) { // A warning that has just become a page keeps its id.
		slices.SortFunc(found, byID)
	}
	return found
}
