package detect

import (
	"slices"
	"time"
)

const (
	// A metric gives up its place once the others have gone on for WarmUp windows, and idlePolls of its own polls, without it.
	idlePolls = 3
	// It keeps its baselines, in case it comes back. That holds for mostKept metrics. Past
	// MaxMetrics of them, one that is not alerting is no longer saved after keptFor.
	mostKept = 4 * MaxMetrics
	keptFor  = 24 * time.Hour
)

// places bounds the metrics that the config does not name exactly.
type places struct {
	taken, kept int
	latest      int64 // the time of any metric's last sample
	paced       bool  // some series has confirmed its polling interval
}

func (p places) full() bool { return p.taken >= MaxMetrics || p.kept >= mostKept }

func (d *Detector) countPlaces() {
	p := &d.places
	*p = places{}
	for _, m := range d.metrics {
		p.latest, p.paced = max(p.latest, m.latest), p.paced || m.slowest > 0
	}
	for _, m := range d.metrics {
		m.undo.expire(p.latest)
		if !m.named && !m.config.Ignore {
			p.taken, p.kept = p.taken+int(oneIf(!d.idle(m))), p.kept+1
		}
	}
}

// idle reports whether the other metrics have long gone on without one.
func (d *Detector) idle(m *metric) bool {
	return m.latest != 0 && d.places.latest-m.latest > max(WarmUp*d.buffer.length, idlePolls*int64(m.slowest))
}

// worthSaving returns the metrics that are, in the order of their ids.
func (d *Detector) worthSaving() []*metric {
	return slices.DeleteFunc(slices.Clone(d.metrics), func(m *metric) bool {
		return d.places.kept > MaxMetrics && !m.named && len(m.shelf) == 0 && d.places.latest-m.latest > int64(keptFor) &&
			!m.series.any(func(p packed) bool { return peek(p, &layout.HeldSince) != 0 })
	})
}
