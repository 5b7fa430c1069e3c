package api_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
)

func TestOnlyWindowsFromTheFirstAnnexOnCountOffLines(t *testing.T) {
	c := start(t, apitest.Options{})
	earlier := c.Decide(nil, nil)
	for i, annex := range []wire.Annex{{}, {Off: []uint32{2}}} {
		window := earlier + 1 + int64(i)
		c.Commit(state.NewDecide(window, 1, nil, nil, nil, 0).With(annex), &state.AppendRecord{Window: window})
	}
	reader := newCaller(t, c, 0, identity.Reader)
	for _, part := range []string{"", "/set"} {
		for i, want := range []string{`,"alerts"`, `"off_lines":0,"place_alerts":0,"alerts"`, `"off_lines":1,"place_alerts":0,`} {
			got := reader.get(http.StatusOK, windowPath(earlier+int64(i))+part)
			if !strings.Contains(got, want) || strings.Contains(got, "off_lines") != (i > 0) || strings.Contains(got, "annex_digest") != (i == 2 && part == "") {
				t.Errorf("window %d%s is %s", i, part, got)
			}
		}
	}
	same(t, "off", reader.get(http.StatusOK, windowPath(earlier+2)+"/off"), `{"window":179900002,"all":false,"lines":["line-2"]}`+"\n")
}
