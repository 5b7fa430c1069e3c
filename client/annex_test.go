package client_test

import (
	"testing"

	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestVerifyCoversOffLinesAndPlaces(t *testing.T) {
	lengthy.Test(t)
	build := func() *apitest.Cluster {
		c := apitest.New(t, apitest.Options{})
		annex := wire.Annex{Off: []uint32{5, 9}, Places: []wire.PlaceAlert{{Place: wire.DegradedPort(1), E: 200}}}
		for window := apitest.First; window < apitest.First+9; window += 2 {
			c.Commit(state.NewDecide(window, 1, nil, nil, nil, 0).With(annex), &state.AppendRecord{Window: window})
			c.Decide(nil, nil)
		}
		return c
	}
	if found := verify(t, build(), 3); found.Err() != nil || found.Windows != 10 {
		t.Errorf("got %+v", found)
	}
	// From its end, such a record has 3 bytes of empty lists, 2 of the place, 4 of the off lines, 5 of counts, and the two digests.
	for _, fault := range []struct {
		what     string
		offset   int
		contents int64
	}{{"place", -4, 0}, {"off line", -6, 0}, {"count", -14, 1}, {"link", -53, 1}} {
		c := build()
		const window = apitest.First + 4
		c.Replicas[1].AlterItem(records, window, func(stored []byte) { stored[fault.offset+len(stored)] ^= 2 })
		expectBlame(t, verify(t, c, fault.contents), window, c.Replicas[1].Address, fault.what)
	}
}
