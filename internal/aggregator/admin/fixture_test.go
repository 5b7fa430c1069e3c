package admin_test

import (
	"archive/zip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api"
	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A fixture is a zip of what a killed aggregator left in data/, a backup, and
// answers.json. Every later build must open both and give the same answers.
// Never change one: TestRecordAFixture adds another.
type fixture struct {
	Cluster string
	// Bodies are by path.
	Bodies    map[string]string
	Incidents []client.Incident
	// Retired are the lines that were retired with a fault, and keep it. Older builds dropped it.
	Retired []string
	// Log, if present, holds every command that led to the data: from nothing, or from the restored folder in replayed/.
	Log [][]byte
}

func TestEveryFixtureStillOpens(t *testing.T) {
	lengthy.Test(t)
	archives := must.Get(filepath.Glob("testdata/*.zip"))
	if len(archives) == 0 {
		t.Fatal("there is no fixture")
	}
	for _, path := range archives {
		t.Run(filepath.Base(path), func(t *testing.T) {
			archive, dir := must.Get(zip.OpenReader(path)), t.TempDir()
			defer archive.Close()
			must.Do(os.CopyFS(dir, archive))
			var f fixture
			must.Do(json.Unmarshal(must.Get(os.ReadFile(filepath.Join(dir, "answers.json"))), &f))
			reloaded := f.check(t, filepath.Join(dir, "data"), nil)

			backup := must.Get(archive.Open("backup"))
			defer backup.Close()
			must.Do(raftlog.Restore(filepath.Join(dir, "restored"), backup, raftlog.RestoreOptions{Cluster: f.Cluster, Machine: state.NewStore(nil)}))
			f.check(t, filepath.Join(dir, "restored"), nil)
			if f.Log != nil {
				for i, replayed := range f.check(t, filepath.Join(dir, "replayed"), f.Log) {
					if replayed != reloaded[i] {
						t.Fatalf("a replica that replays the log has\n%s\nand one that loads its data has\n%s", replayed, reloaded[i])
					}
				}
			}
		})
	}
}

// archived is an aggregator that decides nothing more.
type archived struct {
	api.Cluster
	now time.Time
}

func (archived) Serving() bool                 { return true }
func (archived) Barrier(context.Context) error { return nil }
func (a archived) Now() time.Time              { return a.now }

// check opens a data folder, which may be new, and applies some commands first.
// It returns what replicas must agree on, then and after some more windows.
func (f fixture) check(t *testing.T, data string, commands [][]byte) (agreed []string) {
	token := filepath.Join(t.TempDir(), "token")
	must.Do(os.WriteFile(token, nil, 0o600))
	var log *raftlog.Log
	store := state.NewStore(func(read func(raftlog.Reader) error) error { return log.Read(read) })
	log = must.Get(raftlog.Open(raftlog.Config{
		Dir: data, Cluster: f.Cluster, ID: 1, Machine: store, Members: []raftlog.Member{{ID: 1, Voter: true}}, TokenPath: token,
		Dial: func(context.Context, raftlog.Member) (net.Conn, error) {
			return nil, errors.New("it is the only member")
		},
	}))
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = log.Run(ctx); stop() })
	defer running.Wait()
	defer stop()
	must.Get(log.Lead(ctx))
	must.Do(log.Barrier(ctx))
	if commands != nil {
		must.Get(log.Propose(ctx, commands[0], commands[1:]...))
	}

	must.Get(state.Outcome(must.Get(log.Propose(ctx, must.Get(state.Encode(&state.TrackFaults{}))))))
	f.checkFaults(t, store)
	checkReport(t, store)
	for !must.Get(store.Migrated()) {
		must.Get(state.Outcome(must.Get(log.Propose(ctx, must.Get(state.Encode(&state.MigrateBaselines{}))))))
	}
	agreed = append(agreed, checkAnchors(t, store))

	key := identity.NewTokenKey()
	handler := api.New(api.Config{Store: store, Tokens: key, Cluster: archived{now: store.Head().Schedule.End(store.Head().Last)}})
	get := func(path string, role principal.Role) string {
		request, answer := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+key.Issue(principal.Identity{Role: role, Name: string(role)}))
		handler.ServeHTTP(answer, request)
		return answer.Body.String()
	}
	for path, want := range f.Bodies {
		if got := get(path, principal.Operator); got != want {
			t.Fatalf("%s: %s is\n%s\nand was\n%s", data, path, got, want)
		}
	}
	for _, want := range f.Incidents {
		var got client.Incident
		must.Do(json.Unmarshal([]byte(get("/v1/incidents/"+string(must.Get(json.Marshal(want.ID))), principal.Operator)), &got))
		if got.ID != want.ID || got.Kind != want.Kind || got.Title != want.Title {
			t.Errorf("%s: the incident %+v was %+v", data, got, want)
		}
	}
	if got := get("/v1/windows/latest", principal.Reader); !strings.Contains(got, "revoked") {
		t.Errorf("%s: a revoked token got %s", data, got)
	}

	for range state.RecoveryWindows + 1 { // Each fault ends when its stored counter says so.
		head := store.Head()
		agreed = append(agreed, describeState(head))
		next := []state.Command{state.NewDecide(head.Last+1, head.Current.Number, nil, nil, nil, 0), &state.AppendRecord{Window: head.Last + 1}}
		if head.Pending {
			next = next[1:]
		}
		for _, command := range next {
			must.Get(state.Outcome(must.Get(log.Propose(ctx, must.Get(state.Encode(command))))))
		}
	}
	for _, path := range []string{"/v1/chain?contents=true", "/v1/chain?contents=true&late=true"} {
		var walked client.ChainSpan
		if must.Do(json.Unmarshal([]byte(get(path, principal.Operator)), &walked)); len(walked.Problems) > 0 {
			t.Errorf("%s: verify finds %+v", data, walked.Problems)
		}
	}
	for _, path := range []string{"/v1/chain", "/v1/chain?late=true", "/v1/incidents", "/v1/events?limit=1000"} {
		agreed = append(agreed, get(path, principal.Operator))
	}
	return agreed
}

// describeState leaves out which faults have relapsed: older builds did not store that, and no command depends on it.
func describeState(head *state.Head) string {
	text := fmt.Sprintf("%+v\n%+v", head.Setup, head.Chain)
	for line := range uint32(head.Current.Inventory.Len()) {
		if faulty, blind, kept := head.Faults.Has(line), head.Faults.Blind(line), head.Faults.Kept(line); faulty || blind || kept {
			text += fmt.Sprintf("\nline %d: faulty %v, blind %v, baselines kept %v", line, faulty, blind, kept)
		}
	}
	return text
}

// checkFaults wants the line that stayed collapsed to be faulty, and no other but those that alerted lately by chance.
func (f fixture) checkFaults(t *testing.T, store *state.Store) {
	head, faulty := store.Head(), map[string]bool{"line-150": true}
	for _, line := range f.Retired {
		faulty[line] = true
	}
	for window := head.Last - state.RecoveryWindows + 1; window <= head.Last; window++ {
		for _, alert := range must.Get(store.Record(window)).Alerts {
			faulty[head.Current.Inventory.Name(alert.Line)] = true
		}
	}
	for line := range uint32(head.Current.Inventory.Len()) {
		if name := head.Current.Inventory.Name(line); head.Faults.Has(line) != faulty[name] {
			t.Errorf("%s has an active fault: %v", name, head.Faults.Has(line))
		}
	}
}

// checkAnchors wants each faulty line whose baselines were stored to have the anchor of its fault. It describes all the anchors.
func checkAnchors(t *testing.T, store *state.Store) (all string) {
	head := store.Head()
	for _, line := range must.Get(store.Anchors(head, head.Current.Inventory.ActiveIDs())) {
		all += fmt.Sprintln(line.Number, line.Anchors)
		blamed := slices.ContainsFunc(line.Anchors, func(a anchor.Anchor) bool { return a.Has(anchor.Blamed) && a.Kind != anchor.NoLevel })
		if head.Current.Inventory.Name(line.Number) == "line-150" && head.Faults.Kept(line.Number) && !blamed {
			t.Errorf("the faulty line has %+v", line)
		}
	}
	return all
}
