package state_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func alertsOn(lines []uint32) (alerts []wire.Alert) {
	for _, line := range lines {
		alerts = append(alerts, wire.Alert{Line: line, E: 255})
	}
	return alerts
}

// play decides windows that are all alike.
func play(t testing.TB, r *statetest.Replica, windows int, alerting, blind []uint32) {
	for range windows {
		head := r.Head()
		r.Must(t, state.NewDecide(head.Last+1, head.Current.Number, alertsOn(alerting), blind, nil, len(blind)), &state.AppendRecord{Window: head.Last + 1})
	}
}

func activeIn(r *statetest.Replica) []uint32 {
	head := r.Head()
	return slices.DeleteFunc(incidentstest.Lines(0, head.Current.Inventory.Len(), 1), func(line uint32) bool { return !head.Faults.Has(line) })
}

var downLink = anchor.Anchor{Key: anchor.KeyOf("link_up"), Marks: anchor.Worked | anchor.Blamed}

func stored(r *statetest.Replica, line uint32) anchor.Line {
	return must.Get(r.Anchors(r.Head(), []uint32{line}))[0]
}

func faultsReplica(t testing.TB, lines, collectors, perLine int) *statetest.Replica {
	return statetest.New(t, incidentstest.Schedule, must.Get(placement.Synthetic(lines, collectors, perLine, placement.Key{})), 1000)
}

// lineModel is what ActiveFaults should hold for one line.
type lineModel struct {
	active, blind, kept bool
	relapsed, alerting  bool
	well, owed          int
}

func (m *lineModel) alert() {
	if m.kept && !m.active {
		m.kept = false
	}
	m.active, m.relapsed, m.well = true, m.relapsed || m.well > 0, 0
}

func (m *lineModel) observe(alerts, blind bool) {
	if m.alerting, m.blind = alerts, blind; alerts {
		m.alert()
	} else if m.active && !blind {
		if m.well++; m.well == state.RecoveryWindows {
			m.active, m.relapsed, m.well = false, false, 0
		}
	}
	if !m.active && !m.blind {
		m.kept, m.owed = false, 0
	} else if !m.kept {
		m.owed = min(m.owed+1, state.RecoveryWindows)
	}
}

// Whatever the log holds, and wherever a replica restarts, each line stands as the rule says.
func TestActiveFaultsAreAFunctionOfTheLog(t *testing.T) {
	lengthy.Test(t)
	watched := []uint32{0, 63, 64, 1023, 1024, 2099}
	rapid.Check(t, func(rt *rapid.T) {
		r, model := faultsReplica(t, 2100, 3, 3), map[uint32]*lineModel{}
		for _, line := range watched {
			model[line] = new(lineModel)
		}
		some := func(among []uint32) []uint32 {
			return slices.DeleteFunc(slices.Clone(among), func(uint32) bool { return rapid.IntRange(0, 2).Draw(rt, "chosen") > 0 })
		}
		windows, anyLine := rapid.IntRange(1, 40), rapid.SampledFrom(watched)
		rt.Repeat(map[string]func(*rapid.T){
			"windows": func(rt *rapid.T) {
				count, alerting := windows.Draw(rt, "windows"), some(watched)
				blind := slices.DeleteFunc(some(watched), func(line uint32) bool { return slices.Contains(alerting, line) })
				play(t, r, count, alerting, blind)
				for range count {
					for line, m := range model {
						m.observe(slices.Contains(alerting, line), slices.Contains(blind, line))
					}
				}
			},
			"an outage": func(rt *rapid.T) {
				count := windows.Draw(rt, "windows")
				r.Must(t, &state.Abandon{Through: r.Head().Last + int64(count), NowMS: 1 << 60})
				for range count {
					for _, m := range model {
						m.observe(false, true)
					}
				}
			},
			"a late alert": func(rt *rapid.T) {
				late, window := []uint32{anyLine.Draw(rt, "line")}, r.Head().Last+1
				r.Must(t, state.NewDecide(window, 1, nil, nil, late, 1), &state.AppendRecord{Window: window}, state.NewLate(window, alertsOn(late), true, true))
				for line, m := range model {
					m.observe(false, line == late[0])
				}
				model[late[0]].alert()
			},
			"an acceptance": func(rt *rapid.T) {
				line := anyLine.Draw(rt, "line")
				r.Must(t, &state.Accept{Lines: []uint32{line}})
				*model[line] = lineModel{blind: model[line].blind}
			},
			"anchors": func(rt *rapid.T) {
				line := anyLine.Draw(rt, "line")
				r.Must(t, statetest.Keep(r.Head(), line, downLink))
				if m := model[line]; m.active {
					m.kept, m.owed = true, 0
				}
			},
			"a restart": func(*rapid.T) { r = r.Restarted(t) },
			"": func(rt *rapid.T) {
				faults := r.Head().Faults
				for line, m := range model {
					owed := m.owed
					if (m.active || m.blind) && !m.kept {
						owed = max(1, owed)
					}
					if faults.Has(line) != m.active || faults.Blind(line) != m.blind || faults.Kept(line) != m.kept || faults.Owed(line) != owed {
						rt.Fatalf("line %d should be %+v, and is active %v, blind %v, kept %v, owed %d", line, *m, faults.Has(line), faults.Blind(line), faults.Kept(line), faults.Owed(line))
					}
					lasting := slices.Contains(slices.Collect(faults.Lasting(1500)), line)
					mended, found := m.well > 0 && !m.relapsed, stored(r, line)
					blamed := len(found.Anchors) > 0 && found.Anchors[0].Has(anchor.Blamed)
					if open := m.active && !mended; blamed != (open && m.kept) || found.Past&anchor.Unexplained != 0 != (open && !m.kept) {
						rt.Fatalf("line %d should be %+v, and the log gives %+v", line, *m, found)
					}
					if faults.Mended(line) != mended || lasting != (m.active && !mended && m.owed > 1) {
						rt.Fatalf("line %d should be %+v, and is mended %v, lasting %v", line, *m, faults.Mended(line), lasting)
					}
				}
			},
		})
	})
}

func TestCollectorsAreToldWhichLinesAreFaultyOrBlind(t *testing.T) {
	r := faultsReplica(t, 300, 3, 3) // Its one committee has each line at the position of its id.
	play(t, r, 1, []uint32{5, 200}, nil)
	play(t, r, 100, nil, []uint32{7, 200})
	told := func(wantFaulty, wantBlind []uint32) {
		t.Helper()
		faulty, blind, ok := r.Head().Notice(r.Head().Current, 0).Of(&wire.Duty{Epoch: 1, Lines: make([]string, 300)})
		if !ok || !slices.Equal(faulty, wantFaulty) || !slices.Equal(blind, wantBlind) {
			t.Errorf("%v are faulty and %v blind (%v)", faulty, blind, ok)
		}
	}
	told([]uint32{200}, []uint32{7, 200})
	r.Must(t, statetest.Keep(r.Head(), 7, downLink))
	told([]uint32{200}, []uint32{7, 200})
	r.Must(t, &state.Accept{Lines: []uint32{200}})
	told(nil, []uint32{7, 200})
	play(t, r, 1, []uint32{9}, nil)
	told([]uint32{9}, nil)
}

// A young fault's node goes dark. After an hour, only its incident knows which lines had alerted.
func TestFaultsAreFoundInAHistoryFromBeforeTheyWereTracked(t *testing.T) {
	ports, node := incidentstest.Lines(960, 96, 1), incidentstest.Lines(960, 960, 1)
	for windows, untracked := range map[int][]uint32{100: ports, 359: ports, 400: ports} {
		synctest.Test(t, func(t *testing.T) {
			c := incidentstest.New(t)
			c.Lead()
			c.Play(40, 5000)
			c.Play(40)
			c.Play(2, ports...)
			for range windows {
				window := c.Head().Last + 1
				time.Sleep(time.Until(incidentstest.Schedule.Close(window)))
				c.Must(t, state.NewDecide(window, 1, nil, node, nil, len(node)), &state.AppendRecord{Window: window, NowMS: time.Now().UnixMilli()})
				synctest.Wait()
			}
			if ran, started := activeIn(c.Replica), activeIn(c.Restarted(t)); !slices.Equal(ran, ports) || !slices.Equal(started, ports) {
				t.Errorf("after %d blind windows, one replica has %d faults and another %d", windows, len(ran), len(started))
			}
			old := c.Without(t, "faults")
			old.Must(t, &state.TrackFaults{})
			if got := activeIn(old.Restarted(t)); !slices.Equal(got, untracked) {
				t.Errorf("after %d blind windows, an upgrade finds %d faults, want %d", windows, len(got), len(untracked))
			}
		})
	}
}

// BenchmarkActiveFaults is one window's work at full size.
func BenchmarkActiveFaults(b *testing.B) {
	const lines = 2_000_000
	random := rand.New(rand.NewPCG(1, 2))
	sample := func(count int) []uint32 {
		ids := make([]uint32, count)
		for i := range ids {
			ids[i] = random.Uint32N(lines)
		}
		return ids
	}
	faulty, off, all := sample(6000), sample(40_000), incidentstest.Lines(0, lines, 1)
	for _, c := range []struct {
		name   string
		record func(window int) *wire.Record
	}{
		{"carrier", func(window int) *wire.Record { // In each window 20 stray alerts, and 20 modems are switched off and on.
			copy(off[window*20%len(off):], sample(20))
			return &wire.Record{Alerts: alertsOn(append(sample(20), faulty...)), Blind: off}
		}},
		{"storm", func(int) *wire.Record { return &wire.Record{Alerts: alertsOn(all)} }},
		{"storm of a new fifth", func(int) *wire.Record { return &wire.Record{Alerts: alertsOn(sample(lines / 5))} }},
	} {
		b.Run(c.name, func(b *testing.B) {
			observe, written := state.Observer(must.Get(placement.Synthetic(lines, 21, 21, placement.Key{}))), 0
			for window := range 64 {
				observe(c.record(window))
			}
			for window := 64; b.Loop(); window++ {
				b.StopTimer()
				record := c.record(window)
				b.StartTimer()
				written += observe(record)
			}
			b.ReportMetric(float64(written)/float64(b.N), "written-B/op")
		})
	}
}
