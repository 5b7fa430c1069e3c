package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/sim/liar"
	"github.com/quorvet/quorvet/internal/sim/score"
	"github.com/quorvet/quorvet/internal/sim/world"
)

// replayCutoff is when a late report stops counting.
const replayCutoff = 10 * time.Second

// A fleet is a full-size placement under the default rule. The replay takes no
// shortcut: it builds each collector's report, and merges and ranks them.
type fleet struct {
	rule           *fdr.Rule
	members, lines [][]uint32 // by committee
	committeeOf    []int      // by line
}

func newFleet(lines, collectors int) (*fleet, error) {
	epoch, err := placement.Synthetic(lines, collectors, perLine, placement.Key{})
	if err != nil {
		return nil, err
	}
	f := &fleet{committeeOf: make([]int, lines)}
	for i, committee := range epoch.Committees {
		f.members, f.lines = append(f.members, committee.Members), append(f.lines, committee.Lines)
		for _, line := range committee.Lines {
			f.committeeOf[line] = i
		}
	}
	f.rule, err = fdr.NewRule(epoch.Rule)
	return f, err
}

// A takeover is who lies and how, and the score that it gets.
type takeover struct {
	name  string
	liars liar.Set
	gang  liar.Gang
	card  score.Card
	fdps  []float64
}

func (f *fleet) takeover(name string, liars liar.Set, attack liar.Attack, seed uint64) *takeover {
	oracle := &liar.Oracle{Rule: f.rule, Liars: liars, Members: f.members, Lines: f.lines}
	return &takeover{name: name, liars: liars, gang: liar.Gang{Attack: attack, Seed: seed, Cutoff: replayCutoff, Oracle: oracle}}
}

// takeovers lists the cells within the promise, and then some beyond it.
func (f *fleet) takeovers(seed uint64, collectors int) (all []*takeover) {
	for _, attack := range liar.Attacks() {
		all = append(all, f.takeover("10 of every 21", liar.Minority(seed, collectors, f.members), attack, seed))
	}
	hosts := make([]string, collectors)
	for id := range hosts {
		hosts[id] = fmt.Sprint(id / 20)
	}
	captured := make(liar.Set, collectors)
	for _, id := range f.members[0][:f.rule.Need()] {
		captured[id] = true
	}
	return append(all,
		f.takeover("10%", liar.Random(seed, collectors, 0.1), liar.Mixed, seed),
		f.takeover("10%, by hosts of 20", liar.ByHost(seed, hosts, 0.1), liar.Invert, seed),
		f.takeover("20%", liar.Random(seed, collectors, 0.2), liar.Invert, seed),
		f.takeover("30%", liar.Random(seed, collectors, 0.3), liar.Invert, seed),
		f.takeover("11 of one committee", captured, liar.Invert, seed),
	)
}

// captured counts the committees with a lying majority.
func (f *fleet) captured(liars liar.Set) (count int) {
	for _, members := range f.members {
		if len(liars.Honest(members)) < f.rule.Need() {
			count++
		}
	}
	return count
}

// play decides one window under each takeover, from the same honest reports.
func (f *fleet) play(window *world.Window, all []*takeover) {
	candidates := make([][]fdr.Candidate, len(all))
	for i, lines := range f.lines {
		committee := window.Committee(lines)
		honest := make([]*fdr.Report, perLine)
		for seat, id := range f.members[i] {
			honest[seat] = committee.Honest(id)
		}
		for at, p := range all {
			for _, c := range f.merge(committee, f.members[i], honest, p) {
				candidates[at] = append(candidates[at], fdr.Candidate{Line: lines[c.Line], E: c.E})
			}
		}
	}
	for at, p := range all {
		answer := score.Answer{Window: window.Number, Status: score.Published}
		for _, alert := range f.rule.Rank(candidates[at]) {
			answer.Alerts = append(answer.Alerts, alert.Line)
		}
		row := p.card.Add(answer, window.AllFaults(), func(fault world.Fault) bool {
			return window.Clear(fault, p.liars.Honest(f.members[f.committeeOf[fault.Line]]))
		})
		p.fdps = append(p.fdps, 100*row.FDP())
	}
}

// merge returns a committee's candidates at the aggregator that each liar
// reports to first. A two-faced liar floods that one, so its view is the one
// with the largest e-values, which are what the leader takes.
func (f *fleet) merge(c *world.Committee, members []uint32, honest []*fdr.Report, p *takeover) []fdr.Candidate {
	reports := slices.Clone(honest)
	for seat, id := range members {
		if !p.liars.Has(id) {
			continue
		}
		move := p.gang.Play(c, id)
		if reports[seat] = move.Report; move.Delay > replayCutoff {
			reports[seat] = nil
		}
	}
	return f.rule.Merge(len(c.Lines), reports).Candidates
}

// replay runs the simulator's attacks against the default rule.
func (l *lab) replay() error {
	f, err := newFleet(fullLines, fullCollectors)
	if err != nil {
		return err
	}
	var worlds []*world.World
	for _, noise := range world.Noises() {
		config := world.Default(l.Seed, fullLines)
		config.Noise, config.StormEvery, config.StormShare = noise, 100, 0.2
		w, err := world.New(config)
		if err != nil {
			return err
		}
		worlds = append(worlds, w)
	}
	rows := [][]string{{"noise", "liars", "attack", "captured committees", "mean FDP, %", "recall, %", "clear faults", "clear ones missed"}}
	rows = append(rows, slices.Concat(inParallel(worlds, func(w *world.World) (rows [][]string) {
		all := f.takeovers(l.Seed, fullCollectors)
		for number := range int64(l.Replays) {
			f.play(w.Window(number, f.rule.Cut()), all)
		}
		for _, p := range all {
			sum := p.card.Summary()
			rows = append(rows, []string{
				string(w.Config().Noise), p.name, string(p.gang.Attack), fmt.Sprint(f.captured(p.liars)), estimateOf(p.fdps).String(),
				fmt.Sprintf("%.1f", 100*sum.Recall), fmt.Sprint(sum.ClearFaults), fmt.Sprintf("%.0f", float64(sum.ClearFaults)*(1-sum.ClearRecall)),
			})
		}
		return rows
	})...)...)
	return l.writeReport("replay.md", section{fmt.Sprintf("The default rule on whole reports, %d windows a row", l.Replays), rows})
}
