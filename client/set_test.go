package client_test

import (
	"context"
	"errors"
	"net/http"
	"reflect"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// meter counts the bytes of compact sets that replicas send.
type meter struct {
	http.ResponseWriter
	sent *atomic.Int64
}

func (m meter) Unwrap() http.ResponseWriter { return m.ResponseWriter }

func (m meter) Write(p []byte) (int, error) {
	if m.Header().Get("Content-Type") == client.CompactSetType {
		m.sent.Add(int64(len(p)))
	}
	return m.ResponseWriter.Write(p)
}

func TestACompactSetEqualsItsJSONWhateverTheReplicasDo(t *testing.T) {
	lengthy.Test(t)
	const lines = client.NamesPerPage + 1000
	var sent atomic.Int64
	c := apitest.New(t, apitest.Options{Inventory: topology.SyntheticInventory(lines), Replicas: 5, Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { next.ServeHTTP(meter{w, &sent}, r) })
	}})
	plain, compact := c.Client(principal.Reader).Pin(c.Replicas[4].Address), c.Client(principal.Reader)
	must.Do(compact.LoadNames(t.Context()))
	for _, fault := range []func(){
		func() {},
		func() { c.Replicas[0].Set(apitest.Paused) },
		func() { c.Replicas[1].Kill() },
		func() { c.Replicas[2].Set(apitest.CutOff) },
		func() { c.Replicas[3].Set(apitest.Recovering) },
	} {
		fault()
		for _, count := range []int{10, lines / 2, lines} {
			number := c.DecideAfter(0, apitest.Scatter(count, lines), nil)
			sent.Store(0)
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second) // Less than a replica's own timeout.
			got, want := must.Get(compact.Set(ctx, number, time.Minute)), must.Get(plain.Set(ctx, number, 0))
			if cancel(); got.SetSummary != want.SetSummary || !slices.Equal(got.Alerts(), want.Alerts()) || got.AlertCount != count {
				t.Fatalf("window %d reads as %+v, not %+v", number, got.SetSummary, want.SetSummary)
			}
			if sent.Load() == 0 {
				t.Fatal("it did not come in the compact form")
			}
		}
	}
	c.Replicas[0].Kill()
	c.Replicas[4].Kill()
	if _, err := compact.Set(t.Context(), c.Head().Last+1, 0); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("with no replica in contact: %v", err)
	}
}

func TestCachedNamesFollowNewLinesAndRestores(t *testing.T) {
	var names client.NameCache
	read := func(c *apitest.Cluster, line uint32) string {
		c.Decide(nil, nil)
		access := must.Get(folder.LoadClient(c.Dir, principal.Reader))
		reader := must.Get(client.New(client.Config{Addresses: access.Addresses, CA: access.CA, Token: c.Token(principal.Reader), Names: &names}))
		defer reader.Close()
		must.Do(reader.LoadNames(t.Context()))
		return must.Get(reader.Set(t.Context(), c.Decide([]uint32{line}, nil), 0)).Alert(0).Line
	}
	// The second cluster stands for the first, restored from before its new line.
	for _, added := range []string{"new", `6" duct`} {
		c := apitest.New(t, apitest.Options{Inventory: topology.SyntheticInventory(2)})
		if added == "new" && read(c, 1) != "line-1" {
			t.Error("an old line has another name")
		}
		c.Commit(statetest.ChangeLines(c.Head(), "line\nline-0\nline-1\n\""+strings.ReplaceAll(added, `"`, `""`)+"\"\n")...)
		if got := read(c, 2); got != added {
			t.Errorf("the new line is called %q, not %q", got, added)
		}
	}
}

func TestFollowersGetSetsThenLabelsThenLateAlerts(t *testing.T) {
	c := apitest.New(t, apitest.Options{})
	reader := c.Client(principal.Reader)
	must.Do(reader.LoadNames(t.Context()))
	c.Commit(state.NewDecide(apitest.First, 1, apitest.Alerts([]uint32{4}), nil, []uint32{5}, 0))
	for set, err := range reader.FollowSets(t.Context(), client.FromLatest) {
		if err != nil || set.Alert(0).Line != "line-4" {
			t.Fatalf("got %+v, %v", set, err)
		}
		if set.Number > apitest.First {
			break
		}
		c.Commit(&state.AppendRecord{Window: apitest.First}, state.NewLate(apitest.First, apitest.Alerts([]uint32{5}), true, true))
		c.Decide([]uint32{4}, nil)
	}
	for window, err := range reader.FollowLabelled(t.Context(), apitest.First) {
		if err != nil || !reflect.DeepEqual(window, must.Get(reader.Window(t.Context(), apitest.First))) {
			t.Fatalf("got %+v, %v", window, err)
		}
		break
	}
	var lists []*client.Late
	for late, err := range reader.FollowLate(t.Context(), apitest.First) {
		if lists = append(lists, must.Get(late, err)); len(lists) == 2 {
			break
		}
	}
	if lists[0].Alerts[0].Line != "line-5" || lists[1].AlertCount != 0 || lists[1].Digest != lists[0].Digest {
		t.Errorf("got %+v and %+v", lists[0], lists[1])
	}
}

func TestALargeRecordComesFromAnotherReplicaIfThePreferredOneIsFrozen(t *testing.T) {
	lengthy.Test(t)
	const lines = 600_000
	c := apitest.New(t, apitest.Options{Inventory: topology.SyntheticInventory(lines)})
	number := c.DecideAfter(0, apitest.Scatter(lines, lines), nil)
	reader := c.Client(principal.Reader)
	c.Replicas[reader.Preferred()].Set(apitest.Paused)
	limit := 30 * time.Second // Less than a replica's own timeout.
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		limit = 10 * time.Minute // The detector makes the read itself take many seconds of a core. The plain build checks the time.
	}
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	if window, err := reader.Await(ctx, number, time.Minute); err != nil || len(window.Alerts) != lines {
		t.Fatal(err)
	}
	if c.Replicas[reader.Preferred()].Condition() == apitest.Paused {
		t.Error("it still prefers the frozen replica")
	}
}

func TestReadersKeepTheirReplicasThroughALongPoll(t *testing.T) {
	c := apitest.New(t, apitest.Options{Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(300 * time.Millisecond) // No answer is then prompt.
			next.ServeHTTP(w, r)
		})
	}})
	c.Decide(nil, nil)
	reader := c.Client(principal.Reader)
	before := reader.Preferred()
	c.Replicas[before].Set(apitest.Paused) // So it loses the race, as a follower does to the leader.
	if must.Get(reader.Await(t.Context(), apitest.First, time.Minute)); reader.Preferred() != before {
		t.Error("it moved to the replica that every reader hears from first")
	}
}
