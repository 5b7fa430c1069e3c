package uplink

import (
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A collector that was away may have missed a window's list of lines, which is no longer served. Its report is then refused as outdated.
// So it puts that report on the list that it has now, line by line, and the aggregators take it for the lines that the window had.
// The outliers among the lines that it no longer has go ahead of it, by name: see [wire.KindLeavers].

// relistOutdated sends again the reports that were refused. It needs u.mu.
func (u *Uplink) relistOutdated() {
	for _, p := range u.pending {
		if p.outdated && u.relistLocked(p) {
			p.outdated, p.sent = false, nil
			u.deliver(p)
		}
	}
}

// relistLocked has a report sent on the present list from now on, and reports whether that is another than before.
// It leaves alone the reports that the collector makes again itself, from all that it measured.
func (u *Uplink) relistLocked(p *pending) bool {
	a := u.fetched()
	if p.lines == nil || a == nil {
		return false
	}
	duty := a.For(p.window)
	madeAgain := !p.inherited && !p.aged && p.window >= duty.FirstWindow
	if madeAgain || duty.Epoch == p.epoch || p.relistOn != nil && p.relistOn.Epoch == duty.Epoch {
		return false
	}
	p.relistOn = duty
	return true
}

// frameForLocked returns a report's frame, which must be the next on a link. It queues what has to go ahead of that.
func (u *Uplink) frameForLocked(l *link, p *pending) []byte {
	frame := u.outgoingLocked(p)
	if p.relistOn == nil {
		return frame
	}
	var old fdr.Report
	if _, _, findings, err := wire.SplitReport(frame[wire.HeaderSize:]); err != nil || findings.Decode(&old, len(p.lines)) != nil {
		return frame
	}
	relisted, leavers := relist(&old, p.lines, p.relistOn.Lines)
	if len(leavers) > 0 {
		l.enqueue(leavers.Frames(len(p.relistOn.Lines)))
	}
	report := wire.Report{Epoch: p.relistOn.Epoch, Window: p.window, Report: relisted}
	return wire.Frame(wire.KindReport, report.Encode())
}

// relist puts a report on another list. A line that only the new list has gets no verdict.
func relist(old *fdr.Report, from, to []string) (fdr.Report, wire.Leavers) {
	unlisted := make(map[string]uint32, len(from))
	for position, line := range from {
		unlisted[line] = uint32(position)
	}
	report := wire.Relist(old, len(to), func(position int) (uint32, bool) {
		was, listed := unlisted[to[position]]
		delete(unlisted, to[position])
		return was, listed
	})
	leavers := wire.Leavers{}
	for i, position := range old.Lines {
		if _, left := unlisted[from[position]]; left {
			leavers[wire.LeaverKey(from[position])] = old.P[i]
		}
	}
	return report, leavers
}
