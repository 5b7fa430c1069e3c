//go:build integration

package admin_test

import (
	"archive/zip"
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/support/must"
)

var (
	oldBuild   = flag.String("old", "", "an older quorvet program to upgrade from; by default, this source built without inlining")
	newFixture = flag.String("fixture", "", "add testdata/NAME.zip")
)

// It runs by itself: its collectors need most of a core, and would starve those of any other drill in this process.
func TestAnUpgradeLosesNothing(t *testing.T) {
	old, installed := *oldBuild, filepath.Join(t.TempDir(), "quorvet")
	if old == "" {
		old = installed + ".old"
		if out, err := exec.Command("go", "build", "-gcflags=-l", "-o", old, "../../../cmd/quorvet").CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	must.Do(os.Symlink(old, installed))
	d := newDrillOn(t, cluster.Config{Binary: installed, Aggregators: 5}, 2100, 42, 21)
	since := d.collapse("line-1")
	past := must.Get(d.raw(since))
	must.Do(os.Remove(installed))
	must.Do(os.Symlink(binary, installed))
	for index := range 5 {
		d.Aggregator(index).Stop()
	}
	must.Do(d.StartAll())
	must.Get(d.Ready(t.Context()))
	d.pass(25)
	d.run("verify")
	d.sound(since, "line-1")
	if must.Get(d.raw(since)) != past {
		t.Error("an old window changed")
	}
}

func TestRecordAFixture(t *testing.T) {
	if *newFixture == "" {
		t.Skip("give -fixture NAME when a stored format gains a version")
	}
	d := newDrillOn(t, cluster.Config{Binary: cmp.Or(*oldBuild, binary), Aggregators: 1}, 200, 15, 5)
	d.collapse("line-1", "line-150")
	d.operate()
	d.run("apply", "--lines", d.lineFile(2, 204), "--wait")
	d.run("admin", "evacuate", "1", "--accept-risks", "--wait") // Committee 0 has the faulty line, whose anchor is to be stored.
	d.run("admin", "revoke-token", "reader")
	must.Get(d.operator.SetMetricConfig(t.Context(), "", "metrics:\n  uptime: {ignore: true}\n"))
	d.run("admin", "enrol", "joiner")
	token := regexp.MustCompile(`qvjoin\S+`).FindString(d.run("admin", "join-token", "joiner"))
	must.Get(exec.Command(d.installed, "collector", t.TempDir(), "--join", token, "--join-only").CombinedOutput())
	d.run("admin", "replace", d.committees()[0].Members[0].Name, "heir") // It stays staged.
	d.run("apply", "--per-line", "7", "--accept-risks")
	d.pass(30)
	if f := d.recordFixture(t.TempDir(), []string{"line-1"}, "/v1/incidents/1/events", "/v1/metric-configs"); len(f.Incidents) == 0 {
		t.Fatal("there is no incident")
	}
}

// It takes eight minutes, since only an outage of over 90 windows and 5 minutes abandons any. The windows are long, or the log would be cut.
func TestRecordAFixtureOfARestoreAndAnOutage(t *testing.T) {
	if *newFixture == "" {
		t.Skip("give -fixture NAME when a stored format gains a version")
	}
	const window = 3500 * time.Millisecond
	d := &drill{T: t, Cluster: must.Get(cluster.Create(cluster.Config{Binary: cmp.Or(*oldBuild, binary), Earlier: *oldBuild != "", Aggregators: 1, Cores: 2, Options: folder.Options{
		Inventory: topology.SyntheticInventory(100), Collectors: placement.SyntheticCollectors(15), PerLine: 5, Window: window,
	}}))}
	t.Cleanup(d.Close)
	d.operator = must.Get(client.New(must.Get(d.Access(principal.Operator))))
	run := func() {
		must.Do(d.StartAll())
		time.Sleep(45 * time.Second)
	}
	home, backup := folder.AggregatorDir(d.Dir, 0), filepath.Join(t.TempDir(), "backup")
	run()
	d.run("admin", "revoke-token", "reader")
	d.run("backup", backup)
	d.Aggregator(0).Kill()
	must.Do(os.RemoveAll(filepath.Join(home, "data")))
	d.run("restore", backup, home)
	dir := t.TempDir()
	must.Do(os.CopyFS(filepath.Join(dir, "replayed"), os.DirFS(filepath.Join(home, "data"))))
	run()
	d.Aggregator(0).Kill()
	time.Sleep(90 * window)
	run()
	d.recordFixture(dir, nil)
}

// recordFixture ends the drill. The fixture has what dir holds already, and the answers to some more paths.
// Some lines were retired with a fault.
func (d *drill) recordFixture(dir string, retired []string, paths ...string) fixture {
	t, status := d.T, must.Get(d.operator.Status(d.Context()))
	f := fixture{Cluster: status.Cluster, Bodies: map[string]string{}}
	if *oldBuild == "" || strings.Contains(*newFixture, "0fa74a9e") { // Earlier releases dropped those faults.
		f.Retired = retired
	}
	for number := status.FirstWindow; number <= status.LastWindow; number += 5 {
		for _, path := range []string{fmt.Sprint("/v1/windows/", number), fmt.Sprint("/v1/windows/", number, "/blind")} {
			if body, err := d.operator.Raw(t.Context(), path); !errors.Is(err, client.ErrGone) {
				f.Bodies[path] = string(must.Get(body, err))
			}
		}
	}
	for _, path := range append(paths, "/v1/silences?all=true", "/v1/quarantine", "/v1/retention") {
		f.Bodies[path] = string(must.Get(d.operator.Raw(t.Context(), path)))
	}
	var incidents client.Page[client.Incident]
	must.Do(json.Unmarshal(must.Get(d.operator.Raw(t.Context(), "/v1/incidents")), &incidents))
	f.Incidents = incidents.Items
	d.run("backup", filepath.Join(dir, "backup"))
	d.Aggregator(0).Kill()
	must.Do(os.CopyFS(filepath.Join(dir, "data"), os.DirFS(filepath.Join(folder.AggregatorDir(d.Dir, 0), "data"))))
	f.Log = loggedCommands(filepath.Join(folder.AggregatorDir(d.Dir, 0), "data", "store"))
	must.Do(os.WriteFile(filepath.Join(dir, "answers.json"), must.Get(json.Marshal(f)), 0o600))

	file := must.Get(os.OpenFile(filepath.Join("testdata", *newFixture+".zip"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644))
	archive := zip.NewWriter(file)
	must.Do(archive.AddFS(os.DirFS(dir)))
	must.Do(archive.Close())
	must.Do(file.Close())
	return f
}

// operate uses each of the operators' commands, and has an acknowledged incident escalate.
func (d *drill) operate() {
	ctx := d.Context()
	d.pass(5)
	must.Get(d.operator.Acknowledge(ctx, 1))
	must.Get(d.operator.AddNote(ctx, 1, "a crew is on its way"))
	works := client.SilenceRequest{Everything: true, Seconds: 86400, Reason: "works"}
	must.Get(d.operator.LiftSilence(ctx, must.Get(d.operator.AddSilence(ctx, works)).ID))
	must.Get(d.operator.Quarantine(ctx, client.QuarantineRequest{Collectors: []string{"collector-3"}}))
	must.Get(d.operator.Release(ctx, "collector-3"))
	must.Do(d.operator.Retain(ctx, client.Retention{Windows: 100_000}))
	must.Do(d.operator.Accept(ctx, client.Acceptance{Lines: []string{"line-199"}}))
	var port []string
	for line := 2; line < 30; line++ {
		port = append(port, fmt.Sprint("line-", line))
	}
	d.collapse(port...)
	d.pass(5)
	for _, line := range port {
		d.repairs.Store(line, d.now())
	}
	d.pass(60)
}

// loggedCommands reads a stopped store's log, whose commands must each fit in one entry.
func loggedCommands(dir string) (commands [][]byte) {
	const pieceHeader = 9
	db := must.Get(pebble.Open(dir, &pebble.Options{ReadOnly: true}))
	defer db.Close()
	entries := must.Get(db.NewIter(&pebble.IterOptions{LowerBound: []byte("l"), UpperBound: []byte("m")}))
	defer entries.Close()
	for entries.First(); entries.Valid(); entries.Next() {
		var entry raftpb.Entry
		if must.Do(proto.Unmarshal(entries.Value(), &entry)); len(entry.GetData()) > 0 {
			commands = append(commands, entry.GetData()[pieceHeader:])
		}
	}
	return commands
}
