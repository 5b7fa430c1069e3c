package uplink

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A collector that has restarted cannot correct the reports of its last run, nor can any correct those beyond the horizon.
// So one that rests on probes is saved with the addresses of its lines, is held like any other, and then gives no verdict on those that have changed.
// Nor does it pass a line whose address a stranger may have had.

// Silences says how a report rests on probes.
type Silences struct {
	// Newest is when the last of its silences or answers began.
	Newest time.Time
	// Began has when the trouble began on each line that it blames on probes alone.
	Began map[string]time.Time
	// Dead has the ascending keys under which it calls places dead.
	Dead []fdr.PlaceKey
}

// A silence is a line that a report blames on probes alone. Name and Address are checksums.
type silence struct {
	Position, Name, Address uint32
	// BeganMS is when its trouble began, and HeardMS when the collector last knew its addresses to be right.
	BeganMS, HeardMS int64
}

func checksum(text string) uint32 { return crc32.ChecksumIEEE([]byte(text)) }

// blame encodes a report's silences. It returns nil if the duty is not the report's, or has no addresses.
func blame(duty *wire.Duty, report wire.Report, began map[string]time.Time, heard time.Time) []byte {
	var silences []silence
	for _, position := range report.Lines {
		if duty.Epoch != report.Epoch || int(position) >= len(duty.Addresses) {
			return nil
		}
		if at, silent := began[duty.Lines[position]]; silent {
			silences = append(silences, silence{position, checksum(duty.Lines[position]), checksum(duty.Addresses[position]), at.UnixMilli(), heard.UnixMilli()})
		}
	}
	blamed, _ := binary.Append(nil, binary.BigEndian, silences) // This type always encodes.
	return blamed
}

func (p *pending) silences() []silence {
	silences := make([]silence, len(p.blamed)/binary.Size(silence{}))
	_, _ = binary.Decode(p.blamed, binary.BigEndian, silences) // They fit.
	return silences
}

// mayBlameOldAddress reports whether it is such a report, and has yet to be checked.
func (p *pending) mayBlameOldAddress() bool { return (p.inherited || p.aged) && !p.silenced.IsZero() }

// retractReaddressed leaves no verdict to the lines whose silences a new address explains.
// A place is called dead before its lines are blamed, so nothing shows whether their addresses were right. It loses its verdict too.
func (p *pending) retractReaddressed(a *wire.Assignment) {
	if p.mayBlameOldAddress() {
		p.retract(wire.Doubts{Places: deadKeys(a.For(p.window))})
	}
	silences := p.silences()
	if p.blamed = nil; len(silences) == 0 {
		return
	}
	moved := readdressed(a, p.window)
	var positions []uint32
	for _, s := range silences {
		if moved(s) {
			positions = append(positions, s.Position)
		}
	}
	p.retract(wire.Doubts{Lines: positions})
}

// deadKeys returns those under which a duty's places can be called dead, ascending.
func deadKeys(duty *wire.Duty) (keys []fdr.PlaceKey) {
	for _, wiring := range duty.Wiring {
		port, node := wiring.Keys()
		keys = append(keys, port.Dead(), node.Dead())
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// readdressed returns a test of whether a new address explains a silence in some window.
// It does not explain one that began well before the line can have moved, until the new lease.
func readdressed(a *wire.Assignment, window int64) func(silence) bool {
	duty, start := a.For(window), a.Schedule().Start(window).UnixMilli()
	positions := map[uint32][]int{} // Two names can have one checksum.
	for i := range duty.Addresses {
		name := checksum(duty.Lines[i])
		positions[name] = append(positions[name], i)
	}
	return func(s silence) bool {
		now := positions[s.Name]
		if now == nil || slices.ContainsFunc(now, func(i int) bool { return checksum(duty.Addresses[i]) == s.Address }) {
			return false
		}
		var leased int64
		if now[0] < len(duty.AddressesSinceMS) {
			leased = duty.AddressesSinceMS[now[0]]
		}
		return s.BeganMS >= max(s.HeardMS, leased)-(addressDelay+lingering).Milliseconds() || leased != 0 && start >= leased
	}
}

// lostAddresses returns the lines whose old addresses may have gone to strangers, and from when on. If that is not known, it is long ago.
func lostAddresses(before, now *wire.Assignment) map[string]time.Time {
	known, lost := handovers(cmp.Or(before, new(wire.Assignment))), map[string]time.Time{}
	for h := range handovers(now) {
		if other, found := lost[h.line]; !known[h] && (!found || h.sinceMS < other.UnixMilli()) {
			lost[h.line] = time.UnixMilli(h.sinceMS)
		}
	}
	return lost
}

// A handover is a sign that a line has lost an address, or has come to share it.
type handover struct {
	line    string
	sinceMS int64
	ofIP    bool
}

func handovers(a *wire.Assignment) map[handover]bool {
	all := map[handover]bool{}
	for _, duty := range a.Duties() {
		for _, line := range duty.Displaced {
			all[handover{line: line}] = true
		}
		for _, line := range duty.SharedIP {
			all[handover{line: line, ofIP: true}] = true
		}
		for position, since := range duty.AddressesSinceMS[:min(len(duty.AddressesSinceMS), len(duty.Lines))] {
			if since != 0 {
				all[handover{line: duty.Lines[position], sinceMS: since}] = true
			}
		}
	}
	return all
}

// retractAnswers leaves those lines no verdict but a clear fault, which no stranger's answer makes. The report then counts as checked.
func (p *pending) retractAnswers(schedule wire.Schedule, lost map[string]time.Time) {
	if p.silenced = (time.Time{}); len(lost) == 0 {
		return
	}
	p.retractPasses(func(line string) bool {
		since, gone := lost[line]
		return gone && schedule.End(p.window).After(since)
	})
}

// retractPasses leaves some lines no verdict but a clear fault.
func (p *pending) retractPasses(doubted func(line string) bool) {
	p.retract(wire.Doubts{Lines: p.passes(doubted)})
}

// passes returns the positions of those of some lines that are no clear faults.
func (p *pending) passes(chosen func(line string) bool) (positions []uint32) {
	for position, name := range p.lines {
		if chosen(name) {
			positions = append(positions, uint32(position))
		}
	}
	var report fdr.Report
	if len(positions) == 0 || !p.decode(&report) {
		return nil
	}
	return slices.DeleteFunc(positions, func(position uint32) bool {
		i, found := slices.BinarySearch(report.Lines, position)
		return found && report.P[i] >= fdr.Strong
	})
}

// retract takes some verdicts out of the report.
func (p *pending) retract(doubts wire.Doubts) {
	if !doubts.None() {
		p.rewrite(func(report *wire.Report) { doubts.Retract(&report.Report) })
	}
}
