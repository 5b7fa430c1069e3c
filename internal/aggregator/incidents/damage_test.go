package incidents_test

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The streams that the state keeps its history in.
const records, lateNews, events raftlog.Stream = 1, 7, 16

func TestIncidentsGoOnWithoutHistoryThatNoVoterCanRead(t *testing.T) {
	for name, test := range map[string]struct {
		stream raftlog.Stream
		back   int64
	}{
		"a window to remember": {records, 60}, "a window to recall": {records, 20}, "a window to track": {records, 2}, "late alerts": {lateNews, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := incidentstest.New(t)
				stop := c.Lead()
				c.Play(70)
				c.Play(5, port...)
				stop()
				c.Late(c.Undecided(7000), 7000)
				c.Play(3, port...)
				if at := uint64(c.Head().Last - test.back); test.stream == records {
					c.Rot(records, at, at+1)
				} else {
					c.Rot(test.stream, 0, math.MaxUint64)
				}
				go func() {
					for runner := c.Runner; t.Context().Err() == nil; time.Sleep(time.Second) {
						_ = runner.Run(t.Context())
					}
				}()
				t.Cleanup(func() { time.Sleep(time.Minute) })
				c.Play(3, append(port[:len(port):len(port)], 9000)...)
				if open := must.Get(c.Current(time.Time{})); len(open) < 2 || must.Get(c.Incident(1, time.Now())).Lines != len(port) {
					t.Errorf("the incidents are %+v", open)
				}
			})
		})
	}
}

func TestCorruptHistoryThatIsDueToExpireStopsNoCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		stop := c.Lead()
		c.Play(5, port...)
		stop()
		c.Rot(events, 0, math.MaxUint64)
		tracked := must.Get(c.Tracked())
		track := state.NewTrack(tracked, c.Head().Last, nil)
		track.Expire = time.Now()
		c.Must(t, track, &state.Retain{Windows: 10})
		c.Lead()
		for range incident.Reopen {
			c.Play(1)
			c.Rot(records, 0, uint64(c.Head().Oldest+2))
		}
		if head := c.Head(); head.Trimmed <= head.First {
			t.Error("nothing was due to be trimmed")
		}
	})
}
