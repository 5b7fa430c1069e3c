package simulate

import (
	"fmt"
	"slices"
	"time"

	"github.com/quorvet/quorvet/audit/check"
	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/audit/simcluster"
)

// With sites, each has three voters.
const sites, votersOnSites = 3, 9

// siteOf is empty in a cluster without sites.
func (r *run) siteOf(node int) string {
	if !r.has(withSites) {
		return ""
	}
	return fmt.Sprint("site-", node%sites)
}

// beside returns those of the nodes that are at one's site.
func (r *run) beside(node int, nodes []int) []int {
	return slices.DeleteFunc(slices.Clone(nodes), func(other int) bool { return r.siteOf(other) != r.siteOf(node) })
}

// loseSite takes a site, half the time in a storm, and then restarts a voter elsewhere: if it can, the next leader.
func (r *run) loseSite() {
	lost := r.beside(r.order()[0], r.everyone())
	if r.random.IntN(2) == 0 {
		defer r.storm(0)()
	}
	r.aim()
	undo := draw(r, (*run).kill, (*run).powerLoss, (*run).wipe, (*run).freeze, (*run).isolate, (*run).strand)(r, lost)
	r.hold()
	if status, ok := r.Aggregators[without(r.members, lost)[0]].Status(); ok {
		r.leader = status.Leader
	}
	r.aim()
	restart := draw(r, (*run).kill, (*run).powerLoss, (*run).stop)(r, without(r.order(), lost)[:1])
	r.hold()
	restart()
	time.Sleep(r.between(0, time.Minute))
	undo()
}

// stopWhatIsSafe kills aggregators, one at a time, for as long as the status calls any safe to stop.
func (r *run) stopWhatIsSafe() {
	time.Sleep(5 * time.Second) // Just after an outage, voters that serve may still be catching up.
	var undos []func()
	for running := r.order(); len(running) > 0; time.Sleep(r.between(0, 15*time.Second)) {
		status, _ := r.Aggregators[draw(r, without(running, r.mergers)...)].Status()
		at := slices.IndexFunc(running, func(node int) bool {
			row, _ := status.Aggregator(node)
			return row.SafeToStop
		})
		if at < 0 {
			break
		}
		undos = append(undos, r.each(record.SafeStop, record.Down, []int{running[at]}, (*simcluster.Aggregator).Kill, (*simcluster.Aggregator).Start))
		running = slices.Delete(running, at, at+1)
	}
	if undos == nil {
		r.violate(check.SafeToStop, "the cluster is whole, and no aggregator is called safe to stop")
	}
	r.hold()
	r.undo(undos...)
}
