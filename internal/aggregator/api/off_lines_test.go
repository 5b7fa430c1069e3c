package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Most of the lines stay off, so that later windows store theirs as a difference.
func TestALineThatIsOffReadsSoEverywhere(t *testing.T) {
	t.Parallel()
	c := start(t, apitest.Options{})
	c.Decide(nil, nil)
	for _, first := range []uint32{0, 0, 0, 1, 1} {
		head := c.Head()
		c.Commit(state.NewDecide(head.Last+1, head.Current.Number, nil, nil, nil, 0).With(wire.Annex{Off: apitest.Lines(first, 200)}),
			&state.AppendRecord{Window: head.Last + 1, NowMS: head.Schedule.Close(head.Last + 1).UnixMilli()})
	}
	c.Track()
	caller := newCaller(t, c, 0, principal.Reader)
	for path, want := range map[string]string{
		"/v1/network":                `"off_lines":199`,
		"/v1/report?line=line-0":     `"healthy_seconds":30,"faulty_seconds":0,"unmeasured_seconds":86340,"silenced_seconds":0,"off_seconds":30`,
		"/v1/incidents?cause=power":  `"title":"200 lines without power in node`,
		"/v1/incidents?cause=signal": `"items":[]`,
	} {
		if got := caller.get(http.StatusOK, path); !strings.Contains(got, want) {
			t.Errorf("%s lacks %s: %.600s", path, want, got)
		}
	}
	last := c.Head().Last
	for line, through := range map[string]int64{"line-0": last - 2, "line-1": last} {
		history := caller.get(http.StatusOK, "/v1/history?line="+line)
		if want := fmt.Sprintf(`"items":[{"state":"off","from_window":%d,"through_window":%d,`, last-4, through); !strings.Contains(history, want) {
			t.Errorf("%s lacks %s: %s", line, want, history)
		}
	}
	if got := caller.get(http.StatusOK, fmt.Sprintf("/v1/windows/%d/lines?list=off", last)); !strings.Contains(got, `{"line":"line-1","state":"off"}`) {
		t.Errorf("the window's lines are %.300s", got)
	}
}
