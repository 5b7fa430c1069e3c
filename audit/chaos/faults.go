package chaos

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/audit/rig"
	"github.com/quorvet/quorvet/internal/sim/pace"
)

// A fault is injected by calling it, and undone by calling what it returns.
type fault func(r *run, nodes []int) (undo func())

// singles are the faults of one aggregator, or two, that leave a majority.
var singles = []fault{
	(*run).kill, (*run).powerLoss, (*run).pause, (*run).wipe, (*run).stale, (*run).corrupt, (*run).fillDisk,
	(*run).isolate, (*run).isolateFromAll, (*run).mute, (*run).deafen, (*run).unreachable, (*run).cutLog,
	(*run).skew, (*run).slowDisk,
}

// note lists a fault as starting now, and returns the function that lists its end.
func (r *run) note(name string, effect record.Effect, nodes, others []int) (ended func()) {
	ended = r.faults.Begin(record.Fault{Name: name, Effect: effect, Nodes: nodes, Others: others}, r.leader)
	if f := r.faults[len(r.faults)-1]; f.Leader && f.Separates() {
		r.leader = -1 // Until the cluster is asked again.
	}
	return ended
}

// crash kills the nodes at one moment. Its undoing does something to each disk, and starts them.
func (r *run) crash(name string, nodes []int, toDisk func(node int) error) (undo func()) {
	ended := r.note(name, record.Down, nodes, nil)
	for _, node := range nodes {
		r.cluster.Aggregator(node).Pause()
	}
	for _, node := range nodes {
		r.cluster.Aggregator(node).Kill()
	}
	return func() {
		for _, node := range nodes {
			r.must(toDisk(node))
		}
		ended()
		r.start(nodes)
	}
}

func (r *run) kill(nodes []int) func() { return r.crash("kill", nodes, r.keepCopy) }

// powerLoss also drops what was not synced, and closes no connection.
func (r *run) powerLoss(nodes []int) func() {
	heal := r.network.partition(touching(nodes))
	restart := r.crash("power-loss", nodes, func(node int) error { return r.controls(node).LosePower(r.store(node), r.random) })
	return func() {
		heal()
		restart()
	}
}

// spoil is a crash that costs the disks. The promises allow for a minority of such disks, and no act takes more.
// But one from an earlier act may still await its repair, and then the disk that would be one too many is spared.
func (r *run) spoil(name string, nodes []int, toDisk func(node int) error) func() {
	return r.crash(name, nodes, func(node int) error {
		if r.spoiled++; r.spoiled > aggregators/2 {
			r.logger.Warn("sparing a disk, since another is being repaired", "node", node)
			return nil
		}
		return toDisk(node)
	})
}

func (r *run) wipe(nodes []int) func() {
	return r.spoil("wiped-disk", nodes, func(node int) error { return os.RemoveAll(r.data(node)) })
}

// stale starts a node on the copy that was made when it was last killed, or at the start.
func (r *run) stale(nodes []int) func() {
	return r.spoil("stale-disk", nodes, func(node int) error {
		return errors.Join(copyFolder(r.data(node), r.data(node)+".old"), r.controls(node).Settle())
	})
}

func (r *run) keepCopy(node int) error { return copyFolder(r.data(node)+".old", r.data(node)) }

func copyFolder(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return os.CopyFS(to, os.DirFS(from))
}

const corruptBlock = "corrupt-block"

// corrupt flips a bit in a table, a write-ahead log or the manifest.
func (r *run) corrupt(nodes []int) func() {
	return r.spoil(corruptBlock, nodes, func(node int) error {
		entries, err := os.ReadDir(r.store(node))
		entries = slices.DeleteFunc(entries, func(entry fs.DirEntry) bool {
			info, err := entry.Info()
			return err != nil || info.Size() == 0 || strings.HasPrefix(entry.Name(), "OPTIONS")
		})
		if len(entries) == 0 {
			return err
		}
		path := filepath.Join(r.store(node), entries[r.random.IntN(len(entries))].Name())
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		at := r.random.IntN(len(content))
		content[at] ^= 1 << r.random.IntN(8)
		r.logger.Info("flipping a bit", "file", path, "at", at, "of", len(content))
		return os.WriteFile(path, content, 0o600)
	})
}

// fillDisk fails every write. The node must stop by itself.
func (r *run) fillDisk(nodes []int) func() {
	undo := r.control("full-disk", record.Down, nodes, rig.Full, "yes")
	return func() {
		for _, node := range nodes {
			r.cluster.Aggregator(node).Kill() // It may have had nothing to write.
		}
		undo()
		r.start(nodes)
	}
}

func (r *run) control(name string, effect record.Effect, nodes []int, control, value string) func() {
	set := func(value string) {
		for _, node := range nodes {
			r.must(r.controls(node).Set(control, value))
		}
	}
	ended := r.note(name, effect, nodes, nil)
	set(value)
	return func() {
		set("")
		ended()
	}
}

// skew sets one clock an hour ahead or behind, unless another is wrong already.
func (r *run) skew(nodes []int) func() {
	if r.skewed {
		return func() {}
	}
	name := map[bool]string{true: "leader-skew", false: "follower-skew"}[nodes[0] == r.leader]
	undo := r.control(name, record.None, nodes[:1], rig.Skew, r.anHour())
	r.skewed = true
	return func() {
		undo()
		r.skewed = false
	}
}

func (r *run) anHour() string { return []string{"1h", "-1h"}[r.random.IntN(2)] }

func (r *run) slowDisk(nodes []int) func() {
	return r.control("slow-disk", record.None, nodes, rig.Slow, fmt.Sprint(20+r.random.IntN(900), "ms"))
}

func (r *run) pause(nodes []int) func() {
	ended := r.note("pause", record.Down, nodes, nil)
	for _, node := range nodes {
		r.cluster.Aggregator(node).Pause()
	}
	return func() {
		ended()
		for _, node := range nodes {
			r.cluster.Aggregator(node).Resume()
		}
	}
}

// stop asks the nodes to finish, as an upgrade does. Each is down only once it has, since a leader works on while it hands over.
func (r *run) stop(nodes []int) func() {
	var ends []func()
	for _, node := range nodes {
		stopped := r.note(record.Stopping, record.Slow, []int{node}, nil)
		r.cluster.Aggregator(node).Stop()
		ends = append(ends, r.note("clean-restart", record.Down, []int{node}, nil))
		stopped()
	}
	return func() {
		for _, ended := range ends {
			ended()
		}
		r.start(nodes)
	}
}

func among(nodes []int, e endpoint) bool { return slices.Contains(nodes, int(e-firstAggregator)) }

func touching(nodes []int) func(flow) bool {
	return func(f flow) bool { return among(nodes, f.from) || among(nodes, f.to) }
}

func (r *run) partition(name string, effect record.Effect, nodes, others []int, holds func(flow) bool) func() {
	ended := r.note(name, effect, nodes, others)
	heal := r.network.partition(holds)
	return func() {
		ended()
		heal()
	}
}

// cut holds those flows between two sets of aggregators that also match.
func (r *run) cut(name string, effect record.Effect, nodes, others []int, match func(flow) bool) func() {
	return r.partition(name, effect, nodes, others, func(f flow) bool {
		return (among(nodes, f.from) && among(others, f.to) || among(others, f.from) && among(nodes, f.to)) && match(f)
	})
}

func anyFlow(flow) bool { return true }

// isolate leaves the nodes their collectors and readers.
func (r *run) isolate(nodes []int) func() {
	return r.cut("partition", record.Cut, nodes, r.except(nodes), anyFlow)
}

// isolateFromAll leaves them only their readers.
func (r *run) isolateFromAll(nodes []int) func() {
	return r.partition("partition-with-collectors", record.Cut, nodes, r.except(nodes), func(f flow) bool {
		return f.dialer != outsider && among(nodes, f.from) != among(nodes, f.to)
	})
}

func (r *run) mute(nodes []int) func() {
	return r.cut("one-way-out", record.Mute, nodes, r.except(nodes), func(f flow) bool { return among(nodes, f.from) })
}

func (r *run) deafen(nodes []int) func() {
	return r.cut("one-way-in", record.Mute, r.except(nodes), nodes, func(f flow) bool { return among(nodes, f.to) })
}

// unreachable lets the nodes dial the others, but not be dialled, as a firewall would.
func (r *run) unreachable(nodes []int) func() {
	return r.cut("one-way-dial", record.Mute, r.except(nodes), nodes, func(f flow) bool { return !among(nodes, f.dialer) })
}

// cutLog lets a leader gather windows that it cannot commit.
func (r *run) cutLog(nodes []int) func() {
	return r.cut("partition-of-log", record.Cut, nodes, r.except(nodes), func(f flow) bool { return f.log })
}

// split leaves each collector one of the given aggregators, so that none has enough of a committee's reports.
func (r *run) split(reachable []int) func() {
	turn := r.random.IntN(aggregators)
	return r.partition(record.Scattered, record.Split, nil, nil, func(f flow) bool {
		only := aggregatorAt(reachable[(int(f.dialer)+turn)%len(reachable)])
		return f.dialer >= firstCollector && f.from != only && f.to != only
	})
}

// except returns the other aggregators.
func (r *run) except(nodes []int) (others []int) {
	for _, node := range r.members {
		if !slices.Contains(nodes, node) {
			others = append(others, node)
		}
	}
	return others
}

func (r *run) sleep(d time.Duration) { pace.Sleep(r.ctx, d) }
