package watch

import (
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/folder"
	"github.com/quorvet/quorvet/internal/placement"
	"github.com/quorvet/quorvet/internal/sim/scenario"
	"github.com/quorvet/quorvet/internal/wire"
)

const first, windows = 100, 10

// ahead is how far the replicas' time is ahead of this machine's.
const ahead = time.Hour

// A flaw changes one replica's answer, or returns false to say that it is gone.
type flaw func(replica int, window *client.Window) bool

// scoreReplicas scores two replicas that know the truth, and are perfect but for a flaw.
func scoreReplicas(t *testing.T, flawed flaw) Result {
	t.Helper()
	dir := t.TempDir()
	err := folder.Init(dir, folder.Options{
		Inventory: placement.SyntheticInventory(5000), Collectors: placement.SyntheticCollectors(30),
		Aggregators: []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}, // Never dialled.
	})
	if err != nil {
		t.Fatal(err)
	}
	stage, err := scenario.Default().Load(dir, true)
	if err != nil {
		t.Fatal(err)
	}
	var access client.Config
	for replica := range 2 {
		server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !strings.HasPrefix(r.URL.Path, "/v1/windows/") {
				_ = json.NewEncoder(w).Encode(client.Status{Time: time.Now().Add(ahead)})
				return
			}
			number, _ := strconv.ParseInt(path.Base(r.URL.Path), 10, 64)
			window := perfect(stage, number)
			if !flawed(replica, window) {
				http.Error(w, `{"error": "gone"}`, http.StatusGone)
				return
			}
			_ = json.NewEncoder(w).Encode(window)
		}))
		t.Cleanup(server.Close)
		access.Addresses = append(access.Addresses, server.Listener.Addr().String())
		access.CA = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	}
	watcher, err := New(Config{
		Client: access, Schedule: wire.Schedule{Window: time.Second}, Stage: stage, Readers: 3, From: first, Windows: windows,
		Patience: 100 * 365 * 24 * time.Hour,
	})
	if err == nil {
		err = watcher.Follow(t.Context())
	}
	if err == nil {
		err = watcher.Compare(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	return watcher.Result()
}

func perfect(stage *scenario.Stage, number int64) *client.Window {
	window := &client.Window{Summary: client.Summary{
		Number: number, Status: client.Published, Previous: fmt.Sprint(number - 1), Digest: fmt.Sprint(number),
	}}
	for _, fault := range stage.World.Faults(number) {
		window.Alerts = append(window.Alerts, client.Alert{Line: fmt.Sprint("line-", fault.Line), E: 1})
	}
	return window
}

func TestPerfectReplicasPass(t *testing.T) {
	got := scoreReplicas(t, func(int, *client.Window) bool { return true })
	if !got.Passed || got.Windows != windows || got.ClearFaults == 0 || got.Recall != 1 || got.Compared != 2*windows {
		t.Errorf("%+v", got)
	}
}

func TestLatencyIsByTheClustersClock(t *testing.T) {
	row := scoreReplicas(t, func(int, *client.Window) bool { return true }).Rows[0]
	if read := time.UnixMilli(row.ClosedMS + int64(row.LatencyMS)); time.Until(read).Round(ahead) != ahead {
		t.Errorf("the window was read at %v", read)
	}
}

func TestEachFlawFails(t *testing.T) {
	conflicts := func(r Result) bool { return len(r.Conflicts) > 0 }
	for name, c := range map[string]struct {
		change func(replica int, window *client.Window)
		shows  func(Result) bool
	}{
		"a replica differs": {func(replica int, w *client.Window) { w.LatencyMS = int64(replica) }, conflicts},
		"a broken chain":    {func(_ int, w *client.Window) { w.Previous = "another" }, conflicts},
		"deferred":          {func(_ int, w *client.Window) { w.Status = client.Deferred }, func(r Result) bool { return r.Deferred == 1 }},
		"no alerts":         {func(_ int, w *client.Window) { w.Alerts = nil }, func(r Result) bool { return r.ClearRecall < 1 }},
		"false alerts": {
			func(_ int, w *client.Window) { w.Alerts = []client.Alert{{Line: "line-9999"}} },
			func(r Result) bool { return r.MeanFDP == 1.0/windows },
		},
	} {
		got := scoreReplicas(t, func(replica int, window *client.Window) bool {
			if window.Number == first+5 {
				c.change(replica, window)
			}
			return true
		})
		if got.Passed || !c.shows(got) {
			t.Errorf("%s: %+v", name, got)
		}
	}
	gone := scoreReplicas(t, func(_ int, window *client.Window) bool { return window.Number != first+5 })
	if gone.Passed || gone.Missing != 1 {
		t.Errorf("a missing window: %+v", gone)
	}
}
