package detect

import (
	"slices"

	"github.com/quorvet/quorvet/internal/collector/profile"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A witness is one series, as far as it can show whether its line is down.
type witness struct {
	m      *metric
	series ref
	// Its last sample had this time and value, and stands until some time.
	at, until int64
	value     float64
	interval  float32
	// wellAt is its last sign of life, if that is known.
	wellAt int64
	// dead says that its last sample is a dead line's, and worked that it has had another.
	dead, worked bool
	// move is its last change in this window, if it is a level that stands still on a dead line.
	move move
	// unused is a sibling that has never worked, such as a spare port.
	unused bool
	// usual is the value that a state with no healthy code has learnt, if it has.
	usual    float64
	hasUsual bool
}

// A move is a change of a level at some time after from, which was seen in a sample at another.
type move struct{ From, At int64 }

// read fills in a witness from its series, and spares unpacking that.
// withPast also takes the sign of life before its present trouble, for a line that was not followed then.
func (w *witness) read(withPast bool) {
	m, slot := w.m, w.series.slot
	o, seen := &m.bindings[slot], &m.series.rows[slot]
	z := m.series.dozeOf(slot)
	w.until, w.interval = max(seen.until, o.rare().standsUntil), seen.interval
	if z != nil {
		w.at, w.wellAt, w.value, w.usual, w.hasUsual = z.lastTime, z.lastTime, z.lastValue, z.level, true
		return
	}
	p := m.series.packed(int(slot))
	w.at, w.value = peek(p, &layout.Reader.LastTime), peek(p, &layout.Reader.LastValue)
	if peek(p, &layout.Passed) {
		w.value = peek(p, &layout.PassedValue)
	}
	reach := peek(p, &layout.Reach)
	w.worked, w.unused = reach >= justReached, o.sibling && reach == unreached
	if m.status {
		w.usual, w.hasUsual = peek(p, &layout.Baseline.Level), peek(p, &layout.Baseline.Age) >= seeds
	}
	w.dead = w.at != 0 && m.showsDown(w.value)
	if !w.dead {
		w.wellAt = w.at
	} else if withPast {
		w.wellAt = peek(p, &layout.WellAt)
	}
}

// showsDown reports whether a value is one that only a line which is down gives.
func (m *metric) showsDown(v float64) bool {
	switch {
	case m.role != noRole:
		return m.failure(v) == 1
	case m.status:
		return m.codeGivesCause(v)
	}
	return noReading(v) || m.unlit(v)
}

// take gives the witness a newer sample, and reports whether that may change what is known of its line.
func (w *witness) take(at int64, value float64, s *lineSigns) (news bool) {
	dead, isState := w.m.showsDown(value), w.m.isState()
	if w.dead && !w.unused && (!dead || isState && value != w.value) {
		s.stirred = true
		s.linkCameUp = s.linkCameUp || !dead && w.m.role == linkState
	}
	news = isState || dead != w.dead
	if m := w.m; m.isLevel() && value != w.value && value != 0 && !dead && !w.dead && w.at != 0 {
		switch {
		case m.isSignal():
			w.move = move{w.at, at}
		case m.volume && !m.errors(): // Traffic is sent to a modem for as long as its session lingers.
			w.move = move{w.at - lingering, at}
		}
	}
	w.at, w.value, w.dead = at, value, dead
	if !dead {
		w.wellAt, w.worked, w.unused = at, true, false
	}
	return news
}

func (m *metric) isState() bool { return m.role == linkState || m.status }

// isLevel reports whether a metric is neither a state, a probe's outcome nor a cause.
func (m *metric) isLevel() bool {
	return m.role == noRole && !m.status && m.config.Measures != profile.Cause
}

// lineSigns are what a line's witnesses show at one time. Times are those of samples, or 0 if there is none.
type lineSigns struct {
	d      *Detector
	window int64 // the length of one
	// witnesses are as of now.
	witnesses []witness
	now       int64

	// stirred says that a witness which was dead has just changed, and linkCameUp that it is a link and is now up.
	stirred, linkCameUp bool

	stated wire.Cause // by a state
	// startingSince is a poll and a half before a state gave a step of a modem's start.
	startingSince int64
	// coded is by a state whose healthy code is not known, in a sample at codedAt. codeIsNew says that it usually has another value.
	coded     wire.Cause
	codedAt   int64
	codeIsNew bool

	// upAt is the latest sign of life, askedAt the last poll of a link that is up, and answeredAt that of a probe that is answered.
	upAt, askedAt, answeredAt int64
	// failedAt is the last sample of a link or a probe that fails, lostAt that of such a probe, and unlitAt that of a level with no reading.
	failedAt, lostAt, unlitAt int64

	// linkAlerts says that a link which is down has worked, so that it is a fault by itself.
	linkDown, linkAlerts bool
	// linkWellAt is when such a link was last up.
	linkWellAt int64
	// overdue says that a link or a probe has lately missed its poll, and linkLost that this is a link which was down.
	overdue, linkLost bool
	// lastAskedAt is askedAt, with the links that are overdue.
	lastAskedAt int64

	probed bool
	unlit  bool // a level has no reading
	// levelAt is the last sample of any level, and sent says that some series is still coming.
	levelAt int64
	sent    bool
	move    move // the latest
	// unpolled says that a series has stopped which a dead line would still have, or whose pace is not known yet.
	unpolled bool
	// stateAwaited says that a link whose state is sent on change was not tested beside the other samples, as while its change is read back.
	stateAwaited bool
}

// gather reads the witnesses as of some time. One whose last sample is later, as beside a backlog, says nothing of that time.
func (s *lineSigns) gather(witnesses []witness, now int64) {
	*s = lineSigns{d: s.d, window: s.window, witnesses: witnesses, now: now, stirred: s.stirred, linkCameUp: s.linkCameUp}
	onlyLevels := true
	for i := range witnesses {
		w := &witnesses[i]
		if w.at == 0 || w.unused {
			continue
		}
		onlyLevels = onlyLevels && w.m.role == noRole
		switch {
		case w.at > now+s.window:
			s.unpolled = true
		case now < w.until:
			s.note(w)
		default:
			s.noteStopped(w, now)
		}
	}
	// A dead line's counters are still polled, so levels are a sign of life only where there is no better one.
	byLevels := onlyLevels && !s.unlit || s.judgedByLevels() && !s.stateAwaited
	if byLevels && s.coded == "" {
		s.upAt = max(s.upAt, s.levelAt)
	}
}

// judgedByLevels reports whether the line's levels are coming and have readings, while it has no link or probe to go by.
func (s *lineSigns) judgedByLevels() bool {
	return s.sent && !s.unlit && !s.probed && !s.linkDown && !s.linkLost && s.askedAt == 0
}

func (s *lineSigns) noteStopped(w *witness, now int64) {
	if w.m.role == noRole && !w.dead {
		s.levelAt = max(s.levelAt, w.at)
	} else {
		s.upAt = max(s.upAt, w.wellAt)
	}
	s.unpolled = s.unpolled || w.m.role != noRole || w.interval == 0
	if o := &w.m.bindings[w.series.slot]; w.m.role == linkState && o.onChange(w.m) {
		s.stateAwaited = true
	}
	if w.m.role == noRole || now >= w.until+slowestCause {
		return
	}
	s.overdue = true
	if w.m.role == linkState && w.dead {
		s.linkLost = true
	} else if w.m.role == linkState {
		s.lastAskedAt = max(s.lastAskedAt, w.at)
	}
}

// note takes a witness whose samples are coming.
func (s *lineSigns) note(w *witness) {
	m := w.m
	s.sent = true
	if m.role != noRole || w.dead {
		s.upAt = max(s.upAt, w.wellAt)
	}
	switch {
	case m.role == linkState && w.dead:
		s.noteLinkDown(w)
	case m.role == linkState:
		s.askedAt, s.lastAskedAt = max(s.askedAt, w.at), max(s.lastAskedAt, w.at)
	case m.role != noRole && w.dead:
		s.probed, s.lostAt, s.failedAt = true, max(s.lostAt, w.at), max(s.failedAt, w.at)
	case m.role != noRole:
		s.probed, s.answeredAt = true, max(s.answeredAt, w.at)
	case !w.dead:
		s.levelAt = max(s.levelAt, w.at)
		if w.move.From > s.move.From {
			s.move = w.move
		}
	case m.status:
		s.codedAt, s.codeIsNew = max(s.codedAt, w.at), s.codeIsNew || w.hasUsual && w.usual != w.value
		if s.coded != wire.PowerLost {
			s.coded = m.config.CauseOf(w.value, m.worded)
		}
	default:
		s.unlit, s.unlitAt = true, max(s.unlitAt, w.at)
	}
}

func (s *lineSigns) noteLinkDown(w *witness) {
	m := w.m
	s.linkDown, s.failedAt, s.linkWellAt = true, max(s.failedAt, w.at), max(s.linkWellAt, w.wellAt)
	s.linkAlerts = s.linkAlerts || w.worked && m.allowed() == linkAllowed
	if slices.Contains(m.config.Causes.Starting, w.value) {
		s.startingSince = w.at - int64(1.5*w.interval)
	}
	// A modem that has no power has no signal either, and some devices say both.
	if cause := m.config.CauseOf(w.value, m.worded); cause != "" && s.stated != wire.PowerLost {
		s.stated = cause
	}
}

// A condition is whether a line is down. Unknown is neither: it begins no outage, and ends none.
type condition uint8

const (
	untold condition = iota
	working
	failing
)

// condition goes by a line's links, or else by its probes, or else by its levels. It has been down since downAt, if that is not 0.
func (s *lineSigns) condition(downAt int64) condition {
	var down bool
	switch {
	case s.linkDown || s.askedAt != 0:
		down = s.linkDown
	case s.probed:
		down = s.answeredAt == 0
	case !s.sent && s.unpolled:
		return untold
	default:
		down = s.unlit || !s.sent
	}
	switch {
	case down:
		return failing
	case s.linkLost && s.answeredAt == 0, downAt != 0 && s.upAt < downAt:
		return untold
	}
	return working
}

func (s *lineSigns) stillDead() bool { return s.linkDown || s.probed && s.answeredAt == 0 }

// onlyProbesFail reports whether nothing shows that the modem itself is down.
func (s *lineSigns) onlyProbesFail() bool { return s.probed && !s.linkDown && !s.unlit }

// causeMetric returns nil for a word whose metric no longer measures a cause.
func (d *Detector) causeMetric(w *word) *metric {
	id, known := d.ids[w.Metric]
	if !known || d.metrics[id].config.Measures != profile.Cause || d.metrics[id].config.Ignore {
		return nil
	}
	return d.metrics[id]
}

// deadAt returns the last sample by which the line looks dead, apart from its links. Its probes know of its return before a slow level does.
func (s *lineSigns) deadAt() int64 {
	if s.probed {
		return s.lostAt
	}
	return s.unlitAt
}

// anyLink reports whether something holds for a link whose samples are coming.
func (s *lineSigns) anyLink(holds func(w *witness) bool) bool {
	for i := range s.witnesses {
		if w := &s.witnesses[i]; w.m.role == linkState && !w.unused && s.now < w.until && holds(w) {
			return true
		}
	}
	return false
}

// awaitsState reports whether a state that can give causes was up when it was last polled, which was before some time.
func (s *lineSigns) awaitsState(before int64) bool {
	return slices.ContainsFunc(s.witnesses, func(w witness) bool { return w.m.givesCauses() && s.awaits(&w, before) })
}

// awaitsOwnState is that for the state which goes with a metric that measures a cause.
func (s *lineSigns) awaitsOwnState(cause *metric, before int64) bool {
	return slices.ContainsFunc(s.witnesses, func(w witness) bool { return w.m.isOwnState(cause) && s.awaits(&w, before) })
}

// awaits reports whether a link was up before some time, and its first poll since is still to be expected.
// It may be overdue by its last sample, if a crash has lost the later ones.
func (s *lineSigns) awaits(w *witness, before int64) bool {
	expected := s.now < w.until || s.now < w.until+slowestCause && float32(s.now-before) < 1.5*w.interval
	return w.m.role == linkState && !w.dead && w.at < before && expected
}

// isOwnState reports whether a link is the modem's own state, which a shipped profile has beside a metric that measures a cause.
func (m *metric) isOwnState(cause *metric) bool {
	return cause != nil && cause.config.Profile != "" && m.config.Profile == cause.config.Profile
}
