package simulate

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/audit/recorder"
	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
)

// A fault is injected by calling it, and undone by calling what it returns.
type fault func(r *run, nodes []int) (undo func())

// fatal faults take aggregators out of the cluster, and mild ones leave them in it or half in it.
var (
	fatal = []fault{(*run).kill, (*run).powerLoss, (*run).stop, (*run).wipe, (*run).stale, (*run).freeze, (*run).isolate, (*run).isolateFromAll}
	mild  = []fault{(*run).mute, (*run).deafen, (*run).unreachable, (*run).bridge, (*run).slowDisk, (*run).dropLarge, (*run).throttle}
)

// each does something to the nodes now, and something else when it is undone.
func (r *run) each(name string, effect record.Effect, nodes []int, do, undo func(*simcluster.Aggregator)) func() {
	ended := r.note(name, effect, nodes, nil)
	for _, node := range nodes {
		do(r.Aggregators[node])
	}
	return func() {
		ended()
		for _, node := range nodes {
			undo(r.Aggregators[node])
		}
	}
}

func (r *run) kill(nodes []int) func() {
	return r.each("kill", record.Down, nodes, func(a *simcluster.Aggregator) {
		a.Kill()
		r.old[a.Index] = a.Disk.Copy()
	}, (*simcluster.Aggregator).Start)
}

func (r *run) powerLoss(nodes []int) func() {
	return r.each("power-loss", record.Down, nodes, (*simcluster.Aggregator).PowerOff, (*simcluster.Aggregator).Start)
}

// stop lists each node as down only once it is. A leader works on for up to a second, while it tries to hand over.
func (r *run) stop(nodes []int) func() {
	var restarts []func()
	for _, node := range nodes {
		stopped := r.note(record.Stopping, record.Slow, []int{node}, nil)
		r.Aggregators[node].Stop()
		stopped()
		restarts = append(restarts, r.each("clean-restart", record.Down, []int{node}, func(*simcluster.Aggregator) {}, (*simcluster.Aggregator).Start))
	}
	return func() {
		for _, restart := range restarts {
			restart()
		}
	}
}

// spoil is a loss of power that costs the disks, as long as those stay a minority.
func (r *run) spoil(name string, nodes []int, disk func(node int) *simcluster.Disk) func() {
	return r.each(name, record.Down, nodes, (*simcluster.Aggregator).PowerOff, func(a *simcluster.Aggregator) {
		if r.spoiled++; 2*r.spoiled < len(r.voters) {
			a.Disk = disk(a.Index)
		}
		a.Start()
	})
}

func (r *run) wipe(nodes []int) func() {
	return r.spoil("wiped-disk", nodes, func(int) *simcluster.Disk { return simcluster.NewDisk() })
}

// stale starts a node on the disk that it had when it was last killed.
func (r *run) stale(nodes []int) func() {
	return r.spoil("stale-disk", nodes, func(node int) *simcluster.Disk {
		if r.old[node] == nil {
			return simcluster.NewDisk()
		}
		return r.old[node].Copy()
	})
}

func (r *run) freeze(nodes []int) func() {
	thaws := map[int]func(){}
	return r.each("freeze", record.Down, nodes, func(a *simcluster.Aggregator) { thaws[a.Index] = a.Freeze() }, func(a *simcluster.Aggregator) { thaws[a.Index]() })
}

// slowDisk excuses nothing if a sync takes well under a second.
func (r *run) slowDisk(nodes []int) func() {
	name, effect, sync := "slow-disk", record.None, r.between(20*time.Millisecond, 500*time.Millisecond)
	if r.random.IntN(2) == 0 {
		name, effect, sync = "stalling-disk", record.Slow, r.between(time.Second, 8*time.Second)
	}
	r.logger.Info("a sync takes", "time", sync)
	return r.each(name, effect, nodes, func(a *simcluster.Aggregator) { a.SetSyncTime(sync) }, func(a *simcluster.Aggregator) { a.SetSyncTime(0) })
}

// skew sets the nodes' clocks wrong, all alike. One wrong clock excuses nothing.
func (r *run) skew(nodes []int, offset time.Duration) func() {
	name, effect := "wrong-clock", record.None
	if len(nodes) > 1 {
		name, effect = "wrong-clocks", record.Slow
	}
	r.logger.Info("clocks are off", "by", offset)
	return r.each(name, effect, nodes, func(a *simcluster.Aggregator) { a.SetClock(offset) }, func(a *simcluster.Aggregator) { a.SetClock(0) })
}

func (r *run) partition(name string, effect record.Effect, nodes, others []int, holds func(simnet.Flow) bool) func() {
	ended, heal := r.note(name, effect, nodes, others), r.Network.Cut(holds)
	return func() {
		ended()
		heal()
	}
}

// isolate leaves the nodes their collectors and readers.
func (r *run) isolate(nodes []int) func() {
	others := without(r.everyone(), nodes)
	return r.partition("partition", record.Cut, nodes, others, between(nodes, others))
}

func between(nodes, others []int) func(simnet.Flow) bool {
	return simnet.Between(simcluster.Hosts(nodes...), simcluster.Hosts(others...))
}

// oneWay holds those flows between two sets of aggregators of which the given end is in the first.
func (r *run) oneWay(name string, from, to []int, end func(simnet.Flow) string) func() {
	across, hosts := between(from, to), simcluster.Hosts(from...)
	return r.partition(name, record.Mute, from, to, func(f simnet.Flow) bool { return across(f) && slices.Contains(hosts, end(f)) })
}

func sender(f simnet.Flow) string { return f.From }

func (r *run) mute(nodes []int) func() {
	return r.oneWay("one-way-out", nodes, without(r.everyone(), nodes), sender)
}

func (r *run) deafen(nodes []int) func() {
	return r.oneWay("one-way-in", without(r.everyone(), nodes), nodes, sender)
}

// unreachable lets the nodes dial the others, but not be dialled, as a firewall would. The log sends only on what it has dialled.
func (r *run) unreachable(nodes []int) func() {
	return r.oneWay("one-way-dial", without(r.everyone(), nodes), nodes, func(f simnet.Flow) string { return f.Dialer })
}

// impair lists the nodes as slow, since they still exchange heartbeats.
func (r *run) impair(name string, nodes []int, heal func()) func() {
	ended := r.note(record.Impaired+name, record.Slow, nodes, nil)
	return func() {
		ended()
		heal()
	}
}

// ends matches what the nodes receive, what they send, or both. Readers and operators are spared.
func (r *run) ends(nodes []int) (which string, matches func(simnet.Flow) bool) {
	which, hosts := draw(r, "in", "in", "out", "both"), simcluster.Hosts(nodes...)
	return which, func(f simnet.Flow) bool {
		in, out := which != "out" && slices.Contains(hosts, f.To), which != "in" && slices.Contains(hosts, f.From)
		return (in || out) && f.Dialer != recorder.ClientsHost
	}
}

// dropLarge makes the nodes half deaf, or half mute. The fleet is small, and so is the size that counts as large.
func (r *run) dropLarge(nodes []int) func() {
	which, matches := r.ends(nodes)
	largest := draw(r, 300, 500, 800, 1400)
	r.logger.Info("writes are dropped", "over", largest)
	return r.impair("large-packets-"+which, nodes, r.Network.DropLarge(matches, largest))
}

func (r *run) throttle(nodes []int) func() {
	which, matches := r.ends(nodes)
	byteTime := r.between(20*time.Microsecond, draw(r, 200*time.Microsecond, time.Millisecond))
	r.logger.Info("a byte takes", "time", byteTime)
	return r.impair("slow-link-"+which, nodes, r.Network.Throttle(matches, byteTime, draw(r, 0, 1000)))
}

// isolateFromAll leaves each of the nodes only its readers and operators.
func (r *run) isolateFromAll(nodes []int) func() {
	hosts := simcluster.Hosts(nodes...)
	return r.partition("partition-with-collectors", record.Down, nodes, nil, func(f simnet.Flow) bool {
		return (slices.Contains(hosts, f.From) || slices.Contains(hosts, f.To)) && f.Dialer != recorder.ClientsHost
	})
}

// strand is isolateFromAll, but the nodes still reach each other. If they are a majority, it works with no collector.
func (r *run) strand(nodes []int) func() {
	touching := simnet.Touching(simcluster.Hosts(nodes...)...)
	return r.partition("stranded", record.Stranded, nodes, without(r.everyone(), nodes), func(f simnet.Flow) bool {
		return touching(f) && f.Dialer != recorder.ClientsHost
	})
}

// delayClients holds back what readers and operators send to the nodes.
func (r *run) delayClients(nodes []int) func() {
	return r.partition("delayed-clients", record.Slow, nodes, nil, func(f simnet.Flow) bool {
		return f.From == recorder.ClientsHost && slices.Contains(simcluster.Hosts(nodes...), f.To)
	})
}

// bridge cuts the nodes from some of the others, while the rest reach them all.
func (r *run) bridge(nodes []int) func() {
	others := without(r.order(), nodes)
	others = others[:1+r.random.IntN(max(1, len(others)-1))]
	return r.partition("partial-partition", record.Cut, nodes, others, between(nodes, others))
}

// split cuts each collector from four aggregators, those in `from` among them. Of five that leaves it one,
// so that none has enough of a committee's reports.
func (r *run) split(from []int) func() {
	hosts, turn := simcluster.Hosts(without(r.everyone(), from)...), r.random.IntN(1000)
	return r.partition(record.Scattered, record.Split, nil, nil, func(f simnet.Flow) bool {
		first := (int(crc32.ChecksumIEEE([]byte(f.Dialer))>>1) + turn) % len(hosts)
		left := slices.Concat(hosts, hosts)[first:][:len(r.everyone())-4]
		return isCollector(f.Dialer) && !slices.Contains(left, f.From) && !slices.Contains(left, f.To)
	})
}

func without(nodes, some []int) []int {
	return slices.DeleteFunc(slices.Clone(nodes), func(node int) bool { return slices.Contains(some, node) })
}
