package ingest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// An editor changes a replica's lines at random, and fetches from it.
type editor struct {
	*statetest.Replica
	t      *testing.T
	random *rand.Rand
	frames assignments
}

func newEditor(t *testing.T, lines int) *editor {
	epoch := must.Get(placement.Synthetic(lines, 10, 3, placement.Key{}))
	return &editor{Replica: statetest.New(t, wire.Schedule{Window: 10 * time.Second}, epoch, window), t: t, random: rand.New(rand.NewPCG(1, 2))}
}

// edit retires, rewires and adds some lines. The last two kinds go to nodes that come and go.
func (e *editor) edit(retire, rewire, add int) {
	inventory, rows := e.Head().Newest().Inventory, []string{}
	for _, line := range inventory.ActiveIDs() {
		place := inventory.Place(line)
		rows = append(rows, strings.Join([]string{inventory.Name(line), place.Region, place.Node, place.Port}, ","))
	}
	somewhere := func() string { return fmt.Sprintf(",region-0,extra-%d,port-0", e.random.IntN(100)) }
	for range retire {
		at := e.random.IntN(len(rows))
		rows = slices.Delete(rows, at, at+1)
	}
	for range rewire {
		at := e.random.IntN(len(rows))
		rows[at] = strings.Split(rows[at], ",")[0] + somewhere()
	}
	for range add {
		rows = append(rows, fmt.Sprint("new-", e.random.Uint64(), somewhere()))
	}
	e.Must(e.t, statetest.ChangeLines(e.Head(), "line,region,node,port\n"+strings.Join(rows, "\n"))...)
}

func (e *editor) passWindow() {
	next := e.Head().Last + 1
	e.Must(e.t, &state.Defer{Through: next, NowMS: e.Head().Schedule.Close(next).UnixMilli()})
}

func (e *editor) fetch(collector uint32, frame []byte) (wire.Kind, []byte) {
	answer := must.Get(e.frames.answer(caller{id: collector, head: e.Head()}, frame[wire.HeaderSize:]))
	return wire.Kind(answer[0]), answer[wire.HeaderSize:]
}

func (e *editor) whole(collector uint32) *wire.Assignment {
	kind, body := e.fetch(collector, wire.Frame(wire.KindFetch, nil))
	if kind != wire.KindAssignment {
		e.t.Fatalf("a fetch with no body got kind %d", kind)
	}
	return must.Get(wire.DecodeAssignment(body))
}

func TestADifferenceGivesTheWholeAssignmentThroughEditsRotationsAddressesAndRestores(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	e := newEditor(t, 400)
	var (
		held             [10]*wire.Assignment
		restored         [10]bool // since the collector last fetched
		backup           *statetest.Replica
		applied, misfits int
	)
	for step := range 280 {
		e.edit(e.random.IntN(6), e.random.IntN(2), 1+e.random.IntN(4))
		lines := e.Head().Newest().Inventory.ActiveIDs()
		for range e.random.IntN(4) {
			line := lines[e.random.IntN(len(lines))]
			e.Must(t, statetest.Readdress(line, fmt.Sprint("192.0.2.", 1+e.random.IntN(20))),
				statetest.Amend(line, facts.Patch{PingLimit: new(facts.PingLimit(1000 * e.random.IntN(2)))}))
		}
		switch head := e.Head(); step % 40 {
		case 5:
			draft := placement.NewDraft(head.Newest().Epoch, head.Staged())
			must.Do(draft.Rotate(placement.Key{byte(step)}, 0))
			e.Must(t, must.Get(state.NewChangeEpoch(head, state.Plan{Staged: must.Get(draft.Step(placement.Constraints{}))})))
		case 15:
			e.Must(t, &state.Activate{Epoch: head.Next.Move(), First: head.Last + 4})
		case 25:
			backup = e.Restarted(t)
		case 30:
			e.Replica = backup
			e.frames.forget()
			for id := range restored {
				restored[id] = true
			}
		}
		e.passWindow()
		for id := range uint32(len(held)) {
			// After a restore, none fetches until the cluster has used its revisions again.
			if e.random.IntN(3) == 0 || step%40 >= 30 {
				continue
			}
			from, want, excused := held[id], e.whole(id), restored[id]
			if held[id], restored[id] = want, false; from == nil {
				continue
			}
			kind, body := e.fetch(id, from.Held().Frame())
			if kind != wire.KindDifference {
				continue
			}
			before := must.Get(wire.EncodeAssignment(from))
			switch got, err := must.Get(wire.DecodeDifference(body)).Apply(from, true); {
			case !bytes.Equal(before, must.Get(wire.EncodeAssignment(from))):
				t.Fatalf("step %d changed the assignment that collector %d held", step, id)
			case err != nil && excused:
				misfits++
			case !reflect.DeepEqual(got, want):
				t.Fatalf("step %d gave collector %d\n%+v, %v, want\n%+v", step, id, got, err, want)
			default:
				applied++
			}
		}
	}
	if applied < 1000 || misfits == 0 {
		t.Errorf("only %d differences were applied, and %d refused", applied, misfits)
	}
}

func TestAnEditCostsAMemberFewBytes(t *testing.T) {
	t.Parallel()
	e := newEditor(t, 30_000)
	member := e.Head().Current.Committees[0].Members[0]
	held := e.whole(member).Held()
	e.edit(15, 0, 15)
	e.passWindow()
	if _, body := e.fetch(member, held.Frame()); len(body) > 700 {
		t.Errorf("an edit of 30 lines cost %d bytes", len(body))
	}
	for lie := 1; lie <= mostDifferences; lie++ {
		held.Duties[0].Nodes++
		if kind, _ := e.fetch(member, held.Frame()); (kind == wire.KindDifference) != (lie < mostDifferences) {
			t.Errorf("lie %d about what is held got kind %d", lie, kind)
		}
	}
}
