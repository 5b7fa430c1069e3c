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

// blameSize is the room for each line that a report names: a checksum of its name, and one of its address.
const blameSize = 2 * crc32.Size

func checksum(text string) uint32 { return crc32.ChecksumIEEE([]byte(text)) }

// blame returns those checksums, or nil if the duty is not the report's, or has no addresses.
func blame(duty *wire.Duty, report wire.Report) (blamed []byte) {
	for _, position := range report.Lines {
		if duty.Epoch != report.Epoch || int(position) >= len(duty.Addresses) {
			return nil
		}
		blamed = binary.BigEndian.AppendUint32(blamed, checksum(duty.Lines[position]))
		blamed = binary.BigEndian.AppendUint32(blamed, checksum(duty.Addresses[position]))
	}
	return blamed
}

// mayBlameOldAddress reports whether it is such a report, and has yet to be checked.
func (p *pending) mayBlameOldAddress() bool { return (p.inherited || p.aged) && !p.silenced.IsZero() }

// retractReaddressed leaves the lines that have other addresses in a duty with no verdict.
func (p *pending) retractReaddressed(duty *wire.Duty) {
	addresses := map[uint32][]uint32{} // Two names can have one checksum.
	for i, address := range duty.Addresses {
		name := checksum(duty.Lines[i])
		addresses[name] = append(addresses[name], checksum(address))
	}
	blamed := p.blamed
	p.blamed = nil
	p.rewrite(func(report *wire.Report) {
		if len(blamed) != blameSize*len(report.Lines) {
			return
		}
		for i, position := range slices.Backward(slices.Clone(report.Lines)) {
			sums := blamed[i*blameSize:]
			if now := addresses[binary.BigEndian.Uint32(sums)]; now != nil && !slices.Contains(now, binary.BigEndian.Uint32(sums[crc32.Size:])) {
				retract(report, position)
			}
		}
	})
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
	p.rewrite(func(report *wire.Report) {
		for position, name := range p.lines {
			if since, gone := lost[name]; gone && schedule.End(p.window).After(since) {
				if i, found := slices.BinarySearch(report.Lines, uint32(position)); !found || report.P[i] < fdr.Strong {
					retract(report, uint32(position))
				}
			}
		}
	})
}

// retract leaves the line at a position with no verdict.
func retract(report *wire.Report, position uint32) {
	if i, found := slices.BinarySearch(report.Lines, position); found {
		report.Lines, report.P = slices.Delete(report.Lines, i, i+1), slices.Delete(report.P, i, i+1)
	}
	if i, found := slices.BinarySearch(report.NoData, position); !found {
		report.NoData = slices.Insert(report.NoData, i, position)
	}
}
