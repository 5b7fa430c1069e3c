package collector

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// doubtsVersion is that of doubtsFile. Version 1 has no Baselines, and leaves Accepted to the memo.
// Version 2 has no Limited or Calmed, and 3 nothing of borrowed levels, fits or unanswered windows.
const doubtsVersion = 4

// savedDoubts says how far one file of baselines can be trusted. A line that is not named in it is trusted.
type savedDoubts struct {
	Version int `json:"version"`
	// Baselines is that file's checksum. The doubts are written first, so Before has those of the file that it replaces.
	Baselines uint32          `json:"baselines"`
	Before    json.RawMessage `json:"before,omitempty"`
	// Accepted is the serial of the last acceptance that the baselines reflect.
	Accepted int64 `json:"accepted"`
	// Untried lists, in order, the lines that have no known fault.
	Untried []string `json:"untried,omitempty"`
	savedComparisons
	Doubted  map[string]*savedDoubt  `json:"doubted,omitempty"`
	Disputes map[string]savedDispute `json:"disputes,omitempty"`
	Rechecks map[string]savedRecheck `json:"rechecks,omitempty"`
	Pending  acceptances             `json:"pending,omitempty"`
	Absent   absences                `json:"absent,omitempty"`
}

// A savedDoubt that is neither Witness nor Trying is unsure.
type savedDoubt struct {
	Witness    bool              `json:"witness,omitempty"`
	Trying     bool              `json:"trying,omitempty"`
	Inherited  bool              `json:"inherited,omitempty"`
	Complete   bool              `json:"complete,omitempty"`
	Earlier    bool              `json:"earlier,omitempty"`
	Expected   []wire.Baseline   `json:"expected,omitempty"`
	Levels     []detect.Baseline `json:"levels,omitempty"`
	Blamed     []wire.Baseline   `json:"blamed,omitempty"`
	Relearning bool              `json:"relearning,omitempty"`
	Limited    bool              `json:"limited,omitempty"`
	Calmed     bool              `json:"calmed,omitempty"`
	Unreached  int               `json:"unreached,omitempty"`
}

type savedDispute struct {
	Accusers   map[wire.Alias]bool `json:"accusers,omitempty"`
	Levels     []detect.Baseline   `json:"levels,omitempty"`
	Relearning bool                `json:"relearning,omitempty"`
}

type savedRecheck struct {
	Need    time.Duration        `json:"need"`
	Unseen  bool                 `json:"unseen,omitempty"`
	Awaited map[string]time.Time `json:"awaited,omitempty"`
}

// savedDoubts shares memory with the collector. The caller holds the lock.
func (c *Collector) savedDoubts(baselines uint32) savedDoubts {
	s := savedDoubts{
		Version: doubtsVersion, Baselines: baselines, Accepted: c.accepted, savedComparisons: c.savedComparisons(),
		Doubted: map[string]*savedDoubt{}, Rechecks: map[string]savedRecheck{}, Pending: c.pending, Absent: c.absent,
	}
	for name, r := range c.rechecks {
		if r.faulty {
			s.Rechecks[name] = savedRecheck{r.need, r.unseen, map[string]time.Time{}}
			for metric, count := range r.awaited {
				if count.until.IsZero() {
					s.Rechecks[name].Awaited[metric] = count.last
				}
			}
		}
	}
	for name, d := range c.doubts {
		if d.stage == learning {
			s.Untried = append(s.Untried, name)
		} else {
			s.Doubted[name] = &savedDoubt{d.stage == witnessing, d.stage == trying, d.inherited, d.complete, d.earlier, d.expected, d.baselines, d.blamed, d.relearning, d.limited, d.calmed, d.unreached}
		}
	}
	s.Disputes = map[string]savedDispute{}
	for name, d := range c.disputes {
		s.Disputes[name] = savedDispute{d.accusers, d.repair.baselines, d.repair.relearning}
	}
	slices.Sort(s.Untried)
	return s
}

// about returns the doubts that go with a file of baselines, or nil if s has none. accepted is the memo's.
func (s savedDoubts) about(baselines uint32, accepted *int64) *savedDoubts {
	before := s.Before
	switch s.Before = nil; {
	case s.Version == 1:
		s.Version, s.Baselines, s.Accepted = doubtsVersion, baselines, *cmp.Or(accepted, new(int64(unknownSerial)))
		return &s
	case s.Version >= 2 && s.Version <= doubtsVersion && s.Baselines == baselines:
		return &s
	}
	var earlier savedDoubts
	if json.Unmarshal(before, &earlier) != nil {
		return nil
	}
	return earlier.about(baselines, accepted)
}

// restoreDoubts follows the loading of the baselines. With no doubts to go with those, any may have been learnt during a fault.
func (c *Collector) restoreDoubts(s *savedDoubts) {
	lines := c.detector.Lines()
	c.doubts, c.rechecks, c.pending, c.absent = doubts{}, rechecks{}, acceptances{}, absences{}
	c.comparisons, c.disputes = comparisons{}, disputes{}
	if s == nil {
		for _, name := range lines {
			c.comparisons[name], c.disputes[name] = new(comparison), new(dispute)
			c.doubts[name], c.accepted = &doubt{inherited: true}, unknownSerial
		}
		return
	}
	c.accepted = s.Accepted
	maps.Copy(c.pending, s.Pending)
	maps.Copy(c.absent, s.Absent)
	c.restoreComparisons(s.savedComparisons)
	for name, saved := range s.Disputes {
		c.disputes[name] = &dispute{accusers: saved.Accusers, repair: doubt{baselines: saved.Levels, relearning: saved.Relearning}}
		if len(saved.Accusers) > 0 && c.comparisons[name] == nil { // It needs its reserve again.
			c.comparisons[name] = new(comparison)
		}
	}
	for name, saved := range s.Rechecks {
		r := &recheck{need: saved.Need, unseen: saved.Unseen, faulty: true}
		for metric, last := range saved.Awaited {
			if !c.detector.Ignores(metric) {
				r.await(metric, last)
			}
		}
		c.rechecks[name] = r
	}
	for _, name := range lines {
		if _, untried := slices.BinarySearch(s.Untried, name); untried {
			c.doubts[name] = new(doubt)
		} else if d := s.Doubted[name]; d != nil {
			c.doubts[name] = d.restored()
		}
	}
	for _, line := range c.detector.Lost() {
		c.doubts[lines[line]], c.comparisons[lines[line]], c.disputes[lines[line]] = new(doubt), new(comparison), new(dispute)
	}
}

func (s *savedDoubt) restored() *doubt {
	d := &doubt{
		stage: unsure, inherited: s.Inherited, complete: s.Complete, earlier: s.Earlier, expected: s.Expected, baselines: s.Levels,
		blamed: s.Blamed, relearning: s.Relearning, limited: s.Limited, calmed: s.Calmed, unreached: s.Unreached,
	}
	if s.Witness {
		d.stage = witnessing
	} else if s.Trying {
		d.stage = trying
	}
	return d
}
