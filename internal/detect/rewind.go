package detect

import "time"

// Rewind makes a window the oldest open one, after time was set back. Baselines
// are kept, and what was known of later times is forgotten.
func (d *Detector) Rewind(window int64) {
	if d.buffer.closed >= window {
		d.beforeChange()
		d.buffer = newBuffer(time.Duration(d.buffer.length))
	}
	start := window * d.buffer.length
	for line := range d.lines {
		for _, s := range d.seriesOf(line) {
			if s.Reader.LastTime >= start+int64(MaxDelay) {
				s.Reader.LastTime, s.Until, s.HeldSince = 0, 0, min(s.HeldSince, start)
			}
		}
	}
}
