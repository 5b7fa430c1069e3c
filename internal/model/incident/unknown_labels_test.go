package incident_test

import (
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAPolicyIsWarnedOfEachNameAndValueThatNoLineHas(t *testing.T) {
	draft := facts.NewDraft()
	for line, label := range []facts.Label{{Name: "tier", Value: "gold"}, {Name: "model", Value: "bank"}, {Name: "tier", Value: "school"}, {Name: "tier", Value: "Hospital"}} {
		must.Do(draft.Put(uint32(1000*line), facts.Patch{Labels: []facts.Label{label}}))
	}
	draft.Retire(2000)
	labels := draft.Table()
	for rules, want := range map[string][]string{
		"{label: tier=hospital}, {by: model, lines: 2}": nil,
		"{label: tier=hospitals}, {label: tier=gold}":   {"tier=hospitals"},
		"{label: tier=bank}, {label: tier=school}":      {"tier=bank", "tier=school"},
		"{label: tiers=hospital}":                       {"tiers"},
	} {
		if got := must.Get(incident.ParseRules([]byte("page: [" + rules + "]"))).UnknownLabels(labels); !slices.Equal(got, want) {
			t.Errorf("%s: the unknown labels are %q, want %q", rules, got, want)
		}
	}
}
