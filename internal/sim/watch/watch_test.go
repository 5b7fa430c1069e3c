package watch

import (
	"cmp"
	"context"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/scenario"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

const first, windows = 100, 10

// ahead is how far the replicas' time is ahead of this machine's.
const ahead = time.Hour

// A flaw changes one replica's answer, or returns false to say that it is gone.
// The alerts that it puts in late are the window's late alerts.
type flaw func(replica int, window *client.Window, late *[]client.Alert) bool

func flawless(int, *client.Window, *[]client.Alert) bool { return true }

// scoreReplicas scores two replicas that know the truth, and are perfect but for a flaw.
func scoreReplicas(t *testing.T, form Form, flawed flaw) Result {
	t.Helper()
	return scoreAmended(t, form, flawed, false)
}

// scoreAmended is scoreReplicas, and can have the late alerts come in addenda.
func scoreAmended(t *testing.T, form Form, flawed flaw, inAddenda bool) Result {
	t.Helper()
	return scoreEnding(t, form, flawed, inAddenda, ending{})
}

// An ending is how the replicas are once the readers are done.
type ending struct {
	// down is for how long they cannot answer, and within how long the score may take.
	down, within time.Duration
	// open says that the addenda are still empty, and not final.
	open bool
}

func scoreEnding(t *testing.T, form Form, flawed flaw, inAddenda bool, end ending) Result {
	t.Helper()
	dir := t.TempDir()
	err := folder.Init(dir, folder.Options{
		Inventory: topology.SyntheticInventory(5000), Collectors: placement.SyntheticCollectors(30),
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
	var downUntil atomic.Int64
	for replica := range 2 {
		server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !strings.HasPrefix(r.URL.Path, "/v1/windows/") {
				_ = json.NewEncoder(w).Encode(client.Status{Time: time.Now().Add(ahead)})
				return
			}
			if time.Now().UnixNano() < downUntil.Load() {
				http.Error(w, `{"error": "no majority"}`, http.StatusServiceUnavailable)
				return
			}
			name, route, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/v1/windows/"), "/")
			number, _ := strconv.ParseInt(name, 10, 64)
			window, late := perfect(stage, number), client.Late{Status: client.Published, Complete: true}
			if !flawed(replica, window, &late.Alerts) {
				http.Error(w, `{"error": "gone"}`, http.StatusGone)
				return
			}
			window.AlertCount = len(window.Alerts)
			addendum := map[string]any{"final": true}
			var blind client.BlindLines
			if end != (ending{}) {
				for _, alert := range late.Alerts {
					blind.Lines = append(blind.Lines, alert.Line)
				}
				window.BlindLines = len(blind.Lines)
			}
			if inAddenda {
				addendum["alerts"], late.Alerts, late.Complete = late.Alerts, nil, false
			}
			if end.open {
				addendum = map[string]any{"final": false}
			}
			soFar := map[string]any{"final": true, "alerts": late.Alerts}
			_ = json.NewEncoder(w).Encode(map[string]any{"": window, "set": window, "late": late, "late/so-far": soFar, "late/addendum": addendum, "blind": blind}[route])
		}))
		t.Cleanup(server.Close)
		access.Addresses = append(access.Addresses, server.Listener.Addr().String())
		access.CA = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	}
	watcher := must.Get(New(t.Context(), Config{
		Client: access, Schedule: wire.Schedule{Window: time.Second}, Stage: stage, Readers: 3, RecordReaders: 1, Form: form,
		From: first, Windows: windows, Patience: 100 * 365 * 24 * time.Hour,
	}))
	defer watcher.Close()
	must.Do(watcher.Follow(t.Context()))
	downUntil.Store(time.Now().Add(end.down).UnixNano())
	ctx, cancel := context.WithTimeout(t.Context(), cmp.Or(end.within, time.Hour))
	defer cancel()
	watcher.Compare(ctx)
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
	for _, form := range []Form{JSON, Record} {
		got := scoreReplicas(t, form, flawless)
		if !got.Passed || got.Windows != windows || got.ClearFaults == 0 || got.Recall != 1 || got.Compared != 2*windows || got.RecordLatencyP99MS == 0 {
			t.Errorf("%+v", got)
		}
	}
}

func TestLateAlertsCountExceptInThePromptRecall(t *testing.T) {
	got := scoreReplicas(t, JSON, func(_ int, window *client.Window, late *[]client.Alert) bool {
		*late, window.Alerts = append(window.Alerts, client.Alert{Line: "line-9999"}), nil
		return true
	})
	if got.LateAlerts != got.Faults+windows || got.ClearRecall != 1 || got.PromptClearRecall != 0 || got.False != windows || got.MeanFDP == 0 {
		t.Errorf("%+v", got.Summary)
	}
	got = scoreReplicas(t, JSON, func(replica int, _ *client.Window, late *[]client.Alert) bool {
		*late = []client.Alert{{Line: "line-9999", E: uint64(replica)}}
		return true
	})
	if len(got.Conflicts) != windows {
		t.Errorf("replicas with other late alerts gave %q", got.Conflicts)
	}
}

func TestTheScoreCountsAddendaButNotAsOnTime(t *testing.T) {
	got := scoreAmended(t, JSON, func(_ int, window *client.Window, late *[]client.Alert) bool {
		*late, window.Alerts = append(window.Alerts, client.Alert{Line: "line-9999"}), nil
		return true
	}, true)
	if got.Windows != windows || got.LateAlerts != got.Faults+windows || got.False != windows || got.ClearOverdue != got.ClearFaults || got.Passed {
		t.Errorf("%+v", got.Summary)
	}
}

func TestAFaultThatTheScoreHasNotLookedForToTheEndIsNotCalledLost(t *testing.T) {
	lengthy.Test(t)
	for name, end := range map[string]ending{
		"the cluster is down for a moment": {down: 3 * time.Second},
		"it stays down":                    {down: time.Hour, within: time.Second},
		"the addenda are open":             {open: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			got := scoreEnding(t, JSON, func(_ int, window *client.Window, late *[]client.Alert) bool {
				*late, window.Alerts = window.Alerts, nil
				return true
			}, true, end)
			if got.Passed || got.ClearOverdue == 0 || got.ClearLost+got.UnnamedFaults > 0 || end.down == 3*time.Second && got.LateAlerts != got.Faults {
				t.Errorf("%+v", got.Summary)
			}
		})
	}
}

func TestAWindowThatNoReaderGotInTimeIsMissingButLosesNoFault(t *testing.T) {
	const readers = 3 + 1 + 1 // of the set, the record and the late list
	var asked atomic.Int32
	got := scoreReplicas(t, JSON, func(_ int, window *client.Window, _ *[]client.Alert) bool {
		return window.Number != first+5 || asked.Add(1) > readers
	})
	if got.Passed || got.Missing != 1 || got.ClearOverdue == 0 || got.ClearLost > 0 || got.UnnamedFaults > 0 {
		t.Errorf("%+v", got.Summary)
	}
}

func TestLatencyIsByTheClustersClock(t *testing.T) {
	row := scoreReplicas(t, JSON, flawless).Rows[0]
	if read := time.UnixMilli(row.ClosedMS + int64(row.LatencyMS)); time.Until(read).Round(ahead) != ahead {
		t.Errorf("the window was read at %v", read)
	}
}

func TestEachFlawFails(t *testing.T) {
	lengthy.Test(t)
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
		got := scoreReplicas(t, JSON, func(replica int, window *client.Window, _ *[]client.Alert) bool {
			if window.Number == first+5 {
				c.change(replica, window)
			}
			return true
		})
		if got.Passed || !c.shows(got) {
			t.Errorf("%s: %+v", name, got)
		}
	}
	gone := scoreReplicas(t, JSON, func(_ int, window *client.Window, _ *[]client.Alert) bool { return window.Number != first+5 })
	if gone.Passed || gone.Missing != 1 {
		t.Errorf("a missing window: %+v", gone)
	}
}

func TestAnAlertOnALineThatWasAddedByHandIsFalse(t *testing.T) {
	got := scoreReplicas(t, JSON, func(_ int, window *client.Window, _ *[]client.Alert) bool {
		window.Alerts = append(window.Alerts, client.Alert{Line: "new-1"})
		return true
	})
	if got.Windows != windows || got.False != windows || got.Recall != 1 {
		t.Errorf("%+v", got.Summary)
	}
}
