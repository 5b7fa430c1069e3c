package listener

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
)

// conn is an accepted socket.
type conn struct {
	net.Conn
	connections *connections
	debtor
	meter
	usage
	// lane is set once the handshake has had a turn, and turn while it holds one. Only its goroutine reads the socket.
	lane *lane
	turn chan struct{}
	// slow is the lane that the handshake moves to if its address runs out of credit.
	slow *lane
	// handshake is set until the handshake is over.
	handshake *handshake
	// idleSince is nil from the hello to the end of the handshake, when the wait may be this side's fault.
	idleSince atomic.Pointer[time.Time]
	// spare says that the client has another link, or is about to.
	spare bool
	// prefaced says that it offered wire.PrefaceHint.
	prefaced bool
	// greeting is what its route's Greet returned, if any.
	greeting func(context.Context) context.Context
	// valid is set once the handshake is over. It fails if the caller's certificate has been ended since.
	valid func() error
	// who is set once a collector is identified. connections.mu guards it.
	who principal.Identity
}

func (c *conn) Read(b []byte) (int, error) {
	h := c.handshake
	if h == nil {
		n, err := c.read(c.Conn, b)
		if n > 0 && c.valid != nil {
			if err := c.valid(); err != nil {
				c.Close()
				return 0, err
			}
		}
		return n, err
	}
	if h.room == 0 {
		return 0, errLongHandshake
	}
	c.endTurn()
	n, err := c.read(c.Conn, b[:min(len(b), h.room)])
	if c.lane == nil {
		h.hello = append(h.hello, b[:n]...)
	}
	if h.room -= n; n > 0 && c.lane != nil {
		if !c.takeTurnToFinish() {
			return 0, refusal("busy")
		}
		h.answered = true
	}
	return n, err
}

// replaceSocket must come before the connection is served. It does nothing to one that has been closed.
func (c *conn) replaceSocket(replace func(net.Conn) net.Conn) {
	c.connections.mu.Lock() // Whoever closes c has taken it first.
	defer c.connections.mu.Unlock()
	if _, open := c.connections.open[c]; open {
		c.Conn = replace(c.Conn)
	}
}

func (c *conn) idleBefore(limit time.Time) bool {
	since := c.idleSince.Load()
	return since != nil && since.Before(limit)
}

// takeTurnToFinish waits until the handshake's deadline. It looks at the address's credit once
// the turn has come, since thousands of handshakes can begin before the first of them fails.
func (c *conn) takeTurnToFinish() bool {
	timeout := time.After(time.Until(c.handshake.deadline))
	for take(c.lane.finish, timeout) {
		c.turn, c.handshake.turnBegan = c.lane.finish, time.Now()
		if c.lane == c.slow || c.connections.inCredit(c.debtor) {
			return true
		}
		c.endTurn()
		c.lane = c.slow
	}
	return false
}

// endTurn lets the lane's next handshake compute. The slow lane first rests, in proportion to the work that the client's answer took.
func (c *conn) endTurn() {
	if c.turn == nil {
		return
	}
	turn := c.turn
	c.turn = nil
	if began := c.handshake.turnBegan; c.lane == c.slow && !began.IsZero() {
		time.AfterFunc(min(slowRest*time.Since(began), longestRest), func() { <-turn })
		return
	}
	<-turn
}

func (c *conn) Write(b []byte) (int, error) {
	c.wrote(len(b))
	return c.Conn.Write(b)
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
