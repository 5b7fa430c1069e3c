//go:build integration

package notify_test

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/sim/pace"
	"github.com/quorvet/quorvet/internal/support/must"
)

// realManager is a real Alertmanager with the shipped route, and its two receivers.
type realManager struct {
	t            *testing.T
	address, dir string
	process      *exec.Cmd
	gossip       []string // its flags, if it has peers

	mu   sync.Mutex
	told []string // such as "firing QuorvetFault critical 1", each time that it is in a notification
	// summaries has the node and the summary of each page that was sent as firing.
	summaries []string
}

func (m *realManager) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var body struct {
		Alerts []struct {
			Status string
			alert
		}
	}
	if err := json.NewDecoder(r.Body).Decode(&body); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, a := range body.Alerts {
		m.told = append(m.told, a.Status+" "+a.name())
		if a.Status == "firing" && a.Labels["severity"] == "critical" {
			m.summaries = append(m.summaries, a.Labels["node"]+": "+a.Annotations["summary"])
		}
	}
}

// heard returns what the pager has been told.
func (m *realManager) heard() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return of("critical", m.told)
}

// open returns the pages and tickets that have fired, and not been resolved since.
func (m *realManager) open() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	open := map[string]bool{}
	for _, told := range m.told {
		if status, name, _ := strings.Cut(told, " "); status == "firing" {
			open[name] = true
		} else {
			delete(open, name)
		}
	}
	return slices.Sorted(maps.Keys(open))
}

// startManager runs Alertmanager on an address until the test ends. It repeats pages at an interval.
func startManager(t *testing.T, address string, repeat time.Duration) *realManager {
	m := &realManager{t: t, address: address, dir: t.TempDir()}
	hook := httptest.NewServer(m)
	t.Cleanup(hook.Close)
	config := strings.NewReplacer(
		"group_interval: 10s", fmt.Sprintf("group_interval: 1s\n  repeat_interval: %.0fs", repeat.Seconds()),
		"- name:", fmt.Sprintf("- webhook_configs: [{url: %q}]\n    name:", hook.URL),
	).Replace(string(must.Get(os.ReadFile("../../../deploy/alertmanager/alertmanager.yml"))))
	check(t, os.WriteFile(filepath.Join(m.dir, "config.yml"), []byte(config), 0o600))
	m.start()
	t.Cleanup(func() { m.stop(syscall.SIGKILL) })
	return m
}

func (m *realManager) start() {
	program, err := exec.LookPath("prometheus-alertmanager") // Debian's name
	if err != nil {
		program = "alertmanager"
	}
	flags := []string{"--config.file=" + filepath.Join(m.dir, "config.yml"), "--storage.path=" + m.dir, "--web.listen-address=" + m.address}
	if m.gossip == nil {
		flags = append(flags, "--cluster.listen-address=")
	}
	m.process = exec.Command(program, append(flags, m.gossip...)...)
	check(m.t, m.process.Start())
}

// stop with SIGTERM lets it save what it has notified. SIGKILL does not.
func (m *realManager) stop(signal syscall.Signal) {
	_ = m.process.Process.Signal(signal) // It may have stopped already.
	_ = m.process.Wait()
}

// startCollectors runs all of a one-committee cluster's collectors. They report
// a clear fault on the lines that the result is set to.
func startCollectors(t *testing.T, c *cluster.Cluster, count int) *atomic.Pointer[[]uint32] {
	faulty := new(atomic.Pointer[[]uint32])
	faulty.Store(new([]uint32))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for n := range count {
		own, err := folder.LoadCollector(folder.CollectorDir(c.Dir, fmt.Sprint("collector-", n)))
		check(t, err)
		link := uplink.New(uplink.Config{Credentials: own.Credentials, Seeds: own.Addresses()})
		running.Go(func() { link.Run(t.Context()) })
		running.Go(func() { report(t.Context(), link, c.Schedule, faulty) })
	}
	return faulty
}

func report(ctx context.Context, link *uplink.Uplink, schedule wire.Schedule, faulty *atomic.Pointer[[]uint32]) {
	for window := schedule.At(time.Now()); pace.Sleep(ctx, time.Until(schedule.Close(window))); window++ {
		lines := *faulty.Load()
		link.Send(wire.Report{Epoch: 1, Window: window, Report: fdr.Report{
			Lines: lines, P: slices.Repeat([]fdr.P{fdr.Strong}, len(lines)),
		}})
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
