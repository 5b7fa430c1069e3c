package placement

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// settle applies an edit and steps until nothing more can move. It returns
// every epoch on the way, the first being e.
func settle(e *Epoch, constraints Constraints, edit func(*Draft) error) ([]*Epoch, error) {
	history, d := []*Epoch{e}, NewDraft(e, nil)
	if err := edit(d); err != nil {
		return nil, err
	}
	history[0] = d.current // Its lines may have been edited.
	for {
		next, err := d.Step(constraints)
		if err != nil {
			return nil, err
		}
		if len(history) > 1 && !d.Moved() {
			return history, nil
		}
		history, d = append(history, next), NewDraft(next, nil)
	}
}

func last(history []*Epoch) *Epoch { return history[len(history)-1] }

func lineList(from, to int) *strings.Reader {
	text := []byte("line\n")
	for id := from; id < to; id++ {
		text = fmt.Appendf(text, "line-%d\n", id)
	}
	return strings.NewReader(string(text))
}

func editRoster(edit func([]Collector) []Collector) func(*Draft) error {
	return func(d *Draft) error {
		_, err := d.SetCollectors(edit(d.Roster()))
		return err
	}
}

func enrol(prefix string, count int) func(*Draft) error {
	return editRoster(func(roster []Collector) []Collector {
		for i := range count {
			roster = append(roster, Collector{Name: fmt.Sprint(prefix, i)})
		}
		return roster
	})
}

func remove(gone func(Collector) bool) func(*Draft) error {
	return editRoster(func(roster []Collector) []Collector { return slices.DeleteFunc(roster, gone) })
}

func replaceAll(roster []Collector) []Collector {
	for i, c := range roster {
		roster[i] = Collector{Name: c.Name + "+", Host: c.Host, Vantage: c.Vantage, Succeeds: c.Name}
	}
	return roster
}

// pinned is the constraints when the log has no baselines of some lines.
func pinned(e *Epoch, lines ...uint32) Constraints {
	s := Constraints{Pinned: lineset.NewBitmap(e.Inventory.Len())}
	s.Pinned.Add(lines...)
	return s
}

func fragile(e *Epoch, lines ...uint32) Constraints {
	s := pinned(e, lines...)
	s.Fragile = s.Pinned
	return s
}

// witnesses counts the collectors that test a line in both epochs.
func witnesses(before, after *Epoch, line uint32) (count int) {
	was, _, _ := before.Position(line)
	now, _, _ := after.Position(line)
	for _, id := range after.Committees[now].Members {
		if slices.Contains(before.Committees[was].Members, id) {
			count++
		}
	}
	return count
}

func TestNewLinesMoveNoOthers(t *testing.T) {
	e := must.Get(Synthetic(20_000, 420, 21, Key{}))
	after := last(must.Get(settle(e, Constraints{}, func(d *Draft) error {
		return d.SetInventory(must.Get(topology.ReadInventory(lineList(50, 20_200), e.Inventory)))
	})))
	d := Compare(e, after)
	if len(d.LinesAdded) != 200 || len(d.LinesRetired) != 50 || len(d.LinesMoved) != 0 || d.Seats != 0 || after.Rule.Lines != 20_150 {
		t.Errorf("added %d, retired %d, moved %d, seats %d", len(d.LinesAdded), len(d.LinesRetired), len(d.LinesMoved), d.Seats)
	}
}

func TestOnePercentMoreOrFewerCollectorsMoveOnePercentOfLines(t *testing.T) {
	e := must.Get(Synthetic(20_000, 700, 7, Key{}))
	for name, edit := range map[string]func(*Draft) error{
		"more":  enrol("new-", 7),
		"fewer": remove(func(c Collector) bool { return slices.Contains(e.Collectors[:7], c) }),
	} {
		after := last(must.Get(settle(e, Constraints{}, edit)))
		if moved := len(Compare(e, after).LinesMoved); moved < 150 || moved > 250 {
			t.Errorf("%s: %d of 20,000 lines moved", name, moved)
		}
		if got := len(NewDraft(after, nil).Roster()); got != FleetFor(after.Collectors, 1).Collectors() || got == 700 {
			t.Errorf("%s: the roster has %d", name, got)
		}
	}
}

func TestRotationRedrawsEverySeatAFewAtATime(t *testing.T) {
	e := must.Get(Synthetic(2000, 840, 21, Key{}))
	history := must.Get(settle(e, Constraints{}, func(d *Draft) error { return d.Rotate(Key{1}, 8) }))
	for _, epoch := range history {
		touched := 0
		for _, committee := range epoch.Committees {
			if n := bits.OnesCount64(committee.Newcomers); n > SeatsPerStep(21) {
				t.Fatalf("epoch %d changes %d seats of one committee", epoch.Number, n)
			} else if n > 0 {
				touched++
			}
		}
		if touched > 8 {
			t.Fatalf("epoch %d touches %d committees", epoch.Number, touched)
		}
	}
	// Whoever knew the old table must find no majority still together.
	for _, old := range e.Committees {
		together := map[int]int{}
		for _, id := range old.Members {
			c, _, _ := last(history).Seat(id)
			if together[c]++; together[c] >= Majority(21) {
				t.Fatalf("a majority of an old committee sits in committee %d", c)
			}
		}
	}
	if end := last(history); end.Change.Unfinished || slices.ContainsFunc(end.Committees, func(c Committee) bool { return c.Stale != 0 }) {
		t.Error("the rotation did not finish")
	}
}

func TestAFragileLineKeepsItsCollectorsUntilItsBaselinesAreKept(t *testing.T) {
	e := must.Get(Synthetic(2000, 210, 21, Key{}))
	const faulty = 77
	home, _, _ := e.Position(faulty)
	for name, edit := range map[string]func(*Draft) error{
		"rotate":  func(d *Draft) error { return d.Rotate(Key{1}, 4) },
		"replace": editRoster(replaceAll),
		"remove":  remove(func(c Collector) bool { return slices.Contains(e.Committees[home].Members, must.Get(idOf(e, c.Name))) }),
	} {
		constraints := fragile(e, faulty)
		stalled := last(must.Get(settle(e, constraints, edit)))
		if got := witnesses(e, stalled, faulty); got != 21 || !stalled.Change.Unfinished || !slices.Equal(Holding(stalled, stalled, constraints), []uint32{faulty}) {
			t.Errorf("%s: %d witnesses, unfinished %v, held by %v", name, got, stalled.Change.Unfinished, Holding(stalled, stalled, constraints))
		}
		kept := last(must.Get(settle(stalled, Constraints{}, func(*Draft) error { return nil })))
		forced := last(must.Get(settle(stalled, constraints, func(d *Draft) error { d.Force(); return nil })))
		for _, end := range []*Epoch{kept, forced} {
			if end.Change.Unfinished || witnesses(e, end, faulty) > 12 {
				t.Errorf("%s: unfinished %v, %d old members", name, end.Change.Unfinished, witnesses(e, end, faulty))
			}
		}
	}
}

func TestAFragileLineSparesOnlyMembersThatAreOfNoUseToIt(t *testing.T) {
	e := must.Get(Synthetic(200, 21, 21, Key{}))
	members, constraints := e.Committees[0].Members, fragile(e, 7)
	constraints.Down, constraints.Excluded = map[uint32]bool{members[0]: true}, map[uint32]bool{members[1]: true}
	next := must.Get(settle(e, constraints, editRoster(replaceAll)))[1]
	if changed := next.Committees[0].Newcomers; changed != 0b11 || Endangered(e, next, constraints) != nil {
		t.Errorf("seats %b change, and endanger %v", changed, Endangered(e, next, constraints))
	}
	stagedEarlier := must.Get(settle(e, Constraints{}, editRoster(replaceAll)))[1]
	if got := Endangered(e, stagedEarlier, constraints); !slices.Equal(got, []uint32{7}) {
		t.Errorf("%v are endangered", got)
	}
}

func idOf(e *Epoch, name string) (uint32, error) {
	if id, ok := e.CollectorID(name); ok {
		return id, nil
	}
	return 0, fmt.Errorf("no collector %q", name)
}

func TestTroubleDuringTheWarmUpHoldsALineBack(t *testing.T) {
	e := must.Get(Synthetic(300, 21, 7, Key{}))
	staged := must.Get(settle(e, Constraints{}, enrol("new-", 7)))[1]
	moved := Compare(e, staged).LinesMoved
	during := pinned(e, moved[:2]...)

	held := HoldBack(e, staged, during)
	if got := Compare(e, held).LinesMoved; !slices.Equal(got, moved[2:]) || held.Number != staged.Number+1 {
		t.Errorf("epoch %d moves %d of %d lines", held.Number, len(got), len(moved))
	}
	if HoldBack(e, held, during) != held {
		t.Error("lines were held back twice")
	}
}

func TestEvacuationIgnoresWhatTheCommitteeSays(t *testing.T) {
	e := must.Get(Synthetic(300, 21, 7, Key{}))
	flood := fragile(e, e.Committees[1].Lines...)
	after := HoldBack(e, must.Get(settle(e, flood, func(d *Draft) error { return d.Evacuate(1) }))[1], flood)
	d := Compare(e, after)
	if !slices.Equal(d.LinesEvacuated, e.Committees[1].Lines) || !slices.Equal(d.Retired, slices.Sorted(slices.Values(e.Committees[1].Members))) {
		t.Errorf("moved %d lines and retired %v", len(d.LinesEvacuated), d.Retired)
	}
	_, err := settle(must.Get(Synthetic(10, 7, 7, Key{})), Constraints{}, func(d *Draft) error { return d.Evacuate(0) })
	wantError(t, err, "no committee would be left")
}

// Liars outside their best committee keep leaving and coming back under new
// names, while honest collectors leave too and the fleet grows.
func TestChurnAddsAtMostOneLiarToACommittee(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	e := must.Get(Synthetic(1000, 420, 21, Key{3}))
	liar := map[string]bool{}
	for _, id := range random.Perm(420)[:42] {
		liar[e.Collectors[id].Name] = true
	}
	tally := func(e *Epoch) []int {
		counts := make([]int, len(e.Committees))
		for c, committee := range e.Committees {
			for _, id := range committee.Members {
				if member := e.Collectors[id]; liar[member.Name] && !member.Retired {
					counts[c]++
				}
			}
		}
		return counts
	}
	before, risk := tally(e), e.Capture()
	target := slices.Index(before, slices.Max(before))
	for round := range 60 {
		returning := 0
		e = last(must.Get(settle(e, Constraints{}, editRoster(func(roster []Collector) (kept []Collector) {
			for _, c := range roster {
				committee, _, _ := e.Seat(must.Get(idOf(e, c.Name)))
				switch {
				case liar[c.Name] && committee != target && random.IntN(20) == 0:
					returning++
				case liar[c.Name] && random.IntN(4) == 0:
					liar[c.Name+"+"] = true
					kept = append(kept, Collector{Name: c.Name + "+", Succeeds: c.Name})
				case liar[c.Name] || committee != target || random.IntN(150) != 0:
					kept = append(kept, c)
				}
			}
			return kept
		}))))
		for i := range returning {
			liar[fmt.Sprintf("back-%d-%d", round, i)] = true
		}
		e = last(must.Get(settle(e, Constraints{}, enrol(fmt.Sprintf("back-%d-", round), returning))))
		for c, committee := range e.Committees {
			returned := slices.DeleteFunc(slices.Clone(committee.Members), func(id uint32) bool {
				return e.Collectors[id].Retired || !strings.HasPrefix(e.Collectors[id].Name, "back-")
			})
			if len(returned) > 1 {
				t.Fatalf("round %d: committee %d has %d liars who came back", round, c, len(returned))
			}
		}
	}
	if e.Departed < 20 || e.Capture() <= risk {
		t.Errorf("%d departed, and the chance of capture went from %v to %v", e.Departed, risk, e.Capture())
	}
}

func TestNewcomersAfterADepartureFormNoCommitteeUnlessTrusted(t *testing.T) {
	e := must.Get(Synthetic(100, 15, 7, Key{}))
	e = last(must.Get(settle(e, Constraints{}, remove(func(c Collector) bool { return c == e.Collectors[e.Committees[0].Members[0]] }))))
	e = last(must.Get(settle(e, Constraints{}, enrol("new-", 7))))
	trusted := last(must.Get(settle(e, Constraints{}, func(d *Draft) error { d.Trust(); return nil })))
	if len(e.Committees) != 2 || len(trusted.Committees) != 3 {
		t.Errorf("%d committees, and %d with trust", len(e.Committees), len(trusted.Committees))
	}
}

func TestRosterRefusals(t *testing.T) {
	rule := must.Get(fdr.DefaultParams(10, 3, DefaultAlpha))
	e := must.Get(NewEpoch(topology.SyntheticInventory(10), hosted(1, 1, 1), rule, Key{}))
	a, b := e.Collectors[0], e.Collectors[1]
	for want, third := range map[string]Collector{
		"from one host": {Name: "x", Host: a.Host, Succeeds: "c2-0"},
		"still listed":  {Name: "x", Succeeds: a.Name},
		"not enrolled":  {Name: "x", Succeeds: "nobody"},
	} {
		_, err := NewDraft(e, nil).SetCollectors([]Collector{a, b, third})
		wantError(t, err, want)
	}
	_, _, err := last(must.Get(settle(e, Constraints{}, remove(func(c Collector) bool { return c == a })))).Finish(nil)
	wantError(t, err, "too few collectors")

	after := last(must.Get(settle(e, Constraints{}, editRoster(func([]Collector) []Collector { return []Collector{a, b, {Name: "x", Host: "h2"}} }))))
	if _, _, seated := after.Seat(3); !seated || after.Departed != 0 {
		t.Error("a newcomer did not inherit the seat of a leaver on its host")
	}
	if skipped := must.Get(NewDraft(after, nil).SetCollectors(append(hosted(1, 1, 1), Collector{Name: "x", Host: "h2"}))); !slices.Equal(skipped, []string{"c2-0"}) {
		t.Errorf("skipped %v, want the retired name", skipped)
	}
}

// Any mix of edits, staged on top of each other or cancelled, keeps every
// epoch valid, and every line with a full committee.
func TestAnyEditsKeepTheTableWhole(t *testing.T) {
	lengthy.Test(t)
	rapid.Check(t, func(t *rapid.T) {
		rule := must.Get(fdr.DefaultParams(120, 5, DefaultAlpha))
		current := must.Get(NewEpoch(topology.SyntheticInventory(120), hosted(slices.Repeat([]int{3, 1, 2}, 5)...), rule, Key{}))
		var staged *Epoch
		for round := range 25 {
			d, n := NewDraft(current, staged), rapid.IntRange(0, 12).Draw(t, "n")
			var err error
			switch rapid.IntRange(0, 9).Draw(t, "edit") {
			case 0:
				current, staged = editLines(current, staged, must.Get(topology.ReadInventory(lineList(n*5, n*20+3), current.Inventory)))
				d = NewDraft(current, staged)
			case 1:
				err = enrol(fmt.Sprintf("new-%d-", round), n)(d)
			case 2:
				err = editRoster(func(r []Collector) []Collector { return r[min(n, len(r)):] })(d)
			case 3:
				err = editRoster(func(r []Collector) []Collector { replaceAll(r[:min(n, len(r))]); return r })(d)
			case 4:
				err = d.Rotate(Key{byte(n)}, 2)
			case 5:
				err = d.Evacuate(n)
			case 6:
				current, staged = Cancel(current, staged), nil
				continue
			}
			constraints := fragile(current, uint32(n))
			var next *Epoch
			if err == nil {
				next, err = d.Step(constraints)
			}
			if err == nil {
				_, _, err = next.Finish(nil)
			}
			if err != nil {
				if !slices.ContainsFunc([]string{"no committee", "one committee", "too few", "not enrolled", "still listed"}, func(s string) bool { return strings.Contains(err.Error(), s) }) {
					t.Fatal(err)
				}
				continue
			}
			if staged = next; rapid.Bool().Draw(t, "activate") {
				current, staged = throughLog(t, current, HoldBack(current, next, pinned(current, uint32(n), 50))), nil
			}
			for c, committee := range current.Committees {
				if len(committee.Lines) > 0 && slices.ContainsFunc(committee.Members, func(id uint32) bool { return current.Collectors[id].Retired }) {
					t.Fatalf("committee %d has lines and a vacant seat", c)
				}
			}
		}
	})
}
