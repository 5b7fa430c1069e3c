// Package quiet reads and writes sockets and pipes without telling Go's scheduler.
//
// An ordinary system call wakes the runtime's monitor thread, in case the call blocks, and that thread then polls every
// 20 µs until the process is idle again. For a process that wakes only to pass a heartbeat, that costs more than the
// heartbeat. But Go's sockets and pipes never block in the kernel, so there is nothing to monitor.
package quiet

import (
	"io"
	"net"
	"os"
	"syscall"
)

// Conn returns a connection that is read and written quietly. Anything but a TCP connection is returned as it is.
func Conn(conn net.Conn) net.Conn {
	if socket, ok := conn.(*net.TCPConn); ok {
		return &tcpConn{conn, of(socket)}
	}
	return conn
}

type tcpConn struct {
	net.Conn
	quiet io.ReadWriter
}

func (c *tcpConn) Read(b []byte) (int, error)  { return c.quiet.Read(b) }
func (c *tcpConn) Write(b []byte) (int, error) { return c.quiet.Write(b) }

// Pipe is os.Pipe, with quiet ends.
func Pipe() (io.ReadCloser, io.WriteCloser, error) {
	out, in, err := os.Pipe()
	if err != nil {
		return nil, nil, err
	}
	return pipeEnd{of(out), out}, pipeEnd{of(in), in}, nil
}

type pipeEnd struct {
	io.ReadWriter
	io.Closer
}

// A file is one that Go's poller watches.
type file interface {
	io.ReadWriter
	syscall.Conn
}
