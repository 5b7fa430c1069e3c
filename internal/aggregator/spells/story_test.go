package spells

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

const (
	first = 179_900_000
	// All times of a story are multiples of tick, so that the naive count can step through them.
	tick = 1250 * time.Millisecond
)

var schedule = wire.Schedule{Window: 10 * time.Second}

func found(t testing.TB, lines *topology.Inventory, collectors int) *statetest.Replica {
	rule := must.Get(placement.Synthetic(lines.Len(), collectors, 3, placement.Key{})).Rule
	return statetest.New(t, schedule, must.Get(placement.NewEpoch(lines, placement.SyntheticCollectors(collectors), rule, placement.Key{})), first)
}

func ledger(r *statetest.Replica) Ledger { return Ledger{Store: r.Store, Yield: context.Context.Err} }

func alerts(lines []uint32) []wire.Alert { return wire.ZipAlerts(lines, make([]byte, len(lines))) }

func decide(t testing.TB, r *statetest.Replica, faulty, blind, undecided []uint32) {
	head := r.Head()
	r.Must(t, state.NewDecide(head.Last+1, head.Current.Number, alerts(faulty), blind, undecided, 0),
		&state.AppendRecord{Window: head.Last + 1, NowMS: schedule.Close(head.Last + 1).UnixMilli()})
}

// A story does random things to a cluster, and notes by name what each window said.
type story struct {
	*statetest.Replica
	*rand.Rand
	t           *testing.T
	places      map[string]string // the inventory to come
	windows     map[int64]map[string]*seen
	silences    map[uint64]incident.Silence
	tracked     int64
	trackedLate uint64
}

type seen struct {
	place         incident.Place
	faulty, blind bool
}

func newStory(t *testing.T, seed uint64) *story {
	s := &story{Rand: rand.New(rand.NewPCG(seed, 1)), t: t, places: map[string]string{}, windows: map[int64]map[string]*seen{}, silences: map[uint64]incident.Silence{}}
	for line := range 16 {
		s.places[fmt.Sprint("L", line)] = s.anyPlace()
	}
	s.Replica = found(t, must.Get(topology.ReadInventory(strings.NewReader(s.file()), nil)), 3)
	return s
}

func (s *story) pick(names ...string) string { return names[s.IntN(len(names))] }

func (s *story) anyLine() string { return fmt.Sprint("L", s.IntN(20)) }

func (s *story) anyPlace() string {
	return s.pick("north,a", "north,b", "south,c", "south,a", ",d", ",") + "," + s.pick("p1", "p2", "")
}

func (s *story) anyArea() incident.Place {
	return incident.Place{Region: s.pick("", "", "north", "-"), Node: s.pick("", "", "a", "-"), Port: s.pick("", "", "p1", "-")}
}

func (s *story) file() string {
	rows := []string{"line,region,node,port"}
	for _, line := range slices.Sorted(maps.Keys(s.places)) {
		rows = append(rows, line+","+s.places[line])
	}
	return strings.Join(rows, "\n")
}

func (s *story) now() time.Time { return schedule.End(s.Head().Last) }

func (s *story) ticks(n int) time.Duration { return time.Duration(s.IntN(n)) * tick }

// note records the next window, as healthy or all blind.
func (s *story) note(blind bool) map[string]*seen {
	lines, window := s.Head().Current.Inventory, map[string]*seen{}
	for _, id := range lines.ActiveIDs() {
		at := lines.Place(id)
		window[lines.Name(id)] = &seen{place: incident.Place{Region: at.Region, Node: at.Node, Port: at.Port, Line: lines.Name(id)}, blind: blind}
	}
	s.windows[s.Head().Last+1] = window
	return window
}

func (s *story) decide() {
	lines, before := s.Head().Current.Inventory, s.windows[s.Head().Last]
	var faulty, blind, undecided []uint32
	window, doubt := s.note(false), s.IntN(5) == 0
	for _, id := range lines.ActiveIDs() {
		now, draw := window[lines.Name(id)], s.IntN(4)
		now.faulty, now.blind = draw == 0, draw == 1
		if was := before[lines.Name(id)]; was != nil && s.IntN(5) > 0 {
			now.faulty, now.blind = was.faulty, was.blind && !was.faulty
		}
		switch {
		case now.faulty:
			faulty = append(faulty, id)
		case now.blind && doubt:
			undecided = append(undecided, id)
		case now.blind:
			blind = append(blind, id)
		}
	}
	decide(s.t, s.Replica, faulty, blind, undecided)
}

func (s *story) miss() {
	s.note(true)
	if through, late := s.Head().Last+1, s.now().Add(time.Hour).UnixMilli(); s.IntN(2) == 0 {
		s.Must(s.t, &state.Defer{Through: through, NowMS: late})
	} else {
		s.Must(s.t, &state.Abandon{Through: through, NowMS: late})
	}
}

func (s *story) alertLate() {
	head := s.Head()
	for _, window := range head.Open {
		lines := slices.DeleteFunc(must.Get(s.Undecided(window)), func(uint32) bool { return s.IntN(3) > 0 })
		for _, id := range lines {
			s.windows[window][head.Current.Inventory.Name(id)].faulty = true
		}
		final := s.IntN(4) > 0
		s.Must(s.t, state.NewLate(window, alerts(lines), final, true))
		if _, missed := head.FindMissed(window); !final && !missed {
			return
		}
	}
}

func (s *story) edit() {
	for range 3 {
		if line := s.anyLine(); s.IntN(3) == 0 && len(s.places) > 8 {
			delete(s.places, line)
		} else {
			s.places[line] = s.anyPlace()
		}
	}
	s.Must(s.t, statetest.ChangeLines(s.Head(), s.file())...)
}

func (s *story) silence() {
	stamp := incident.Stamp{By: "ana", At: s.now().Add(s.ticks(8))}
	silence := incident.Silence{Place: s.anyArea(), From: stamp.At.Add(s.ticks(40) - 20*tick), Until: stamp.At.Add(21*tick + s.ticks(200)), Created: stamp}
	silence.Place.Line = s.pick("", s.anyLine())
	s.Must(s.t, &state.AddSilence{Silence: silence})
	if listed := must.Get(s.Silences()); s.IntN(2) == 0 {
		s.Must(s.t, &state.LiftSilence{ID: listed[s.IntN(len(listed))].ID, Stamp: stamp})
	}
	for _, silence := range must.Get(s.Silences()) {
		s.silences[silence.ID] = silence
	}
}

func (s *story) expireSilences() {
	if head := s.Head(); head.Last > s.tracked {
		s.Must(s.t, &state.Track{After: s.tracked, Window: head.Last, AfterLate: s.trackedLate, Late: head.LateSeq, Expire: s.now()})
		s.tracked, s.trackedLate = head.Last, head.LateSeq
	}
}

// keep stores a chapter of any length, as a new leader would, or passes over it.
func (s *story) keep() {
	w := must.Get(newWriter(s.Store, max(must.Get(s.Chaptered())+1, s.Head().Oldest)))
	for end := min(s.Head().Settled(), w.to+s.Int64N(40)); w.to <= end; {
		must.Do(w.read())
	}
	if w.to > w.from {
		command := keeping(w.finish())
		if s.IntN(6) == 0 {
			command.Chapter = nil
		}
		s.Must(s.t, command)
	}
}

func (s *story) upset() {
	switch s.IntN(4) {
	case 0:
		s.Must(s.t, &state.Retain{Windows: 100 + s.Int64N(200)})
	case 1:
		s.Must(s.t, &state.Restore{}, &state.Resume{Through: s.Head().Last + s.Int64N(5)})
	default:
		s.Replica = s.Restarted(s.t)
	}
}

func (s *story) step() {
	s.decide()
	acts := []func(){s.miss, s.miss, s.alertLate, s.alertLate, s.alertLate, s.edit, s.edit, s.silence, s.expireSilences, s.keep, s.keep, s.upset}
	for act := s.IntN(30); act < len(acts); act = s.IntN(30) {
		acts[act]()
	}
}
