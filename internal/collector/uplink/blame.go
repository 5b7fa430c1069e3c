package uplink

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A collector that has restarted cannot correct the reports of its last run, nor can any correct those beyond the horizon.
// So one that rests on probes is saved with the addresses of its lines, is held like any other, and then gives no verdict on those that have changed.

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
func (p *pending) mayBlameOldAddress() bool { return (p.inherited || p.aged) && len(p.blamed) > 0 }

// retractReaddressed leaves the lines that have other addresses in a duty with no verdict.
func (p *pending) retractReaddressed(duty *wire.Duty) {
	addresses := map[uint32][]uint32{} // Two names can have one checksum.
	for i, address := range duty.Addresses {
		name := checksum(duty.Lines[i])
		addresses[name] = append(addresses[name], checksum(address))
	}
	blamed := p.blamed
	p.blamed = nil
	var saved fdr.Report
	_, _, findings, err := wire.SplitReport(p.frame[wire.HeaderSize:])
	if err != nil || findings.Decode(&saved, math.MaxInt32) != nil || len(blamed) != blameSize*len(saved.Lines) {
		return
	}
	report := wire.Report{Epoch: p.epoch, Window: p.window, Report: fdr.Report{NoData: saved.NoData}}
	for i, position := range saved.Lines {
		sums := blamed[i*blameSize:]
		if now := addresses[binary.BigEndian.Uint32(sums)]; now != nil && !slices.Contains(now, binary.BigEndian.Uint32(sums[crc32.Size:])) {
			report.NoData = append(report.NoData, position)
		} else {
			report.Lines, report.P = append(report.Lines, position), append(report.P, saved.P[i])
		}
	}
	slices.Sort(report.NoData)
	p.frame = wire.Frame(wire.KindReport, report.Encode())
}
