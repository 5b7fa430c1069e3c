package main

import (
	"fmt"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/sim/liar"
	"github.com/quorvet/quorvet/internal/sim/score"
	"github.com/quorvet/quorvet/internal/sim/world"
)

// beyond runs the real rule past its promise. Liars report p=0 for normal
// lines and p=1 for faults, and each window has a takeover of its own.
func (l *lab) beyond() error {
	fmt.Fprintln(l.out, "liars\tper line\twindows\twith a captured committee\tmean FDP\tclear faults found\tfalse alerts a window")
	for _, s := range []struct {
		name    string
		share   float64
		k       int
		capture bool
	}{
		{"10%", 0.1, 21, false}, {"10% and one committee", 0.1, 21, true},
		{"20%", 0.2, 21, false}, {"30%", 0.3, 21, false}, {"20%, sized for it", 0.2, 0, false},
	} {
		size, err := placement.EvenFleet(l.collectors, l.collectors, l.lines).Choose(s.k, s.share)
		if err != nil {
			return err
		}
		epoch, err := placement.Synthetic(l.lines, l.collectors, size.PerLine, l.key())
		if err != nil {
			return err
		}
		summary, captured, err := l.play(epoch, func() []bool {
			lies := l.takeOver(l.collectors, s.share)
			for _, id := range epoch.Committees[0].Members[:placement.Majority(size.PerLine)] {
				lies[id] = lies[id] || s.capture
			}
			return lies
		})
		if err != nil {
			return err
		}
		fmt.Fprintf(l.out, "%s\t%d\t%d\t%d\t%.1f%%\t%.2f%%\t%.0f\n", s.name, size.PerLine, summary.Windows, captured,
			100*summary.MeanFDP, 100*summary.ClearRecall, float64(summary.False)/float64(summary.Windows))
	}
	return nil
}

func (l *lab) play(epoch *placement.Epoch, take func() []bool) (_ score.Summary, captured int, err error) {
	truth, err := world.New(world.Default(l.seed, l.lines))
	if err != nil {
		return score.Summary{}, 0, err
	}
	rule, err := fdr.NewRule(epoch.Rule)
	if err != nil {
		return score.Summary{}, 0, err
	}
	var card score.Card
	for number := range int64(l.draws) {
		window, lies := truth.Window(number, rule.Cut()), liar.Set(take())
		var candidates []fdr.Candidate
		worst := 0
		for _, committee := range epoch.Committees {
			candidates = append(candidates, merge(rule, window, committee, lies)...)
			worst = max(worst, liarsAmong(committee.Members, lies))
		}
		if worst >= placement.Majority(epoch.Rule.PerLine) {
			captured++
		}
		answer := score.Answer{Window: number, Status: score.Published}
		for _, alert := range rule.Rank(candidates) {
			answer.Alerts = append(answer.Alerts, alert.Line)
		}
		card.Add(answer, window.Faults, func(f world.Fault) bool {
			c, _, _ := epoch.Position(f.Line)
			return window.Clear(f, lies.Honest(epoch.Committees[c].Members))
		})
	}
	return card.Summary(), captured, nil
}

// merge returns a committee's candidates, by line id.
func merge(rule *fdr.Rule, window *world.Window, committee placement.Committee, lies liar.Set) []fdr.Candidate {
	seen, reports := window.Committee(committee.Lines), make([]*fdr.Report, len(committee.Members))
	for seat, id := range committee.Members {
		if lies.Has(id) {
			reports[seat] = liar.Gang{Attack: liar.Invert}.Play(seen, id).Report
		} else {
			reports[seat] = seen.Honest(id)
		}
	}
	candidates := rule.Merge(len(committee.Lines), reports).Candidates
	for i := range candidates {
		candidates[i].Line = committee.Lines[candidates[i].Line]
	}
	return candidates
}
