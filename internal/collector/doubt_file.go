package collector

import (
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
)

// savedDoubts is doubts on the disk. A line that has baselines and is not named in it is trusted.
//
// It is written before the baselines, so it never says that any were inherited:
// a collector that starts asks for those again.
type savedDoubts struct {
	Version int `json:"version"`
	// Untried lists, in order, the lines that have no known fault.
	Untried []string               `json:"untried,omitempty"`
	Doubted map[string]*savedDoubt `json:"doubted,omitempty"`
	// Rechecks has the faulty lines whose recheck is unfinished, and for how long each must be calm.
	Rechecks map[string]time.Duration `json:"rechecks,omitempty"`
}

type savedDoubt struct {
	// Witness says that the collector sees the line's fault by its own means.
	Witness bool `json:"witness,omitempty"`
	// Heir says that it sees it against inherited baselines.
	Heir       bool              `json:"heir,omitempty"`
	Levels     []detect.Baseline `json:"levels,omitempty"`
	Relearning bool              `json:"relearning,omitempty"`
}

// savedDoubts shares memory with the collector. The caller holds the lock.
func (c *Collector) savedDoubts() savedDoubts {
	s := savedDoubts{Version: jsonVersion, Doubted: map[string]*savedDoubt{}, Rechecks: map[string]time.Duration{}}
	for name, r := range c.rechecks {
		if r.faulty {
			s.Rechecks[name] = r.need
		}
	}
	for name, d := range c.doubts {
		if d.stage == learning {
			s.Untried = append(s.Untried, name)
		} else {
			sees := d.stage == witnessing
			s.Doubted[name] = &savedDoubt{Witness: sees && !d.inherited, Heir: sees && d.inherited || d.saw, Levels: d.baselines, Relearning: d.relearning}
		}
	}
	slices.Sort(s.Untried)
	return s
}

// restoreDoubts follows the loading of the baselines.
func (c *Collector) restoreDoubts(s savedDoubts) {
	lines := c.detector.Lines()
	c.doubts, c.rechecks = doubts{}, rechecks{}
	for name, need := range s.Rechecks {
		c.rechecks[name] = &recheck{need: need}
	}
	for _, name := range lines {
		_, untried := slices.BinarySearch(s.Untried, name)
		switch d := s.Doubted[name]; {
		case d != nil && d.Witness:
			c.doubts[name] = &doubt{stage: witnessing}
		case d != nil:
			c.doubts[name] = &doubt{stage: unsure, saw: d.Heir, baselines: d.Levels, relearning: d.Relearning}
		case untried:
			c.doubts[name] = new(doubt)
		}
	}
	for _, line := range c.detector.Lost() { // A new config may have dropped the baseline that shows a fault.
		if name := lines[line]; c.doubts[name].vouches() {
			c.doubts[name] = new(doubt)
		}
	}
}
