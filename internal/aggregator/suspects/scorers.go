package suspects

import (
	"slices"
	"sync"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/placement"
)

// Scorers holds a Scorer for each committee that an aggregator hears. The zero
// value is ready, and it is safe for concurrent use.
type Scorers struct {
	// Alerted, if set, returns the lines that alerted in the Span before a window. A Scorer that starts
	// afresh needs them, or it would take the last to poll a line that has recovered for a flooder.
	Alerted func(window int64) lineset.Bitmap

	mu      sync.Mutex
	scorers map[int]*Scorer
	// newest is the last window that was observed.
	newest  int64
	alerted lineset.Bitmap // before that, once a Scorer has needed them

	polls sync.Map // collector id to its windows between polls, once it has been heard
}

// SetPolling takes a collector's word for how many windows pass between its
// polls, or 0 from one that does not say. It never waits for Observe.
func (d *Scorers) SetPolling(collector uint32, windows int) {
	d.polls.Store(collector, max(1, windows))
}

// Observe is Scorer.Observe for any committee. A committee whose members have
// changed starts afresh.
func (d *Scorers) Observe(window int64, epoch *placement.Epoch, committee int, reports []*fdr.Report, rule *fdr.Rule) {
	names, polls := make([]string, len(reports)), make([]int, len(reports))
	for seat, id := range epoch.Committees[committee].Members {
		if collector := epoch.Collectors[id]; !collector.Retired {
			names[seat] = collector.Name
		}
		if windows, said := d.polls.Load(id); said {
			polls[seat] = windows.(int)
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.scorers == nil {
		d.scorers = map[int]*Scorer{}
	}
	if window != d.newest {
		d.newest, d.alerted = window, nil
		d.expire(window)
	}
	s, lines := d.scorers[committee], epoch.Committees[committee].Lines
	if s == nil || !slices.Equal(s.names, names) {
		if d.alerted == nil && d.Alerted != nil {
			d.mu.Unlock() // A merger asks its voter, and Opinions must not wait for that.
			alerted := d.Alerted(window)
			d.mu.Lock()
			d.alerted = alerted
		}
		s = NewScorer(committee, names)
		d.scorers[committee] = s
		s.past.start(lines, len(reports), d.alerted)
	} else if !slices.Equal(s.lines, lines) {
		s.relocate(lines)
	}
	s.lines, s.Polls = lines, polls
	s.Observe(window, len(lines), reports, rule)
}

// Opinions returns an opinion of each committee heard in the Span up to a window.
func (d *Scorers) Opinions(last int64) (opinions []Opinion) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.expire(last)
	for _, s := range d.scorers {
		opinions = append(opinions, s.Opinion())
	}
	return opinions
}

// expire forgets the committees that were not heard in the Span up to a window, as after their owner's return.
func (d *Scorers) expire(last int64) {
	for committee, s := range d.scorers {
		if s.expire(last); len(s.windows) == 0 {
			delete(d.scorers, committee)
		}
	}
}
