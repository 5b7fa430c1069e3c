package state_test

import (
	"reflect"
	"testing"

	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestLinesThatAreReadTogetherHaveTheAnchorsThatEachHasAlone(t *testing.T) {
	r := faultsReplica(t, 300, 3, 3)
	play(t, r, 3, []uint32{5}, nil)
	for _, line := range []uint32{3, 4, 5, 8, 9, 255, 256, 257} {
		own := signal
		own.Level += float32(line)
		r.Must(t, statetest.Keep(r.Head(), line, own))
	}
	lines := []uint32{4, 5, 6, 7, 8, 20, 255, 256, 3, 3, 4, 299}
	for i, got := range must.Get(r.Anchors(r.Head(), lines)) {
		if want := stored(r, lines[i]); !reflect.DeepEqual(got, want) {
			t.Errorf("line %d has %+v, and alone %+v", lines[i], got, want)
		}
	}
}
