package detect

import (
	"cmp"
	"math"
)

// A reach says whether a probe or a link has ever worked.
type reach uint8

const (
	untried     reach = iota
	unreached         // it has failed in every sample
	justReached       // in the last window with samples, having been unreached
	reached
)

// testLimit counts the samples past the limit. It returns 0 for a probe or link that has
// never worked. It explains the verdict if its p-value is under the baseline's.
func (s *series) testLimit(m *metric, values []float64, baseline float64, buffers *scratch) float64 {
	badness, total, sum, weight := buffers.badness[:0], 0.0, 0.0, 0.0
	works := s.Reach >= justReached || m.role == noRole
	for _, v := range values {
		bad := m.pastLimit(v)
		if works = works || bad < 1; !works {
			continue
		}
		badness, total = append(badness, bad), total+bad
		if bad > 0 || m.role == success {
			sum, weight = sum+v, weight+1
		}
	}
	switch buffers.badness = badness; {
	case !works:
		s.Reach = unreached
		return 0
	case s.Reach == unreached:
		s.Reach = justReached
	default:
		s.Reach = reached
	}
	p := s.Counts[limit].test(badness, total, func() law {
		return m.law(limit, m.allowed(), cmp.Or(s.Reader.Interval, math.MaxFloat32))
	})
	if p < baseline && weight > 0 {
		s.Value, s.Expected = sum/weight, oneIf(m.role == success || m.role == linkState)
		if m.role == noRole {
			s.Expected = *m.config.Limit
		}
	}
	return p
}
