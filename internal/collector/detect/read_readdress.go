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

// stampedAhead is how far ahead of the clock a probe's result can be stamped.
const stampedAhead = time.Second / 10

// Readdress says that a line has just been given a new address. A fault that has been found stands until the line answers.
func (d *Detector) Readdress(line int, now time.Time) { d.ReaddressLate(line, now, now) }

// ReaddressLate is Readdress for a line that may have left its old address at any time since some earlier one. A fault that probes
// have found meanwhile is void too, whoever has answered there since. It returns from when on their troubles are void, if any are.
func (d *Detector) ReaddressLate(line int, since, now time.Time) (from time.Time, void bool) {
	d.beforeChange()
	from = since.Add(-staleFor)
	for m, s := range d.seriesOf(line) {
		if m.liveness != proves {
			continue
		}
		settled := now.Sub(time.Unix(0, s.addressedAt)) >= reconnecting
		found := s.P > 0 && s.P <= alertAt || s.Counts[limit].Lull.Doubt
		foundMeanwhile := since.Before(now) && s.HeldSince+d.buffer.length > since.UnixNano()
		if s.addressedAt = since.UnixNano(); !settled || found && !foundMeanwhile {
			continue
		}
		void = true
		s.voidFrom, s.voidUntil = from.UnixNano(), now.Add(stampedAhead).UnixNano()
		// Saved baselines do not say when a silence began.
		if s.staleSilence() || found && s.silentSince == 0 {
			s.forgetSilence(found)
		}
	}
	return from, void
}

// Vacate says that a line left the address that has been probed until now at a known, earlier time.
// A fault from before then may be over, so the line has no verdict until its new address has been probed.
func (d *Detector) Vacate(line int, left, now time.Time) {
	d.beforeChange()
	for m, s := range d.seriesOf(line) {
		if m.liveness == proves && s.HeldSince != 0 {
			s.P, s.vacantFrom, s.vacantUntil = 0, left.UnixNano(), now.Add(stampedAhead).UnixNano()
		}
	}
}

// forgetSilence drops the evidence of lost probes, and the fault that was found on it.
func (s *series) forgetSilence(found bool) {
	for check, c := range s.Counts {
		s.Counts[check] = count{History: c.History}
	}
	if s.P < 1 {
		s.P = 0
	}
	if found {
		s.HeldSince, s.AlertedAt, s.Departed, s.Fault = 0, 0, false, fault{}
	}
}

// staleSilence reports whether the line has fallen silent, and its last change of address explains that.
func (s *series) staleSilence() bool { return s.silentSince != 0 && s.silentSince >= s.voidFrom }

// Unanswered reports whether a line's verdict in the window that was just sealed rests on probes alone.
// It also returns when their trouble began, if that was in an earlier window.
func (d *Detector) Unanswered(line int) (since time.Time, alone bool) {
	for i, cause := range d.Why(line) {
		id, known := d.ids[anchor.KeyOf(cause.Metric).Metric]
		if probed := known && d.metrics[id].probed(); !probed && (i == 0 || cause.Alerting) {
			return time.Time{}, false
		}
		alone = true
	}
	note := func(at int64) {
		if began := time.Unix(0, at); since.IsZero() || began.Before(since) {
			since = began
		}
	}
	for _, r := range d.index[line].refs {
		if d.metrics[r.metric].series.troubleFree(r.slot) {
			continue
		}
		m, s, _ := d.view(r)
		if s.silentSince != 0 {
			note(s.silentSince)
		}
		if m.probed() && s.HeldSince != 0 {
			note(s.HeldSince + d.buffer.length - 1)
		}
	}
	return since, alone
}

// unvoided follows the line's silences, and returns the samples but for those that were lost at an old address.
// An answer ends a silence, unless that has become a fault which is not yet over.
func (s *series) unvoided(m *metric, samples []sample, at *moment) []sample {
	if m.liveness != proves {
		return samples
	}
	if s.vacantUntil > s.Reader.LastTime {
		samples = slices.DeleteFunc(slices.Clone(samples), func(one sample) bool { return s.vacantFrom <= at.timeOf(one) && at.timeOf(one) <= s.vacantUntil })
	}
	if s.HeldSince == 0 && s.silenceBroken {
		s.silentSince = 0
	}
	began, from, to := 0, 0, 0
	for i, one := range samples {
		if s.silenceBroken = m.failure(one.value) < 1; s.silenceBroken {
			if began = i + 1; s.HeldSince == 0 {
				s.silentSince = 0
			}
			continue
		}
		if s.silentSince = cmp.Or(s.silentSince, at.timeOf(one)); at.timeOf(one) <= s.voidUntil && s.staleSilence() {
			if to == 0 {
				from = began
			}
			to = i + 1
		}
	}
	if from == to {
		return samples
	}
	return slices.Concat(samples[:from], samples[to:])
}
