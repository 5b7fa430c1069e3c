package collector

import (
	"math"

	"github.com/quorvet/quorvet/internal/detect"
)

// sources keeps each metric of a line to one series at a time. Two series that
// differ only in a label that names nothing, such as a direction or a replica,
// would otherwise be tested as one that jumps between them.
type sources struct {
	lines    int
	byMetric [][]source // then by line
}

type source struct {
	series   uint32 // fingerprint
	last     uint32 // Unix seconds of its newest sample
	patience uint16 // seconds of silence after which another series takes over; 0 before any sample
}

// firstPatience holds until a series has shown how often it is polled.
const firstPatience = 150

// admit reports whether a sample comes from the series in use, or from one that now replaces it.
func (all *sources) admit(line int, metric detect.MetricID, series uint64, second int64) bool {
	for int(metric) >= len(all.byMetric) {
		all.byMetric = append(all.byMetric, make([]source, all.lines))
	}
	s, at := &all.byMetric[metric][line], uint32(max(0, second))
	switch {
	case s.patience == 0:
		s.patience = firstPatience
	case s.series != uint32(series):
		if at <= s.last+uint32(s.patience) {
			return false
		}
	case at <= s.last:
		return true
	default:
		s.patience = uint16(min(3*uint64(at-s.last)/2+1, math.MaxUint16))
	}
	s.series, s.last = uint32(series), at
	return true
}

// move carries the series in use from one list of lines to a new roster.
func (all *sources) move(from []string, to roster) {
	all.lines = len(to.lines)
	for metric, before := range all.byMetric {
		all.byMetric[metric] = make([]source, all.lines)
		for i, name := range from {
			if line, stays := to.index[name]; stays {
				all.byMetric[metric][line] = before[i]
			}
		}
	}
}
