package main

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestARemovalWaitsUntilCollectorsKnowAnotherAggregator(t *testing.T) {
	const collectors = 4
	var told atomic.Int32
	var c terminal
	c = terminal{apitest.New(t, apitest.Options{Replicas: 2, Wrap: func(api http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.Path {
			case "/v1/status": // One more collector has heard each time.
				must.Do(json.NewEncoder(w).Encode(client.Status{Aggregators: []client.AggregatorStatus{
					{Index: 0, Address: c.Replicas[0].Address, Serving: true, Links: collectors},
					{Index: 1, Address: c.Replicas[1].Address, Serving: true, Links: int(told.Add(1))},
				}}))
			case "/v1/aggregators":
				if told.Load() < collectors {
					t.Errorf("only %d collectors knew the other", told.Load())
				}
				must.Do(json.NewEncoder(w).Encode(struct{}{}))
			default:
				api.ServeHTTP(w, r)
			}
		})
	}}), t}
	c.expect("admin remove-aggregator 0 "+c.Dir, "", "Removed aggregator 0")
}

func TestTheCAFileLearnsOfRemovalsThatTheFolderHasForgotten(t *testing.T) {
	c := terminal{apitest.New(t, apitest.Options{Wrap: func(api http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/aggregators" {
				must.Do(json.NewEncoder(w).Encode(struct{}{}))
			} else {
				api.ServeHTTP(w, r)
			}
		})
	}}), t}
	c.Commit(&state.Revoke{Role: principal.Aggregator, Name: "3"})
	c.Commit(&state.Revoke{Role: principal.Aggregator, Name: "4"})
	c.expect("admin remove-aggregator 4 "+c.Dir, "", "Removed aggregator 4")
	if removed := identity.DistrustIn(must.Get(os.ReadFile(filepath.Join(c.Dir, identity.CAFile)))).Removed(); len(removed) != 2 {
		t.Errorf("it lists %v", removed)
	}
}

func TestRemovingTheLastAggregatorThatCollectorsFoldersNameStrandsNone(t *testing.T) {
	var asked atomic.Int32
	var c terminal
	c = terminal{apitest.New(t, apitest.Options{Replicas: 2, Wrap: func(api http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.Path {
			case "/v1/status": // The new one has more links from the start.
				must.Do(json.NewEncoder(w).Encode(client.Status{Aggregators: []client.AggregatorStatus{
					{Index: 0, Address: c.Replicas[0].Address, Serving: true, Links: max(0, 4-int(asked.Add(1)))},
					{Index: 1, Address: c.Replicas[1].Address, Serving: true, Links: 9},
				}}))
			case "/v1/aggregators":
				if asked.Load() < 4 {
					t.Error("it was removed at once, while it had links")
				}
				must.Do(json.NewEncoder(w).Encode(struct{}{}))
			default:
				api.ServeHTTP(w, r)
			}
		})
	}}), t}
	home := must.Get(folder.LoadOperator(c.Dir))
	must.Do(home.Redirect([]string{"collector-3"}, home.Aggregators[:1]))
	c.expect("admin remove-aggregator 0 "+c.Dir, "", "The folders of 1 collectors")
	if known := must.Get(folder.LoadCollector(folder.CollectorDir(c.Dir, "collector-3"))).Addresses(); !slices.Equal(known, []string{c.Replicas[1].Address}) {
		t.Errorf("its folder names %v", known)
	}
}

func TestAReplacementNeverOnlyShrinksTheClusterAndCanBeRepeated(t *testing.T) {
	var mu sync.Mutex
	var status client.Status
	var refused string
	c := terminal{apitest.New(t, apitest.Options{Replicas: 3, Wrap: func(api http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/v1/status" && r.URL.Path != "/v1/aggregators" {
				api.ServeHTTP(w, r)
				return
			}
			mu.Lock()
			defer mu.Unlock()
			var step client.Membership
			_ = json.NewDecoder(r.Body).Decode(&step) // A read has none.
			switch at := slices.IndexFunc(status.Aggregators, func(a client.AggregatorStatus) bool { return a.Index == step.Index }); {
			case step.Action != "" && step.Action == refused:
				http.Error(w, `{"error": "not now"}`, http.StatusConflict)
				return
			case step.Action == "add" && at < 0:
				status.Aggregators = append(status.Aggregators, client.AggregatorStatus{Index: step.Index, Address: step.Address, Serving: true})
			case step.Action == "promote":
				status.Aggregators[at].Voter = true
			case step.Action == "remove" && at >= 0:
				status.Aggregators, status.Removed = slices.Delete(status.Aggregators, at, at+1), append(status.Removed, step.Index)
			}
			must.Do(json.NewEncoder(w).Encode(status))
		})
	}}), t}
	for index, replica := range c.Replicas {
		status.Aggregators = append(status.Aggregators, client.AggregatorStatus{Index: index, Address: replica.Address, Serving: true, Voter: true})
	}
	replace := func(address, refuse, want string) {
		t.Helper()
		mu.Lock()
		refused = refuse
		mu.Unlock()
		c.expect("admin replace-aggregator 1 "+address+" "+c.Dir, "", want)
	}
	replace(c.Replicas[2].Address, "", "error: aggregator 2 is already at")
	replace("127.0.0.1:25999", "remove", "error: not now")
	replace("127.0.0.1:25999", "", "Removed aggregator 1")
	replace("127.0.0.1:25999", "", "Aggregator 1 has already left")
}

func TestRemovingTheOldestAggregatorSpeaksOfCollectorsThatJoined(t *testing.T) {
	for index, want := range map[string]bool{"0": true, "1": false, "2": false} {
		c := terminal{apitest.New(t, apitest.Options{Replicas: 3, Wrap: func(api http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/v1/aggregators" {
					must.Do(json.NewEncoder(w).Encode(struct{}{}))
				} else {
					api.ServeHTTP(w, r)
				}
			})
		}}), t}
		if said := c.run("admin remove-aggregator "+index+" "+c.Dir, ""); strings.Contains(said, "joined with a token") != want || !strings.Contains(said, "Removed") {
			t.Errorf("removing aggregator %s printed %q", index, said)
		}
	}
}

func TestTheRootKeySignsARemovalThatLeavesOneVoter(t *testing.T) {
	var c terminal
	c = terminal{apitest.New(t, apitest.Options{Replicas: 2, Wrap: func(api http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.Path {
			case "/v1/status":
				must.Do(json.NewEncoder(w).Encode(client.Status{Aggregators: []client.AggregatorStatus{
					{Index: 0, Address: c.Replicas[0].Address, Serving: true, Voter: true},
					{Index: 1, Address: c.Replicas[1].Address, Serving: true, Voter: true},
					{Index: 2, Address: "127.0.0.1:1", Merger: true},
				}}))
			case "/v1/aggregators":
				var step client.Membership
				if must.Do(json.NewDecoder(r.Body).Decode(&step)); step.Notice == "" {
					t.Error("the removal has no notice")
				}
				must.Do(json.NewEncoder(w).Encode(struct{}{}))
			default:
				api.ServeHTTP(w, r)
			}
		})
	}}), t}
	c.expect("admin remove-aggregator 0 "+c.Dir, "", "Removed aggregator 0")
}
