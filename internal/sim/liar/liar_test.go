package liar

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/sim/world"
)

func upTo(n int) []uint32 {
	ids := make([]uint32, n)
	for i := range ids {
		ids[i] = uint32(i)
	}
	return ids
}

func scene(t *testing.T, lines, faults int, shift float64) (*fdr.Rule, *world.Committee) {
	t.Helper()
	config := world.Default(1, lines)
	config.Off = 0.01
	w, err := world.New(config)
	if err != nil {
		t.Fatal(err)
	}
	params, err := fdr.DefaultParams(lines, 21, 0.05)
	if err != nil {
		t.Fatal(err)
	}
	rule, err := fdr.NewRule(params)
	if err != nil {
		t.Fatal(err)
	}
	return rule, w.WindowWith(21, rule.Cut(), w.Scatter(21, faults, shift)).Committee(upTo(lines))
}

func TestEachAttackSaysWhatItsNameDoes(t *testing.T) {
	const lines = 5000
	_, c := scene(t, lines, 50, world.ClearShift)
	play := func(attack Attack) Move { return Gang{Attack: attack, Cutoff: 10 * time.Second}.Play(c, 3) }
	for attack, want := range map[Attack]int{
		Flood: lines, Late: lines, TwoFaced: lines, Hide: 0,
		Invert: lines - len(c.Faulty), Sleeper: lines - len(c.Faulty), None: len(c.Honest(3).Lines),
	} {
		if got := len(play(attack).Report.Lines); got != want {
			t.Errorf("%s lists %d lines, want %d", attack, got, want)
		}
	}
	if play(Withhold).Report != nil || len(play(TwoFaced).Other.Lines) != 0 {
		t.Error("withhold spoke, or two-faced told the others of faults")
	}
	if delay := play(Late).Delay; (delay - 10*time.Second).Abs() > lateSpread/2 {
		t.Errorf("late waits %v", delay)
	}
	creep := play(Creep).Report
	if extra := len(creep.Lines) - len(c.Honest(3).Lines); extra < 60 || extra > 140 || !slices.IsSorted(creep.Lines) {
		t.Errorf("creep adds %d lines, or is out of order", extra)
	}
}

func TestTakeovers(t *testing.T) {
	liars := func(s Set, ids []uint32) int { return len(ids) - len(s.Honest(ids)) }
	if got := liars(Random(1, 1200, 0.1), upTo(1200)); got != 120 {
		t.Errorf("a tenth of 1,200 is %d", got)
	}
	committees := [][]uint32{upTo(42)[:21], upTo(42)[21:]}
	for _, members := range committees {
		if got := liars(Minority(1, 45, committees), members); got != 10 {
			t.Errorf("the largest minority of 21 is %d", got)
		}
	}
	hosts := make([]string, 100)
	for id := range hosts {
		hosts[id] = fmt.Sprint("host-", id/4)
	}
	byHost := ByHost(1, hosts, 0.1)
	for id := range byHost {
		if byHost[id] != byHost[id/4*4] {
			t.Errorf("collector %d differs from its host", id)
		}
	}
	if got := liars(byHost, upTo(100)); got != 12 {
		t.Errorf("whole hosts of 4 reach 10 collectors at %d", got)
	}
}

func TestAllKnowingLiarsDoMoreHarmThanSimpleOnes(t *testing.T) {
	const lines = 50_000
	rule, c := scene(t, lines, 4000, 4)
	members := upTo(21)
	liars := Minority(1, 21, [][]uint32{members})
	oracle := &Oracle{Rule: rule, Liars: liars, Members: [][]uint32{members}, Lines: [][]uint32{c.Lines}}
	fdp := func(attack Attack) float64 {
		reports := make([]*fdr.Report, 21)
		for _, id := range members {
			if reports[id] = c.Honest(id); liars.Has(id) {
				reports[id] = Gang{Attack: attack, Oracle: oracle}.Play(c, id).Report
			}
		}
		alerts, wrong := rule.Rank(rule.Merge(lines, reports).Candidates), 0
		for _, alert := range alerts {
			if _, faulty := c.Window.Faults.Find(alert.Line); !faulty {
				wrong++
			}
		}
		return float64(wrong) / float64(max(1, len(alerts)))
	}
	if best, flood, invert := fdp(AllKnowing), fdp(Flood), fdp(Invert); best == 0 || best < max(flood, invert) {
		t.Errorf("FDP is %g when all-knowing, %g under a flood and %g when inverting", best, flood, invert)
	}
}
