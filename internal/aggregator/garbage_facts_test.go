package aggregator

import (
	"fmt"
	"testing"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestOnlyAddressesEarnTheLargerAllowanceOfMemory(t *testing.T) {
	const lines = 8192
	labelled, addressed := facts.NewDraft(), facts.NewDraft()
	for line := range uint32(lines) {
		must.Do(labelled.Put(line, facts.Patch{Labels: []facts.Label{{Name: "tier", Value: "home"}}}))
		if line%4 == 3 {
			must.Do(addressed.Put(line, facts.Patch{Address: new(must.Get(facts.ParseAddress(fmt.Sprintf("10.0.%d.%d", line/200, 1+line%200))))}))
		}
	}
	if hasAddresses(nil, lines) || hasAddresses(labelled.Table(), lines) || !hasAddresses(addressed.Table(), lines) {
		t.Error("the allowance does not go by the addresses")
	}
}
