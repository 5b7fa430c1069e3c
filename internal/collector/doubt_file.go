package collector

import "slices"

// savedDoubts is doubts on the disk. A line that has baselines and is not named in it is trusted.
type savedDoubts struct {
	Version int               `json:"version"`
	Untried []string          `json:"untried,omitempty"`
	Doubted map[string]*doubt `json:"doubted,omitempty"`
}

// savedDoubts shares memory with the collector. The caller holds the lock.
func (c *Collector) savedDoubts() savedDoubts {
	s := savedDoubts{Version: jsonVersion, Doubted: c.doubts.byName}
	for line, untried := range c.doubts.untried {
		if untried {
			s.Untried = append(s.Untried, c.roster.lines[line])
		}
	}
	slices.Sort(s.Untried)
	return s
}

// restoreDoubts follows the loading of the baselines.
func (c *Collector) restoreDoubts(s savedDoubts) {
	lines := c.detector.Lines()
	c.doubts = doubts{untried: make([]bool, len(lines)), byName: map[string]*doubt{}}
	for line, name := range lines {
		_, c.doubts.untried[line] = slices.BinarySearch(s.Untried, name)
		if d := s.Doubted[name]; d != nil {
			c.doubts.byName[name] = d
		}
	}
	for _, line := range c.detector.Lost() { // A new config may have dropped the baseline that shows a fault.
		c.doubts.untried[line] = s.Doubted[lines[line]] == nil
	}
}
