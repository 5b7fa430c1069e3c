package placement

import (
	"math"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/varints"
)

// A factsReader deals with the facts of an inventory whose lines are known already.
type factsReader func(d *varints.Reader, version byte, v *topology.Inventory) (*facts.Table, error)

func skipFacts(d *varints.Reader, version byte, v *topology.Inventory) (*facts.Table, error) {
	if version <= limitsVersion {
		columnsOfFacts(d, version, v)
	} else {
		d.Skip(d.Count())
	}
	return nil, nil
}

func readFacts(d *varints.Reader, version byte, v *topology.Inventory) (*facts.Table, error) {
	if version <= limitsVersion {
		return columnsOfFacts(d, version, v), nil
	}
	if encoded := d.Take(d.Count()); len(encoded) > 0 {
		return facts.UnmarshalTable(encoded)
	}
	return nil, nil
}

// columnsOfFacts reads those of the formats that had no labels, so that no Put can fail.
// A retired line keeps its address, which any later claim displaces.
func columnsOfFacts(d *varints.Reader, version byte, v *topology.Inventory) *facts.Table {
	listed := facts.NewDraft()
	put := func(line uint32, patch facts.Patch) { _ = listed.Put(line, patch) }
	if version >= addressVersion {
		var address facts.Address
		for line := range uint32(d.Number(v.Len())) {
			d.Fill(address[:])
			put(line, facts.Patch{Address: &address})
		}
	}
	if version == limitsVersion {
		for line := range uint32(d.Number(v.Len())) {
			put(line, facts.Patch{PingLimit: new(facts.PingLimit(d.Number(math.MaxInt32)))})
		}
		for range 2 * d.Number(v.Len()) { // No release wrote these.
			d.Number(math.MaxInt32)
		}
	}
	return listed.Table()
}
