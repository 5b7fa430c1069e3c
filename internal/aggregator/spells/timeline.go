package spells

import (
	"cmp"
	"slices"
	"sort"

	"github.com/quorvet/quorvet/internal/model/incident"
)

// A span is the Unix milliseconds [from, to). It is empty unless from < to.
type span struct{ from, to int64 }

func (s span) length() int64 { return max(0, s.to-s.from) }

func (s span) within(other span) span { return span{max(s.from, other.from), min(s.to, other.to)} }

// A timeline is spans that ascend and do not touch.
type timeline []span

// add takes a span that starts no earlier than the others.
func (t *timeline) add(s span) {
	if n := len(*t); n > 0 && s.from <= (*t)[n-1].to {
		(*t)[n-1].to = max((*t)[n-1].to, s.to)
	} else if s.length() > 0 {
		*t = append(*t, s)
	}
}

// meeting returns the spans that overlap one, which must not be empty.
func (t timeline) meeting(s span) timeline {
	t = t[sort.Search(len(t), func(i int) bool { return t[i].to > s.from }):]
	n := 0
	for n < len(t) && t[n].from < s.to {
		n++
	}
	return t[:n]
}

// outside returns how much of a span the timeline leaves free.
func (t timeline) outside(s span) int64 {
	free := s.length()
	for _, part := range t.meeting(s) {
		free -= part.within(s).length()
	}
	return free
}

// silenceIndex has a period's silences by their places, less the port. A place then need not be tried against them all.
type silenceIndex map[incident.Place][]incident.Silence

func spanOf(s incident.Silence) span {
	from, until := s.Span()
	return span{from.UnixMilli(), until.UnixMilli()}
}

// indexSilences also returns the lines that some silence names.
func indexSilences(all []incident.Silence, period span) (_ silenceIndex, named map[string]bool) {
	index, named := silenceIndex{}, map[string]bool{}
	for _, s := range all {
		if spanOf(s).within(period).length() == 0 {
			continue
		}
		key := incident.Place{Region: s.Place.Region, Node: s.Place.Node, Line: s.Place.Line}
		if index[key] = append(index[key], s); key.Line != "" {
			named[key.Line] = true
		}
	}
	return index, named
}

// of returns when a place, or a line at it, was silenced.
func (index silenceIndex) of(place incident.Place) (silenced timeline) {
	var spans []span
	for _, region := range []string{"", cmp.Or(place.Region, incident.Unnamed)} {
		for _, node := range []string{"", cmp.Or(place.Node, incident.Unnamed)} {
			for _, line := range slices.Compact([]string{"", place.Line}) {
				for _, s := range index[incident.Place{Region: region, Node: node, Line: line}] {
					if s.Place.Holds(place) {
						spans = append(spans, spanOf(s))
					}
				}
			}
		}
	}
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for _, s := range spans {
		silenced.add(s)
	}
	return silenced
}
