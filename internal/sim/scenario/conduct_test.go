package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/sim/liar"
	"github.com/quorvet/quorvet/internal/sim/score"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

const perLine = 21

func stageOf(change func(*Scenario)) *Stage {
	s := Default()
	s.Source, s.Faults = PValues, 400
	change(&s)
	epoch := must.Get(placement.Synthetic(20_000, 20*perLine, perLine, placement.Key{1}))
	return must.Get(s.On(epoch, wire.Schedule{Window: 10 * time.Second}, true))
}

// decide merges the whole reports that are sent within a time of a window's close.
func decide(s *Stage, number int64, limit time.Duration) (answer score.Answer) {
	window := s.World.Window(number, s.Rule.Cut())
	var candidates []fdr.Candidate
	for _, c := range s.Epoch.Committees {
		committee, reports := window.Committee(c.Lines), make([]*fdr.Report, perLine)
		awaited := perLine
		for seat, id := range c.Members {
			if move := s.Move(committee, id); move.Report != nil && move.Delay <= limit {
				reports[seat], awaited = move.Report, awaited-1
				must.Do(wire.Findings(wire.AppendFindings(nil, move.Report)).Decode(new(fdr.Report), len(c.Lines)))
			}
		}
		view := s.Rule.MergeAwaiting(len(c.Lines), reports, awaited)
		for _, position := range view.Undecided {
			answer.Blind = append(answer.Blind, c.Lines[position])
		}
		for _, candidate := range view.Candidates {
			candidates = append(candidates, fdr.Candidate{Line: c.Lines[candidate.Line], E: candidate.E})
		}
	}
	for _, alert := range s.Rule.Rank(candidates) {
		answer.Alerts = append(answer.Alerts, alert.Line)
	}
	answer.Status = score.Published
	return answer
}

// The scorer grades faults without the reports. The rule itself, given them, must agree with its grades.
func TestTheRuleKeepsWhatEachGradePromises(t *testing.T) {
	lengthy.Test(t)
	scenarios := map[string]func(*Scenario){
		"ailing": func(s *Scenario) {
			s.Hung, s.Lagging, s.BadUplinks, s.Vantage, s.Takeover = 0.03, 0.03, 0.03, 0.5, "minority"
		},
		"lost":      func(s *Scenario) { s.Lose, s.Stragglers, s.LateCommittees = 0.4, 0.01, 0.1 },
		"storm":     func(s *Scenario) { s.StormEvery, s.StormShare, s.StormVaried, s.StormScattered = 2, 0.5, true, true },
		"storm all": func(s *Scenario) { s.StormEvery, s.StormShare, s.StormVaried, s.Off = 4, 1, true, 0.02 },
	}
	for _, attack := range liar.Delays() {
		scenarios[string(attack)] = func(s *Scenario) { s.Attack = attack }
	}
	for name, change := range scenarios {
		s := stageOf(change)
		var waiting, hasty score.Card
		for number := int64(1002); number < 1006; number++ {
			waiting.Score(decide(s, number, wire.Cutoff), s.Truth(number))
			hasty.Score(decide(s, number, prompt), s.Truth(number))
		}
		if got := waiting.Summary(); got.ClearFaults == 0 || got.ClearLost > 0 || got.WeakKept < 0.99 || got.WeakKept > 1.01 || !got.Passed() {
			t.Errorf("%s, at the cutoff: %+v", name, got)
		} else if (got.UnheardFaults > 0) != (name == "ailing" || name == "lost") {
			t.Errorf("%s: %d faults are unheard", name, got.UnheardFaults)
		}
		if got := hasty.Summary(); got.PromptFaultsInSet < 1 || name == "ailing" && got.PromptFaults == got.ClearFaults {
			t.Errorf("%s, at the close: %+v", name, got)
		}
	}
}

func TestALossTakesItsShareAtOnce(t *testing.T) {
	lost := func(s *Stage, window int64) []uint32 {
		return slices.DeleteFunc(ByHost(s.Epoch), func(id uint32) bool { return !s.Lost(window, id) })
	}
	s := stageOf(func(s *Scenario) { s.Lose, s.LoseFor = 0.3, 2 })
	if first := lost(s, 8); len(first) < 100 || len(first) > 150 || !slices.Equal(first, lost(s, 9)) || len(lost(s, 10)) > 0 || slices.Equal(first, lost(s, 12)) {
		t.Errorf("windows 8, 9, 10 and 12 lose %v, %v, %v and %v", first, lost(s, 9), lost(s, 10), lost(s, 12))
	}
	if site := lost(stageOf(func(s *Scenario) { s.LoseSite = 7 }), 8); len(site) != 60 {
		t.Errorf("one of 7 sites has %d of 420 collectors", len(site))
	}
}

func TestASiteHasWholeHostsAndFewOfAnyCommittee(t *testing.T) {
	epoch := stageOf(func(*Scenario) {}).Epoch
	for site := range 7 {
		first, end, _ := Site(epoch, site, 7)
		seats := map[int]int{}
		for _, id := range ByHost(epoch)[first:end] {
			committee, _, _ := epoch.Seat(id)
			if seats[committee]++; seats[committee] > perLine/7 {
				t.Fatalf("site %d has %d of committee %d", site, seats[committee], committee)
			}
		}
	}
	for id := range epoch.Collectors {
		epoch.Collectors[id].Host = fmt.Sprint("host-", id/4)
	}
	if first, end, hosts := Site(epoch, 3, 8); first%4 != 0 || end%4 != 0 || hosts != 105 {
		t.Errorf("a site of hosts of 4 runs from %d to %d, of %d hosts", first, end, hosts)
	}
}
