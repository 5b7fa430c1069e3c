package mesh

import "net"

// resignation is the pulse of a leader that has stepped down. Any other is 0.
const resignation = 1

// Resign tells the peers that this replica leads no more. The word goes back along the connections
// that they opened, since its own may be queued up for many seconds.
func (m *Mesh) Resign() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ctx.Err() != nil {
		return
	}
	for conn := range m.controls {
		m.running.Go(func() { _, _ = (*conn).Write([]byte{resignation}) }) // A peer that misses it waits for the heartbeats to end.
	}
}

// keepControl lists a connection for Resign, until drop is called.
func (m *Mesh) keepControl(conn net.Conn) (drop func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.controls[&conn] = true // A connection itself need not be comparable.
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.controls, &conn)
	}
}
