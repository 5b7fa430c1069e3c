package admin

import (
	"bytes"
	"compress/gzip"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/must"
)

func zipped(text string) []byte {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	must.Get(w.Write([]byte(text)))
	must.Do(w.Close())
	return out.Bytes()
}

func TestASmallFileThatExpandsWithoutEndIsRefused(t *testing.T) {
	d, mebibyte := newDesk(t, 14, 7), zipped(strings.Repeat(strings.Repeat("a", 1023)+"\n", 1024))
	for says, request := range map[string]client.ChangeRequest{
		"once it is unzipped":    {Lines: slices.Concat(zipped("line\n"), bytes.Repeat(mebibyte, maxInventoryText>>20))},
		"a quote were left open": {Collectors: slices.Concat(zipped("collector\n\""), bytes.Repeat(mebibyte, 8))},
	} {
		_, err := d.Change(t.Context(), request, state.Mark{})
		if _, invalid := errors.AsType[Invalid](err); !invalid || !strings.Contains(err.Error(), says) {
			t.Errorf("got %.200v, and not %q", err, says)
		}
	}
}

func TestASuccessorInheritsWhatItIsNotGiven(t *testing.T) {
	for want, e := range map[placement.Vantage]client.Enrolment{
		{Region: "north", Reaches: "east"}: {},
		{Region: "north", Reaches: "west"}: {Reaches: []string{"west"}},
		{Region: "south"}:                  {Region: "south"},
	} {
		e.Name, e.Replaces = "heir", "old"
		old := placement.Collector{Name: "old", Vantage: placement.Vantage{Region: "north", Reaches: "east"}}
		if roster, err := editedRoster([]placement.Collector{old}, client.ChangeRequest{Enrol: []client.Enrolment{e}}); err != nil || roster[0].Vantage != want {
			t.Errorf("%+v gives %+v, %v", e, roster, err)
		}
	}
}
