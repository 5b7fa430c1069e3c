package spells

import (
	"cmp"
	"slices"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/paged"
)

// Times divides some lines' time, in milliseconds.
type Times struct{ Healthy, Faulty, Unmeasured, Silenced, Off int64 }

func (t *Times) add(more Times) {
	*t = Times{t.Healthy + more.Healthy, t.Faulty + more.Faulty, t.Unmeasured + more.Unmeasured, t.Silenced + more.Silenced, t.Off + more.Off}
}

// A tally adds up a period's chapters, in order.
//
// A line's period is cut into stays: at one place, and in the inventory or not. Each stay is counted as if
// the line had had no spell. Each spell then corrects that. So a healthy line costs one step, however long the period.
type tally struct {
	period   span
	schedule wire.Schedule
	names    *placement.Inventory // has every line and place of the period
	silences silenceIndex
	picked   []pickedSilence
	// dark is when no line was seen to be healthy, so far.
	dark   timeline
	places []site
	lines  []line
	// rows is nil unless the report is by line. A line gets one for each place, when some of its time there is first wanted.
	rows []row
	// nextRow chains a line's rows. It has, by position, that of the next plus one.
	nextRow paged.List[uint32]
	// only is the name of the one line that is wanted, or empty.
	only string
	// left has the stays that have ended, and lastLeft the position of each line's last plus one. Every line may have moved.
	left     paged.List[pastStay]
	lastLeft paged.List[uint32]
	// queues have the spells that are read and not yet counted. One is nil until any of its lines is wanted.
	queues [][]spell
	// A name that is retired and added again gets a new id, and is still one line.
	// retired has the ids that may yet get such an heir, and heirs the pairs, in order of time.
	retired map[string]uint32
	heirs   [][2]uint32
}

type site struct {
	Times
	silenced timeline
	wanted   bool
}

type line struct {
	place uint32
	// row is the position of its first in tally.rows plus one, or 0.
	row uint32
	// A line is counted once it has been in the inventory during the period, and until it has an heir.
	counted, watched bool
	// named says that some silence picks it out.
	named bool
}

type stay struct {
	span
	place uint32
}

// A pastStay began when the one before it ended, or else with the period.
type pastStay struct {
	to int64
	// before is a position in tally.left plus one.
	place, before uint32
}

// newTally starts with the lines of the period's first window.
func newTally(q Query, schedule wire.Schedule, first, names *placement.Inventory, silences []incident.Silence, labels *facts.Table) *tally {
	t := &tally{
		period: q.period(), schedule: schedule, names: names, only: q.Within.Line, lines: make([]line, names.Len()),
		queues: make([][]spell, names.Len()/neighbours+1), retired: map[string]uint32{},
	}
	t.silences, t.picked = indexSilences(silences, t.period, names, labels)
	for at := range uint32(names.PlaceCount()) {
		silenced := t.silences.of(t.name(at, ""))
		if at > 0 && slices.Equal(silenced, t.places[at-1].silenced) { // A node's ports can mostly share one.
			silenced = t.places[at-1].silenced
		}
		t.places = append(t.places, site{silenced: silenced, wanted: q.Within.Holds(t.name(at, q.Within.Line))})
	}
	rows := max(0, names.Len()-first.Len())
	for id := range uint32(names.Len()) {
		if first.Active(id) {
			if t.lines[id] = (line{place: first.PlaceIndex(id), counted: true, watched: true}); t.follow(id) {
				rows++
			}
			if now := names.PlaceIndex(id); now != first.PlaceIndex(id) && t.wants(id, now) {
				rows++
			}
		}
	}
	for _, s := range t.picked {
		for id := range s.lines.All() {
			t.lines[id].named = true
		}
	}
	if q.By == ByLine {
		t.rows = make([]row, 0, rows)
	}
	return t
}

// wants reports whether the query asks for a line's time at a place.
func (t *tally) wants(id, place uint32) bool {
	return t.places[place].wanted && (t.only == "" || t.only == t.names.Name(id))
}

// follow has a line's spells counted from now on, if it is wanted where it is.
func (t *tally) follow(id uint32) bool {
	wanted := t.wants(id, t.lines[id].place)
	if queue := &t.queues[id/neighbours]; wanted && *queue == nil {
		*queue = []spell{}
	}
	return wanted
}

func (t *tally) name(place uint32, line string) incident.Place {
	at := t.names.PlaceAt(place)
	return incident.Place{Region: at.Region, Node: at.Node, Port: at.Port, Line: line}
}

func (t *tally) start(window int64) int64 { return window * t.schedule.Window.Milliseconds() }

// during returns the part of the period that the windows [from, to) cover.
func (t *tally) during(from, to int64) span { return span{t.start(from), t.start(to)}.within(t.period) }

// add counts a chapter from one of its windows on.
func (t *tally) add(c chapter, from int64) error {
	wanted := func(first, n int64) (int64, int64) { return max(c.from+first, from), min(c.from+first+n, c.to) }
	events, spells := decoder{rest: c.events}, decoder{rest: c.spells}
	for len(events.rest) > 0 {
		t.event(t.during(wanted(events.number(), 1)), &events)
	}
	for len(spells.rest) > 0 {
		was := condition(spells.number())
		first, end := wanted(spells.number(), spells.number())
		for _, id := range spells.lines() {
			if first < end {
				t.queue(spell{first, id, uint16(end - first), was})
			}
		}
	}
	return cmp.Or(events.err, spells.err)
}

// event reads one, and acts on it unless its window is empty.
func (t *tally) event(window span, d *decoder) {
	var id, place uint32
	kind := d.number()
	if kind != allBlind {
		id = uint32(d.number())
	}
	if kind == placed {
		place = uint32(d.number())
	}
	switch {
	case window.length() == 0:
	case kind == allBlind:
		t.dark.add(window)
	case kind == placed:
		t.put(id, place, window.from)
	case t.lines[id].counted:
		t.leave(id, window.from)
		t.lines[id].watched, t.retired[t.names.Name(id)] = false, id
	}
}

// put has a line watched at a place from some time on. The time before a new line counts at its first place.
func (t *tally) put(id, place uint32, at int64) {
	l := &t.lines[id]
	if !l.counted {
		l.counted, l.place = true, place
		if former, found := t.retired[t.names.Name(id)]; found {
			t.leave(former, at)
			t.lines[former].counted, t.heirs = false, append(t.heirs, [2]uint32{former, id})
			t.endStay(id, at) // The time before is counted, and this id has no spell in it.
		}
	}
	t.leave(id, at)
	l.place, l.watched = place, true
	t.follow(id)
}

// leave ends a line's stay, and starts another.
func (t *tally) leave(id uint32, at int64) {
	t.countStay(id, at)
	t.endStay(id, at)
}

func (t *tally) endStay(id uint32, at int64) {
	t.lastLeft.Set(id, 1+t.left.Add(pastStay{at, t.lines[id].place, t.lastLeft.At(id)}))
}

// stayOf gives a stay its start.
func (t *tally) stayOf(s pastStay) stay {
	since := t.period.from
	if s.before != 0 {
		since = t.left.At(s.before - 1).to
	}
	return stay{span{since, s.to}, s.place}
}

func (t *tally) presentStay(id uint32, until int64) pastStay {
	return pastStay{until, t.lines[id].place, t.lastLeft.At(id)}
}

func (t *tally) countStay(id uint32, until int64) {
	s := t.stayOf(t.presentStay(id, until))
	times := t.calm(id, s)
	if !t.lines[id].watched {
		times.add(blind.correction(times))
	}
	t.account(id, s.place).add(times)
}

// calm divides a stay of a line that is watched and has no spell.
func (t *tally) calm(id uint32, s stay) Times {
	if t.lines[id].named {
		return t.divide(s.span, t.silencedLine(id, s.place))
	}
	return t.divide(s.span, t.places[s.place].silenced)
}

func (t *tally) divide(s span, silenced timeline) (times Times) {
	if s.length() == 0 {
		return times
	}
	times.Healthy = t.dark.outside(s)
	for _, part := range silenced.meeting(s) {
		part = part.within(s)
		times.Silenced += part.length()
		times.Healthy -= t.dark.outside(part)
	}
	times.Unmeasured = s.length() - times.Silenced - times.Healthy
	return times
}

// correction returns what to add to time that was counted as calm, if the line had the condition.
func (c condition) correction(calm Times) Times {
	switch c {
	case off:
		return Times{Healthy: -calm.Healthy, Unmeasured: -calm.Unmeasured, Off: calm.Healthy + calm.Unmeasured}
	case faulty:
		return Times{Healthy: -calm.Healthy, Unmeasured: -calm.Unmeasured, Faulty: calm.Healthy + calm.Unmeasured}
	}
	return Times{Healthy: -calm.Healthy, Unmeasured: calm.Healthy}
}

type spell struct {
	first   int64
	line    uint32
	windows uint16
	was     condition
}

// neighbours is how many consecutive lines have their spells queued together. Counted as they come, spells
// are all over the inventory, and a report spends most of its time waiting for memory.
const neighbours = 4096

func (t *tally) queue(s spell) {
	queue := &t.queues[s.line/neighbours]
	if *queue == nil {
		return
	}
	if *queue = append(*queue, s); len(*queue) == neighbours/4 {
		t.countSpells(*queue)
		*queue = (*queue)[:0]
	}
}

func (t *tally) countSpells(spells []spell) {
	for _, s := range spells {
		during := t.during(s.first, s.first+int64(s.windows))
		for past := t.presentStay(s.line, during.to); ; past = t.left.At(past.before - 1) {
			at := t.stayOf(past)
			if t.countSpell(s, stay{at.within(during), at.place}); past.before == 0 || at.from <= during.from {
				break
			}
		}
	}
}

func (t *tally) countSpell(s spell, part stay) {
	t.account(s.line, part.place).add(s.was.correction(t.calm(s.line, part)))
}

// account returns where a line's time at a place is summed.
func (t *tally) account(id, place uint32) *Times {
	if t.rows != nil && t.wants(id, place) {
		return t.rowOf(id, place)
	}
	return &t.places[place].Times
}

func (t *tally) rowOf(id, place uint32) *Times {
	l := &t.lines[id]
	for link := l.row; link != 0; link = t.nextRow.At(link - 1) {
		if t.rows[link-1].place == place {
			return &t.rows[link-1].Times
		}
	}
	at := uint32(len(t.rows))
	t.nextRow.Set(at, l.row)
	t.rows, l.row = append(t.rows, row{line: id, place: place}), at+1
	return &t.rows[at].Times
}

// finish counts the last spells, and ends every stay.
func (t *tally) finish() {
	for _, queue := range t.queues {
		t.countSpells(queue)
	}
	t.queues = nil
	for id, l := range t.lines {
		if l.counted {
			t.countStay(uint32(id), t.period.to)
		}
	}
	for _, pair := range t.heirs {
		for link := t.lines[pair[0]].row; link != 0; link = t.nextRow.At(link - 1) {
			former := t.rows[link-1]
			t.rows[link-1].Times = Times{}
			t.rowOf(pair[1], former.place).add(former.Times)
		}
	}
	*t = tally{names: t.names, places: t.places, rows: t.rows} // The rest need not last while the rows are sorted and written.
}
