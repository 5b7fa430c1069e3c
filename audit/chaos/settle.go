package chaos

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/audit/check"
)

// settle waits until every aggregator serves and one leads, and reports whether
// they do. It does not wait for windows, so faults also strike during a catch-up.
func (r *run) settle() bool {
	var amiss error
	if r.until(settleTimeout, func(ctx context.Context) bool {
		leader, err := r.wholeUnder(ctx)
		if r.leader = leader; ctx.Err() == nil {
			amiss = err
		}
		return r.revive() && err == nil
	}) {
		r.spoiled = len(r.warnings("corrupt block"))
		return true
	}
	r.violate(check.Recovers, "the cluster was not whole %v after its faults were undone: %v", settleTimeout, amiss)
	return false
}

// wholeUnder returns the leader, unless a member that should be running does not serve.
func (r *run) wholeUnder(ctx context.Context) (leader int, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	status, err := r.reader.Status(ctx)
	if err != nil {
		return 0, err
	}
	alive := r.except(r.lost)
	if !slices.Contains(alive, status.Leader) {
		return 0, fmt.Errorf("aggregator %d knows of no leader", status.Self)
	}
	for _, node := range alive {
		if row, _ := status.Aggregator(node); !row.Serving {
			return 0, fmt.Errorf("aggregator %d is not serving (%s)", node, row.Phase)
		}
	}
	return status.Leader, nil
}

// warnings returns those of status that mention something. Without an answer there are none.
func (r *run) warnings(about string) []string {
	ctx, cancel := context.WithTimeout(r.ctx, 2*time.Second)
	defer cancel()
	status, _ := r.reader.Status(ctx)
	return slices.DeleteFunc(status.Warnings, func(w string) bool { return !strings.Contains(w, about) })
}

// catchUp waits for the windows from before the collectors came. Each outage
// renews their cutoff, so a trap that began sooner might see nothing decided, and nothing to lose.
func (r *run) catchUp() {
	began := r.cluster.Schedule.LastClosed(time.Now())
	r.until(settleTimeout, func(ctx context.Context) bool {
		latest, err := r.reader.Latest(ctx)
		return err == nil && latest.Number >= began
	})
}

// revive starts the aggregators that stopped unasked, and reports whether there was none.
func (r *run) revive() (whole bool) {
	dead := slices.DeleteFunc(r.except(r.lost), func(node int) bool { return r.cluster.Aggregator(node).Running() })
	if len(dead) > 0 {
		r.violate(check.ProcessLives, "aggregators %v stopped by themselves", dead)
		r.sleep(time.Second)
		r.start(dead)
	}
	return len(dead) == 0
}
