package detect

// A metric holds one series for each line, and the pools that they share.
// Exported fields, here and in the types below it, are what is saved.
type metric struct {
	Name   string
	Config MetricConfig
	Series []series
	Pools  map[poolKey]*pool
	// Counters and Gauges count the series that have shown themselves to be such.
	Counters, Gauges uint32
	CounterName      bool
	// Signed is set for good once over a twentieth of the lines run below zero.
	Signed bool

	negatives int             // in this window
	byKey     [poolKeys]*pool // Pools again, without hashing
}

func newMetric(name string, config MetricConfig) *metric {
	config = config.completed(name)
	return &metric{Name: name, Config: config, CounterName: counterName.MatchString(name) && !gaugeName.MatchString(name)}
}

// grow gives every line a series.
func (m *metric) grow(lines int) {
	if missing := lines - len(m.Series); missing > 0 {
		m.Series = append(m.Series, make([]series, missing)...)
	}
}

// advance ends a window.
func (m *metric) advance() {
	for _, p := range m.Pools {
		p.advance()
	}
	m.Signed, m.negatives = m.Signed || m.negatives > len(m.Series)/20, 0
	m.refresh()
}

// refresh brings the pools' fits up to date. They change only here, so the order
// in which lines are tested does not matter to them.
func (m *metric) refresh() {
	for key, p := range m.Pools {
		if all := m.Pools[key&^keyClass]; all != nil && all != p {
			p.compare(all)
		}
		if key&keyClass == 0 || p.distinct() {
			p.refresh(key)
		}
	}
}

// reconfigure keeps what a new config leaves true, and reports whether anything
// is. A direction that was not tested has no baseline.
func (m *metric) reconfigure(config MetricConfig) bool {
	first, last := sidesOf(config.Bad)
	if hadFirst, hadLast := sidesOf(m.Config.Bad); first < hadFirst || last > hadLast {
		return false
	}
	m.Config = config
	for i := range m.Series {
		s := &m.Series[i]
		if config.Kind == Gauge && s.Counter || config.Kind == Counter && !s.Counter {
			s.forget()
		}
		if first == last {
			s.Tracks[1-first] = track{}
		}
	}
	return true
}

func (m *metric) pool(key poolKey) *pool {
	if p := m.byKey[key]; p != nil {
		return p
	}
	if m.Pools == nil {
		m.Pools = map[poolKey]*pool{}
	}
	if m.Pools[key] == nil {
		m.Pools[key] = &pool{Sparse: key&keySparse != 0}
		if key&keyClass == 0 {
			m.Pools[key].refresh(key)
		}
	}
	m.byKey[key] = m.Pools[key]
	return m.byKey[key]
}

// move renumbers the series, and drops those that move to -1.
func (m *metric) move(moved []int, lines int) {
	next := make([]series, lines)
	for from, s := range m.Series {
		if to := moved[from]; to >= 0 {
			next[to] = s
		}
	}
	m.Series = next
}
