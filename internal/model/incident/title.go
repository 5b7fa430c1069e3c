package incident

import "fmt"

// Headline describes a live incident as it is now, and any other at its peak.
func (i *Incident) Headline() string {
	if !i.State.Live() {
		return i.Title()
	}
	if i.Kind == Blind {
		return i.describe(ofPeak(i.Lines, i.Peak), 0)
	}
	return i.describe(ofPeak(i.Faulty(), i.Peak-i.PeakOthers), i.Blind)
}

// Title describes the incident at its peak.
func (i *Incident) Title() string { return i.describe(fmt.Sprint(i.Peak-i.PeakOthers), i.PeakOthers) }

// Faulty returns how many of a fault's lines have a verdict, and have alerted of late.
func (i *Incident) Faulty() int { return i.Lines - i.Blind - i.Quiet }

func ofPeak(now, peak int) string {
	if now < peak {
		return fmt.Sprintf("%d of %d", now, peak)
	}
	return fmt.Sprint(now)
}

// describe words a title. Renewed reads the level of the scope back from it.
func (i *Incident) describe(lines string, blind int) string {
	what := "faulty"
	if i.Kind == Blind {
		what = "without data"
	}
	switch {
	case i.Kind == Outage:
		return "the cluster is not publishing on time"
	case i.Scope.Level == LevelLine:
		return fmt.Sprintf("1 line %s: %s", what, i.Scope.Line)
	case blind > 0:
		what += fmt.Sprintf(" and %d without data", blind)
	}
	if i.Scope.Level == LevelNetwork {
		return fmt.Sprintf("%s lines %s across the network", lines, what)
	}
	return fmt.Sprintf("%s lines %s in %s", lines, what, i.Scope)
}
