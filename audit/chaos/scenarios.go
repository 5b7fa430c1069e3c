package chaos

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/audit/check"
	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
)

// A scenario is played in rounds: some ordinary acts, and then its own.
type scenario struct {
	// flags are for the recorders.
	flags []string
	// play is its own act, in a round counted from 0.
	play func(r *run, round int)
	// ordinary is how many acts come before each, and rounds how many there are, however short the run.
	ordinary, rounds int
	// spares is how many aggregators may be added. upgrades starts the cluster on the earlier release.
	spares   int
	upgrades bool
	// tested reports whether a run came to what the scenario is for.
	tested func(check.Result) bool
}

var scenarios = map[string]scenario{
	"clients": {
		flags: []string{"--json", "--revise", "--operate"}, play: func(r *run, _ int) { r.wrongClock() }, ordinary: 5, rounds: 2,
		tested: func(r check.Result) bool { return len(r.Confirmed) == 5 && r.ClearFaults > 0 },
	},
	"late-epoch": {
		flags: []string{"--revise"}, play: func(r *run, _ int) { r.lateEpoch() }, ordinary: 2, rounds: 2,
		tested: func(r check.Result) bool { return r.OldEpoch > 0 },
	},
	"collectors": {
		flags: []string{"--revise", "--churn"}, play: func(r *run, _ int) { r.one() }, ordinary: 4, rounds: 4,
		tested: func(r check.Result) bool { return r.Confirmed[record.Unseat] > 0 && r.Excluded > 0 },
	},
	"members": {
		flags: []string{"--revise", "--operate"}, play: (*run).replaceAggregator, ordinary: 10, rounds: 1, spares: 3,
		tested: func(r check.Result) bool { return r.Faults["remove-aggregator"] > 0 },
	},
	"restore": {
		flags: []string{"--operate"}, play: (*run).restore, ordinary: 6, rounds: 1,
		tested: func(r check.Result) bool { return r.Lost > 0 },
	},
	"upgrade": {
		flags: []string{"--operate"}, play: func(r *run, _ int) { r.loseAll() }, ordinary: 8, rounds: 2, upgrades: true,
		tested: func(r check.Result) bool { return r.ClearFaults > 0 },
	},
	"rekey": {
		flags: []string{"--json", "--revise", "--operate"}, play: (*run).rekey, ordinary: 4, rounds: 1,
		tested: func(r check.Result) bool {
			return r.Faults["rekey-finished"] > 0 && r.Confirmed[record.RevokeToken] > 0
		},
	},
	"rotation":   moving("rotate", record.Rotate),
	"evacuation": moving("evacuate", record.Evacuate),
	"widening":   moving("widen", record.Widen),
	"long-outage": {
		flags: []string{"--operate"}, play: (*run).longOutage, ordinary: 1, rounds: 2,
		tested: func(r check.Result) bool { return r.Abandoned > 0 },
	},
}

// moving returns a scenario in which the recorder changes the committees while the ordinary acts go on.
func moving(how string, kind record.Kind) scenario {
	return scenario{
		flags: []string{"--revise", "--move", how}, play: func(r *run, _ int) { r.one() }, ordinary: 4, rounds: 12,
		tested: func(r check.Result) bool { return r.Confirmed[kind] > 0 },
	}
}

// Scenarios returns the names of the scenarios.
func Scenarios() []string { return slices.Sorted(maps.Keys(scenarios)) }

// playScenario reports whether the cluster is whole at the end.
func (r *run) playScenario() bool {
	var deck []act
	for round, end := 0, time.Now().Add(r.Duration); round < r.scenario.rounds || time.Now().Before(end); round++ {
		for range r.scenario.ordinary {
			if len(deck) == 0 {
				deck = r.shuffle()
			}
			if !r.settle() {
				return false
			}
			r.logger.Info("act", "name", deck[0].name, "leader", r.leader)
			deck[0].play(r)
			deck = deck[1:]
		}
		if !r.settle() {
			return false
		}
		r.logger.Info("act", "name", r.Scenario, "leader", r.leader)
		r.scenario.play(r, round)
	}
	return r.settle()
}

// wrongClock wants status to warn of one clock that is an hour wrong, of no other, and of none once it is set.
func (r *run) wrongClock() {
	node := r.order()[0]
	undo := r.skew([]int{node})
	r.awaitWarnings(node)
	undo()
	r.awaitWarnings()
}

func (r *run) awaitWarnings(wrong ...int) {
	var warnings []string
	if !r.until(10*time.Second, func(ctx context.Context) bool {
		status, err := r.reader.Status(ctx)
		if err != nil {
			return false
		}
		warnings = slices.DeleteFunc(status.Warnings, func(w string) bool { return !strings.Contains(w, "clock") })
		return len(warnings) == len(wrong) && (len(wrong) == 0 || strings.Contains(warnings[0], fmt.Sprintf("aggregator %d ", wrong[0])))
	}) {
		r.violate(check.ClockNamed, "the clocks of %v are wrong, and status warns %q", wrong, warnings)
	}
}

// lateEpoch keeps the news of an epoch's first window from the collectors, and takes the majority until well after it.
func (r *run) lateEpoch() {
	access, err := r.cluster.Access(principal.Operator)
	r.must(err)
	operator, err := client.New(access)
	if r.must(err); err != nil {
		return
	}
	defer operator.Close()
	progress := func(ctx context.Context) client.ChangeProgress {
		p, _ := operator.Progress(ctx) // Without an answer, there is none.
		return p
	}
	r.until(settleTimeout, func(ctx context.Context) bool { return progress(ctx).Done })
	r.changeInventory()
	r.sleep(time.Second)
	heal := r.partition("deaf-collectors", record.Split, nil, nil, func(f flow) bool { return f.to >= firstCollector })
	defer heal()
	// After much longer the collectors would give up their links, and their reports would not arrive.
	if r.until(3*time.Second, func(ctx context.Context) bool { return progress(ctx).FirstWindow != 0 }) {
		restart := r.anyOf((*run).kill, (*run).powerLoss)(r, r.order()[:3+r.random.IntN(3)])
		r.sleep(outage)
		restart()
	}
}

// longOutage takes the majority, once, for longer than reports are kept.
func (r *run) longOutage(round int) {
	if round > 0 {
		return
	}
	r.aim()
	nodes := r.order()
	undo := r.anyOf((*run).kill, (*run).powerLoss, (*run).pause, (*run).isolate)(r, nodes[:2])
	restart := r.powerLoss(nodes[2:3])
	r.sleep(5*time.Minute + 20*time.Second)
	r.undo(undo, restart)
	r.sleep(2 * outage) // The windows that close meanwhile must be on time, behind all that backlog.
}
