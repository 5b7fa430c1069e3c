package detect

// These let a test read and set a series' baseline by name.

func (d *Detector) Baselines(line int) (levels []Baseline) {
	d.Learn()
	for m, s := range d.seriesOf(line) {
		if s.Baseline.Age >= WarmUp {
			levels = append(levels, s.baseline(m))
		}
	}
	return levels
}

func (d *Detector) Inherit(line int, l Baseline) (taken bool) {
	d.beforeChange()
	m, s := d.find(line, l.Metric)
	return m != nil && len(m.sides) > 0 && s.take(m, l)
}

func (d *Detector) InheritWorked(line int, metric string) {
	d.beforeChange()
	_, s := d.find(line, metric)
	s.Reach = reached
}

// find returns the series of a line that another collector has named, and makes it if need be. It returns nil if that is not tested.
func (d *Detector) find(line int, key string) (*metric, *series) {
	if m, s := d.lookUp(line, key); s != nil {
		return m, s
	}
	name, selector := d.cutSelector(key)
	id, tested := d.Metric(name)
	if !tested || !d.hasRoom(line, id) {
		return nil, nil
	}
	m, s, _ := d.at(d.addSeries(line, id, binding{}))
	s.Selector = selector
	return m, s
}

// lookUp returns the series of a line that has a key, or nil. A key with fewer or other labels, as earlier releases
// gave them, stands for the only series that it fits.
func (d *Detector) lookUp(line int, key string) (*metric, *series) {
	name, selector := d.cutSelector(key)
	id, known := d.ids[name]
	if !known {
		return nil, nil
	}
	var fitting []*series
	siblings, _ := d.siblings(line, id)
	for _, r := range siblings {
		m, s, o := d.at(r)
		if s.Selector == selector {
			return m, s
		}
		if o.Claimed && (o.Source.Part + "," + o.Source.Rest).Fit(selector) {
			fitting = append(fitting, s)
		}
	}
	if len(fitting) != 1 {
		return nil, nil
	}
	return d.metrics[id], fitting[0]
}
