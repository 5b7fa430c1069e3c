package incident_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// labelled has cables of 40 lines that cross ports and nodes, cards of two ports, and three models of modem, of which one is rare.
func labelled() *facts.Table {
	draft := facts.NewDraft()
	for line := range uint32(smallCarrier) {
		must.Do(draft.Put(line, facts.Patch{Labels: []facts.Label{
			{Name: "cable", Value: fmt.Sprint("c", (line+20)/40)},
			{Name: "card", Value: fmt.Sprint(line % node / (2 * port))},
			{Name: "customer", Value: fmt.Sprint(line)},
			{Name: "model", Value: "zababababab"[line%11:][:1]},
			{Name: "service", Value: "fibre"},
		}}))
	}
	return draft.Table()
}

func TestAnIncidentNamesTheLabelThatSetsItsLinesApart(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	labels := labelled()
	for name, test := range map[string]struct {
		down []uint32
		want string
	}{
		"a cable":                 {span(20, 40), "cable c1 (100% of its lines, 0% of their neighbours)"},
		"a cable, and strays":     {append(span(20, 40), every(90, 100, 4)...), "cable c1 (90% of its lines, 0% of their neighbours)"},
		"a cable under two nodes": {span(node-20, 40), "cable c24 (100% of its lines, 0% of their neighbours)"},
		"a card":                  {span(2*port, 2*port), "card 1 (100% of its lines, 0% of their neighbours)"},
		"a model":                 {every(11, 0, smallCarrier/11+1), "model z (100% of its lines, 0% of their neighbours)"},
		"a node":                  {span(node, node), ""},
		"lines all over a port":   {every(4, 0, 12), ""},
		"one line":                {span(7, 1), ""},
		"everything":              {span(0, smallCarrier), ""},
	} {
		for kind, down := range ways {
			s := newSmallCarrier(t)
			s.labels = labels
			s.play(3, down(test.down))
			if s.play(20, seen{}); len(s.saved) == 0 && test.want != "" || len(s.saved) > 0 && s.saved[0].Shared.String() != test.want {
				t.Errorf("%s, %s: %+v", name, kind, s.saved[0].Shared)
			}
		}
	}
}

func TestAnIncidentThatOutgrowsItsLabelDropsIt(t *testing.T) {
	t.Parallel()
	s := newSmallCarrier(t)
	s.labels = labelled()
	var named []string
	for _, lines := range []int{20, 2 * port, node} {
		s.play(1, seen{clear: span(0, lines)})
		named = append(named, s.holder(0).Shared.Label)
	}
	if !slices.Equal(named, []string{"cable", "card", ""}) {
		t.Errorf("%q", named)
	}
}
