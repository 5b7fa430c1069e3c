package simulate

import (
	"testing"

	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestOnlyALeaderThatIsCutFromACommitteesLastOwnerMayHandOver(t *testing.T) {
	const leader, heir = 0, 1
	for last, want := range map[string]bool{
		"10 20 f cut 7/0": true, "10 20 f mute 7/0": true,
		"10 20 f down 7": false, "10 20 f cut 7/0,1": false, "10 20 f cut 8/0": false, "30 40 f cut 7/0": false,
	} {
		faults := record.Faults{must.Get(record.ParseFault("5 25 f down 5,6")), must.Get(record.ParseFault(last))}
		if got := betterPlaced(faults, [][]int{{5, 6, 7}, {8, 9, 10}}, heir, leader); got != want {
			t.Errorf("with %s it is %v", last, got)
		}
	}
}
