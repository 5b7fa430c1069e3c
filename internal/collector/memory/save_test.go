package memory

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

func TestVersion5IsReadWhole(t *testing.T) {
	var file Saved
	must.Do(json.Unmarshal([]byte(`{"version":5,"baselines":7,"accepted":3,"unchecked":["L1","L2"],"contested":["L2"]}`), &file))
	if got := file.About(7, nil); got == nil || got.Accepted != 3 || !slices.Equal(got.Unchecked, []string{"L1", "L2"}) || !slices.Equal(got.Contested, []string{"L2"}) {
		t.Errorf("it is read as %+v", got)
	}
}
