package detect

import "slices"

// The blackbox exporter gives a failed probe a duration: the time that it waited.
// That is no measurement of the line. Taken for one, it would make two lost probes look like a gross delay.
const probeSuccess, probeDuration = "probe_success", "probe_duration_seconds"

// measured returns a metric's samples in a batch, less the durations of failed probes.
func (d *Detector) measured(b *batch, id MetricID) []sample {
	success, paired := d.ids[d.metrics[id].probe]
	if !paired || d.metrics[id].probe == "" || int(success) >= len(b.samples) {
		return b.samples[id]
	}
	failed := map[sample]bool{}
	for _, s := range b.samples[success] {
		if s.value == 0 {
			failed[s] = true
		}
	}
	timedOut := func(s sample) bool { return failed[sample{line: s.line, offset: s.offset}] }
	if len(failed) == 0 || !slices.ContainsFunc(b.samples[id], timedOut) {
		return b.samples[id]
	}
	return slices.DeleteFunc(slices.Clone(b.samples[id]), timedOut)
}
