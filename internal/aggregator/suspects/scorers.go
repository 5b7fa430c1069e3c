package suspects

import (
	"math"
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

	// polls has, by collector id, its windows between polls, or 0 until it has been heard.
	polls   []uint16
	pollsMu sync.Mutex
}

// SetPolling takes a collector's word for how many windows pass between its
// polls, or 0 from one that does not say. It never waits for Observe.
func (d *Scorers) SetPolling(collector uint32, windows int) {
	d.pollsMu.Lock()
	defer d.pollsMu.Unlock()
	d.polls = append(d.polls, make([]uint16, max(0, int(collector)+1-len(d.polls)))...)
	d.polls[collector] = uint16(min(max(1, windows), math.MaxUint16))
}

// pollsOf returns Scorer.Polls for some members.
func (d *Scorers) pollsOf(members []uint32) []int {
	d.pollsMu.Lock()
	defer d.pollsMu.Unlock()
	polls := make([]int, len(members))
	for seat, id := range members {
		if int(id) < len(d.polls) {
			polls[seat] = int(d.polls[id])
		}
	}
	return polls
}

// sameLines seldom has to read the lists, since an epoch shares those that it has not changed.
func sameLines(a, b []uint32) bool {
	shared := len(a) == len(b) && len(a) > 0 && &a[0] == &b[0]
	return shared || slices.Equal(a, b)
}

// Observe is Scorer.Observe for any committee. A committee whose members have
// changed starts afresh.
func (d *Scorers) Observe(window int64, epoch *placement.Epoch, committee int, reports []*fdr.Report, rule *fdr.Rule) {
	names, polls := make([]string, len(reports)), d.pollsOf(epoch.Committees[committee].Members)
	for seat, id := range epoch.Committees[committee].Members {
		if collector := epoch.Collectors[id]; !collector.Retired {
			names[seat] = collector.Name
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
	} else if !sameLines(s.lines, lines) {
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
