package spells

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
)

const (
	// farthestDays is how far past the last window a report follows a silence that recurs. Each of its turns takes memory.
	farthestDays = 400
	// mostLinks is a little more than the lists of one moment can need.
	mostLinks = state.MostListed * 6 / 5
)

// silences are those of a period, as a tally needs them. They leave out those that cover a line only for so long.
type silences struct {
	period span
	count  int
	whole  byPlace // those that pick no lines
	// A group is the silences that pick the same lines: by a name, by a list, or by the label that they have now.
	// picks has each line's groups. Retired lines count, and so do those that have left a silence's place.
	groups []byPlace
	picks  lineset.Chains
	// byLabel has the groups of labels, by name and folded value.
	byLabel map[string]map[string]uint32
	// last is what ofPlace returned for some silences. A node's ports can mostly share it.
	last     timeline
	lastFrom []*file
}

// byPlace files silences under their places, so a port need not be tried against them all.
type byPlace map[incident.Place]*file

// A file has the silences of one place. If they are several, it joins their times once, for all the ports below.
type file struct {
	timings []*timing
	joined  timeline
}

func (f *file) appendTo(spans []span) []span {
	if len(f.timings) > 1 {
		for _, t := range f.timings {
			f.joined = t.appendTo(f.joined)
		}
		f.timings, f.joined = nil, joined(f.joined)
	}
	for _, t := range f.timings {
		spans = t.appendTo(spans)
	}
	return append(spans, f.joined...)
}

// A timing is a silence without its lines.
type timing struct {
	from, until time.Time
	every       time.Duration
	within      span // the period, less the time before the silence was made and after it was lifted
}

// appendTo adds the spans in which it was in force.
func (t *timing) appendTo(spans []span) []span {
	if t.every == 0 {
		return append(spans, span{t.from.UnixMilli(), t.until.UnixMilli()}.within(t.within))
	}
	plain := incident.Silence{From: t.from, Until: t.until, Plan: incident.Plan{Every: t.every}}
	for _, turn := range plain.Turns(time.UnixMilli(t.within.from), time.UnixMilli(t.within.to)) {
		spans = append(spans, span{turn.From.UnixMilli(), turn.Until.UnixMilli()}.within(t.within))
	}
	return spans
}

// silences reads those of a query's period, and holds none of their lists.
func (l Ledger) silences(ctx context.Context, head *state.Head, q Query) (*silences, error) {
	all := &silences{period: q.period(), whole: byPlace{}, byLabel: map[string]map[string]uint32{}}
	// No time counts from before the oldest window, since some silences of that time are gone.
	all.period.from = max(all.period.from, head.Schedule.Start(head.Oldest).UnixMilli())
	farthest := head.Schedule.End(head.Last).AddDate(0, 0, farthestDays).UnixMilli()
	names, labels := head.Current.Inventory, lineLabels{head.Newest().Inventory, head.Facts.Scanning()}
	err := l.Store.EachSilenceDuring(q.From, q.To, func(s incident.Silence) error {
		t := all.timingOf(s)
		switch {
		case t.within.length() == 0 || s.UpTo > 0:
			return ctx.Err()
		case s.Every > 0 && t.within.to > farthest:
			return fmt.Errorf("%w: while silence %d recurs, it must end within %d days from now", ErrTooLong, s.ID, farthestDays)
		case all.picks.Links() > mostLinks:
			return fmt.Errorf("%w for so many silences by list", ErrTooLong)
		}
		all.add(s, t, names, labels)
		return l.Yield(ctx)
	})
	for name, groups := range all.byLabel {
		if err = cmp.Or(err, l.Yield(ctx)); err == nil {
			all.pickByLabel(name, groups, names, labels)
		}
	}
	return all, err
}

// size returns about how many bytes they take.
func (all *silences) size() int64 {
	const perSilence = 256
	return int64(all.picks.Size() + perSilence*all.count)
}

func (all *silences) timingOf(s incident.Silence) *timing {
	from, _ := s.Span()
	within := span{from.UnixMilli(), s.Lapses().UnixMilli()}.within(all.period)
	return &timing{from: s.From, until: s.Until, every: s.Every, within: within}
}

func (all *silences) add(s incident.Silence, t *timing, names *topology.Inventory, labels lineLabels) {
	place, group := incident.Place{Region: s.Place.Region, Node: s.Place.Node, Port: s.Place.Port}, all.whole
	switch {
	case s.Place.Line != "" || s.Listed.Len() > 0:
		number := all.newGroup()
		all.picks.Add(number, namedLines(s, names, labels), nil)
		group = all.groups[number]
	case s.Label.Name != "":
		group = all.groupOf(s.Label)
	}
	if group[place] == nil {
		group[place] = new(file)
	}
	group[place].timings = append(group[place].timings, t)
	all.count++
}

func (all *silences) newGroup() uint32 {
	all.groups = append(all.groups, byPlace{})
	return uint32(len(all.groups) - 1)
}

func (all *silences) groupOf(label facts.Label) byPlace {
	if all.byLabel[label.Name] == nil {
		all.byLabel[label.Name] = map[string]uint32{}
	}
	groups, value := all.byLabel[label.Name], string(incident.FoldCase(nil, label.Value))
	if _, known := groups[value]; !known {
		groups[value] = all.newGroup()
	}
	return all.groups[groups[value]]
}

// namedLines yields the lines that a silence picks, from among those that it names or lists.
func namedLines(s incident.Silence, names *topology.Inventory, labels lineLabels) func(yield func(uint32) bool) {
	return func(yield func(uint32) bool) {
		heirs := s.Listed.Heirs(names)
		candidates := func(yield func(uint32) bool) {
			for id := range s.Listed.All {
				if !yield(id) {
					return
				}
			}
			slices.Values(heirs)(yield)
		}
		if s.Place.Line != "" {
			id, known := names.Lookup(s.Place.Line)
			if !known {
				return
			}
			candidates = slices.Values(slices.DeleteFunc(slices.Clone(names.Namesakes(id)), func(id uint32) bool {
				return s.Listed.Len() > 0 && !s.Listed.Has(id) && !slices.Contains(heirs, id)
			}))
		}
		for id := range candidates {
			if int(id) >= names.Len() {
				continue
			}
			labelled := s.Label.Name == "" || strings.EqualFold(labels.of(id, s.Label.Name), s.Label.Value)
			if labelled && !yield(id) {
				return
			}
		}
	}
}

// lineLabels goes by the newest inventory, since facts change at once, before an edit is in force.
type lineLabels struct {
	newest *topology.Inventory
	table  *facts.Table
}

// of returns a line's present label, or the one that it was retired with. A line that has returned has it under its newest id.
func (l lineLabels) of(id uint32, name string) string {
	if !l.newest.Active(id) {
		id, _ = l.newest.Lookup(l.newest.Name(id))
	}
	return l.table.LastLabel(id, name)
}

// pickByLabel finds the lines of all the groups of one label's name, in one pass.
func (all *silences) pickByLabel(name string, groups map[string]uint32, names *topology.Inventory, labels lineLabels) {
	lines := map[uint32][]uint32{}
	var folded []byte
	for id := range uint32(names.Len()) {
		folded = incident.FoldCase(folded[:0], labels.of(id, name))
		if group, found := groups[string(folded)]; found {
			lines[group] = append(lines[group], id)
		}
	}
	for group, ids := range lines {
		all.picks.Add(group, slices.Values(ids), nil)
	}
}

// holding adds the silences whose places hold a port.
func (b byPlace) holding(found []*file, port incident.Place) []*file {
	if len(b) <= 1 {
		for place, f := range b {
			if place.Holds(port) {
				found = append(found, f)
			}
		}
		return found
	}
	for _, region := range [...]string{"", cmp.Or(port.Region, incident.Unnamed)} {
		for _, node := range [...]string{"", cmp.Or(port.Node, incident.Unnamed)} {
			for _, name := range [...]string{"", cmp.Or(port.Port, incident.Unnamed)} {
				if f := b[incident.Place{Region: region, Node: node, Port: name}]; f != nil {
					found = append(found, f)
				}
			}
		}
	}
	return found
}

// ofPlace returns when a port was silenced as a whole.
func (all *silences) ofPlace(port incident.Place) timeline {
	if files := all.whole.holding(nil, port); !slices.Equal(files, all.lastFrom) {
		all.last, all.lastFrom = timelineOf(nil, files), files
	}
	return all.last
}

// pickedAt stands for the lines of one place that the same silences pick.
type pickedAt struct {
	groups lineset.Chain
	place  uint32
}

// silencedLine returns when a line was silenced, had it been at a place throughout.
func (t *tally) silencedLine(id, place uint32) timeline {
	const mostKept = 1 << 12
	key := pickedAt{t.silences.picks.Of(id), place}
	if known, found := t.ofNamed[key]; found {
		return known
	}
	if len(t.ofNamed) == mostKept {
		clear(t.ofNamed)
	}
	var files []*file
	port := t.name(place, "")
	for group := range t.silences.picks.Sets(key.groups) {
		files = t.silences.groups[group].holding(files, port)
	}
	silenced := timelineOf(t.places[place].silenced, files)
	t.ofNamed[key] = silenced
	return silenced
}

// timelineOf joins the times of some silences to a timeline, which it leaves alone.
func timelineOf(known timeline, files []*file) timeline {
	spans := slices.Clone(known)
	for _, f := range files {
		spans = f.appendTo(spans)
	}
	return joined(spans)
}

func joined(spans []span) (all timeline) {
	spans = slices.DeleteFunc(spans, func(s span) bool { return s.length() == 0 })
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for _, s := range spans {
		all.add(s)
	}
	return all
}
