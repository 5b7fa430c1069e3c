package detect

import "strings"

// A metric holds one series for each line, and the pools that they share.
// Exported fields, here and in the types below it, are what is saved.
type metric struct {
	Name   string
	Config MetricConfig
	Series []series
	Pools  map[poolKey]*pool
	// Rises and Falls count the moves of series whose kind is not yet known.
	Rises, Falls uint32

	byKey [poolKeys]*pool // Pools again, without hashing
}

// begin readies the metric for a window that has samples of it.
func (m *metric) begin(lines int) {
	if missing := lines - len(m.Series); missing > 0 {
		m.Series = append(m.Series, make([]series, missing)...)
	}
	for _, p := range m.Pools {
		p.advance()
	}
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
		m.Pools[key].refresh()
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

// likelyCounter is the guess for a series that has hardly moved: an error
// counter at rest looks like a constant, but the same metric on other lines
// only ever rises.
func (m *metric) likelyCounter() bool {
	if m.Rises+m.Falls < 8 {
		return strings.HasSuffix(m.Name, "_total")
	}
	return m.Rises >= 7*m.Falls
}
