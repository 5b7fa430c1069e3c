package detect

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/stream"
)

// A series gets two values for one time if a poller sends a table's rows with no label between them, or if two pollers have the same labels.
// Only one of them can be tested. So if they disagree, the line is not called healthy: the other may show a fault.

// doubledMark stands for the labels of such a series' streams, so that their next sample does not clear the mark.
const doubledMark stream.Labels = "doubled"

const whyDoubled = "it has two values at one time: give each row a label of its own, or send finer times"

const (
	// Samples are rows of one poll only if they are rowsApart times nearer than the series' samples are on average.
	rowsApart = 8
	// Two noisy readings of one level differ by over wobbles times its wobble in about one poll of 100.
	wobbles = 7
	// wobbleMemory is how many polls a wobble is the mean of.
	wobbleMemory = 32
	// A train's least and greatest values stand still if each moves by under 1/stillWithin of the distance between them.
	stillWithin = 4
	// It is of rows once they have done so in stillPolls more polls than not.
	stillPolls = 5
)

// An extent is the least and the greatest value of one poll.
type extent struct{ least, most float64 }

// doubling is what is known of a series' polls that had several values. Noisy readings of one thing differ too, but only
// by as much as they move from poll to poll. The baseline cannot tell that: it has learnt from one row, or from a mix of them.
type doubling struct {
	at     int64 // the time of the newest value
	stamps int   // how many times its poll has had
	// began is the time of that poll's first value, and pause at least the time from the sample before.
	began       int64
	pause       time.Duration
	now, before extent
	polls       int
	// wobble is the mean move from poll to poll of whichever end of the extent moves less. A fault in one row moves only one.
	wobble float64
	// discord grows by the length of each poll whose values disagree, and shrinks by that of any other.
	discord                    time.Duration
	disagreed, disagreedBefore bool // in this poll, and in the last
	// still counts the recent polls whose extent was that of the poll before, less those whose was not.
	still int
	// wasRows says that it has been of rows for long enough to have a wobble.
	wasRows bool
}

// ofOnePoll reports whether two samples so far apart are rows of one poll, in a series with some mean interval. Some pollers stamp each
// row as they read it, and the test takes the median of such a train. Pings come in trains too, so that shows rows only where the metric is declared.
func (m *metric) ofOnePoll(gap int64, interval float32) bool {
	mayBeStamped := m.due || m.config.Kind == Counter
	return gap == 0 || mayBeStamped && rowsApart*math.Abs(float64(gap)) < float64(interval)
}

// ofOneTrain is a looser test than ofOnePoll: the samples may be rows, or repeated readings of one thing. Only their values can tell.
func (m *metric) ofOneTrain(gap int64, interval float32) bool {
	return m.role == noRole && gap > 0 && float32(gap) < m.trainGap(interval)
}

// mayBeDoubled is a quick test of a sample, which spares nearly all of them a look at their series. A mere repeat matters only once others have differed.
func (o *binding) mayBeDoubled(m *metric, s stream.Sample) bool {
	differs := s.Value != o.Source.Newest.Value
	gap := s.Time - o.Source.Newest.Time
	near := m.ofOnePoll(gap, m.slowest) || m.ofOneTrain(gap, m.slowest)
	return near && (differs || o.rare().doubling != nil)
}

// noteDoubled takes a sample that may be of the same poll as an earlier one of its series.
func (d *Detector) noteDoubled(r ref, first, second stream.Sample) {
	m, s, o := d.view(r)
	gap := second.Time - first.Time
	surelyRows := m.ofOnePoll(gap, s.Reader.Interval)
	if !surelyRows && (s.Reader.Counter || s.Paced || !m.ofOneTrain(gap, s.Reader.Interval)) {
		return
	}
	poll, window := time.Duration(min(s.Reader.Interval, float32(longestPeriod))), time.Duration(d.buffer.length)
	markLine := func(poll time.Duration) {
		d.mark(int(o.Line), m.doubledStream(), Doubled, max(second.Time, d.present())+2*int64(max(poll, window)))
	}
	if m.role != noRole { // The worse is tested, which judges both, unless it is of an unused port.
		if s.Reach == unreached && m.failure(second.Value) != m.failure(first.Value) {
			markLine(poll)
			m.doubled = true
		}
		return
	}
	own := o.editRare()
	own.doubling = cmp.Or(own.doubling, new(doubling))
	rows := own.doubling
	if opensTrain := !surelyRows && first.Time != rows.at; opensTrain && m.quantity == delay {
		first.Value = second.Value // The first ping of every train may be slow on a healthy line, which has to wake or be looked up.
	}
	rows.note(first, second, poll, s.Reader.pauseBefore(first.Time, window))
	poll = rows.pollLength(poll)
	ofRows := rows.ofRows(surelyRows)
	rows.wasRows = rows.wasRows || ofRows && rows.polls > 2
	switch {
	case ofRows && !s.agrees(m, rows):
		rows.disagree(poll, window)
		if rows.discord >= window/2 || s.Baseline.Age < seeds {
			markLine(poll)
			m.doubled = m.doubled || rows.disagreedBefore // One poll may be chance, or turn out to be none.
		}
	case !ofRows && rows.disagreed && !rows.disagreedBefore: // Its values have gone on for too long to be one poll's.
		rows.disagreed, rows.discord = false, 0
		d.unmark(int(o.Line), m.doubledStream())
	}
}

func (m *metric) doubledStream() *Stream { return &Stream{Metric: m.name, Labels: doubledMark} }

// forgetStrayTrains follows a window. One uneven gap between polls passes for a train, and may give every series a doubling
// that is half as large as the rest of it. Those are dropped again, since rows come in every poll.
func (d *Detector) forgetStrayTrains(window int64) {
	const reviewEvery = 4
	if window%reviewEvery != 0 {
		return
	}
	for _, m := range d.metrics {
		for slot := range m.bindings {
			o := &m.bindings[slot]
			if o.Rare == nil || o.Rare.doubling == nil || !o.Rare.doubling.strayed(o.Source.Newest.Time, m.series.rows[slot].interval) {
				continue
			}
			o.Rare.doubling = nil
			if *o.Rare == noRarities {
				o.Rare = nil
			}
		}
	}
}

// strayed reports whether a series with some mean interval has gone on until some time with neither trains nor rows.
func (g *doubling) strayed(newest int64, interval float32) bool {
	poll := g.pollLength(time.Duration(min(interval, float32(longestPeriod))))
	return !g.wasRows && time.Duration(newest-g.at) > 2*stillPolls*poll
}

// pauseBefore returns at least the time for which a series had been silent before its newest sample, which may have been tested.
func (r *reader) pauseBefore(newest int64, window time.Duration) time.Duration {
	pause := max(time.Duration(min(r.Interval, float32(longestPeriod))), window)
	if newest > r.LastTime {
		return max(pause, time.Duration(newest-r.LastTime))
	}
	return max(pause, time.Duration(min(r.Spacing, float32(longestPeriod))))
}

// pollLength returns the time from the start of the newest poll to that of the next, in a series with some mean interval.
func (g *doubling) pollLength(interval time.Duration) time.Duration {
	return min(interval*time.Duration(g.stamps), g.pause+time.Duration(g.at-g.began))
}

// ofRows reports whether the newest poll's values are a table's rows, given whether their times alone suggest that.
// The mean interval cannot show it, since it lags behind a poller that speeds up or stops stalling. So rows must also fit the pause before them.
func (g *doubling) ofRows(byTimes bool) bool {
	lasted := time.Duration(g.at - g.began)
	return byTimes && lasted <= g.pause/(rowsApart-1) || g.still >= stillPolls && lasted <= g.pause
}

// note takes two samples of one poll, in a series with some mean interval. The first came after some pause.
func (g *doubling) note(first, second stream.Sample, interval, pause time.Duration) {
	if isNewPoll := first.Time != g.at; isNewPoll {
		g.endPoll(g.pollLength(interval))
		g.now, g.stamps = extent{first.Value, first.Value}, 1
		g.began, g.pause = first.Time, pause
	}
	if second.Time != first.Time {
		g.stamps++
	}
	g.at, g.now = max(first.Time, second.Time), extent{min(g.now.least, second.Value), max(g.now.most, second.Value)}
}

func (g *doubling) endPoll(length time.Duration) {
	below, above := math.Abs(g.now.least-g.before.least), math.Abs(g.now.most-g.before.most)
	if stillWithin*max(below, above) < g.now.most-g.now.least {
		g.still = min(g.still+1, 2*stillPolls)
	} else {
		g.still = max(g.still-1, 0)
	}
	move := min(below, above)
	if g.polls > 1 && move < math.Inf(1) {
		g.wobble += (move - g.wobble) / float64(min(g.polls-1, wobbleMemory))
	}
	if !g.disagreed {
		g.discord = max(0, g.discord-length)
	}
	g.before, g.disagreedBefore, g.disagreed = g.now, g.disagreed, false
	g.polls++
}

// disagree counts a poll of some length once.
func (g *doubling) disagree(poll, window time.Duration) {
	if !g.disagreed {
		g.discord, g.disagreed = min(g.discord+poll, window), true
	}
}

// agrees reports whether one verdict serves for all the values of a series' newest poll.
func (s *series) agrees(m *metric, rows *doubling) bool {
	least, most := rows.now.least, rows.now.most
	switch {
	case least == most:
		return true
	case s.Reader.Counter: // Readings of one total never go back.
		return least >= rows.before.most
	case s.Baseline.Age < seeds:
		return false
	}
	// Each of two rows may move, so they may differ by only half of what one could.
	return most-least <= wobbles*rows.wobble || !s.apart(m, 2*most-least, least)
}

// inTimeOrder sorts a series' samples, and keeps one for each time. The order of arrival changes nothing.
// One that is past a limit is a fault whichever row it is of. Otherwise the row that the baseline is of must be tested, which is the nearest to it.
func (s *series) inTimeOrder(m *metric, group []sample) []sample {
	for i := 1; i < len(group); i++ {
		if group[i].offset <= group[i-1].offset {
			return s.sortSamples(m, group)
		}
	}
	return group
}

func (s *series) sortSamples(m *metric, group []sample) []sample {
	leveled := !s.Reader.Counter && s.Baseline.Age >= seeds
	slices.SortFunc(group, func(a, b sample) int {
		order := cmp.Compare(a.offset, b.offset)
		if order == 0 && m.limited() && !s.Reader.Counter {
			order = cmp.Compare(m.pastLimit(b.value), m.pastLimit(a.value))
		}
		if order == 0 && leveled {
			order = cmp.Compare(math.Abs(a.value-s.Baseline.Level), math.Abs(b.value-s.Baseline.Level))
		}
		return cmp.Or(order, cmp.Compare(a.value, b.value))
	})
	return slices.CompactFunc(group, func(a, b sample) bool { return a.offset == b.offset })
}

// warnOfDoubles names such a metric once.
func (m *metric) warnOfDoubles(warnings []string) []string {
	if !m.doubled || m.warnedOfDoubles {
		return warnings
	}
	m.warnedOfDoubles = true
	return append(warnings, m.name+" leaves lines blind, since "+whyDoubled)
}
