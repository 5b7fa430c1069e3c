package mesh

import (
	"net"
	"slices"
	"sync"
	"time"
)

// TCP takes minutes to notice a dead machine, and as long to use a healed
// network. So the receiver of a connection answers what it reads with a one-byte
// pulse, at most once a pulseInterval, and a sender that is owed a pulse for
// silenceLimit redials. A connection that carries nothing wakes nobody.
const (
	pulseInterval = 400 * time.Millisecond
	silenceLimit  = 1500 * time.Millisecond
)

type receivingConn struct {
	net.Conn
	pulsed time.Time
}

func (c *receivingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err == nil && time.Since(c.pulsed) >= pulseInterval {
		c.pulsed = time.Now()
		_, err = c.Write([]byte{0})
	}
	return n, err
}

type sendingConn struct {
	net.Conn

	mu     sync.Mutex
	pulsed time.Time
	owed   bool
}

func (c *sendingConn) Write(p []byte) (int, error) {
	now := time.Now()
	c.mu.Lock()
	if !c.owed && now.Sub(c.pulsed) >= pulseInterval {
		c.owed = true
		_ = c.SetReadDeadline(now.Add(silenceLimit))
	}
	c.mu.Unlock()
	_ = c.SetWriteDeadline(now.Add(writeLimit))
	return c.Conn.Write(p)
}

// awaitSilence reads pulses until one is overdue, or the connection ends.
func (c *sendingConn) awaitSilence(resigned func()) error {
	var pulses [64]byte
	for {
		n, err := c.Read(pulses[:])
		if err != nil {
			return err
		}
		if slices.Contains(pulses[:n], resignation) {
			resigned()
		}
		c.mu.Lock()
		c.pulsed, c.owed = time.Now(), false
		_ = c.SetReadDeadline(time.Time{})
		c.mu.Unlock()
	}
}
