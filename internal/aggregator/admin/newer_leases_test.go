package admin

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// owners says of the first six lines which addresses they list, and whether they are displaced.
func owners(d *desk) (all string) {
	known := d.store.Head().Facts
	for line := range uint32(6) {
		_, displaced := known.TakenBy(line)
		all += fmt.Sprintln(known.Address(line), displaced)
	}
	return all
}

// Six lines draw on five addresses. The older edit is a put, a list, or a list that goes in steps.
func TestAnOlderEditTakesNoAddressFromANewerLease(t *testing.T) {
	t.Parallel()
	outcomes := map[bool]int{}
	for seed := range uint64(120) {
		random := rand.New(rand.NewPCG(seed, 4))
		leases := func() (puts []client.LinePut) {
			addresses := random.Perm(5)
			for i, line := range random.Perm(6)[:1+random.IntN(2)] {
				puts = append(puts, client.LinePut{Line: fmt.Sprint("line-", line), Address: new(fmt.Sprint("192.0.2.", 1+addresses[i]))})
			}
			return puts
		}
		d, inTurn, older, newer := newDesk(t, 14, 7), newDesk(t, 14, 7), leases(), leases()
		d.cluster = guardedDesk{d}
		first := d.store.Position()
		must.Do(d.putAt(d.now(), client.LinePut{Line: "line-9"}))
		must.Do(d.putAt(d.now(), newer...))
		before, again := owners(d), state.WithFirstTry(d.now(), first)
		var err error
		if seed%3 == 0 {
			err = d.putAt(again, older...)
		} else {
			addresses, list := map[string]string{}, []byte("line,address\n")
			for _, put := range older {
				addresses[put.Line] = *put.Address
			}
			for i := range 279 + seed%3 { // A repeat that adds a line goes in steps.
				list = fmt.Appendf(list, "line-%d,%s\n", i, addresses[fmt.Sprint("line-", i)])
			}
			_, err = d.Change(again, client.ChangeRequest{Lines: list, AcceptRisks: true}, state.Mark{})
		}
		must.Do(inTurn.putAt(t.Context(), older...))
		must.Do(inTurn.putAt(t.Context(), newer...))
		want := owners(inTurn)
		outcomes[err == nil]++
		if err != nil {
			if !strings.Contains(err.Error(), "would take its address") || !strings.Contains(want, "true") {
				t.Fatalf("seed %d: %v", seed, err)
			}
			want = before
		}
		if got := owners(d); got != want {
			t.Fatalf("seed %d gave %v and\n%swant\n%s", seed, err, got, want)
		}
	}
	if outcomes[true] < 20 || outcomes[false] < 20 {
		t.Errorf("%d edits were made, and %d refused", outcomes[true], outcomes[false])
	}
}

func TestARepeatOfADatedLeaseIsLeftToItsDate(t *testing.T) {
	t.Parallel()
	d := newDesk(t, 14, 7)
	d.cluster = guardedDesk{d}
	first := d.store.Position()
	must.Do(d.putAt(d.now(), client.LinePut{Line: "line-9"}))
	must.Do(d.putAt(d.now(), client.LinePut{Line: "line-1", Address: new("192.0.2.1"), AddressSince: "2020-01-02T00:00:00Z"}))
	must.Do(d.putAt(state.WithFirstTry(d.now(), first), client.LinePut{Line: "line-0", Address: new("192.0.2.1"), AddressSince: "2020-01-01T00:00:00Z"}))
	if owner, displaced := d.store.Head().Facts.TakenBy(0); !displaced || owner != 1 {
		t.Errorf("the lines are\n%s", owners(d))
	}
}

func TestARenameWaitsForALargePutAndKeepsItsLabels(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		large := make([]client.LinePut, stepLines)
		for i := range large {
			large[i] = client.LinePut{Line: fmt.Sprint("line-", i), Labels: map[string]string{"tier": "new"}}
		}
		rename := client.InventoryEdit{Retire: []string{"line-0"}, Put: []client.LinePut{{Line: "renamed", Labels: map[string]string{facts.FormerNameLabel: "line-0"}}}}
		var first state.Position
		var early error
		d := meddledDesk(t, func(d *desk, step int) error {
			if step == 0 {
				first = d.store.Position()
				_, early = d.Patch(d.now(), rename, state.Mark{})
			}
			return nil
		})
		must.Do(d.putAt(d.now(), large...))
		if !errors.Is(early, state.ErrOvertaken) {
			t.Fatalf("a rename beside the put gave %v", early)
		}
		must.Get(d.Patch(state.WithFirstTry(d.now(), first), rename, state.Mark{}))
		if wrong := d.differing([]client.LinePut{{Line: "renamed", Labels: large[0].Labels}}); len(wrong) > 0 || d.store.Head().Newest().Inventory.Active(0) {
			t.Errorf("the line is not renamed with its label: %v", wrong)
		}
	})
}
