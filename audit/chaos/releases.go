package chaos

import (
	"errors"
	"os"
	"slices"

	"github.com/quorvet/quorvet/audit/record"
)

// upgrade restarts one more aggregator on the new build, so that the ordinary acts meet every mixture.
func (r *run) upgrade(int) {
	if waiting := r.onBuild(false); len(waiting) > 0 {
		r.changeBuild("upgrade", waiting[0])
		r.loseMixture()
	}
}

// downgrade upgrades them all in its first round, and takes one back in each of the next.
func (r *run) downgrade(round int) {
	if round == 0 {
		for _, node := range r.order() {
			if r.changeBuild("upgrade", node); !r.settle() {
				return
			}
		}
	} else if waiting := r.onBuild(true); len(waiting) > 0 {
		r.changeBuild("downgrade", waiting[0])
		r.loseMixture()
	}
}

// onBuild returns the aggregators that run the new build, or those that do not.
func (r *run) onBuild(upgraded bool) []int {
	return slices.DeleteFunc(r.order(), func(node int) bool { return slices.Contains(r.upgraded, node) != upgraded })
}

// changeBuild restarts an aggregator on the build that it does not run.
func (r *run) changeBuild(name string, node int) {
	r.aim()
	restart := r.stop([]int{node})
	if at := slices.Index(r.upgraded, node); at >= 0 {
		r.upgraded = slices.Delete(r.upgraded, at, at+1)
	} else {
		r.upgraded = append(r.upgraded, node)
	}
	r.note(name, record.None, nil, nil)()
	restart()
}

// loseMixture takes all five, twice. Two of one build, and then of the other, come back
// on old or empty disks, so that they must copy the end of the log from the rest.
func (r *run) loseMixture() {
	for _, upgraded := range []bool{true, false} {
		if len(r.upgraded)%aggregators == 0 || !r.settle() {
			return
		}
		nodes, disks := slices.Concat(r.onBuild(upgraded), r.onBuild(!upgraded)), r.anyOf((*run).stale, (*run).wipe)
		r.aim()
		r.note("all-lost-in-a-mixture", record.None, nil, nil)()
		undos := []func(){r.powerLoss(nodes[2:]), disks(r, nodes[:2])}
		r.hold(12)
		r.undo(undos...)
	}
}

// program returns what the cluster runs. In an upgrade it is a link, which install points at one build or the other.
func (r *run) program() string {
	if r.scenario.upgrades {
		return r.Dir + ".installed"
	}
	return r.Quorvet
}

// install readies the program for a node's start.
func (r *run) install(node int) {
	if !r.scenario.upgrades {
		return
	}
	build := r.Older.Quorvet
	if slices.Contains(r.upgraded, node) {
		build = r.Quorvet
	}
	r.must(errors.Join(os.RemoveAll(r.program()), os.Symlink(build, r.program())))
}
