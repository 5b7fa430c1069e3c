//go:build integration

package notify_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/sim/pace"
)

const managerConfig = `
route: {receiver: pager, group_by: [alertname, cluster, incident], group_wait: 0s, group_interval: 500ms, repeat_interval: %.0fs}
receivers: [{name: pager, webhook_configs: [{url: %q}]}]
`

// pager is the far end of a real Alertmanager.
type pager struct {
	mu   sync.Mutex
	told []string // such as "firing QuorvetFault critical 1"
}

func (p *pager) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var body struct {
		Status string
		Alerts []alert
	}
	if err := json.NewDecoder(r.Body).Decode(&body); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, a := range body.Alerts {
		p.told = append(p.told, body.Status+" "+a.name())
	}
}

func (p *pager) heard() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.told)
}

// startManager runs Alertmanager on an address until the test ends.
func startManager(t *testing.T, address string, repeat time.Duration) *pager {
	program, err := exec.LookPath("prometheus-alertmanager") // Debian's name
	if err != nil {
		program = "alertmanager"
	}
	p, dir := new(pager), t.TempDir()
	hook := httptest.NewServer(p)
	t.Cleanup(hook.Close)
	config := filepath.Join(dir, "config.yml")
	check(t, os.WriteFile(config, fmt.Appendf(nil, managerConfig, repeat.Seconds(), hook.URL), 0o600))
	cmd := exec.CommandContext(t.Context(), program,
		"--config.file="+config, "--storage.path="+dir, "--web.listen-address="+address, "--cluster.listen-address=",
		"--data.maintenance-interval=1s") // It forgets a page as soon as it may.
	check(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // It is killed.
	return p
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
