package listener

import (
	"context"
	"errors"
	"net"
	"syscall"

	"github.com/quorvet/quorvet/internal/pki/identity"
)

// conn is an accepted socket.
type conn struct {
	net.Conn
	connections *connections
	debtor
	meter
	// lane is set while the handshake holds a turn, and only its goroutine reads the socket.
	lane *lane
	turn chan struct{}
	// greeting is what its route's Greet returned, if any.
	greeting func(context.Context) context.Context
	// who is set once a collector is identified. connections.mu guards it.
	who identity.Identity
}

func (c *conn) Read(b []byte) (int, error) {
	if c.lane == nil {
		return c.read(c.Conn, b)
	}
	<-c.turn
	n, err := c.read(c.Conn, b)
	c.turn = c.lane.finish
	c.turn <- struct{}{}
	return n, err
}

func (c *conn) Write(b []byte) (int, error) {
	c.wrote(len(b))
	return c.Conn.Write(b)
}

func (c *conn) leaveLane() {
	if c.lane != nil {
		<-c.turn
		c.lane = nil
	}
}

func (c *conn) Close() error {
	c.connections.leave(c)
	return c.Conn.Close()
}

// abandoned reports whether the client has hung up, without waiting or reading anything.
func (c *conn) abandoned() (gone bool) {
	socket, ok := c.Conn.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			n, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
			gone = n == 0 && err == nil || errors.Is(err, syscall.ECONNRESET)
		})
	}
	return gone || err != nil
}
