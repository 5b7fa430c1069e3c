package collector

import (
	"math"
	"slices"
)

// savedDoubts is doubts on the disk. A line that has baselines and is not named in it is trusted.
type savedDoubts struct {
	Version int               `json:"version"`
	Untried []string          `json:"untried,omitempty"`
	Doubted map[string]*doubt `json:"doubted,omitempty"`
	// Outliers counts the baselines of each line that is being reported. A new config may drop the one that shows its fault.
	Outliers map[string]int `json:"outliers,omitempty"`
}

// savedDoubts shares memory with the collector. The caller holds the lock.
func (c *Collector) savedDoubts() savedDoubts {
	s := savedDoubts{Version: jsonVersion, Doubted: c.doubts.byName, Outliers: map[string]int{}}
	for line, untried := range c.doubts.untried {
		if untried {
			s.Untried = append(s.Untried, c.roster.lines[line])
		}
	}
	slices.Sort(s.Untried)
	if len(c.readings) == 0 {
		return s
	}
	last := c.readings[len(c.readings)-1]
	for _, v := range last.notable {
		name := last.roster.lines[v.line]
		if line, ok := c.roster.index[name]; ok && !math.IsNaN(v.p) {
			s.Outliers[name] = len(c.detector.Levels(line))
		}
	}
	return s
}

// restoreDoubts follows the loading of the baselines.
func (c *Collector) restoreDoubts(s savedDoubts) {
	lines := c.detector.Lines()
	c.doubts = doubts{untried: make([]bool, len(lines)), byName: map[string]*doubt{}}
	for line, name := range lines {
		_, untried := slices.BinarySearch(s.Untried, name)
		c.doubts.untried[line] = untried || s.Outliers[name] > 0 && len(c.detector.Levels(line)) < s.Outliers[name]
		if d := s.Doubted[name]; d != nil {
			c.doubts.byName[name] = d
		}
	}
}
