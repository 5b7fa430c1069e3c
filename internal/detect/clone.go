package detect

import (
	"slices"
	"time"
)

// Clone returns a Detector with the same lines, metric ids and baselines, and no waiting samples.
func (d *Detector) Clone() *Detector {
	d.Settle()
	clone := New(d.config, time.Duration(d.buffer.length))
	clone.lines, clone.unnamed, clone.buffer.closed = slices.Clip(d.lines), d.unnamed, d.buffer.closed
	for id, m := range d.metrics {
		twin := new(*m)
		twin.Series, twin.byKey = slices.Clone(m.Series), [poolKeys]*pool{}
		twin.Pools = make(map[poolKey]*pool, len(m.Pools))
		for key, p := range m.Pools {
			twin.Pools[key] = new(*p)
		}
		clone.metrics = append(clone.metrics, twin)
		clone.ids[m.Name] = MetricID(id)
	}
	return clone
}
