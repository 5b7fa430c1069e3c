package gather

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/evidence"
	"github.com/quorvet/quorvet/internal/shard"
	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/wire"
)

// One liar calls a repaired line faulty, and two have no data. Three honest seats pass it at once.
// The last one, which decides whether it is blind, is not known to be punctual.
func TestAContestedLineWaitsOutTheGraceOnlyIfItHasAStandingFault(t *testing.T) {
	for _, c := range []struct {
		standing, blind bool
		sent, took      time.Duration
	}{
		{standing: true, sent: 200 * time.Millisecond, took: 200 * time.Millisecond},
		{standing: true, sent: time.Hour, took: Grace, blind: true},
		{sent: 200 * time.Millisecond},
	} {
		scenario(t, func(t *testing.T, r *rig) {
			if c.standing {
				r.replica.Must(t, state.NewDecide(r.window, 1, []wire.Alert{{Line: r.term.Committees[0].Lines[7], E: 255}}, nil, nil, 0), &state.Settle{Window: r.window})
				r.window++
			}
			for _, last := range []bool{false, true} {
				r.prompt(1)
				key := shard.Key{Window: r.window, Epoch: 1}
				for _, member := range r.term.Committees[0].Members[1:3] {
					findings := wire.AppendFindings(nil, &evidence.Report{NoData: []uint32{7}})
					time.AfterFunc(time.Until(r.closed()), func() { _ = r.shards[leader].Take(member, key, findings) })
				}
				r.send(0, 3, 0, []uint64{leader}, 7)
				for seat := 4; seat < seats; seat++ {
					r.send(0, seat, 0, []uint64{leader})
				}
				if last {
					r.send(0, 0, c.sent, []uint64{leader})
				}
				if set, took := r.gather(); last && ((len(set.Blind) > 0) != c.blind || took < c.took || took > c.took+3*tick) {
					t.Errorf("%+v: %+v after %v", c, set, took)
				}
			}
		})
	}
}
