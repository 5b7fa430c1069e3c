package detect

import (
	"math"
	"time"
)

// A real reading has noise, so a light that has only been exactly 0 dBm is no reading: see neverLive. Its first other level is learnt afresh.
// But if its line was working meanwhile, 0 may have been true, and that level a fall. No sample can tell,
// so the line is blind until the light is back near 0, or the line is accepted. A further fall alerts.

// lightStep is the least change of light that devices report, in decibels.
const lightStep = 0.01

// onuProfile declares the light of ONUs. None works at 0 dBm, and their port may be up without them.
const onuProfile = "gpon"

func (m *metric) mayWorkAtZero() bool {
	return m.quantity == decibels && m.config.Bad == Low && m.config.Profile != onuProfile
}

// onlyZero reports whether a level in decibels has given no reading yet, as the empty row of a channel that has lost its lock does not.
func (s *series) onlyZero(m *metric) bool {
	b := &s.Baseline
	return m.quantity == decibels && !m.aimsAtZero && b.Level == 0 && b.Last == 0 && b.Noise == 0
}

// leftZero reports whether a series is such a light, and its new level is yet to be accepted.
func (o *binding) leftZero() bool {
	return o.Rare != nil && o.Rare.UpAtZero && o.Source.Newest.Value != 0
}

// backAtZero reports whether such a light is at 0 again. Against the level that it has learnt meanwhile, that would pass for darkness.
func (s *series) backAtZero(o *binding) bool {
	return o.Rare != nil && o.Rare.UpAtZero && o.Source.Newest.Value == 0 && s.Baseline.Level != 0
}

// reviewLights follows each window.
func (d *Detector) reviewLights() {
	for id, m := range d.metrics {
		if !m.mayWorkAtZero() {
			continue
		}
		for slot := range m.bindings {
			switch o := &m.bindings[slot]; {
			case o.Source.Newest.Value == 0:
				d.reviewZero(ref{int32(id), int32(slot)})
			case o.leftZero() && m.nearZero(o.Source.Newest.Value):
				o.Rare.UpAtZero = false
			}
		}
	}
}

// nearZero reports whether a light has lost too little to alert, even if its 0 was true.
func (m *metric) nearZero(level float64) bool {
	return !noReading(level) && level >= -math.Abs(m.tolerance(0))
}

// reviewZero takes a light whose newest sample is 0. Its link may be read more often than it is, so that must be up for a whole warm-up.
func (d *Detector) reviewZero(r ref) {
	m, s, o := d.view(r)
	switch isZero := s.Baseline.Age >= seeds && s.Baseline.Level == 0; {
	case s.backAtZero(o):
		m.at(r.slot).forgetBaseline()
	case !isZero || !s.neverLive(m):
	case !d.linksUp(int(o.Line)):
		o.editRare().upSince = 0
	default:
		_, s, _ = d.view(r)
		own := o.editRare()
		if own.upSince == 0 {
			own.upSince = s.Reader.LastTime
		}
		own.UpAtZero = own.UpAtZero || time.Duration(s.Reader.LastTime-own.upSince) > WarmUp*time.Duration(s.Reader.Interval)
	}
}

// forgetZeros is for baselines from an earlier release or config, which took such a 0 for a level.
func (d *Detector) forgetZeros(m *metric) {
	if !m.mayWorkAtZero() || m.aimsAtZero {
		return
	}
	for slot := range m.bindings {
		o := &m.bindings[slot]
		if o.Source.Newest.Value != 0 {
			continue
		}
		up, s := d.linksUp(int(o.Line)), m.at(int32(slot))
		b := &s.Baseline
		neverMoved := b.Level == 0 && b.Least == 0 && b.Most == 0 && b.Last == 0
		if neverMoved && b.Age >= WarmUp && b.Noise <= lightStep && !s.troubled() {
			o.editRare().UpAtZero = up
			s.forgetBaseline()
		}
	}
}

// linksUp reports whether a line has links or probes, and all that are in use were up when they were last tested.
func (d *Detector) linksUp(line int) (up bool) {
	for _, r := range d.index[line].refs {
		if d.metrics[r.metric].role == noRole {
			continue
		}
		m, s, o := d.view(r)
		if unused := o.sibling && s.Reach == unreached; s.Retired || unused {
			continue
		}
		up = s.Reach >= justReached && !o.unsure() && m.failure(s.Reader.LastValue) == 0
		if !up {
			return false
		}
	}
	return up
}

// neverUp reports whether a line has a link, and none of its links or probes has ever worked. Its other metrics are then those of a dead line.
func (d *Detector) neverUp(line int) (hasLink bool) {
	for _, r := range d.index[line].refs {
		if d.metrics[r.metric].role == noRole {
			continue
		}
		m, s, _ := d.view(r)
		if s.Reach != unreached {
			return false
		}
		hasLink = hasLink || m.role == linkState
	}
	return hasLink
}
