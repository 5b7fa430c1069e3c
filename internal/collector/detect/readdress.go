package detect

import (
	"slices"
	"time"
)

// Readdress says that a line has just been given a new address. The old one may have fallen silent some time before,
// so the probes that were lost there say nothing of the line. A fault that has been found stands until the line answers.
func (d *Detector) Readdress(line int, now time.Time) {
	d.beforeChange()
	for m, s := range d.seriesOf(line) {
		c := &s.Counts[limit]
		if m.name != probeSuccess || s.P > 0 && s.P <= alertAt || c.Lull.Doubt {
			continue
		}
		// A probe's result is stamped a little ahead.
		if *c, s.readdressed = (count{History: c.History}), now.Add(time.Second/10).UnixNano(); s.P < 1 {
			s.P = 0
		}
	}
}

// sinceReaddressed returns the samples after the last that was lost at an old address.
func (s *series) sinceReaddressed(samples []sample, at moment) []sample {
	if s.readdressed == 0 {
		return samples
	}
	for i, one := range slices.Backward(samples) {
		if one.value == 0 && at.timeOf(one) <= s.readdressed {
			return samples[i+1:]
		}
	}
	return samples
}
