//go:build integration

package admin_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/support/must"
)

// One of the faulty lines is off from before the upgrade until every collector is new.
func TestAFaultOutlivesAnUpgradeAndANewFleet(t *testing.T) {
	if *oldBuild == "" {
		t.Skip("give -old PROGRAM")
	}
	installed := filepath.Join(t.TempDir(), "quorvet")
	must.Do(os.Symlink(*oldBuild, installed))
	d := newDrillOn(t, cluster.Config{Binary: installed, Aggregators: 3}, 200, 3, 3)
	since := d.collapse("line-7", "line-150")
	d.pass(10)
	d.silent.Store("line-7", true)
	d.pass(50)
	for index := range 3 {
		d.Aggregator(index).Stop()
	}
	must.Do(os.Remove(installed))
	must.Do(os.Symlink(binary, installed))
	must.Do(d.StartAll())
	must.Get(d.Ready(t.Context()))

	for _, name := range collectors(0, 3) {
		d.run("admin", "replace", name, "new-"+name)
		d.collect("new-" + name)
	}
	d.settle()
	d.silent.Clear()
	back := d.until("the line comes back faulty", func(w *client.Window) bool { return alerts(w, "line-7") }).Number
	d.pass(50)
	d.sound(back, "line-7", "line-150")
	d.unresolved(since, "line-150")
}
