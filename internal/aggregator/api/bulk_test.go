package api_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// So many lines are rendered once for all these lists.
func TestEachDeferredWindowListsEveryLineUnderItsOwnNumber(t *testing.T) {
	lengthy.Test(t)
	const lines = 270_000
	inventory := topology.SyntheticInventory(lines)
	c := start(t, apitest.Options{Inventory: inventory, Replicas: 1})
	first, names := c.Head().Last+1, make([]string, lines)
	for line := range names {
		names[line] = `"` + inventory.Name(uint32(line)) + `"`
	}
	c.Commit(&state.Defer{Through: first + 1, NowMS: c.Head().Schedule.Close(first + 4).UnixMilli()})
	reader := newCaller(t, c, 0, principal.Reader)
	for encoding, unpack := range map[string]func(io.Reader) io.Reader{
		"identity": func(r io.Reader) io.Reader { return r },
		"gzip":     func(r io.Reader) io.Reader { return must.Get(gzip.NewReader(r)) },
		"zstd":     func(r io.Reader) io.Reader { return must.Get(zstd.NewReader(r, zstd.WithDecoderConcurrency(1))) },
	} {
		for window := first; window <= first+1; window++ {
			want := fmt.Sprintf(`{"window":%d,"all":true,"lines":[%s]}`+"\n", window, strings.Join(names, ","))
			for _, list := range []string{"blind", "undecided"} {
				packed := reader.with("Accept-Encoding", encoding).get(http.StatusOK, fmt.Sprintf("/v1/windows/%d/%s", window, list))
				if got := string(must.Get(io.ReadAll(unpack(strings.NewReader(packed))))); got != want {
					t.Errorf("%s of %d in %s: %d bytes that begin %.60s, not %d", list, window, encoding, len(got), got, len(want))
				}
			}
		}
	}
}
