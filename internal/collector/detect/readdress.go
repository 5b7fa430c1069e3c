package detect

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/anchor"
)

// An old address falls silent some seconds before the collector hears of the new one. So a silence that is no older than
// staleFor by then is void. An older one is the line's own, and so is any between two changes within reconnecting.
const (
	staleFor     = 10 * time.Second
	reconnecting = time.Minute
)

// Readdress says that a line has just been given a new address. A fault that has been found stands until the line answers.
func (d *Detector) Readdress(line int, now time.Time) { d.ReaddressLate(line, now, now) }

// ReaddressLate is Readdress for news that the cluster may have held up since some time. A fault that is nothing
// but a silence since then is void too. It returns when the silence that it has made void began, if there is one.
func (d *Detector) ReaddressLate(line int, since, now time.Time) (began time.Time, void bool) {
	d.beforeChange()
	for m, s := range d.seriesOf(line) {
		c := &s.Counts[limit]
		if m.name != probeSuccess {
			continue
		}
		settled := now.Sub(time.Unix(0, s.addressedAt)) >= reconnecting
		found := s.P > 0 && s.P <= alertAt || c.Lull.Doubt
		foundMeanwhile := since.Before(now) && s.silentSince != 0 && s.HeldSince+d.buffer.length > max(s.silentSince, since.UnixNano())
		if s.addressedAt = now.UnixNano(); !settled || found && !foundMeanwhile {
			continue
		}
		s.voidFrom, s.voidUntil = since.Add(-staleFor).UnixNano(), now.Add(time.Second/10).UnixNano() // A probe's result is stamped a little ahead.
		if !s.staleSilence() {
			continue
		}
		if *c = (count{History: c.History}); s.P < 1 {
			s.P = 0
		}
		if began, void = time.Unix(0, s.silentSince), true; found {
			s.HeldSince, s.AlertedAt = 0, 0
		}
	}
	return began, void
}

// staleSilence reports whether the line is silent, and its last change of address explains that.
func (s *series) staleSilence() bool { return s.silentSince != 0 && s.silentSince >= s.voidFrom }

// Unanswered reports whether a line's verdict in the window that was just sealed rests on lost probes alone.
// It also returns when the line fell silent, if that was in an earlier window.
func (d *Detector) Unanswered(line int) (since time.Time, alone bool) {
	for i, cause := range d.Why(line) {
		if probed := anchor.KeyOf(cause.Metric).Metric == probeSuccess; !probed && (i == 0 || cause.Alerting) {
			return time.Time{}, false
		}
		alone = true
	}
	for _, r := range d.index[line].refs {
		if m, s, _ := d.view(r); m.name == probeSuccess && s.silentSince != 0 {
			since = time.Unix(0, s.silentSince)
		}
	}
	return since, alone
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
