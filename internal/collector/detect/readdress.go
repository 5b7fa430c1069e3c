package detect

import (
	"cmp"
	"slices"
	"time"
)

// An old address falls silent some seconds before the collector hears of the new one. So a silence that is no older than
// staleFor by then is void. An older one is the line's own, and so is any between two changes within reconnecting.
const (
	staleFor     = 10 * time.Second
	reconnecting = time.Minute
)

// Readdress says that a line has just been given a new address. A fault that has been found stands until the line answers.
func (d *Detector) Readdress(line int, now time.Time) {
	d.beforeChange()
	for m, s := range d.seriesOf(line) {
		c := &s.Counts[limit]
		if m.name != probeSuccess {
			continue
		}
		settled := now.Sub(time.Unix(0, s.addressedAt)) >= reconnecting
		if s.addressedAt = now.UnixNano(); !settled || s.P > 0 && s.P <= alertAt || c.Lull.Doubt {
			continue
		}
		s.voidUntil = now.Add(time.Second / 10).UnixNano() // A probe's result is stamped a little ahead.
		if !s.staleSilence() {
			continue
		}
		if *c = (count{History: c.History}); s.P < 1 {
			s.P = 0
		}
	}
}

// staleSilence reports whether the line is silent, and its last change of address explains that.
func (s *series) staleSilence() bool {
	return s.silentSince != 0 && time.Duration(s.voidUntil-s.silentSince) <= staleFor
}

// unvoided follows the line's silences, and returns the samples but for those that were lost at an old address.
func (s *series) unvoided(m *metric, samples []sample, at moment) []sample {
	if m.name != probeSuccess {
		return samples
	}
	began, from, to := 0, 0, 0
	for i, one := range samples {
		if one.value != 0 {
			s.silentSince, began = 0, i+1
			continue
		}
		if s.silentSince = cmp.Or(s.silentSince, at.timeOf(one)); at.timeOf(one) <= s.voidUntil && s.staleSilence() {
			from, to = began, i+1
		}
	}
	if from == to {
		return samples
	}
	return slices.Concat(samples[:from], samples[to:])
}
