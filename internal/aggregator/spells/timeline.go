package spells

import (
	"sort"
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
