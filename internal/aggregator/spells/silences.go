package spells

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// timedSilence is a silence's place, and when it was in force during a period.
type timedSilence struct {
	place incident.Place
	spans []span
}

// silenceIndex has the silences of whole places, by those less the port. A place then need not be tried against them all.
type silenceIndex map[incident.Place][]timedSilence

// pickedSilence is one for some lines of its place: by name, by list, or by the label that they have now.
type pickedSilence struct {
	timedSilence
	lines lineset.Set
}

// indexSilences leaves out those that cover a line only for so long.
func indexSilences(all []incident.Silence, period span, names *topology.Inventory, labels *facts.Table) (_ silenceIndex, picked []pickedSilence) {
	index := silenceIndex{}
	for _, s := range all {
		timed := timedSilence{place: s.Place}
		for _, turn := range s.Turns(time.UnixMilli(period.from), time.UnixMilli(period.to)) {
			from, until := turn.Span()
			if during := (span{from.UnixMilli(), until.UnixMilli()}).within(period); during.length() > 0 {
				timed.spans = append(timed.spans, during)
			}
		}
		switch key := (incident.Place{Region: s.Place.Region, Node: s.Place.Node}); {
		case len(timed.spans) == 0 || s.UpTo > 0:
		case s.ByLine():
			picked = append(picked, pickedSilence{timed, pickedLines(s, names, labels)})
		default:
			index[key] = append(index[key], timed)
		}
	}
	return index, picked
}

// pickedLines has retired lines too, and those that have left the silence's place.
func pickedLines(s incident.Silence, names *topology.Inventory, labels *facts.Table) lineset.Set {
	var lines lineset.Set
	if s.Place.Line == "" {
		lines = lineset.Select(names.Len(), func(at int) uint64 { return ^uint64(0) >> max(0, 64*at+64-names.Len()) })
	} else if id, known := names.Lookup(s.Place.Line); known {
		lines = lineset.SetOf(slices.Sorted(slices.Values(names.Namesakes(id)))...)
	}
	labels = labels.Scanning()
	return lines.Where(func(id uint32) bool { return s.Picks(labels, id) })
}

// of returns when a place was silenced.
func (index silenceIndex) of(place incident.Place) timeline {
	var spans []span
	for _, region := range []string{"", cmp.Or(place.Region, incident.Unnamed)} {
		for _, node := range []string{"", cmp.Or(place.Node, incident.Unnamed)} {
			for _, s := range index[incident.Place{Region: region, Node: node}] {
				if s.place.Holds(place) {
					spans = append(spans, s.spans...)
				}
			}
		}
	}
	return timelineOf(spans)
}

// silencedLine returns when a line was silenced, had it been at a place throughout.
func (t *tally) silencedLine(id, place uint32) timeline {
	const mostKept = 1 << 14
	if known, found := t.ofNamed[lineAt{id, place}]; found {
		return known
	}
	if len(t.ofNamed) == mostKept {
		clear(t.ofNamed)
	}
	spans := slices.Clone(t.places[place].silenced)
	for _, s := range t.picked {
		if s.lines.Has(id) && s.place.Holds(t.name(place, s.place.Line)) {
			spans = append(spans, s.spans...)
		}
	}
	silenced := timelineOf(spans)
	t.ofNamed[lineAt{id, place}] = silenced
	return silenced
}

func timelineOf(spans []span) (all timeline) {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for _, s := range spans {
		all.add(s)
	}
	return all
}
