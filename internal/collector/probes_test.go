package collector

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// machines are the aggregators' machines, a letter for each: Up, Refusing, Silent, or with No route.
type machines struct {
	states string
	dials  atomic.Int64
}

func (m *machines) host() *probeHost {
	a := new(wire.Assignment)
	for i := range m.states {
		a.Aggregators = append(a.Aggregators, string(rune('a'+i)))
	}
	return &probeHost{Collector: &Collector{lineTable: newLineTable(a)}, dial: m.dial}
}

func (m *machines) dial(ctx context.Context, _, address string) (net.Conn, error) {
	m.dials.Add(1)
	switch m.states[address[0]-'a'] {
	case 'U':
		conn, _ := net.Pipe()
		return conn, nil
	case 'R':
		return nil, syscall.ECONNREFUSED
	case 'N':
		return nil, syscall.EHOSTUNREACH
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func (m *machines) ask(h *probeHost) (reachable bool, dials int, took time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), 900*time.Millisecond)
	start := time.Now()
	reachable = h.Reachable(ctx)
	cancel()
	synctest.Wait()
	return reachable, int(m.dials.Swap(0)), time.Since(start)
}

func TestTheNetworkWorksOnlyIfAMajorityOfAggregatorsAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for all := []string{""}; len(all[0]) <= 5; all = all[1:] {
			m := &machines{states: all[0]}
			want := 2*(strings.Count(m.states, "U")+strings.Count(m.states, "R")) > len(m.states)
			if got, _, _ := m.ask(m.host()); got != want {
				t.Fatalf("%s: reachable is %v", m.states, got)
			}
			all = append(all, m.states+"U", m.states+"R", m.states+"S", m.states+"N")
		}
	})
}

func TestARepeatedCheckAsksABareMajorityAndDoesNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &machines{states: "UUUUU"}
		h := m.host()
		for _, m.states = range []string{"UUUUU", "SSUUU", "UUUSN", "RSRSR"} {
			if reachable, _, _ := m.ask(h); !reachable {
				t.Errorf("%s: not reachable at first", m.states)
			}
			if reachable, dials, took := m.ask(h); !reachable || dials != 3 || took > 0 {
				t.Errorf("%s: reachable is %v after %d dials and %v", m.states, reachable, dials, took)
			}
		}
	})
}

func TestTheCheckOfTheNetworkCountsOnlyVoters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for states, want := range map[string]bool{"USSUU": false, "UUSSS": true} {
			m := &machines{states: states}
			h := m.host()
			h.lineTable.assignment.NonVoters = []string{"d", "e"}
			if got, _, _ := m.ask(h); got != want {
				t.Errorf("%s, of which the last two do not vote: reachable is %v", states, got)
			}
		}
	})
}

func TestOnlyFreshNewsShowsAProbedLineWell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, lines := newBenchOn(t, "", nil), slices.Values([]string{"L1", "L2", "L3", "L4", "gone"})
		b.tell(troubleOf([]uint32{1}, []uint32{2}))
		host := &probeHost{Collector: b.Collector}
		if got := host.Well(lines); got != 2 {
			t.Errorf("%d lines are well", got)
		}
		b.mu.Lock()
		b.faults = func() (wire.ActiveFaults, int64) { return troubleOf(nil, nil), 0 }
		b.mu.Unlock()
		if got := host.Well(lines); got != 0 {
			t.Errorf("by old news, %d lines are well", got)
		}
	})
}
