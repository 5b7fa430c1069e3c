package pages

import "slices"

// A condition is what is true of a line in one window, as far as its collectors could tell.
type condition uint8

const (
	well condition = iota
	faulty
	blind
	off
	gaspLost // it has no power, but alerts as if it were cut
	awaited  // it has no power, and alerts until its equipment is polled
	retired
)

func (c condition) alerts() bool { return c == faulty || c == gaspLost || c == awaited }
func (c condition) down() bool   { return c.alerts() || c == blind }

// A sight is one line in one window.
type sight struct {
	condition
	at        port
	unpowered bool
	silenced  bool
	// graced says that a silence over it ran out within the last minute.
	graced bool
	// spared is for how many windows a silence with --up-to would cover the line, if it went down now.
	spared int
}

// A delivery is how a window's alerts come.
type delivery uint8

const (
	onTime    delivery = iota
	lagging            // they come as late alerts, right after it
	undecided          // they do with those of later windows
	missed             // the cluster is out
)

type policy struct {
	hospitals, schools, splitters bool
	ticketAfter                   int
}

// A moment is one window of a story.
type moment struct {
	// deeds are what befalls the cluster just before it.
	deeds    []act
	lines    []sight // by the script's cast
	delivery delivery
	// lateAlerts are the earlier windows whose alerts come right after this one.
	lateAlerts []int
	policy     policy
	// nextList says that the inventory changes after this window.
	nextList bool
}

// A script is a story, window by window. It needs no tracker.
type script struct {
	cast    []int // the lines that are ever anything but well, or edited
	moments []moment
}

// The calm before a story, the time for which its last state stands, and the calm once all is repaired.
const prelude, standing, aftermath = 8, 45, 45

// A plant is the truth about one line.
type plant struct {
	cut, dark, unpowered bool
	// gasped says that the equipment heard it lose its power. It says so from the window polled.
	gasped          bool
	cutFirst        bool // it was faulty already
	polled          int
	retired, moved  bool
	retiring, moves bool // the edits that are not yet in force
}

func (p *plant) condition(now int) condition {
	switch {
	case p.retired:
		return retired
	case p.dark:
		return blind
	case !p.unpowered && !p.cut:
		return well
	case p.unpowered && now < p.polled:
		return awaited
	case p.unpowered && p.gasped:
		return off
	case p.unpowered && !p.cutFirst:
		return gaspLost
	}
	return faulty
}

// A cover is a silence that has been made.
type cover struct {
	act
	lines []int
	place *place // if it follows one
	until int
}

type world struct {
	script
	plants map[int]*plant
	covers []cover
	next   moment
	// The cluster is out before one window, and its reports are late before another. The alerts that it owes come after a third.
	outUntil, lateUntil, owedAt int
	lagUntil                    int
	owed                        []int
	skipped                     []verb
}

// unfold plays a story without some verbs. Their acts still take their time, so its other acts stay as they were.
func unfold(s story, without ...verb) script {
	w := &world{plants: map[int]*plant{}, skipped: without}
	for _, a := range s {
		if forms[a.verb].target && a.verb != silence && a.verb != spare {
			w.cast = append(w.cast, a.on.all()...)
		}
	}
	slices.Sort(w.cast)
	w.cast = slices.Compact(w.cast)
	for _, line := range w.cast {
		w.plants[line] = new(plant)
	}
	w.pass(prelude)
	for _, a := range s {
		w.do(a)
	}
	w.pass(max(0, w.outUntil-len(w.moments)) + standing)
	w.mend(w.cast)
	w.mend(w.cast)
	w.pass(aftermath)
	return w.script
}

func (w *world) do(a act) {
	now := len(w.moments)
	switch a.verb {
	case wait:
		w.pass(a.n[0])
	case cut, dark, power:
		w.harm(a)
	case repair:
		w.mend(a.on.all())
	default:
		if now >= w.outUntil { // Nobody can do anything to a cluster that is out.
			w.operate(a, now)
		}
	}
}

func (w *world) harm(a act) {
	for _, line := range a.on.all() {
		p := w.plants[line]
		p.cut, p.dark = p.cut || a.verb == cut, p.dark || a.verb == dark
		if a.verb != power || p.unpowered {
			continue
		}
		// Up to a tenth of the lines lose their gasps, the hospital of every second port among them. None comes through a cut.
		lost := line%portLines%11 == int(homeOf(line)+1)%2 && line%portLines/11 < a.n[0] && a.on.lines == everyLine
		p.unpowered, p.gasped, p.cutFirst = true, !lost && !p.cut, p.cut
		if !p.cut {
			p.polled = len(w.moments) + a.n[1]
		}
	}
}

// mend ends the trouble of some lines. Where a line has no power, the first repair brings back only that.
func (w *world) mend(lines []int) {
	for _, line := range lines {
		p := w.plants[line]
		p.cut, p.dark, p.unpowered, p.polled = p.cut && p.unpowered, false, false, 0
	}
}

func (w *world) operate(a act, now int) {
	if now == w.outUntil && (a.verb == outage || a.verb == failover) { // It would be part of the last outage.
		return
	}
	if a.verb == outage {
		w.outUntil = now + a.n[0]
	}
	if slices.Contains(w.skipped, a.verb) {
		return
	}
	rules := &w.next.policy
	switch a.verb {
	case silence, spare:
		if !w.cover(a, now) {
			return
		}
	case lift:
		w.covers = those(w.covers, func(c cover) bool { return c.verb != silence || c.until <= now || c.until == now+c.n[0] })
	case hospitals:
		rules.hospitals = true
	case schools:
		rules.schools = true
	case splitters:
		rules.splitters = true
	case hold:
		rules.ticketAfter = a.n[0]
	case norules:
		*rules = policy{}
	case retire, putBack, move:
		w.edit(a)
	case outage:
		last := &w.moments[now-1]
		last.lateAlerts, w.owed, w.lateUntil = append(last.lateAlerts, w.owed...), nil, 0
		w.owedAt = w.outUntil - 1 + a.n[1]
	case lag:
		w.lagUntil = now + a.n[0]
	case late:
		w.lateUntil = now + a.n[0]
		w.owedAt = w.lateUntil - 1
	}
	w.next.deeds = append(w.next.deeds, a)
}

// cover makes a silence, and reports whether it could. A list cannot name retired lines.
func (w *world) cover(a act, now int) bool {
	c := cover{act: a, lines: a.on.all(), until: now + a.n[0]}
	if p, is := a.on.place(); is {
		c.place = &p
	} else if !a.on.isSplitter() {
		c.lines = those(c.lines, func(line int) bool { return w.plants[line] == nil || !w.plants[line].retired })
	}
	w.covers = append(w.covers, c)
	return len(c.lines) > 0
}

func (w *world) edit(a act) {
	for _, line := range a.on.all() {
		p := w.plants[line]
		if a.verb == move {
			p.moves = true
		} else {
			p.retiring = a.verb == retire
		}
	}
}

func (w *world) pass(windows int) {
	for range windows {
		now, m := len(w.moments), w.next
		w.next = moment{policy: m.policy}
		switch {
		case now < w.outUntil && !slices.Contains(w.skipped, outage):
			m.delivery = missed
		case now < w.lateUntil:
			m.delivery = undecided
		case now < w.lagUntil && now > w.owedAt:
			m.delivery = lagging
		}
		if m.delivery != onTime {
			w.owed = append(w.owed, now)
		}
		if now >= w.owedAt {
			m.lateAlerts, w.owed = w.owed, nil
		}
		w.covers = those(w.covers, func(c cover) bool { return now < c.until+afterSilence-slack })
		m.lines = make([]sight, len(w.cast))
		for n, line := range w.cast {
			m.lines[n] = w.see(line, now)
			if p := w.plants[line]; now >= w.outUntil && (p.retired != p.retiring || p.moved != p.moves) {
				p.retired, p.moved, m.nextList = p.retiring, p.moves, true
			}
		}
		w.moments = append(w.moments, m)
	}
}

func (w *world) see(line, now int) sight {
	p := w.plants[line]
	s := sight{condition: p.condition(now), at: homeOf(line), unpowered: p.unpowered && p.gasped}
	if p.moved {
		s.at = spareOf(line)
	}
	for _, c := range w.covers {
		_, covered := slices.BinarySearch(c.lines, line)
		if c.place != nil {
			covered = c.place.holds(s.at)
		}
		switch {
		case !covered:
		case now >= c.until:
			s.graced = s.graced || c.verb == silence
		case c.verb == silence:
			s.silenced = true
		default:
			s.spared = max(s.spared, c.n[1])
		}
	}
	return s
}
