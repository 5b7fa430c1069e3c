package simulate

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/audit/recorder"
	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
)

// work is what the operators do throughout a run.
type work struct {
	name   string
	config recorder.Config
}

var works = []work{
	{"incidents", recorder.Config{Operate: true}},
	{"settings", recorder.Config{Adjust: true}},
	{"both", recorder.Config{Operate: true, Adjust: true}},
	{"json", recorder.Config{JSON: true, Adjust: true}},
	{"churn", recorder.Config{Churn: true}},
	{"rotate", recorder.Config{Move: "rotate", Adjust: true}},
	{"evacuate", recorder.Config{Move: "evacuate"}},
	{"widen", recorder.Config{Move: "widen", Operate: true}},
	{"none", recorder.Config{}},
}

// Works returns the names of the operators' kinds of work.
func Works() (names []string) {
	for _, w := range works {
		names = append(names, w.name)
	}
	return names
}

// An act begins on a whole cluster, injects some faults, and undoes them.
type act struct {
	name string
	// cards is how often it comes in a deck, and share the share of runs whose decks have it. With none, it must be named, or belong to a feature.
	cards int
	share float64
	play  func(*run)
}

// everyRun is the share of an act that needs no draw.
const everyRun = -1

var acts = []act{
	{"one", 6, 1, func(r *run) { r.overlap(1) }},
	{"two", 6, 0.7, func(r *run) { r.overlap(2) }},
	{"three", 3, 0.5, func(r *run) { r.overlap(3) }},
	{"minority", 3, 0.7, (*run).loseMinority},
	{"majority", 2, 0.6, (*run).loseMajority},
	{"chase", 2, 0.5, (*run).chase},
	{"ambush", 6, 0.7, (*run).ambush},
	{"split", 2, 0.5, (*run).splitReports},
	{"slow-disks", 2, 0.5, (*run).slowDisks},
	{"clock", 1, 0.5, (*run).wrongClock},
	{"clocks", 1, 0.3, (*run).wrongClocks},
	{"pager", 1, 0.5, (*run).losePager},
	{"inventory", 2, 0.6, (*run).changeInventory},
	{"replace", 1, 0.3, (*run).replaceAggregator},
	{"restore", 1, 0.5, (*run).restore},
	{"vouch", 1, 0.3, (*run).vouch},
	{"outage", 1, 0.05, (*run).longOutage},
	{"committee", 1, everyRun, (*run).loseCommittee},
	{"slow-return", 1, everyRun, (*run).returnSlowly},
	{"grey-leader", 3, everyRun, (*run).impairLeader},
	{"strand", 1, 0, (*run).strandSome},
	{"region", 4, 0, (*run).loseRegion},
	{"site", 5, 0, (*run).loseSite},
	{"safe-stops", 1, 0, (*run).stopWhatIsSafe},
	{"backlog", 1, 0, (*run).backlog},
	{"mergers", 4, 0, withoutElection((*run).loseMergers)},
	{"all-mergers", 1, 0, withoutElection((*run).loseAllMergers)},
	{"no-merger", 1, 0, (*run).keepFromMergers},
	{"owners", 4, 0, (*run).loseOwners},
	{"feeds", 3, 0, (*run).cutFeeds},
	{"behind-mergers", 2, 0, (*run).partReplicas},
	{"replace-merger", 1, 0, (*run).replaceMerger},
}

// A cluster may have any of these features.
const (
	withRegions = "regions"
	withSites   = "sites"
	withEdits   = "edits"
	// WithHouseholds has lines that are off. It must be named, so that a seed without it plays as it always has.
	WithHouseholds = "households"
	// WithPorts has reports on whole ports. It must be named for the same reason.
	WithPorts = "ports"
	// WithMergers costs several times as much, so it must be named.
	WithMergers = "mergers"
)

// Features returns their names.
func Features() []string {
	return []string{withRegions, withSites, withEdits, WithHouseholds, WithPorts, WithMergers}
}

// needs has the acts that belong to a feature. A run has either both or neither.
var needs = map[string]string{
	"region": withRegions, "site": withSites, "safe-stops": withSites, "backlog": withEdits,
	"no-merger": WithMergers, "mergers": WithMergers, "all-mergers": WithMergers, "owners": WithMergers, "feeds": WithMergers, "behind-mergers": WithMergers, "replace-merger": WithMergers,
}

func (r *run) has(feature string) bool {
	return slices.Contains(r.With, feature) || slices.ContainsFunc(r.Acts, func(act string) bool { return feature != "" && needs[act] == feature })
}

// Acts returns the names of the acts.
func Acts() (names []string) {
	for _, a := range acts {
		names = append(names, a.name)
	}
	return names
}

// deck leaves some acts out of each run, so that the rest meet more often.
func (r *run) deck() (deck []act) {
	for _, name := range r.Acts {
		deck = append(deck, acts[slices.Index(Acts(), name)])
	}
	for _, a := range acts {
		if (a.share == everyRun || a.share > 0 && r.random.Float64() < a.share || r.has(needs[a.name])) && r.Acts == nil {
			deck = append(deck, slices.Repeat([]act{a}, a.cards)...)
		}
	}
	return deck
}

// order returns the aggregators at random, but in two draws of three with the leader first. In half, mergers come last, since they are many.
func (r *run) order() []int {
	nodes := r.everyone()
	r.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	if len(r.mergers) > 0 && r.random.IntN(2) == 0 {
		nodes = slices.Concat(without(nodes, r.mergers), without(nodes, r.members))
	}
	if at := slices.Index(nodes, r.leader); r.random.IntN(3) > 0 && at >= 0 {
		nodes[0], nodes[at] = nodes[at], nodes[0]
	}
	return nodes
}

// aim waits for a moment just before a close, soon after one, near a cutoff or a deadline, or for any.
func (r *run) aim() {
	closes := time.Until(r.Schedule.Close(r.Schedule.LastClosed(time.Now().Add(time.Second)) + 1))
	time.Sleep(closes + draw(r,
		r.between(-time.Second, 0), r.between(0, 10*time.Millisecond), r.between(0, 300*time.Millisecond), r.between(0, time.Second),
		r.between(4*time.Second, 5*time.Second), r.between(0, r.Schedule.Window)))
}

// hold lets the faults stand, for anything from less than an election to several windows.
func (r *run) hold() {
	time.Sleep(draw(r, r.between(50*time.Millisecond, 2*time.Second), r.between(2*time.Second, 20*time.Second), r.between(20*time.Second, 90*time.Second)))
}

// undo undoes faults in any order, a moment apart.
func (r *run) undo(undos ...func()) {
	for _, at := range r.random.Perm(len(undos)) {
		undos[at]()
		time.Sleep(r.between(0, 300*time.Millisecond))
	}
}

func (r *run) anyFault(nodes []int) func() { return draw(r, slices.Concat(fatal, mild)...)(r, nodes) }

// overlap fails so many aggregators, each in its own way, at once or in turn.
func (r *run) overlap(count int) {
	r.aim()
	r.failEach(r.order()[:count])
}

func (r *run) failEach(nodes []int) {
	var undos []func()
	for _, node := range nodes {
		if undos = append(undos, r.anyFault([]int{node})); r.random.IntN(3) == 0 {
			r.hold()
		}
	}
	r.hold()
	r.undo(undos...)
}

// loseMinority fails as many voters as can be spared, and every other aggregator, all in one way.
func (r *run) loseMinority() {
	voters := without(r.order(), without(r.everyone(), r.voters))
	r.aim()
	undo := r.anyFault(without(r.members, voters[(len(voters)-1)/2:]))
	r.hold()
	r.hold()
	undo()
}

// loseMajority takes any number from a majority to all.
func (r *run) loseMajority() {
	spared := len(r.voters) / 2
	nodes := without(r.order(), r.mergers)[:spared+1+r.random.IntN(len(r.members)-spared)]
	r.aim()
	undos := []func(){draw(r, fatal...)(r, nodes[:2]), draw(r, fatal...)(r, nodes[2:])}
	r.hold()
	r.undo(undos...)
}

// strandSome cuts off from two to all but one of the aggregators, as one site whose uplink has failed.
func (r *run) strandSome() {
	nodes := without(r.order(), r.mergers)[:2+r.random.IntN(len(r.members)-2)]
	r.aim()
	undo := r.strand(nodes)
	r.hold()
	undo()
}

// chase fails the leader, and then its successor as soon as that is elected.
func (r *run) chase() {
	first := r.leader
	r.aim()
	undos := []func(){draw(r, fatal...)(r, []int{first})}
	witness := r.Aggregators[without(r.voters, []int{first})[0]]
	for began := time.Now(); time.Since(began) < 5*time.Second; time.Sleep(100 * time.Millisecond) {
		if status, ok := witness.Status(); ok && status.Leader >= 0 && status.Leader != first {
			r.leader = status.Leader
			undos = append(undos, draw(r, fatal...)(r, []int{r.leader}))
			break
		}
	}
	r.hold()
	r.undo(undos...)
}

// impairLeader leaves the leader its heartbeats, and little else, for long enough to defer windows.
func (r *run) impairLeader() {
	r.aim()
	undo := draw(r, (*run).dropLarge, (*run).throttle)(r, []int{r.leader})
	time.Sleep(r.between(20*time.Second, 90*time.Second))
	undo()
}

// ambush holds up an aggregator, or only what operators send it, while a change is on its way through it.
// The operator gives up and makes other changes, and the attempt arrives after those.
func (r *run) ambush() {
	select {
	case <-time.After(time.Minute):
	case node := <-r.attempts:
		if !slices.Contains(r.members, node) {
			return
		}
		time.Sleep(r.between(0, 8*r.network.RoundTrip))
		undo := draw(r, (*run).delayClients, (*run).mute, (*run).mute, (*run).freeze)(r, []int{node})
		time.Sleep(r.between(15*time.Second, time.Minute))
		undo()
	}
}

// splitReports deals the collectors among all the aggregators but one, and half the time fails that one.
func (r *run) splitReports() {
	nodes := r.order()
	r.aim()
	undos := []func(){r.split(nodes[:1])}
	if r.random.IntN(2) == 0 {
		undos = append(undos, draw(r, fatal...)(r, nodes[:1]))
	}
	r.hold()
	r.undo(undos...)
}

func (r *run) slowDisks() {
	undo := r.slowDisk(without(r.order(), r.mergers)[:2+r.random.IntN(len(r.members)-1)])
	time.Sleep(r.between(20*time.Second, 90*time.Second))
	undo()
}

func (r *run) anyOffset() time.Duration {
	return draw(r, 3*time.Second, time.Minute, time.Hour, 24*time.Hour) * draw[time.Duration](r, 1, -1)
}

// wrongClock sets one clock wrong while any aggregator fails.
func (r *run) wrongClock() {
	undo := r.skew(r.order()[:1], r.anyOffset())
	r.overlap(1)
	undo()
}

// wrongClocks gives most or all of the machines the same error, as a bad time server would.
func (r *run) wrongClocks() {
	undo := r.skew(r.order()[r.random.IntN(3):], draw(r, time.Hour, 24*time.Hour)*draw[time.Duration](r, 1, -1))
	time.Sleep(r.between(5*time.Second, time.Minute))
	undo()
}

// losePager cuts Alertmanager off while any aggregator fails.
func (r *run) losePager() {
	touching := simnet.Touching(simcluster.AlertmanagerHost)
	undo := r.partition("no-alertmanager", record.Unpaged, nil, nil, func(f simnet.Flow) bool { return touching(f) && f.Dialer != recorder.ClientsHost })
	r.overlap(1)
	r.hold()
	undo()
}

// longOutage lasts for longer than the horizon.
func (r *run) longOutage() { r.outage(16 * time.Minute) }

// backlog leaves minutes of reports, often made without knowing of the last edit.
func (r *run) backlog() { r.outage(r.between(time.Minute, draw(r, 3*time.Minute, 14*time.Minute))) }

// outage takes the majority. Not every way to lose it restarts a process.
func (r *run) outage(length time.Duration) {
	r.aim()
	undo := draw(r, (*run).powerLoss, (*run).freeze, (*run).isolateFromAll)(r, r.voters[:len(r.voters)/2+1])
	time.Sleep(length)
	undo()
}
