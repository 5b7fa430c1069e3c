package api_test

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestASetIsServedBeforeItsLabelAndNeverChanges(t *testing.T) {
	c := start(t, apitest.Options{})
	const path = "/v1/windows/179900000"
	const heading = `{"window":179900000,"start":"2027-01-03T18:13:20.000Z","end":"2027-01-03T18:13:30.000Z",`
	const counts = heading + `"epoch":1,"alert_count":1,"blind_lines":3,"undecided_lines":2,"degraded_lines":3,`
	check := func(replica int) {
		t.Helper()
		reader := newCaller(t, c, replica, principal.Reader)
		same(t, "set", reader.get(http.StatusOK, path+"/set?wait=20s"), counts+`"alerts":[{"line":"line-7","e":64424509440}]}`+"\n")
		same(t, "compact", reader.with("Accept", client.CompactSetType).get(http.StatusOK, path+"/set?part=1&parts=2"),
			counts+`"bytes":4,"crc32":2466740008}`+"\n\x00\x01\x0e\xff")
		same(t, "undecided", reader.get(http.StatusOK, path+"/undecided"), `{"window":179900000,"all":false,"lines":["line-2","line-3"]}`+"\n")
		same(t, "barriers", c.Replicas[replica].Barriers.Load(), 0)
	}
	reader := newCaller(t, c, 0, principal.Reader)
	reader.get(http.StatusNotFound, path+"/set")
	c.Commit(state.NewDecide(apitest.First, 1, apitest.Alerts([]uint32{7}), []uint32{1}, []uint32{2, 3}, 3))
	check(1)
	reader.get(http.StatusNotFound, path)
	reader.get(http.StatusOK, "/v1/windows/latest/set")
	c.Commit(&state.AppendRecord{Window: apitest.First}, state.NewLate(apitest.First, apitest.Alerts([]uint32{3}), false, false))
	check(2)
	same(t, "blind", reader.get(http.StatusOK, path+"/blind"), `{"window":179900000,"all":false,"lines":["line-1","line-2","line-3"]}`+"\n")
	reader.get(http.StatusOK, path+"/summary")
	reader.get(http.StatusNotFound, path+"/late")
	reader.get(http.StatusBadRequest, path+"/set?part=2&parts=2")
	reader.get(http.StatusGone, "/v1/windows/5/late")
	reader.get(http.StatusOK, "/v1/names/0")

	c.Commit(state.NewLate(apitest.First, nil, true, false))
	digest := sha256.Sum256(fmt.Appendf(nil, "quorvet-late/1 %s %064d\n179900000 published false 1 2\n6 line-3 64424509440\n6 line-2\n6 line-3\n", c.Head().Cluster, 0))
	same(t, "late", reader.get(http.StatusOK, path+"/late"), heading+
		fmt.Sprintf(`"status":"published","complete":false,"alert_count":1,"previous":"%064d","digest":"%x","alerts":[{"line":"line-3","e":64424509440}]}`+"\n", 0, digest))
}

func TestEveryLineCanBeUndecided(t *testing.T) {
	c := start(t, apitest.Options{})
	c.Commit(state.NewDecide(apitest.First, 1, nil, nil, apitest.Lines(0, 960), 0))
	for _, replica := range c.Replicas[:2] {
		got := must.Get(c.Client(principal.Reader).Pin(replica.Address).Undecided(t.Context(), apitest.First))
		if !got.All || len(got.Lines) != 960 {
			t.Errorf("all is %v, with %d lines", got.All, len(got.Lines))
		}
		if c.Head().Pending {
			c.Commit(&state.AppendRecord{Window: apitest.First})
		}
	}
}

func TestAfterARestoreEachListSaysWhereToGoOn(t *testing.T) {
	c := start(t, apitest.Options{})
	const first = apitest.First
	c.Commit(state.NewDecide(first, 1, nil, nil, []uint32{1}, 0), &state.AppendRecord{Window: first},
		state.NewDecide(first+1, 1, nil, nil, nil, 0), new(state.Restore), &state.Resume{Through: first + 5})
	reader := newCaller(t, c, 0, principal.Reader)
	reader.get(http.StatusOK, fmt.Sprint("/v1/windows/", first+1, "/set"))
	reader.get(http.StatusServiceUnavailable, "/v1/windows/latest/set")
	for _, path := range []string{fmt.Sprint(first, "/late"), fmt.Sprint(first + 1), fmt.Sprint(first+2, "/set")} {
		var gone client.Error
		must.Do(json.NewDecoder(strings.NewReader(reader.get(http.StatusGone, "/v1/windows/"+path))).Decode(&gone))
		same(t, path, gone.Next, first+6)
	}
	_, err := c.Client(principal.Reader).Late(t.Context(), first+6, time.Millisecond)
	fails(t, "an open list", err, client.ErrNotFound)
}

func TestALateAlertCanBeReadBeforeItsListIsFinal(t *testing.T) {
	c := start(t, apitest.Options{})
	reader := c.Client(principal.Reader)
	soFar := func(after int, wait time.Duration) string {
		alerts, final, err := reader.LateSoFar(t.Context(), apitest.First, after, wait)
		return fmt.Sprint(len(alerts), final, errors.Is(err, client.ErrNotFound))
	}
	same(t, "before the set", soFar(0, 0), "0 false true")
	c.Commit(state.NewDecide(apitest.First, 1, nil, nil, []uint32{2, 3}, 0))
	same(t, "with no late alert", soFar(0, 0), "0 false false")
	for after, final := range []bool{false, true} {
		got := make(chan string)
		go func() { got <- soFar(after, time.Minute) }()
		c.Commit(state.NewLate(apitest.First, apitest.Alerts([]uint32{3}), final, true))
		same(t, "after a commit", <-got, fmt.Sprint(1, final, false))
	}
}
