package detect

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// A metric that measures a cause is either polled or sent once. A polled one keeps its value while the line is up, and may lag
// the state by a poll. The other comes as a session ends. A line may have both, so each series has a word of its own,
// and a word counts only for the outage that it belongs to.

const (
	// A cause is polled once it has come pollsSeen times while its line stayed up, each within slowestCause of the last.
	pollsSeen    = 3
	slowestCause = int64(20 * time.Minute)
	// A session's record that comes again within resentWithin is no poll: its server was slow to answer.
	resentWithin = int64(9 * time.Second)
	// longestSaid is how long a cause holds that was sent only once.
	longestSaid = int64(24 * time.Hour)
)

// A word is what one series that measures a cause has last said.
type word struct {
	Metric, Selector string
	Code             float64
	// Every is the time between its last two samples.
	SaidAt, Every int64
	// ChangedAt is when it got its value, if the line has not worked since and no other outage can have given it.
	ChangedAt int64
	// Polls counts its samples while the line was up, and Heard those in this outage, up to pollsSeen.
	Polls, Heard uint8
}

func (w *word) polled() bool { return w.Polls >= pollsSeen }

func (w *word) coming(now, window int64) bool { return w.polled() && now < w.SaidAt+2*w.Every+window }

// interrupted reports whether a polled word is overdue, and may yet come for trouble that began at some time. A crash may have lost its last polls.
func (w *word) interrupted(began, now, window int64) bool {
	return w.polled() && !w.coming(now, window) && w.SaidAt < began && now < min(began+w.Every+window, w.SaidAt+slowestCause)
}

// wordOf returns a series' word, or nil.
func (o *downtime) wordOf(metric, selector string) *word {
	for i := range o.Words {
		if w := &o.Words[i]; w.Metric == metric && w.Selector == selector {
			return w
		}
	}
	return nil
}

// hear takes a sample of a cause. down says whether the line was at that time.
func (o *downtime) hear(m *metric, selector string, at int64, code float64, down bool) {
	code = clamp(code, MaxValue)
	w := o.wordOf(m.name, selector)
	if w == nil {
		o.Words = append(o.Words, word{Metric: m.name, Selector: selector, Code: code})
		w = &o.Words[len(o.Words)-1]
	}
	// A failed query is no change of cause. Some devices give the same code until a line has first been down.
	failedQuery := slices.Contains(m.config.NoReading, code) && code != w.Code
	if at <= w.SaidAt || failedQuery {
		return
	}
	gap := at - w.SaidAt
	unbroken := gap <= slowestCause && w.SaidAt >= o.BackAt
	if code != w.Code || gap > slowestCause {
		missedPolls := w.polled() && gap > 3*w.Every
		w.ChangedAt = since(0, unbroken && !missedPolls, at)
	}
	if gap > slowestCause {
		w.Polls = 0
	}
	switch {
	case down:
		w.Heard = min(w.Heard+1, pollsSeen)
	case len(m.config.Causes.Hangup) > 0 && gap < resentWithin:
	case unbroken || w.Polls == 0:
		w.Polls = min(w.Polls+1, pollsSeen)
	}
	w.Code, w.SaidAt, w.Every = code, at, gap
}

// forgetChanges is for a line that is up. A change that it has outlived is of an outage that is over.
func (o *downtime) forgetChanges(window int64) {
	for i := range o.Words {
		w := &o.Words[i]
		w.Heard = 0
		if o.UpAt > w.ChangedAt+window {
			w.ChangedAt = 0
		}
	}
}

// awaitsWord is for a line that looks dead while its links are up. It reports whether a word may explain that once they have been polled.
func (o *downtime) awaitsWord(s *lineSigns, now int64) bool {
	return slices.ContainsFunc(o.Words, func(w word) bool {
		m := s.d.causeMetric(&w)
		if m == nil {
			return false
		}
		saysPower := !w.polled() && w.SaidAt >= o.UpAt-s.window && m.config.CauseOf(w.Code, m.worded) == wire.PowerLost
		unasked := s.askedAt != 0 && s.askedAt < o.DeadAt || s.awaitsOwnState(m, o.DeadAt)
		return unasked && (saysPower || w.coming(now, s.window) || w.interrupted(o.DeadAt, now, s.window))
	})
}

// A testimony is what one word says of the present outage.
type testimony struct {
	cause  wire.Cause
	doubt  offDoubt
	weight weight
	at     int64
}

// A weight says how near a word is to the modem. An unplugged modem's session ends just as a cut line's does,
// so the equipment's word comes before the session's.
type weight uint8

const (
	unproved weight = iota
	ofSession
	saidOnce
	ofEquipment
)

// outweighs breaks a tie against a loss of power, unless both were said once. Then the later one is of this outage.
func (t testimony) outweighs(other testimony) bool {
	switch {
	case t.weight != other.weight:
		return t.weight > other.weight
	case t.weight == ofEquipment:
		return t.cause == wire.SignalLost || other.cause == wire.CauseAwaited
	}
	return t.at > other.at
}

// told returns the cause of a line that is down, and whose states give none.
func (o *downtime) told(s *lineSigns, now int64) testimony {
	var best testimony
	switch o.Handed {
	case wire.PowerLost:
		best = testimony{cause: wire.PowerLost, weight: ofSession}
	case wire.HungUp:
		best = testimony{cause: wire.PowerLost, doubt: onlyHungUp, weight: ofSession}
	}
	for i := range o.Words {
		w := &o.Words[i]
		m := s.d.causeMetric(w)
		if m == nil || w.SaidAt > now+s.window {
			continue
		}
		t := o.testimonyOf(w, m, s, now)
		overruled := t.cause == wire.SignalLost && t.weight < o.Proof && o.Holes.open(unpowered) // The better word is only overdue.
		if counts := t.cause != "" || t.doubt == mayBeOld; counts && !overruled && t.outweighs(best) {
			best = t
		}
	}
	return best
}

func (o *downtime) testimonyOf(w *word, m *metric, s *lineSigns, now int64) testimony {
	t := testimony{cause: m.config.CauseOf(w.Code, m.worded), weight: ofEquipment, at: w.SaidAt}
	if w.polled() {
		t.cause = o.whilePolled(w, t.cause, m, s, now)
	} else if !o.belongs(w, s, now) {
		t.cause = ""
	}
	switch {
	case len(m.config.Causes.Hangup) > 0:
		t.weight = ofSession
	case !w.polled() && w.Heard <= 1:
		t.weight = saidOnce
	}
	// A collector that starts during an outage has not seen the cause while the line was up. It learns only now that it is polled.
	// A change in a backlog may be of an earlier outage.
	changed := w.ChangedAt != 0 && o.UpAt <= w.ChangedAt+s.window
	unchangingPolls := !w.polled() && w.Heard > 1 && !changed
	switch {
	case t.cause != wire.PowerLost:
	case slices.Contains(m.config.Causes.Hangup, w.Code):
		if !s.awaitsState(o.DownAt) { // Otherwise that state has not been polled since, and may yet say power.
			t.doubt = onlyHungUp
		}
	case unchangingPolls && s.onlyProbesFail():
		return testimony{doubt: mayBeOld, weight: unproved, at: w.SaidAt}
	}
	return t
}

// belongs reports whether a word that is sent once is of the present outage: the line has shown no life since.
func (o *downtime) belongs(w *word, s *lineSigns, now int64) bool {
	besideLife := s.lastAskedAt >= o.DownAt || s.askedAt+int64(samePoll) >= w.SaidAt || s.answeredAt > o.DownAt
	return !besideLife && w.SaidAt >= o.UpAt-s.window && now < w.SaidAt+longestSaid
}

// whilePolled returns what a polled word, which stands for some cause, says of the present outage.
// It keeps its value if the modem has not gone down at all, as when the fault is upstream, or on another of its links.
func (o *downtime) whilePolled(w *word, cause wire.Cause, m *metric, s *lineSigns, now int64) wire.Cause {
	linkUp, mayLinger := s.lastAskedAt >= o.DownAt, now < o.DownAt+lingering
	ownStateIsDown := s.anyLink(func(link *witness) bool { return link.dead && link.m.isOwnState(m) }) // No other link can then speak for the modem.
	showsLife := s.answeredAt > o.DownAt || linkUp && !mayLinger && !ownStateIsDown
	// After a short outage, probes are answered before the next poll can show the link up, and tell the cause.
	modemWasDown := ownStateIsDown || s.linkDown && !linkUp
	pollIsDue := w.ChangedAt == 0 && now <= o.DownAt+w.Every+w.Every/2
	switch {
	case showsLife && modemWasDown && pollIsDue:
		return wire.CauseAwaited
	case showsLife:
		return ""
	case w.interrupted(o.DownAt, now, s.window):
		return wire.CauseAwaited
	case !w.coming(now, s.window):
		return ""
	case w.ChangedAt != 0:
		return cause
	case !o.polledAgain(w), linkUp && mayLinger, s.awaitsOwnState(m, o.DownAt):
		return wire.CauseAwaited
	case s.onlyProbesFail(), o.LivelyAfter > o.DownAt && !ownStateIsDown:
		return ""
	}
	return cause
}

// polledAgain reports whether a word that may lag its state by a poll has had that poll.
func (o *downtime) polledAgain(w *word) bool { return w.Heard > 1 || w.SaidAt >= o.DownAt+w.Every/2 }

// confirmsPower reports whether a word that has been polled again since the line went down says that it lost its power.
func (o *downtime) confirmsPower(s *lineSigns) bool {
	return slices.ContainsFunc(o.Words, func(w word) bool {
		m := s.d.causeMetric(&w)
		return m != nil && w.polled() && o.polledAgain(&w) && m.config.CauseOf(w.Code, m.worded) == wire.PowerLost
	})
}

// hasOpenWord reports whether a word that was sent once could still explain an outage.
func (o *downtime) hasOpenWord(window int64) bool {
	return slices.ContainsFunc(o.Words, func(w word) bool { return !w.polled() && w.SaidAt >= o.UpAt-window })
}
