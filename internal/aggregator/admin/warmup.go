package admin

import (
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Readiness is what one aggregator last heard from one collector.
type Readiness struct {
	Collector uint32
	// Rehearses says that it tells how its warm-up goes, or has not had time to. One
	// that does not, such as a program that reports in JSON, is trusted to be warm in time.
	Rehearses bool
	// Findings has no data for its lines without samples, and a p-value for those that
	// it is learning. It is nil if the collector has not yet reported on the epoch in question.
	Window int64
	// Revision names the list of lines that its positions refer to.
	Revision uint64
	Findings wire.Findings
	// Polling is how many windows it says pass between its polls, and Known for how many it has been heard of.
	Polling, Known int64
}

// latestWord returns, for each collector that is running, the most that any aggregator knows.
func latestWord(answers []Readiness) map[uint32]Readiness {
	heard := map[uint32]Readiness{}
	for _, answer := range answers {
		held, ok := heard[answer.Collector]
		polling, known := max(held.Polling, answer.Polling), max(held.Known, answer.Known)
		if !ok || answer.Window > held.Window || !held.Rehearses {
			held = answer
		}
		held.Polling, held.Known = polling, known
		heard[answer.Collector] = held
	}
	return heard
}

// WarmupReports holds what one aggregator has heard. Its zero value is ready, and
// it is safe for concurrent use.
type WarmupReports struct {
	mu      sync.Mutex
	heard   map[uint32]warmupReport
	polling map[uint32]int
}

type warmupReport struct {
	first, at time.Time // when it was first and last heard
	epoch     uint64
	window    int64
	findings  wire.Findings
	expected  bool // it has said that it sends them
}

// Seen notes that a collector is running.
func (r *WarmupReports) Seen(collector uint32) { r.update(collector, func(*warmupReport) {}) }

// Expect takes a collector's word that it sends warm-up reports.
func (r *WarmupReports) Expect(collector uint32) {
	r.update(collector, func(last *warmupReport) { last.expected = true })
}

// SetPolling takes a collector's word for how many windows pass between its polls.
func (r *WarmupReports) SetPolling(collector uint32, windows int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.polling == nil {
		r.polling = map[uint32]int{}
	}
	r.polling[collector] = windows
}

// Take keeps a collector's latest warm-up report.
func (r *WarmupReports) Take(collector uint32, epoch uint64, window int64, findings wire.Findings) {
	r.update(collector, func(last *warmupReport) { last.epoch, last.window, last.findings = epoch, window, findings })
}

func (r *WarmupReports) update(collector uint32, change func(*warmupReport)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.heard == nil {
		r.heard = map[uint32]warmupReport{}
	}
	last := r.heard[collector]
	if last.at = time.Now(); last.first.IsZero() {
		last.first = last.at
	}
	change(&last)
	r.heard[collector] = last
}

// List returns the collectors that were heard lately. reporting masks, by
// committee of the current epoch, the seats whose reports were.
func (r *WarmupReports) List(head *state.Head, reporting []uint64, epoch uint64) (list []Readiness) {
	r.mu.Lock()
	defer r.mu.Unlock()
	lately := time.Now().Add(-head.Schedule.Window - wire.PingInterval - wire.LinkTimeout)
	firstRehearsal := 4*head.Schedule.Window + wire.LinkTimeout
	for id := range uint32(len(latest(head).Collectors)) {
		last := r.heard[id]
		c, seat, seated := head.Current.Seat(id)
		if last.at.Before(lately) && (!seated || reporting[c]>>seat&1 == 0) {
			continue
		}
		entry := Readiness{Collector: id, Rehearses: last.expected || last.epoch != 0 || time.Since(last.first) < firstRehearsal}
		entry.Polling, entry.Known = int64(r.polling[id]), int64(time.Since(last.first)/head.Schedule.Window)
		if last.epoch >= epoch {
			entry.Window, entry.Revision, entry.Findings = last.window, last.epoch, last.findings
		}
		list = append(list, entry)
	}
	return list
}
