package collector

import (
	"maps"
	"slices"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// savedComparisons is the part of savedDoubts that is about reserves. Those are not saved, but asked for again.
type savedComparisons struct {
	// Uncompared lists the lines whose comparison is not over.
	Uncompared []string `json:"uncompared,omitempty"`
	// By line, Away has the metrics that are worse than their reserves, and Counted those that are among the Fits.
	Away     map[string][]string        `json:"away,omitempty"`
	Counted  map[string][]string        `json:"counted,omitempty"`
	Borrowed map[string][]savedBorrowed `json:"borrowed,omitempty"`
	// The fits are by metric. They show how far this collector is from the lines' former ones.
	Fits        map[string]fit `json:"fits,omitempty"`
	EarlierFits map[string]fit `json:"earlier_fits,omitempty"`
}

type savedBorrowed struct {
	wire.Baseline
	Mended  bool `json:"mended,omitempty"`
	Dropped bool `json:"dropped,omitempty"`
	Adopted bool `json:"adopted,omitempty"`
	Away    bool `json:"away,omitempty"`
	Others  fit  `json:"others,omitzero"`
}

// savedComparisons shares memory with the collector. The caller holds the lock.
func (c *Collector) savedComparisons() savedComparisons {
	s := savedComparisons{
		Uncompared: slices.Sorted(maps.Keys(c.comparisons)), Fits: c.metricFits, EarlierFits: c.earlierFits,
		Away: map[string][]string{}, Counted: map[string][]string{}, Borrowed: map[string][]savedBorrowed{},
	}
	for name, k := range c.comparisons {
		if away := k.away(); len(away) > 0 {
			s.Away[name] = away
		}
		if len(k.counted) > 0 {
			s.Counted[name] = k.counted
		}
		for _, m := range k.metrics {
			if m.borrowed {
				s.Borrowed[name] = append(s.Borrowed[name], savedBorrowed{m.Baseline, m.mended, m.dropped, m.adopted, m.away, m.others})
			}
		}
	}
	return s
}

func (c *Collector) restoreComparisons(s savedComparisons) {
	maps.Copy(c.metricFits, s.Fits)
	maps.Copy(c.earlierFits, s.EarlierFits)
	for _, name := range s.Uncompared {
		k := &comparison{wereAway: s.Away[name], counted: s.Counted[name]}
		for _, saved := range s.Borrowed[name] {
			if !c.detector.Ignores(saved.Metric) {
				m := k.borrow(saved.Baseline, saved.Mended)
				m.dropped, m.adopted, m.away, m.others = saved.Dropped, saved.Adopted, saved.Away, saved.Others
			}
		}
		c.comparisons[name] = k
	}
}
