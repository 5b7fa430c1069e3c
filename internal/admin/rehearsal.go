package admin

import (
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/evidence"
	"github.com/quorvet/quorvet/internal/placement"
	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/wire"
)

// Readiness is what one aggregator last heard from one collector.
type Readiness struct {
	Collector uint32
	// Rehearses says that it tells how its warm-up goes. One that does not, such
	// as a program that reports in JSON, is trusted to be warm in time.
	Rehearses bool
	// Findings lists its lines without a verdict, or is nil if it has not yet
	// rehearsed the epoch in question.
	Window   int64
	Findings wire.Findings
}

// Rehearsals holds what one aggregator has heard. Its zero value is ready, and
// it is safe for concurrent use.
type Rehearsals struct {
	mu    sync.Mutex
	heard map[uint32]rehearsal
}

type rehearsal struct {
	at       time.Time
	epoch    uint64
	window   int64
	findings wire.Findings
}

// Seen notes that a collector is running.
func (r *Rehearsals) Seen(collector uint32) { r.update(collector, func(*rehearsal) {}) }

// Take keeps a collector's latest rehearsal.
func (r *Rehearsals) Take(collector uint32, epoch uint64, window int64, findings wire.Findings) {
	r.update(collector, func(last *rehearsal) { last.epoch, last.window, last.findings = epoch, window, findings })
}

func (r *Rehearsals) update(collector uint32, change func(*rehearsal)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.heard == nil {
		r.heard = map[uint32]rehearsal{}
	}
	last := r.heard[collector]
	last.at = time.Now()
	change(&last)
	r.heard[collector] = last
}

// List returns the collectors that were heard lately. reporting masks, by
// committee of the current epoch, the seats whose reports were.
func (r *Rehearsals) List(head *state.Head, reporting []uint64, epoch uint64) (list []Readiness) {
	r.mu.Lock()
	defer r.mu.Unlock()
	lately := time.Now().Add(-head.Schedule.Window - wire.PingInterval - wire.LinkTimeout)
	for id := range uint32(len(latest(head).Collectors)) {
		last := r.heard[id]
		c, seat, seated := head.Current.Seat(id)
		if last.at.Before(lately) && (!seated || reporting[c]>>seat&1 == 0) {
			continue
		}
		entry := Readiness{Collector: id, Rehearses: last.epoch != 0}
		if last.epoch == epoch {
			entry.Window, entry.Findings = last.window, last.findings
		}
		list = append(list, entry)
	}
	return list
}

// review is how ready the collectors are for the staged epoch.
type review struct {
	// cold lines would be degraded in the committees that they are coming to.
	cold   []uint32
	coming int
	// awaited collectors cannot yet take the seats that they are given.
	awaited []uint32
	// endangered lines would stop alerting, though they are still faulty.
	endangered []uint32
}

type reviewer struct {
	review
	current, next *placement.Epoch
	situation     placement.Situation
	heard         map[uint32]Readiness
}

func reviewStaged(head *state.Head, situation placement.Situation, answers []Readiness) review {
	r := reviewer{current: head.Current.Epoch, next: head.Next.Epoch, situation: situation, heard: map[uint32]Readiness{}}
	for _, answer := range answers {
		if held, ok := r.heard[answer.Collector]; !situation.Excluded[answer.Collector] && (!ok || answer.Window > held.Window || !held.Rehearses) {
			r.heard[answer.Collector] = answer
		}
	}
	for c, committee := range r.next.Committees {
		if len(committee.Lines) > 0 {
			r.committee(c, committee)
		}
	}
	r.endangered = placement.Endangered(r.current, r.next, situation)
	return r.review
}

func (r *reviewer) committee(c int, committee placement.Committee) {
	kept, keptSighted := make([]bool, len(committee.Lines)), 0
	for position, line := range committee.Lines {
		was, _, had := r.current.Position(line)
		if kept[position] = had && was == c; kept[position] && !r.situation.Blind[line] {
			keptSighted++
		}
	}
	missing, unready := make([]int, len(committee.Lines)), []int(nil) // by position; seats
	for seat, id := range committee.Members {
		lacks := 0
		for _, position := range r.lacking(id, len(committee.Lines)) {
			if missing[position]++; kept[position] && !r.situation.Blind[committee.Lines[position]] {
				lacks++
			}
		}
		if 10*lacks > keptSighted && committee.Newcomers>>seat&1 == 1 {
			unready = append(unready, seat)
		}
	}
	degraded := (len(committee.Members) + 2) / 3
	for position, line := range committee.Lines {
		if was, _, had := r.current.Position(line); kept[position] || (had && r.next.Committees[was].Evacuated) {
			continue
		}
		if r.coming++; missing[position] >= degraded {
			r.cold = append(r.cold, line)
		}
	}
	r.await(c, unready, degraded)
}

// lacking returns the positions for which a collector would give no verdict.
func (r *reviewer) lacking(id uint32, lines int) []uint32 {
	heard, running := r.heard[id]
	var report evidence.Report
	if running && (!heard.Rehearses || heard.Findings.Decode(&report, lines) == nil) {
		return report.NoData
	}
	all := make([]uint32, lines)
	for position := range all {
		all[position] = uint32(position)
	}
	return all
}

// await notes the unready newcomers that would make a committee worse: one from
// outside the table that displaces a working member, or any who would leave it degraded.
func (r *reviewer) await(c int, unready []int, degraded int) {
	if len(unready) == 0 {
		return
	}
	before, after := r.current.Committees[c].Members, r.next.Committees[c].Members
	silent := func(id uint32) bool { _, running := r.heard[id]; return !running }
	lost := len(unready)
	for _, id := range after {
		if slices.Contains(before, id) && silent(id) {
			lost++
		}
	}
	for _, seat := range unready {
		displaces := seat >= len(before) || !silent(before[seat]) // A seat that is added raises what an alert needs.
		if _, _, seated := r.current.Seat(after[seat]); displaces && (!seated || lost >= degraded) {
			r.awaited = append(r.awaited, after[seat])
		}
	}
}
