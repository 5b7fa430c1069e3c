package api_test

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/aggregator/suspects"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

// paged reads a list from one replica after another, and lets something happen after each page.
func paged[T any](t *testing.T, c *apitest.Cluster, path string, name func(T) string, between func(page int)) (names []string) {
	for n, cursor := 0, ""; n == 0 || cursor != ""; n++ {
		var page client.Page[T]
		must.Do(json.Unmarshal([]byte(newCaller(t, c, n%len(c.Replicas), principal.Operator).get(http.StatusOK, path+"&cursor="+cursor)), &page))
		for _, item := range page.Items {
			names = append(names, name(item))
		}
		cursor = page.Next
		between(n)
	}
	return names
}

func TestALineThatTurnsLateBetweenTwoPagesIsOnOne(t *testing.T) {
	c := start(t, apitest.Options{})
	c.Commit(state.NewDecide(first, 1, nil, nil, apitest.Lines(0, 6), 6), &state.AppendRecord{Window: first})
	c.Replicas[1].Set(apitest.Behind)
	c.Commit(state.NewLate(first, apitest.Alerts([]uint32{5}), false, false))
	got := paged(t, c, fmt.Sprintf("/v1/windows/%d/lines?limit=2", first), func(l client.WindowLine) string { return l.Line + " " + l.State }, func(page int) {
		if page == 1 {
			c.Commit(state.NewLate(first, apitest.Alerts([]uint32{0, 4}), false, false))
		}
	})
	same(t, "lines", got, []string{"line-5 late", "line-0 undecided", "line-1 undecided", "line-2 undecided", "line-3 undecided", "line-4 late"})
}

func TestIncidentsThatChangeRankAreEachOnOnePage(t *testing.T) {
	c := start(t, apitest.Options{Inventory: topology.SyntheticInventory(96000)})
	play := func(windows int, sizes ...uint32) {
		var down []uint32
		for i, size := range sizes {
			down = append(down, apitest.Lines(9600*uint32(i), 9600*uint32(i)+size)...)
		}
		for range windows {
			c.Decide(down, nil)
		}
		c.Track()
	}
	play(3, 0, 0, 0, 0, 0, 12, 14, 13)
	play(incident.Reopen + 60) // Those three can no longer change.
	play(3, 20, 19, 18, 17, 16)
	got := paged(t, c, "/v1/incidents?order=worst&limit=2", func(i client.Incident) string { return fmt.Sprint(i.ID) }, func(page int) {
		if page == 0 { // The worst is repaired, and the least becomes the worst.
			play(60, 0, 19, 18, 17, 40)
		}
	})
	same(t, "incidents", got, []string{"4", "5", "8", "6", "7", "2", "3", "1"})
}

func TestCollectorsThatMoveInAListAreEachOnOnePage(t *testing.T) {
	c := start(t, apitest.Options{})
	var findings []suspects.Finding
	for id := range 4 {
		findings = append(findings, suspects.Finding{Collector: fmt.Sprint("collector-", id), Behaviour: "flooding", Stance: suspects.Silent})
	}
	c.Suspect(findings...)
	got := paged(t, c, "/v1/suspects?limit=2", func(s client.Suspect) string { return s.Collector }, func(int) {
		slices.Reverse(findings)
		c.Suspect(findings...)
	})
	same(t, "suspects", got, []string{"collector-0", "collector-1", "collector-3", "collector-2"})

	for _, cursor := range []string{"3", base64.RawURLEncoding.EncodeToString([]byte(`{"s": [{"p": "AP////8H"}]}`))} { // The second claims 2^31 ids.
		newCaller(t, c, 0, principal.Operator).get(http.StatusBadRequest, "/v1/suspects?cursor="+cursor)
	}

	c.Commit(&state.Quarantine{Collectors: []uint32{0, 1, 2}})
	got = paged(t, c, "/v1/quarantine?limit=2", func(q client.Quarantined) string { return q.Collector }, func(int) { c.Commit(&state.Release{Collectors: []uint32{0}}) })
	same(t, "quarantined", got, []string{"collector-0", "collector-1", "collector-2"})
}

func TestIncidentsFromBothSidesOfARestoreArePaged(t *testing.T) {
	ids := []uint64{1, 2, 3 << 30, 3<<30 + 1, 1 << 40}
	same(t, "ids", api.ThroughCursor(ids), ids)
}
