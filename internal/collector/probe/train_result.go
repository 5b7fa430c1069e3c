package probe

import (
	"math"
	"slices"
	"time"
)

// A gap is some pings of a train that were lost in a row.
const (
	// A gap has a cause of its own if the train's other losses would leave it with odds under e to the minus gapOdds.
	gapOdds = 10
	// A train with a gap of shortestGap has run out. One with a gap of oddGap may have spanned two periods.
	shortestGap, oddGap = trainRate, 5
	// A modem that earns its answers evenly leaves many gaps that are alike, and under longestEvenGap.
	longestEvenGap = 3 * trainRate
)

// measure returns the rate that a train's second half was answered at. Spoilt says that it lost most to one burst, and did well otherwise, which no limit does.
func (t *train) measure() (rate float64, spoilt bool) {
	counted := t.answered[len(t.answered)/2:]
	answers, run, longest := 0, 0, 0
	for _, answered := range counted {
		if run++; answered {
			answers, run = answers+1, 0
		}
		longest = max(longest, run)
	}
	return trainRate * float64(max(answers-1, 0)) / float64(max(len(counted), 1)), longest >= 3 && 2*longest > len(counted)-answers && 2*answers >= len(counted)-longest
}

// outcomes returns whether each ping was answered. A volley that failed counts as the pings that a train sends in that time.
func (t *train) outcomes() []bool {
	pings := slices.Clone(t.answered)
	if t.spare {
		return pings
	}
	if t.unheard < volleyLasts {
		pings = append(pings, true)
	}
	return append(pings, make([]bool, t.unheard*trainRate/time.Second)...)
}

// stoppage returns the length of the train's longest gap, if neither scattered loss nor an even limit explains it, and otherwise 0.
// A gap that lasts to the end may be of any length.
func (t *train) stoppage() int {
	// A modem that earned its answers so fast would have had some for the end of the volley.
	if rate, _ := t.measure(); t.spent || rate >= fewPings && !t.spare && t.unheard > volleyLasts*2/3 {
		return longestEvenGap
	}
	pings := t.outcomes()
	var gap, longest, second, lost int
	for _, answered := range pings {
		if answered {
			longest, second, gap = max(longest, gap), max(second, min(longest, gap)), 0
		} else {
			gap, lost = gap+1, lost+1
		}
	}
	toTheEnd := !t.spare && gap > longest
	longest, second = max(longest, gap), max(second, min(longest, gap))

	elsewhere := float64(lost-longest+1) / float64(len(pings)-longest+2)
	unlikely := -float64(longest)*math.Log(elsewhere) > gapOdds
	uneven := longest > 2*second+2 || longest >= longestEvenGap
	switch {
	case !unlikely || !uneven:
		return 0
	case toTheEnd:
		return max(longest, shortestGap)
	}
	return longest
}

// learn takes the result of a train that was sent whole, or until the modem fell silent.
func (p *Prober) learn(l *line, t *train) {
	m, now := &l.modem, p.now+p.offset
	before := min(p.known(l), trainRate)
	rate, spoilt := t.measure()
	if t.spare {
		rate = trainRate
	} else if spoilt || l.recent.share > doubtfulShare { // If the modem answers fewer than before, volleys will show it.
		rate = max(rate, before)
	}
	if m.tries++; now-time.Duration(m.At)*time.Second >= trainEvery/2 {
		m.tries = 0
	}
	counts, stoppage := 0, t.stoppage()
	firstFailed := before == 0 && !t.rushed
	switch {
	case stoppage >= shortestGap && before < fewPings:
		rate, spoilt, counts = 0, false, min(m.Counts+1, wholeTrains)
	case stoppage >= shortestGap: // A burst of loss does that too. If the modem has run out, the silence that follows will show it.
		rate, counts = before, m.Counts
	case stoppage >= oddGap && firstFailed:
		rate, spoilt, counts = 0, false, max(m.Counts, 1)
	case t.spare && 2*t.answers < t.sent: // Such heavy loss explains its earlier silences too.
	case rate >= fewPings:
		counts = max(m.Counts-1, 0)
	}
	if firstFailed { // The other members may need several trains too.
		l.account.strained = true
		l.silences.measuredBy = p.now + wholeTrains*l.calendar().round()
	}
	if t.rushed && t.spare { // It answered this one amid the others' first trains, so it has room for their later ones.
		l.silences.measuredBy = min(l.silences.measuredBy, p.now+l.turn)
	}
	if counts == 0 && (m.Counts > 0 || rate < fewPings) {
		l.silences.acquit()
	}
	m.retests = max(m.retests-1, 0)
	if stoppage >= shortestGap { // It has run out again.
		m.retests = 0
	}
	m.Learnt = Learnt{Rate: rate, At: int64(now / time.Second), Stated: p.stated(l), Counts: counts}
	m.spoilt, m.fell = spoilt && m.drainable(), rate < min(fewPings, before/2)

	metLoss := rate < fewPings && l.recent.share > doubtfulShare
	// A burst in a train's first half lets a limited modem save up again, so a middling rate needs a second train.
	middling := rate >= fewPings && m.drainable() && m.tries == 0
	m.doubted = m.spoilt || m.noBudget() || metLoss || middling
}
