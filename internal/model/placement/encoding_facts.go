package placement

import (
	"math"

	"github.com/quorvet/quorvet/internal/model/facts"
)

// facts reads the facts of an inventory whose lines are known already.
func (d *decoder) facts(version byte, v *Inventory) (*facts.Table, error) {
	if version <= limitsVersion {
		return d.columnsOfFacts(version, v), nil
	}
	if encoded := d.take(d.count()); len(encoded) > 0 {
		return facts.UnmarshalTable(encoded)
	}
	return nil, nil
}

// columnsOfFacts reads those of the formats that had no labels, so that no Put can fail.
// A retired line keeps its address, which any later claim displaces.
func (d *decoder) columnsOfFacts(version byte, v *Inventory) *facts.Table {
	listed := facts.NewDraft()
	put := func(line uint32, patch facts.Patch) { _ = listed.Put(line, patch) }
	if version >= addressVersion {
		var address facts.Address
		for line := range uint32(d.number(v.Len())) {
			d.fill(address[:])
			put(line, facts.Patch{Address: &address})
		}
	}
	if version == limitsVersion {
		for line := range uint32(d.number(v.Len())) {
			put(line, facts.Patch{PingLimit: new(facts.PingLimit(d.number(math.MaxInt32)))})
		}
		for range 2 * d.number(v.Len()) { // No release wrote these.
			d.number(math.MaxInt32)
		}
	}
	return listed.Table()
}
