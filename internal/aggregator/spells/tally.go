package spells

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/paged"
)

// Times divides some lines' time, in milliseconds.
type Times struct{ Healthy, Faulty, Unmeasured, Silenced, Off int64 }

func (t *Times) add(more Times) {
	*t = Times{t.Healthy + more.Healthy, t.Faulty + more.Faulty, t.Unmeasured + more.Unmeasured, t.Silenced + more.Silenced, t.Off + more.Off}
}

func (t Times) total() int64 { return t.Healthy + t.Faulty + t.Unmeasured + t.Silenced + t.Off }

// A tally adds up a period's chapters, in order.
//
// A line's period is cut into stays: at one place, and in the inventory or not. Each stay is counted as if
// the line had had no spell. Each spell then corrects that. So a healthy line costs one step, however long the period.
type tally struct {
	period   span
	schedule wire.Schedule
	names    *topology.Inventory // has every line and place of the period
	silences *silences
	// ofNamed has what silencedLine has returned of late.
	ofNamed map[pickedAt]timeline
	// partBits is the logarithm of the length of a part of the period.
	partBits int
	// dark is when no line was seen to be healthy, so far.
	dark    timeline
	places  []site
	lines   []line
	placeOf placeColumn
	// rows is nil unless the report is by line.
	rows *lineRows
	// only is the name of the one line that is wanted, or empty.
	only string
	// left has the stays that have ended, and lastLeft the position of each line's last plus one. Every line may have moved.
	left     paged.List[pastStay]
	lastLeft paged.List[uint32]
	// queues have the spells that are read and not yet counted. One is nil until any of its lines is wanted.
	queues [][]spell
	storm  []spell
	// A name that is retired and added again gets a new id, and is still one line.
	// retired has the ids that may yet get such an heir, and heirs the pairs, in order of time.
	retired map[string]uint32
	heirs   [][2]uint32
}

type site struct {
	Times
	silenced timeline
	// silencedIn has the parts of the period that meet it.
	silencedIn parts
	wanted     bool
}

// A line is a set of these marks.
type line byte

const (
	// A line is counted once it has been in the inventory during the period, and until it has an heir.
	counted line = 1 << iota
	watched
	// named says that some silence picks it out.
	named
	// restless says that it has a past stay.
	restless
)

func (l line) is(mark line) bool { return l&mark != 0 }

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
func newTally(q Query, schedule wire.Schedule, first, names *topology.Inventory, silences *silences) *tally {
	t := &tally{
		period: q.period(), schedule: schedule, names: names, only: q.Within.Line, lines: make([]line, names.Len()),
		queues: make([][]spell, names.Len()/neighbours+1), retired: map[string]uint32{}, placeOf: placeColumn{now: names},
		places: make([]site, 0, names.PlaceCount()),
	}
	t.ofNamed, t.partBits = map[pickedAt]timeline{}, bits.Len64(uint64(t.period.length()/64))
	t.silences = silences
	for at := range uint32(names.PlaceCount()) {
		silenced := silences.ofPlace(t.name(at, ""))
		t.places = append(t.places, site{silenced: silenced, silencedIn: t.partsOf(silenced...), wanted: q.Within.Holds(t.name(at, q.Within.Line))})
	}
	for id := range uint32(names.Len()) {
		if first.Active(id) {
			t.lines[id] = counted | watched
			t.placeOf.set(id, first.PlaceIndex(id))
			t.follow(id)
		}
		if silences.picks.Of(id) != 0 {
			t.lines[id] |= named
		}
	}
	if q.By == ByLine {
		t.rows = newLineRows(names)
	}
	return t
}

// wants reports whether the query asks for a line's time at a place.
func (t *tally) wants(id, place uint32) bool {
	return t.places[place].wanted && (t.only == "" || t.only == t.names.Name(id))
}

// follow has a line's spells counted from now on, if it is wanted where it is.
func (t *tally) follow(id uint32) {
	if queue := &t.queues[id/neighbours]; *queue == nil && t.wants(id, t.placeOf.at(id)) {
		*queue = []spell{}
	}
}

func (t *tally) name(place uint32, line string) incident.Place {
	at := t.names.PlaceAt(place)
	return incident.Place{Region: at.Region, Node: at.Node, Port: at.Port, Line: line}
}

func (t *tally) start(window int64) int64 { return window * t.schedule.Window.Milliseconds() }

// during returns the part of the period that the windows [from, to) cover.
func (t *tally) during(from, to int64) span { return span{t.start(from), t.start(to)}.within(t.period) }

// parts is a set of the 64 or fewer equal parts of the period.
type parts uint64

// partsOf returns those that some spans of the period meet.
func (t *tally) partsOf(spans ...span) (met parts) {
	for _, s := range spans {
		met |= 2<<((s.to-1-t.period.from)>>t.partBits) - 1<<((s.from-t.period.from)>>t.partBits)
	}
	return met
}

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
		lines, during := spells.lines(), t.during(first, end)
		if during.length() == 0 {
			continue
		}
		s := spell{first: first, windows: uint16(end - first), was: was, lit: t.dark.outside(during) == t.start(end-first)}
		t.queue(s, lines)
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
	case t.lines[id].is(counted):
		t.leave(id, window.from)
		t.lines[id] &^= watched
		t.retired[t.names.Name(id)] = id
	}
}

// put has a line watched at a place from some time on. The time before a new line counts at its first place.
func (t *tally) put(id, place uint32, at int64) {
	if !t.lines[id].is(counted) {
		t.lines[id] |= counted
		t.placeOf.set(id, place)
		if former, found := t.retired[t.names.Name(id)]; found {
			t.leave(former, at)
			t.lines[former] &^= counted
			t.heirs = append(t.heirs, [2]uint32{former, id})
			t.endStay(id, at) // The time before is counted, and this id has no spell in it.
		}
	}
	t.leave(id, at)
	t.lines[id] |= watched
	t.placeOf.set(id, place)
	t.follow(id)
}

// leave ends a line's stay, and starts another.
func (t *tally) leave(id uint32, at int64) {
	t.countStay(id, at)
	t.endStay(id, at)
}

func (t *tally) endStay(id uint32, at int64) {
	t.lines[id] |= restless
	t.lastLeft.Set(id, 1+t.left.Add(pastStay{at, t.placeOf.at(id), t.lastLeft.At(id)}))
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
	return pastStay{until, t.placeOf.at(id), t.lastLeft.At(id)}
}

func (t *tally) countStay(id uint32, until int64) {
	s := t.stayOf(t.presentStay(id, until))
	times := t.calm(id, s)
	if !t.lines[id].is(watched) {
		times.add(blind.correction(times))
	}
	t.account(id, s.place, times)
}

// plain reports whether a line has been watched at one place so far, and no silence picks it out.
func (t *tally) plain(id uint32) bool { return t.lines[id] == counted|watched }

// calm divides a stay of a line that is watched and has no spell.
func (t *tally) calm(id uint32, s stay) Times {
	if t.lines[id].is(named) {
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
	// lit says that all of it is in the period, and none is dark.
	lit bool
}

// neighbours is how many consecutive lines have their spells queued together. Counted as they come, spells
// are all over the inventory, and a report spends most of its time waiting for memory.
const neighbours, queueLength = 4096, 1024

// queue takes one spell of some lines. Those of a storm are near enough to each other as they are, and would fill every queue.
func (t *tally) queue(s spell, lines lineset.Set) {
	dense := len(lines) >= queueLength && lines.Len() > 4*len(lines)
	for s.line = range lines.All() {
		queue := &t.queues[s.line/neighbours]
		if *queue == nil {
			continue
		}
		if dense {
			queue = &t.storm
		}
		if *queue = append(*queue, s); len(*queue) == queueLength {
			t.countSpells(*queue)
			*queue = (*queue)[:0]
		}
	}
}

func (t *tally) countSpells(spells []spell) {
	// Each spell's line misses the processor's cache. In a tight loop, those misses overlap.
	var places [queueLength]uint32
	for i, s := range spells {
		places[i] = t.placeOf.at(s.line)
	}
	// The lines of a storm have the same spell.
	var last spell
	var during span
	var met parts
	var correction Times
	for i, s := range spells {
		last.line = s.line
		if s != last {
			last, during = s, t.during(s.first, s.first+int64(s.windows))
			met, correction = t.partsOf(during), s.was.correction(Times{Healthy: during.length()})
		}
		if s.lit && t.plain(s.line) && t.places[places[i]].silencedIn&met == 0 {
			t.account(s.line, places[i], correction)
			continue
		}
		for past := t.presentStay(s.line, during.to); ; past = t.left.At(past.before - 1) {
			at := t.stayOf(past)
			if t.countSpell(s, stay{at.within(during), at.place}); past.before == 0 || at.from <= during.from {
				break
			}
		}
	}
}

func (t *tally) countSpell(s spell, part stay) {
	t.account(s.line, part.place, s.was.correction(t.calm(s.line, part)))
}

// account adds to a line's time at a place.
func (t *tally) account(id, place uint32, times Times) {
	if t.rows != nil && t.wants(id, place) {
		t.rows.add(t.rows.find(lineAt{id, place}), times)
	} else {
		t.places[place].add(times)
	}
}

// finish counts the last spells, and ends every stay. It calls pause now and then, and gives up if that fails.
func (t *tally) finish(pause func() error) error {
	for _, queue := range append(t.queues, t.storm) {
		t.countSpells(queue)
	}
	t.queues = nil
	usual := t.divide(t.period, nil)
	if t.rows != nil {
		t.rows.usual = usual
	}
	// Most places have no silence, or the same as their neighbours.
	var silenced timeline
	whole := usual
	for id := range uint32(len(t.lines)) {
		if id%neighbours == 0 {
			if err := pause(); err != nil {
				return err
			}
		}
		if !t.plain(id) {
			if t.lines[id].is(counted) {
				t.countStay(id, t.period.to)
			}
			continue
		}
		place := t.placeOf.at(id)
		if own := t.places[place].silenced; !slices.Equal(own, silenced) {
			silenced, whole = own, t.divide(t.period, own)
		}
		if whole == usual && t.rows != nil && t.wants(id, place) {
			t.rows.addUsual(t.rows.find(lineAt{id, place}))
		} else {
			t.account(id, place, whole)
		}
	}
	for i := 0; t.rows != nil && i < len(t.heirs); i++ {
		t.rows.bequeath(t.heirs[i][0], t.heirs[i][1])
	}
	*t = tally{names: t.names, places: t.places, rows: t.rows} // The rest need not last while the rows are sorted and written.
	return nil
}
