package fleet

import (
	"fmt"
	"slices"

	"github.com/quorvet/quorvet/internal/placement"
)

// A Span is the collectors from First up to, but not including, End. They are
// counted committee by committee, spares last, so that a span shares few lists of lines.
type Span struct{ First, End int }

// UnmarshalText reads FIRST:END.
func (s *Span) UnmarshalText(text []byte) error {
	if _, err := fmt.Sscanf(string(text)+"\n", "%d:%d\n", &s.First, &s.End); err != nil || s.First < 0 || s.End <= s.First {
		return fmt.Errorf("%q is not FIRST:END, such as 0:3000", text)
	}
	return nil
}

func (s Span) String() string { return fmt.Sprintf("%d:%d", s.First, s.End) }

// Len returns the number of collectors.
func (s Span) Len() int { return s.End - s.First }

// Part returns one of so many nearly equal parts, counted from 0.
func (s Span) Part(index, parts int) Span {
	return Span{s.First + s.Len()*index/parts, s.First + s.Len()*(index+1)/parts}
}

// of returns the ids of the span's collectors.
func (s Span) of(epoch *placement.Epoch) ([]uint32, error) {
	if s.Len() < 1 || s.End > len(epoch.Collectors) {
		return nil, fmt.Errorf("the range %v is not within the cluster's %d collectors", s, len(epoch.Collectors))
	}
	var ids []uint32
	for _, committee := range epoch.Committees {
		ids = append(ids, committee.Members...)
	}
	seated := slices.Sorted(slices.Values(ids))
	for id := range uint32(len(epoch.Collectors)) {
		if _, found := slices.BinarySearch(seated, id); !found {
			ids = append(ids, id)
		}
	}
	return ids[s.First:s.End], nil
}

// ParsePart returns part "I/N" of so many collectors, or all of them for "".
func ParsePart(text string, collectors int) (Span, error) {
	all := Span{End: collectors}
	if text == "" {
		return all, nil
	}
	var index, parts int
	if _, err := fmt.Sscanf(text+"\n", "%d/%d\n", &index, &parts); err != nil || index < 0 || index >= parts || parts > collectors {
		return Span{}, fmt.Errorf("%q is not I/N, with I under N and N at most the %d collectors", text, collectors)
	}
	return all.Part(index, parts), nil
}
