//go:build integration

package admin_test

import (
	"archive/zip"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/folder"
	"github.com/quorvet/quorvet/internal/must"
	"github.com/quorvet/quorvet/internal/sim/cluster"
)

var (
	oldBuild   = flag.String("old", "", "an older quorvet program to upgrade from; by default, this source built without inlining")
	newFixture = flag.String("fixture", "", "add testdata/NAME.zip")
)

// It runs by itself: its collectors need most of a core, and would starve those of any other drill in this process.
func TestARollingUpgradeAndTheWayBackDeferNothing(t *testing.T) {
	old, installed := *oldBuild, filepath.Join(t.TempDir(), "quorvet")
	if old == "" {
		old = installed + ".old"
		if out, err := exec.Command("go", "build", "-gcflags=-l", "-o", old, "../../cmd/quorvet").CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	must.Do(os.Symlink(old, installed))
	d := newDrillOn(t, cluster.Config{Binary: installed, Aggregators: 5}, 2100, 42, 21)
	since := d.collapse("line-1")
	past := must.Get(d.raw(since))
	for _, build := range []string{binary, old} {
		must.Do(os.Remove(installed))
		must.Do(os.Symlink(build, installed))
		for index := range 5 {
			d.Aggregator(index).Stop()
			must.Do(d.Start(index))
			must.Get(d.Ready(t.Context()))
			d.pass(5)
		}
		d.run("verify")
	}
	d.sound(since, "line-1")
	if must.Get(d.raw(since)) != past {
		t.Error("an old window changed")
	}
}

func TestRecordAFixture(t *testing.T) {
	if *newFixture == "" {
		t.Skip("give -fixture NAME when a stored format gains a version")
	}
	d := newDrillOn(t, cluster.Config{Binary: cmp.Or(*oldBuild, binary), Aggregators: 1}, 200, 10, 5)
	d.collapse("line-1", "line-150")
	d.run("apply", "--lines", d.lineFile(2, 204), "--wait")
	d.run("admin", "evacuate", "0", "--accept-risks", "--wait")
	d.run("admin", "revoke-token", "reader")
	d.run("admin", "replace", d.committees()[0].Members[0].Name, "heir") // It stays staged.
	d.pass(30)

	status, dir := must.Get(d.operator.Status(t.Context())), t.TempDir()
	f := fixture{Cluster: status.Cluster, Bodies: map[string]string{}}
	for number := status.FirstWindow; number <= status.LastWindow; number += 5 {
		for _, path := range []string{fmt.Sprint("/v1/windows/", number), fmt.Sprint("/v1/windows/", number, "/blind")} {
			f.Bodies[path] = string(must.Get(d.operator.Raw(t.Context(), path)))
		}
	}
	var incidents client.Page[client.Incident]
	must.Do(json.Unmarshal(must.Get(d.operator.Raw(t.Context(), "/v1/incidents")), &incidents))
	if f.Incidents = incidents.Items; len(f.Incidents) == 0 {
		t.Fatal("there is no incident")
	}
	d.run("backup", filepath.Join(dir, "backup"))
	d.Aggregator(0).Kill()
	must.Do(os.CopyFS(filepath.Join(dir, "data"), os.DirFS(filepath.Join(folder.AggregatorDir(d.Dir, 0), "data"))))
	must.Do(os.WriteFile(filepath.Join(dir, "answers.json"), must.Get(json.Marshal(f)), 0o600))

	file := must.Get(os.OpenFile(filepath.Join("testdata", *newFixture+".zip"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644))
	archive := zip.NewWriter(file)
	must.Do(archive.AddFS(os.DirFS(dir)))
	must.Do(archive.Close())
	must.Do(file.Close())
}
