package uplink

import (
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A collector that was away may have missed a window's list of lines, which is no longer served. Its report is then refused as outdated.
// So it puts that report on the list that it has now, line by line, and the aggregators take it for the lines that the window had.

// relistOutdated leaves alone the reports that the collector makes again itself, from all that it measured. It needs u.mu.
func (u *Uplink) relistOutdated() {
	a := u.fetched()
	for _, p := range u.pending {
		if !p.outdated || p.lines == nil || a == nil {
			continue
		}
		if duty := a.For(p.window); duty.Epoch != p.epoch && (p.inherited || p.aged || p.window < duty.FirstWindow) && p.relist(duty) {
			u.deliver(p)
			u.spool.wake()
		}
	}
}

// relist reports whether it could. A line that only the new list has gets no verdict.
func (p *pending) relist(duty *wire.Duty) bool {
	var old fdr.Report
	_, _, findings, err := wire.SplitReport(p.frame[wire.HeaderSize:])
	if err != nil || findings.Decode(&old, len(p.lines)) != nil {
		return false
	}
	positions := make(map[string]uint32, len(p.lines))
	for position, line := range p.lines {
		positions[line] = uint32(position)
	}
	report := wire.Report{Epoch: duty.Epoch, Window: p.window}
	report.Report = wire.Relist(&old, len(duty.Lines), func(position int) (uint32, bool) {
		was, listed := positions[duty.Lines[position]]
		return was, listed
	})
	*p = pending{window: p.window, epoch: duty.Epoch, lines: duty.Lines, frame: wire.Frame(wire.KindReport, report.Encode()), inherited: p.inherited, aged: p.aged}
	return true
}
