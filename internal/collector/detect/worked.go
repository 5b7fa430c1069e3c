package detect

import (
	"cmp"
	"math"
	"time"
)

// Worked names the probes and links of a line that have ever been up. Only those can fail.
func (d *Detector) Worked(line int) (metrics []string) {
	d.Learn()
	for m, s := range d.seriesOf(line) {
		if m.role != noRole && s.Reach >= justReached && !s.Retired {
			metrics = append(metrics, s.name(m))
		}
	}
	return metrics
}

// InheritWorked takes other collectors' word that a line's probe or link has been up.
func (d *Detector) InheritWorked(line int, metric string) {
	d.beforeChange()
	name, _ := d.cutSelector(metric)
	if r := roleOf(Config{}.Of(name, len(name))); r == success || r == linkState { // Its last word was a label there.
		d.NoteLabels(name, len(name))
	}
	if m, s := d.find(line, metric); m != nil && m.role != noRole {
		if s.Reach = reached; m.latest == 0 && d.buffer.closed != unopened {
			m.latest = d.buffer.closed * d.buffer.length // It has stopped as of now, not since the epoch.
		}
	}
}

// ShowsWorked reports whether a baseline is that of a probe or a link which has been up. It is from a release that tested the metric as a level.
func (d *Detector) ShowsWorked(l Baseline) bool {
	name, _ := d.cutSelector(l.Metric)
	r := roleOf(d.meaning(name))
	return (r == success || r == linkState) && (math.Round(l.Usual) == 1 || math.Round(l.Now) == 1)
}

// Failing names the metrics of a line that are alerting because they are past their limits.
func (d *Detector) Failing(line int) (metrics []string) {
	d.Learn()
	for m, s := range d.seriesOf(line) {
		if m.limited() && s.HeldSince != 0 && (!s.Departed || !s.Counts[limit].idle()) {
			metrics = append(metrics, s.name(m))
		}
	}
	return metrics
}

// Hold takes other collectors' word that a metric of a line is alerting. The line is then not
// healthy until that metric has been tested here. It reports whether the metric is tested at all.
func (d *Detector) Hold(line int, metric string, now time.Time) bool {
	d.beforeChange()
	_, s := d.find(line, metric)
	if s != nil {
		s.HeldSince = cmp.Or(s.HeldSince, now.UnixNano())
	}
	return s != nil
}
