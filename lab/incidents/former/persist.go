package former

import "math"

// persistence tells weak alerts that keep coming from false ones that happen
// to fall in one place. It holds for one window.
type persistence struct {
	Policy
	lines  int     // in the inventory
	strays int     // the recent alerts of lines that are in no incident; nearly all are false
	budget float64 // the coincidences that a window may bring
}

// steady reports whether alerts have come in this window and most recent ones.
func (p *persistence) steady(windows past) bool {
	return windows&1 != 0 && windows.last(recent).count() >= p.Persist
}

// recurs reports whether alerts in n of the windows within lately, this one
// among them, are too many for a site. They must span as many windows as steady
// ones do, since one burst of noise can touch a few. own is the site's part of the strays.
func (p *persistence) recurs(windows past, n, size, own int) bool {
	spans := windows&1 != 0 && windows.last(lately)>>(p.Persist-1) != 0
	return spans && p.beyondChance(min(n, p.Persist), lately, size, own) // Amid many strays, only steady alerts count.
}

// keepsAlerting reports whether a line deserves an incident for its weak alerts.
func (p *persistence) keepsAlerting(alerts past) bool {
	const spare = 2 // Over so long, a burst and a false alert or two could meet.
	own := alerts.last(recent).count()
	return p.steady(alerts) || p.recurs(alerts, alerts.last(lately).count(), 1, own) ||
		p.comesAndGoes(alerts) && alerts.count() >= p.Recur+spare
}

// comesAndGoes reports whether a line has alerted again after several pauses.
func (p *persistence) comesAndGoes(alerts past) bool {
	return alerts&1 != 0 && p.beyondChance(alerts.runs(), Memory, 1, alerts.last(recent).count())
}

// beyondChance reports whether strays, at their present rate elsewhere, would
// seldom give any site of this size alerts in n of so many windows, the last
// among them. A large fault brings more false alerts, and so raises the bar.
func (p *persistence) beyondChance(n, windows, size, own int) bool {
	if n < p.Recur {
		return false
	}
	rate := float64(p.strays-own) / recent * float64(size) / float64(p.lines)
	expected := float64(p.lines) / float64(size) * math.Pow(rate, float64(n))
	for i := 1; i < n; i++ {
		expected *= float64(windows-i) / float64(i)
	}
	return expected <= p.budget
}
