package kafka

import "time"

// date moves a producer's time to the cluster's, if that is ahead of everybody's clocks.
// A time that is far in their future is from before they were set back, or from a producer that was not.
func (d *Duty) date(stamp, now time.Time) time.Time {
	if d.Lead == 0 || stamp.Add(d.Lead).Sub(now) > time.Minute {
		return stamp
	}
	return stamp.Add(d.Lead)
}

// farAhead is a little less than the time by which a sample must be early for the host to refuse it.
const farAhead = 4 * time.Minute

// awaitsTime reports whether a line's old states must be kept for the true time. The host may refuse them now, and nobody will send them again.
func (h *hearing) awaitsTime(duty *Duty) bool { return h.misdated && duty.Guessed }

// A timeWatch notices when the host's time goes back, as it does if the machine's clock was fast at the start.
type timeWatch struct{ last time.Time }

func (w *timeWatch) wentBack(now time.Time) bool {
	back := w.last.Sub(now) > tick
	w.last = now
	return back
}

// followTime keeps a partition from waiting for moments that were noted by a fast clock.
func (p *partition) followTime(now time.Time) {
	if p.watch.wentBack(now) {
		p.foundAt, p.jumpedAt, p.hold = now, time.Time{}, hold{}
		p.hearAll(now)
		for _, here := range p.Lines {
			here.line.misdated = true
		}
	}
}
