package detect

import "time"

// WarmingUp returns the polling interval of a line whose samples are coming and will give it a baseline, or 0.
// It does so for a few polls after that, since the line's other collectors may be behind.
func (d *Detector) WarmingUp(line int) (interval time.Duration) {
	const spare = 4
	const secondPoll = 32 // One poll shows no interval, so the next is awaited for so many windows.
	for _, r := range d.index[line].refs {
		if p := d.metrics[r.metric].series.packed(int(r.slot)); peek(p, &layout.Baseline.Age) > WarmUp+spare && !peek(p, &layout.Inherited) {
			continue // Most are long warm, and need not be unpacked.
		}
		m, s, _ := d.view(r)
		justWarm := len(m.sides) > 0 && s.Baseline.Age >= WarmUp && s.Baseline.Age <= WarmUp+spare
		switch {
		case !justWarm && !s.warming(m):
		case s.Reader.Interval == 0 && d.buffer.closed*d.buffer.length-s.Reader.LastTime <= secondPoll*d.buffer.length:
			interval = max(interval, time.Duration(secondPoll*d.buffer.length))
		case s.Until >= (d.buffer.closed+1)*d.buffer.length:
			interval = max(interval, time.Duration(s.Reader.Interval), time.Duration(d.buffer.length))
		}
	}
	return interval
}
