package fleet

import (
	"fmt"
	"slices"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/sim/scenario"
)

// A Span is the collectors from First up to, but not including, End. They are
// counted in the order of scenario.ByHost, so that a span has few of any one committee.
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
func (s Span) of(epoch *placement.Epoch, byCommittee bool) ([]uint32, error) {
	if s.Len() < 1 || s.End > len(epoch.Collectors) {
		return nil, fmt.Errorf("the range %v is not within the cluster's %d collectors", s, len(epoch.Collectors))
	}
	ids := scenario.ByHost(epoch)
	if byCommittee {
		place := func(id uint32) int {
			if committee, _, seated := epoch.Seat(id); seated {
				return committee
			}
			return len(epoch.Committees)
		}
		slices.SortStableFunc(ids, func(a, b uint32) int { return place(a) - place(b) })
	}
	return ids[s.First:s.End], nil
}

// ParsePart returns part "I/N" of an epoch's collectors, or all of them for "". No host is in two parts.
func ParsePart(text string, epoch *placement.Epoch) (Span, error) {
	if text == "" {
		return Span{End: len(epoch.Collectors)}, nil
	}
	var index, parts int
	if _, err := fmt.Sscanf(text+"\n", "%d/%d\n", &index, &parts); err != nil || index < 0 || index >= parts {
		return Span{}, fmt.Errorf("%q is not I/N, with I under N", text)
	}
	first, end, hosts := scenario.Site(epoch, index, parts)
	if parts > hosts {
		return Span{}, fmt.Errorf("the collectors are on %d hosts, too few for %d parts", hosts, parts)
	}
	return Span{first, end}, nil
}
