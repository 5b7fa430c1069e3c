package detect

import "time"

// PollOf returns how long news of a line's outage may take to come: the slowest poll of its states, or else of its other metrics.
func (d *Detector) PollOf(line int) time.Duration {
	var states, others float32
	for _, r := range d.index[line].refs {
		if m := d.metrics[r.metric]; m.role == linkState || m.config.Causes.Any() {
			states = max(states, m.slowest)
		} else {
			others = max(others, m.slowest)
		}
	}
	if states > 0 {
		return time.Duration(states)
	}
	return time.Duration(others)
}
