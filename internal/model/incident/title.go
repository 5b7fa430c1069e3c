package incident

import (
	"fmt"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// Headline describes an open incident as it is now, and any other at its peak.
func (i *Incident) Headline() string {
	now, peak, blind := i.Faulty(), i.Peak-i.PeakOthers, i.Blind
	if i.Kind != Fault {
		now, blind = i.Lines, 0
	}
	switch {
	case !i.State.Live() || i.Kind == Outage || i.Past:
		return i.Title()
	case now < peak && i.Scope.Level != LevelLine:
		return fmt.Sprintf("%s, down from %d", i.describe(now, blind), peak)
	}
	return i.describe(now, blind)
}

// Title describes the incident at its peak.
func (i *Incident) Title() string { return i.describe(i.Peak-i.PeakOthers, i.PeakOthers) }

// Faulty returns how many of a fault's lines have a verdict, and have alerted of late.
func (i *Incident) Faulty() int { return i.Lines - i.Blind - i.Quiet }

// describe words a title. Renewed reads the level of the scope back from it.
func (i *Incident) describe(lines, blind int) (title string) {
	what, noun := "faulty", "lines"
	switch i.Kind {
	case Blind:
		what = "without data"
	case Power:
		what = "without power"
		if i.Cause == wire.HungUp {
			what = "hung up"
		}
	case Degraded:
		what = "slightly worse"
	}
	if lines == 1 {
		noun = "line"
	}
	if blind > 0 && i.Scope.Level != LevelLine {
		what += fmt.Sprintf(" and %d without data", blind)
	}
	switch {
	case i.Kind == Outage:
		return "the cluster is not publishing on time"
	case i.Scope.Level == LevelLine:
		title = fmt.Sprintf("1 line %s: %s", what, i.Scope.Line)
	case i.Scope.Level == LevelNetwork:
		title = fmt.Sprintf("%d %s %s across the network", lines, noun, what)
	default:
		title = fmt.Sprintf("%d %s %s in %s", lines, noun, what, i.Scope)
	}
	if i.Cause == wire.SignalLost {
		title += ", by loss of signal"
	}
	switch {
	case i.Retired > 0 && i.Scope.Level == LevelLine && i.Lines == 0:
		title += ", since retired"
	case i.Retired > 0 && i.Scope.Level != LevelLine && !i.Scattered:
		title += fmt.Sprintf(", %d retired", i.Retired)
	}
	if i.Nightly {
		title += ", as on earlier days"
	}
	if i.Past {
		title += ", found afterwards"
	}
	return title
}
