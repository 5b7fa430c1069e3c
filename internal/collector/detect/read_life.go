package detect

import (
	"slices"

	"github.com/quorvet/quorvet/internal/collector/stream"
)

// ShowsLife reports whether a line has sent something that a link which is down would not: traffic, an answer to a probe, or a state that is up.
// Each interface whose counters come by gNMI must show that by itself, since the rest of a line may work while one of its links is down.
func (d *Detector) ShowsLife(line int) bool {
	refs, seen := d.index[line].refs, []stream.Labels(nil)
	for _, r := range refs {
		m, o := d.bound(r)
		if m.config.Profile != gnmiProfile || m.config.Kind != Counter || slices.Contains(seen, o.Source.Part) {
			continue
		}
		seen = append(seen, o.Source.Part)
		own := slices.DeleteFunc(slices.Clone(refs), func(other ref) bool {
			m, its := d.bound(other)
			return m.config.Profile != gnmiProfile || its.Source.Part != o.Source.Part
		})
		if !d.showLife(own) {
			return false
		}
	}
	return d.showLife(refs)
}

// showLife is that for some series. Counts of errors show nothing, since a dead link has none.
// A signal serves only where no traffic is counted, since a link can be lit and down.
func (d *Detector) showLife(series []ref) bool {
	lit, countsTraffic := false, false
	for _, r := range series {
		m, s, _ := d.view(r)
		switch {
		case s.Reader.LastTime == 0:
		case m.role != noRole:
			if m.failure(s.Reader.LastValue) == 0 {
				return true
			}
		case s.traffic(m) && !m.errors():
			if s.hasCarriedTraffic() {
				return true
			}
			countsTraffic = true
		case m.isSignal():
			lit = true
		}
	}
	return lit && !countsTraffic
}

func (s *series) hasCarriedTraffic() bool {
	if s.Reader.Counter {
		return s.Reader.Rises > 0
	}
	return s.Reader.LastValue > 0
}
