package admin

import (
	"fmt"
	"slices"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// massRetirement is the share of lines whose retirement suggests a file that was cut short.
const massRetirement = 0.1

// preview says where a change ends whose first step is next.
func preview(head *state.Head, next *placement.Epoch, constraints placement.Constraints) (client.ChangePlan, error) {
	end, steps, err := next.Finish(constraints.Excluded)
	if err != nil {
		return client.ChangePlan{}, err
	}
	d, line := placement.Compare(head.Newest().Epoch, end), end.Inventory.Name
	plan := client.ChangePlan{
		Steps:      1 + steps,
		LinesAdded: names(d.LinesAdded, line), LinesRetired: names(d.LinesRetired, line),
		LinesMoved: names(slices.Concat(d.LinesMoved, d.LinesEvacuated), line), LinesRewired: names(d.LinesRewired, line),
		Retired: collectorNames(end, d.Retired), Seats: d.Seats, PerLine: end.Rule.PerLine,
		Spares: end.Fleet().Collectors(), CaptureProbability: end.Capture(), Spreads: end.Spreads(),
	}
	plan.AlertsAtRisk = names(alertsAtRisk(d, next.Change.Forced, head.Faults, constraints), line)
	plan.UnknownRegions = placement.UnknownRegions(end.Collectors, end.Inventory)
	plan.Committees = watching(end)
	plan.Spares -= plan.Committees * plan.PerLine
	before := latest(head)
	for _, c := range end.Collectors[min(len(before.Collectors), len(end.Collectors)):] {
		if !c.Retired {
			plan.Enrolled = append(plan.Enrolled, c.Name)
		}
	}
	for id, c := range end.Collectors {
		if _, _, seated := end.Seat(uint32(id)); c.Doubtful && !seated {
			plan.Doubtful++
		}
	}
	if plan.Risks = risks(before, end); plan.Doubtful > 0 && closed(end) > closed(before) {
		plan.Risks = append(plan.Risks, fmt.Sprintf("it closes committees while %d untrusted collectors stay spare: say whom they replace, or trust them", plan.Doubtful))
	}
	return plan, nil
}

// previewLines adds what becomes of the lines' facts. With list, it also names every line that changes.
func previewLines(plan *client.ChangePlan, d topology.Difference, amended factsPlan, lines *topology.Inventory, list bool) {
	rewired := slices.Compact(slices.Sorted(slices.Values(slices.Concat(d.LinesRewired, amended.changed))))
	plan.LinesRewired, plan.Risks = names(rewired, lines.Name), append(plan.Risks, amended.risks...)
	plan.LinesDisplaced = names(slices.DeleteFunc(amended.after.Displaced(), func(line uint32) bool { return !lines.Active(line) }), lines.Name)
	if list {
		for _, line := range slices.Concat(d.LinesAdded, d.LinesRetired, rewired) {
			plan.ChangedLines = append(plan.ChangedLines, lines.Name(line))
		}
	}
}

// alertsAtRisk returns the faulty lines that go to collectors who will not be told their baselines.
func alertsAtRisk(d placement.Difference, forced bool, faults *state.ActiveFaults, constraints placement.Constraints) []uint32 {
	lines := slices.Clone(d.LinesEvacuated)
	for _, line := range d.LinesMoved {
		if forced && constraints.Pinned.Has(line) {
			lines = append(lines, line)
		}
	}
	return slices.DeleteFunc(lines, func(line uint32) bool { return !faults.Has(line) })
}

// risks lists what an operator must accept, beyond what was accepted for the epoch before.
func risks(before, end *placement.Epoch) (risks []string) {
	risks = retirementRisk(len(topology.Compare(before.Inventory, end.Inventory).LinesRetired), before.Inventory)
	was, will := before.Fleet(), end.Fleet()
	if lost := was.Collectors() - will.Collectors(); lost > before.Rule.PerLine && float64(lost) > massRetirement*float64(was.Collectors()) {
		risks = append(risks, fmt.Sprintf("it leaves %d of %d collectors", will.Collectors(), was.Collectors()))
	}
	risks = append(risks, regionRisks(before, end)...)
	old, _ := was.Size(max(before.Rule.PerLine, before.Change.PerLine), before.Compromised) // A fleet that is in use has a size.
	if !before.Change.Unfinished && watching(end) > watching(before) {
		old.Capture = min(old.Capture, before.Capture()) // Its spares were to form no committee.
	}
	if size, err := will.Size(end.Rule.PerLine, end.Compromised); err == nil && size.Capture > max(placement.SafeCapture, 1.05*old.Capture) {
		risk := fmt.Sprintf("it raises the chance of capture from %.3g%% to %.3g%%", 100*old.Capture, 100*size.Capture)
		if safe, err := will.SafeSize(end.Compromised); err == nil && safe.PerLine > size.PerLine {
			risk += fmt.Sprintf(", which `apply --per-line %d` would keep at %.3g%%", safe.PerLine, 100*safe.Capture)
		}
		risks = append(risks, risk)
	}
	return risks
}

// many reports whether harm to so many lines is likelier a spoilt file than meant.
func many(lines int, of *topology.Inventory) bool {
	return lines > 1 && float64(lines) > massRetirement*float64(of.Count())
}

func retirementRisk(retired int, before *topology.Inventory) []string {
	if many(retired, before) {
		return []string{fmt.Sprintf("it retires %d of %d lines", retired, before.Count())}
	}
	return nil
}

func placeRisk(e lineEdit) (risks []string) {
	unplaced := 0
	for _, line := range e.LinesRewired {
		was, now := e.before.Place(line), e.after.Place(line)
		if was.Region != "" && now.Region == "" || was.Node != "" && now.Node == "" || was.Port != "" && now.Port == "" {
			unplaced++
		}
	}
	if many(unplaced, e.before) {
		risks = append(risks, fmt.Sprintf("it takes away the region, node or port of %d lines, whose faults are then not grouped by it", unplaced))
	}
	return risks
}

// regionRisks lists what a cluster that has regions would lose of them.
func regionRisks(before, end *placement.Epoch) (risks []string) {
	if !before.Regional() {
		return nil
	}
	stripped := 0
	for id, was := range before.Collectors {
		if now := end.Collectors[id]; was.Region != "" && now.Region == "" && !now.Retired {
			stripped++
		}
	}
	if stripped > 0 {
		risks = append(risks, fmt.Sprintf("it takes away the regions of %d collectors, which may then be given lines anywhere", stripped))
	}
	if settled, _, err := before.Finish(nil); err == nil {
		accepted, served := settled.Reliances(), settled.Inventory.ByRegion()
		for _, r := range end.Reliances() {
			if served[r.Region] > 0 && !slices.Contains(accepted, r) {
				risks = append(risks, fmt.Sprintf("lines of region %q would go blind if the collectors of %q were lost", r.Region, r.On))
			}
		}
	}
	return risks
}

// watching counts the committees that have lines.
func watching(e *placement.Epoch) (count int) {
	for _, committee := range e.Committees {
		if len(committee.Lines) > 0 {
			count++
		}
	}
	return count
}

// closed counts the committees that were closed for want of collectors.
func closed(e *placement.Epoch) (count int) {
	for _, committee := range e.Committees {
		if committee.Closed && !committee.Evacuated {
			count++
		}
	}
	return count
}
