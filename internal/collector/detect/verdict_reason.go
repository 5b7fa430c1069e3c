package detect

import (
	"fmt"

	"github.com/quorvet/quorvet/internal/collector/profile"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A reason is what a series has against its line being called healthy. It is found with the verdict, and only put in words later.
type reason uint8

// An objection leaves its line blind unless that alerts. A remark does so only together with the line's other series: see verdict.blind.
const (
	noReason reason = iota

	// These are objections.
	rivalled
	changeLost
	leftZero
	numbersSwapped
	stoppedFaulty
	standbyDiffers
	noHealthyCode
	notPercent
	notSuccess
	notCounter
	dueStopped
	siblingStopped
	neverOne
	neverWorked
	collapsed
	addingUp
	errorsRisen
	relearntWorse
	offOnABeat
	restarting
	probesLost
	tooEarly
	standbyComing
	relearning

	// These are remarks, as some of those above may be too.
	unheard
	notProbed
	stoppedNeeded
	deadReading
	learning
	unusedNeverOne
	unusedSibling
	untested
	stopped
	justBegun
)

const neverOneText = "it is %g, and has never been 1, which was taken for up: state its healthy codes"

// A reason that needs an operator outweighs one that passes.
var reasons = [...]struct {
	weight uint8
	text   string
}{
	noReason:       {0, "no sample has come, or only ignored ones"},
	rivalled:       {9, "another state has come under other labels, and may be the same link: have its device send both again, or accept the line"},
	changeLost:     {9, "a change of it may have been lost: have its device send it again, or accept the line"},
	leftZero:       {9, "it had only been 0, and is now dimmer: if it has only begun to measure, accept the line"},
	numbersSwapped: {9, "it has changed rates with another ifIndex: if they were only numbered anew, accept the line, and send ifName"},
	stoppedFaulty:  {9, "it stopped while it was faulty: bring it back, or accept the line"},
	standbyDiffers: {8, "its poller has stopped, and the standby had given other values: bring it back, or accept the line"},
	noHealthyCode:  {8, "it is not healthy, and no line's has been known to be: state its healthy codes"},
	notPercent:     {8, "it was taken for a percentage, but has never been over 1: state its scale"},
	notSuccess:     {8, "it was taken for a probe's success, but is not between 0 and 1: say what it measures"},
	notCounter:     {8, "it was taken for a counter, but has fallen and not risen since: state its kind"},
	dueStopped:     {7, "it has stopped: bring it back, or accept the line. If that is meant, add this to the config's metrics: %q: {optional: true}"},
	siblingStopped: {7, "it has stopped, and no new series has taken its place: bring it back, or accept the line"},
	neverOne:       {6, neverOneText},
	neverWorked:    {6, "it has never worked"},
	collapsed:      {6, "its traffic may have collapsed: if it is well, accept the line"},
	addingUp:       {6, "it has begun to add up like a counter: if it is one, state its kind, or accept the line"},
	errorsRisen:    {6, "its errors come more often than they did: if it is well, accept the line"},
	relearntWorse:  {6, "its rate is far worse than before it was polled more often: if it is well, accept the line"},
	offOnABeat:     {6, "it is far off on an exact beat: if it is a table's rows, give each a label of its own. If it is a timed job, accept the line"},
	restarting:     {6, "it restarts too often to give a rate"},
	unheard:        {5, "it has stopped answering, and the fault is not yet clear"},
	probesLost:     {5, "it has lost some probes: either it was just repaired, or its modem limits pings and somebody else may be using them up"},
	tooEarly:       {5, "it may be faulty, and it is too early to say"},
	notProbed:      {5, "the poller could not probe"},
	standbyComing:  {4, "it has stopped"},
	stoppedNeeded:  {4, "it has stopped"},
	deadReading:    {3, "it has only had the reading of a dead line"},
	relearning:     {3, "its baseline is being learnt"},
	learning:       {3, "its baseline is being learnt"},
	unusedNeverOne: {2, neverOneText},
	unusedSibling:  {2, "it has never worked"},
	untested:       {1, "none of its samples has been tested yet"},
	stopped:        {1, "it has stopped"},
	justBegun:      {1, "it has only just begun to work"},
}

// A grievance is the weightiest reason of a line's series.
type grievance struct {
	reason reason
	series ref
}

func (g *grievance) note(r reason, series ref) {
	if reasons[r].weight > reasons[g.reason].weight {
		*g = grievance{r, series}
	}
}

// disowned returns why nothing that a series says can be taken for its line's.
func (s *series) disowned(o *binding) reason {
	switch {
	case o.Rare == nil:
	case o.Rare.Rivalled:
		return rivalled
	case o.unsure():
		return changeLost
	case o.Rare.swapped:
		return numbersSwapped
	case s.backAtZero(o):
		return relearning
	}
	return noReason
}

// whyUnused returns the remark on a sibling that has never worked.
func (s *series) whyUnused(m *metric, current bool) reason {
	switch {
	case !current:
		return stopped
	case m.role == linkState && !m.declared:
		return unusedNeverOne
	}
	return unusedSibling
}

// objectionWhileSent returns that of a series whose samples are coming.
func (s *series) objectionWhileSent(m *metric) reason {
	if contradiction := s.contradicted(m); contradiction != noReason {
		return contradiction
	}
	switch unworked := m.role != noRole && s.Reach == unreached; {
	case unworked && m.role == linkState && !m.declared:
		return neverOne
	case unworked:
		return neverWorked
	case s.P == 0 && s.unreadable():
		return restarting
	case s.Withheld:
		return s.whyWithheld(m)
	case s.unwatched, s.P == 0 && s.HeldSince != 0:
		return tooEarly
	}
	return noReason
}

func (s *series) whyWithheld(m *metric) reason {
	switch {
	case s.sunk():
		return collapsed
	case s.addsUp():
		return addingUp
	case s.errorsStayRisen():
		return errorsRisen
	case s.relearntFault():
		return relearntWorse
	case s.hidesFaultyRow():
		return offOnABeat
	case s.Paced && m.role == success:
		return probesLost
	}
	return tooEarly
}

// objectionOnceStopped returns that of a series whose samples are not coming, as of the end of a window.
func (s *series) objectionOnceStopped(m *metric, o *binding, end int64) reason {
	standby := end <= o.rare().untestedUntil
	switch {
	case s.HeldSince != 0:
		return stoppedFaulty
	case s.downUntested(m, o):
		return tooEarly
	case standby && o.Unlike >= unlikeFrom:
		return standbyDiffers
	case s.missed(m, o, end) && !o.sibling && (m.due || !o.hidesZero(m)):
		return dueStopped
	case s.missed(m, o, end):
		return siblingStopped
	case standby:
		return standbyComing
	}
	return noReason
}

// contradicted says how a series' last sample contradicts the guess of what its metric is.
func (s *series) contradicted(m *metric) reason {
	r, guessed := &s.Reader, noReason
	switch {
	case m.status && r.LastValue == profile.Unhealthy, m.codeGivesCause(r.LastValue):
		return noHealthyCode
	case m.role == lossPercent && m.openScale && r.LastValue >= lightLoss:
		guessed = notPercent
	case m.role == success && (r.LastValue < 0 || r.LastValue > 1):
		guessed = notSuccess
	case r.Counter && r.Fell && r.RoseFrom-r.LastValue > m.tolerance(r.RoseFrom) && !m.counterName && !m.config.Events && !m.settled:
		guessed = notCounter
	}
	if guessed != noReason && m.declared {
		return noReason
	}
	return guessed
}

// WhyBlind says why a line had no verdict in the last window.
func (d *Detector) WhyBlind(line int) string {
	if d.Cause(line) == wire.PowerLost {
		return "it is off: its equipment says that it has lost power"
	}
	if k := d.markOf(line, (d.buffer.closed+1)*d.buffer.length); k != nil {
		return printable(k.Metric) + ": " + whyDropped[k.Why]
	}
	d.Learn()
	var g grievance
	if line < len(d.verdicts.lines) {
		g = d.verdicts.lines[line].grievance
	}
	if refs := d.index[line].refs; g.reason == noReason && len(refs) > 0 && d.metrics[refs[0].metric].series.rows[refs[0].slot].until == 0 {
		g = grievance{untested, refs[0]} // It has come since.
	}
	if g.reason == noReason {
		return reasons[noReason].text
	}
	m, text := d.metrics[g.series.metric], reasons[g.reason].text
	if g.reason == dueStopped {
		text = fmt.Sprintf(text, m.name)
	} else if text == neverOneText {
		text = fmt.Sprintf(text, peek(m.series.packed(int(g.series.slot)), &layout.Reader.LastValue))
	}
	return printable(m.name+m.series.selector(g.series.slot)) + ": " + text
}
