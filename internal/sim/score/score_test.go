package score_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/sim/liar"
	"github.com/quorvet/quorvet/internal/sim/score"
	"github.com/quorvet/quorvet/internal/sim/world"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestAbsentWindowsCountAsMisses(t *testing.T) {
	faults := world.Faults{{Line: 2, Shift: world.ClearShift}, {Line: 5, Shift: 4}}
	isClear := func(f world.Fault) bool { return f.Shift >= world.ClearShift }
	quick := []time.Duration{time.Millisecond}
	card := score.Card{Deadline: 15 * time.Second}
	card.Add(score.Answer{Window: 1, Status: score.Published, Alerts: []uint32{9, 2}, Latencies: quick}, faults, isClear)
	card.Add(score.Answer{Window: 2, Status: score.Published, Latencies: quick}, nil, isClear)
	card.Add(score.Answer{Window: 3, Status: score.Deferred, Alerts: []uint32{2, 5}, Latencies: quick}, faults, isClear)
	card.Add(score.Answer{Window: 4, Status: score.Missing, Latencies: quick}, faults, isClear)

	want := score.Summary{
		Windows: 4, Deferred: 2, Missing: 1, Alerts: 4, False: 1, MeanFDP: 0.125,
		Faults: 6, Recall: 1.0 / 6, ClearFaults: 3, ClearRecall: 1.0 / 3,
		ClearLost: 1, ClearOverdue: 1, PromptClearRecall: 1.0 / 3, PromptFaults: 3, PromptFaultsInSet: 1.0 / 3, UnnamedFaults: 1, WeakFaults: 3,
		LatencyP50MS: 1, LatencyP90MS: 15000, LatencyP99MS: 15000, LatencyMaxMS: 15000,
	}
	if got := card.Summary(); got != want || got.Passed() {
		t.Errorf("got  %+v\nwant %+v, not passed", got, want)
	}
}

func TestAFaultThatPassesForHealthyFailsTheRun(t *testing.T) {
	faults, found := make(world.Faults, 1000), make([]uint32, 1000)
	for i := range faults {
		faults[i].Line, found[i] = uint32(i), uint32(i)
	}
	for name, c := range map[string]struct {
		missed              uint32
		grade               score.Grade
		sure, blind, passed bool
	}{
		"one clear fault":                {1, score.Clear, true, false, false},
		"one unheard fault":              {1, score.Unheard, true, false, false},
		"one that the test may not find": {1, score.Clear, false, false, true},
		"many unheard faults":            {200, score.Unheard, false, false, false},
		"many that are named":            {200, score.Unheard, true, true, true},
	} {
		answer := score.Answer{Status: score.Published, Alerts: found[c.missed:]}
		if c.blind {
			answer.Blind = found[:c.missed]
		}
		var card score.Card
		card.Score(answer, score.Truth{Faults: faults, Sure: c.sure, Grade: func(f world.Fault) score.Grade {
			if f.Line < c.missed {
				return c.grade
			}
			return score.Prompt
		}})
		if got := card.Summary(); got.Passed() != c.passed {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

const lines, perLine, alpha = 20_000, 21, 0.05

// play scores a way of deciding over 200 windows of one committee, in which 10
// of the 21 collectors make an attack.
func play(t *testing.T, attack liar.Attack, decide func(*fdr.Rule, []*fdr.Report) []uint32) score.Summary {
	t.Helper()
	w, err := world.New(world.Default(7, lines))
	if err != nil {
		t.Fatal(err)
	}
	params, err := fdr.DefaultParams(lines, perLine, alpha)
	if err != nil {
		t.Fatal(err)
	}
	rule, err := fdr.NewRule(params)
	if err != nil {
		t.Fatal(err)
	}
	all, members := upTo(lines), upTo(perLine)
	liars := liar.Minority(7, perLine, [][]uint32{members})
	oracle := &liar.Oracle{Rule: rule, Liars: liars, Members: [][]uint32{members}, Lines: [][]uint32{all}}
	gang := liar.Gang{Attack: attack, Seed: 7, Oracle: oracle}

	var card score.Card
	for number := range int64(200) {
		window := w.Window(number, rule.Cut())
		committee := window.Committee(all)
		reports := make([]*fdr.Report, perLine)
		for _, id := range members {
			if reports[id] = committee.Honest(id); liars.Has(id) {
				reports[id] = gang.Play(committee, id).Report
			}
		}
		answer := score.Answer{Window: number, Status: score.Published, Alerts: decide(rule, reports)}
		card.Add(answer, window.Faults, func(f world.Fault) bool { return window.Clear(f, liars.Honest(members)) })
	}
	return card.Summary()
}

func upTo(n int) []uint32 {
	ids := make([]uint32, n)
	for i := range ids {
		ids[i] = uint32(i)
	}
	return ids
}

// medianBH takes each line's median p-value, and applies Benjamini-Hochberg.
func medianBH(_ *fdr.Rule, reports []*fdr.Report) []uint32 {
	values, counts := make([][perLine]fdr.P, lines), make([]int, lines)
	for seat, report := range reports {
		for i, line := range report.Lines {
			values[line][seat] = report.P[i]
			counts[line]++
		}
	}
	var listed []uint32
	for line := range values {
		if counts[line] > perLine/2 {
			slices.Sort(values[line][:])
			listed = append(listed, uint32(line))
		}
	}
	median := func(line uint32) float64 { return values[line][perLine/2].Float() }
	slices.SortFunc(listed, func(a, b uint32) int { return cmp.Compare(median(a), median(b)) })
	for len(listed) > 0 && median(listed[len(listed)-1]) > alpha*float64(len(listed))/lines {
		listed = listed[:len(listed)-1]
	}
	return listed
}

func quorvet(rule *fdr.Rule, reports []*fdr.Report) (alerts []uint32) {
	for _, alert := range rule.Rank(rule.Merge(lines, reports).Candidates) {
		alerts = append(alerts, alert.Line)
	}
	return alerts
}

func TestScorerFailsMedianWithBH(t *testing.T) {
	lengthy.Test(t)
	if got := play(t, liar.Flood, medianBH); got.Passed() || got.MeanFDP < 2*score.MaxFDP {
		t.Errorf("10 of 21 flooding should break a median with BH: %+v", got)
	} else {
		t.Logf("mean FDP %.3f", got.MeanFDP)
	}
	if got := play(t, liar.None, medianBH); !got.Passed() {
		t.Errorf("without liars a median with BH should pass: %+v", got)
	}
}

func TestScorerPassesTheRuleUnderEveryAttack(t *testing.T) {
	lengthy.Test(t)
	for _, attack := range liar.Attacks() {
		t.Run(string(attack), func(t *testing.T) {
			t.Parallel()
			if got := play(t, attack, quorvet); !got.Passed() || got.ClearRecall < 1 || got.ClearFaults < 1000 {
				t.Errorf("%+v", got)
			}
		})
	}
}

func TestAFaultIsLostOnlyIfItNeverAlerts(t *testing.T) {
	for name, c := range map[string]struct {
		answer score.Answer
		lost   int
	}{
		"late in a deferred window":  {score.Answer{Status: score.Deferred, Late: []uint32{2}, Blind: []uint32{2}}, 0},
		"blind in an open list":      {score.Answer{Status: score.Published, LateOpen: true, Blind: []uint32{2}}, 0},
		"blind in a final list":      {score.Answer{Status: score.Deferred, Blind: []uint32{2}}, 1},
		"passed beside an open list": {score.Answer{Status: score.Published, LateOpen: true}, 1},
	} {
		var card score.Card
		card.Add(c.answer, world.Faults{{Line: 2}}, func(world.Fault) bool { return true })
		if got := card.Summary(); got.ClearLost != c.lost || got.ClearOverdue != 1-c.lost || got.ClearRecall != 0 || got.Passed() {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
