package main

import (
	"testing"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

func TestCollectorsAreCountedFilteredAndPrintedAsText(t *testing.T) {
	c := newTerminal(t)
	c.Commit(&state.SetAggregators{Aggregators: []state.Aggregator{{ID: 1, Address: "a:1"}, {ID: 2, Address: "b:1"}}})
	c.Book.Told(3, c.Now(), wire.DecodeAbout([]byte("=1+1\x1b[2J\nlocal")))
	c.Book.Reported(3, c.Now(), c.Head().Last, 400)
	c.expect("collectors", "", "unseen (9), blind (1)")
	c.expect("collectors --state blind", "", "Versions:   =1+1?[2J (1)\n")
	c.expect("collectors --running unknown", "", "Collectors: 9\n")
	c.expect("collectors --config local --csv", "", "why\ncollector-3,,blind,'=1+1?[2J,")
	c.expect("collectors --region north", "", "No collector matches.")
	c.expect("collectors --state dead", "", "error: state must be one of [silent unseen")
	c.Unasked.Store(2)
	c.expect("collectors --json", "", `"unasked":[{"index":1,"address":"b:1"}]`)
}
