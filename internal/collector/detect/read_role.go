package detect

import (
	"slices"

	"github.com/quorvet/quorvet/internal/collector/profile"
)

// A role is that of a metric which says by itself whether a line works. It brings its own limit.
type role uint8

const (
	noRole      role = iota
	success          // 1 for a probe that was answered, 0 for one that was not
	lossRatio        // the share of probes lost, from 0 to 1
	lossPercent      // the same, from 0 to 100
	linkState        // 1 for up, and any other number for a way of being down
)

func roleOf(m profile.Meaning) role {
	switch {
	case m.Measures == profile.State:
		return linkState
	case m.Measures == profile.Success:
		return success
	case m.Measures == profile.Loss && m.Scale < 1:
		return lossPercent
	case m.Measures.Probes():
		return lossRatio
	}
	return noRole
}

// failure returns how much of a sample was a failure, from 0 to 1.
func (m *metric) failure(v float64) float64 {
	switch m.role {
	case success:
		v = 1 - v
	case lossRatio, lossPercent:
		v *= m.config.Scale
	case linkState:
		return oneIf(!slices.Contains(m.config.Healthy, v))
	}
	return min(max(v, 0), 1)
}

// working returns the value of a probe or a link that works.
func (m *metric) working() float64 {
	if m.role == linkState {
		return m.config.Healthy[0]
	}
	return oneIf(m.role == success)
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
