//go:build integration

package admin_test

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/sim/telemetry"
	"github.com/quorvet/quorvet/internal/support/must"
)

const window = 200 * time.Millisecond

var binary string

func TestMain(m *testing.M) {
	dir := must.Get(os.MkdirTemp("", "quorvet-drill-"))
	defer os.RemoveAll(dir)
	binary = must.Get(cluster.Build(dir))
	m.Run()
}

// A drill is a cluster of real aggregator processes, and of real collectors
// that learn their baselines as they go. It is changed only through the CLI.
type drill struct {
	*testing.T
	*cluster.Cluster
	operator  *client.Client
	first     int64 // the first window in which every line had a verdict
	perLine   int
	installed string // the aggregators' program

	faults  sync.Map // line name to the window in which it collapsed
	repairs sync.Map // line name to the first window in which it is well again
	starved sync.Map // the names of collectors whose feeds are down
	lying   sync.Map // the names of collectors that see nothing wrong
	silent  sync.Map // the names of lines that no poller reaches
	learnt  sync.Map // the name of a line that was added to the window from which it must have verdicts
	stops   sync.Map // a collector's name to the function that stops it
	slow    slowMetric
	sent    sentReports
}

func newDrill(t *testing.T, lines, collectors, perLine int) *drill {
	t.Parallel()
	takeCores(t)
	return newDrillOn(t, cluster.Config{Binary: binary, Aggregators: 3}, lines, collectors, perLine)
}

func newDrillOn(t *testing.T, config cluster.Config, lines, collectors, perLine int) *drill {
	config.Cores, config.Options = 2, folder.Options{
		Inventory: topology.SyntheticInventory(lines), Collectors: placement.SyntheticCollectors(collectors),
		PerLine: perLine, Window: window, Key: &placement.Key{1}, Scatter: true,
	}
	config.Earlier = config.Binary != binary
	d := &drill{T: t, perLine: perLine, installed: config.Binary, Cluster: must.Get(cluster.Create(config))}
	t.Cleanup(d.Close)
	t.Cleanup(d.explain)
	must.Do(d.StartAll())
	must.Get(d.Ready(t.Context()))
	d.operator = must.Get(client.New(must.Get(d.Access(principal.Operator))))
	for id := range collectors {
		d.collect(fmt.Sprint("collector-", id))
	}
	d.first = d.until("every line has a verdict", func(w *client.Window) bool { return w.BlindLines == 0 }).Number
	d.pass(45) // So that the lines no longer count as lately blind.
	return d
}

// explain shows the end of each aggregator's log if the test has failed, and keeps the cluster's folder.
func (d *drill) explain() {
	if !d.T.Failed() {
		return
	}
	kept := must.Get(os.MkdirTemp("", "failed-drill-"))
	d.Logf("the whole logs and the data are in %s (error: %v)", kept, os.CopyFS(kept, os.DirFS(d.Dir)))
	for _, path := range must.Get(filepath.Glob(d.LogPath("*"))) {
		text := must.Get(os.ReadFile(path))
		d.Logf("%s ends:\n%s", filepath.Base(path), text[max(0, len(text)-8000):])
	}
}

// collect runs a collector from its folder until it is stopped or the test ends.
func (d *drill) collect(name string) {
	home := must.Get(folder.LoadCollector(folder.CollectorDir(d.Dir, name)))
	var c *collector.Collector
	c = must.Get(collector.New(collector.Config{
		Uplink: uplink.Config{Credentials: home.Credentials, Seeds: home.Addresses(), Dial: d.sent.dialer(name)}, Window: window, Test: telemetry.Config(),
		Data:     d.dataOf(name),
		OnReport: func(r wire.Report) { d.sent.add(name, c.Uplink().Assignment(), r) },
		Answer:   d.answerForEarlierRelease,
		Poll: func(number int64, lines []string, detector *detect.Detector) {
			if _, starved := d.starved.Load(name); starved {
				return
			}
			_, lying := d.lying.Load(name)
			ids := make([]uint32, len(lines))
			for i, line := range lines {
				ids[i] = uint32(must.Get(strconv.Atoi(strings.TrimPrefix(line, "line-"))))
			}
			d.slow.feed(detector, ids, number)
			feedLoop(detector, ids, number, func(id uint32) telemetry.Fault {
				if _, silent := d.silent.Load(fmt.Sprint("line-", id)); silent {
					return telemetry.Fault{Kind: telemetry.Silent}
				}
				if from, repaired := d.repairs.Load(fmt.Sprint("line-", id)); repaired && number >= from.(int64) {
					return telemetry.Fault{}
				}
				if since, faulty := d.faults.Load(fmt.Sprint("line-", id)); faulty && !lying && number >= since.(int64) {
					return telemetry.Fault{Kind: telemetry.Collapse, Since: since.(int64)}
				}
				return telemetry.Fault{}
			})
		},
	}))
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(d.Context())
	running.Go(func() { _ = c.Run(ctx) })
	d.stops.Store(name, func() { cancel(); running.Wait() })
	d.Cleanup(running.Wait)
}

// answerForEarlierRelease says that every line is new, while the aggregators are too old to say anything.
// A drill's collectors are always of this release, though an operator upgrades them last.
func (d *drill) answerForEarlierRelease(question wire.Anchors) *wire.Anchors {
	if installed, _ := filepath.EvalSymlinks(d.installed); *oldBuild == "" || installed != must.Get(filepath.EvalSymlinks(*oldBuild)) {
		return nil
	}
	var pack anchor.Pack
	for _, position := range question.Asked {
		pack.Add(anchor.Line{Number: position, Past: anchor.New}, math.MaxInt)
	}
	answer := question.Reply()
	answer.Lines = pack.Bytes()
	return answer
}

func (d *drill) dataOf(name string) string {
	return filepath.Join(folder.CollectorDir(d.Dir, name), "data")
}

func (d *drill) stop(names ...string) {
	for _, name := range names {
		stop, _ := d.stops.Load(name)
		stop.(func())()
	}
}

// try runs a command on the cluster's folder.
func (d *drill) try(args ...string) (string, error) {
	cmd := d.Command(args...)
	cmd.Env = append(os.Environ(), "QUORVET_DIR="+d.Dir)
	out, err := cmd.CombinedOutput()
	d.Logf("quorvet %s\n%s", strings.Join(args, " "), out)
	return string(out), err
}

func (d *drill) run(args ...string) string {
	d.Helper()
	out, err := d.try(args...)
	if err != nil {
		d.Fatal(err)
	}
	return out
}

func (d *drill) refused(reason string, args ...string) {
	d.Helper()
	if out, err := d.try(args...); err == nil || !strings.Contains(out, reason) {
		d.Fatalf("got %v, want a refusal that says %q", err, reason)
	}
}

// lineFile writes an inventory of the lines from one number up to another, as a spreadsheet would.
func (d *drill) lineFile(from, to int) string {
	text := "\ufeffLine;Region\r\n"
	for id := from; id < to; id++ {
		text += fmt.Sprintf("line-%d;north\r\n", id)
	}
	path := filepath.Join(d.TempDir(), "lines.csv")
	must.Do(os.WriteFile(path, []byte(text), 0o600))
	return path
}

func (d *drill) now() int64 { return wire.Schedule{Window: window}.At(time.Now()) }

// until returns the first window from now on that satisfies a condition.
func (d *drill) until(what string, holds func(*client.Window) bool) *client.Window {
	d.Helper()
	ctx, cancel := context.WithTimeout(d.Context(), 5*time.Minute)
	defer cancel()
	var last client.Summary
	for w, err := range d.operator.Follow(ctx, d.now()) {
		if err != nil {
			continue
		}
		if last = w.Summary; holds(w) {
			return w
		}
	}
	d.Fatalf("waited in vain until %s; at window %d the last was %+v", what, d.now(), last)
	return nil
}

func (d *drill) pass(windows int64) {
	end := d.now() + windows
	d.until("time passes", func(w *client.Window) bool { return w.Number >= end })
}

func (d *drill) progressUntil(what string, holds func(client.ChangeProgress) bool) (last client.ChangeProgress) {
	d.Helper()
	d.until(what, func(*client.Window) bool {
		var err error
		last, err = d.operator.Progress(d.Context())
		return err == nil && holds(last)
	})
	return last
}

func (d *drill) settle() {
	d.Helper()
	d.progressUntil("the change is done", func(p client.ChangeProgress) bool { return p.Done })
	d.pass(3)
}

func alerts(w *client.Window, line string) bool {
	return slices.ContainsFunc(w.Alerts, func(a client.Alert) bool { return a.Line == line })
}

// collapse breaks lines, and returns the first window in which all of them alert.
func (d *drill) collapse(lines ...string) int64 {
	for _, line := range lines {
		d.faults.Store(line, d.now()+1)
		d.repairs.Delete(line)
	}
	return d.until("the faults alert", func(w *client.Window) bool {
		return !slices.ContainsFunc(lines, func(line string) bool { return !alerts(w, line) })
	}).Number
}

// repair ends a line's fault with a window that no collector has polled yet. If only some
// saw the fault in its last window, and others doubted, the line would rightly be blind.
func (d *drill) repair(line string) { d.repairs.Store(line, d.now()+3) }

func (d *drill) raw(number int64) (string, error) {
	body, err := d.operator.Raw(d.Context(), fmt.Sprint("/v1/windows/", number))
	return string(body), err
}

func (d *drill) committees() (all []client.Committee) {
	for committee, err := range d.operator.Committees(d.Context()) {
		all = append(all, must.Get(committee, err))
	}
	return all
}

// firstEpoch is what init drew.
func (d *drill) firstEpoch() *placement.Epoch {
	return must.Get(must.Get(folder.LoadAggregator(folder.AggregatorDir(d.Dir, 0))).FirstEpoch())
}
