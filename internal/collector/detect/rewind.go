package detect

import "time"

// Rewind opens a closed window again, after time was set back. Waiting samples are dropped, and baselines kept.
func (d *Detector) Rewind(window int64) {
	if d.buffer.closed >= window {
		d.beforeChange()
		d.buffer = newBuffer(time.Duration(d.buffer.length))
	}
}
