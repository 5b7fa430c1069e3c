package peer

import (
	"bufio"
	"context"
	"encoding/gob"
	"io"
	"net"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/support/clock"
)

const (
	// A stream's receiver sends a byte every pulse. A connection that brings none for deadAfter is dialled again.
	pulse, deadAfter = time.Second, 3 * time.Second
	// idleAfter is how long a connection is kept without a message.
	idleAfter = 30 * time.Second
	redial    = 100 * time.Millisecond
	queued    = 1024
)

// Stream carries one-way messages to every aggregator, in order, on one
// connection each. A message to one that is dead or slow is dropped.
type Stream[Message any] struct {
	mesh    *Mesh
	name    string
	receive func(from uint64, message Message)
	ctx     context.Context
	cancel  context.CancelFunc
	senders sync.WaitGroup

	mu     sync.Mutex
	queues map[uint64]chan Message
}

// NewStream passes the messages that come to receive. Call it before the mesh is in use.
func NewStream[Message any](m *Mesh, name string, receive func(from uint64, message Message)) *Stream[Message] {
	s := &Stream[Message]{mesh: m, name: name, receive: receive, queues: map[uint64]chan Message{}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	m.serveRaw(name, s.serve)
	return s
}

// Close ends every connection.
func (s *Stream[Message]) Close() {
	s.mu.Lock()
	s.cancel()
	s.mu.Unlock()
	s.senders.Wait()
}

// Send never blocks. The message must not be changed afterwards. One to this aggregator skips the network.
func (s *Stream[Message]) Send(to uint64, message Message) {
	if to == s.mesh.self {
		s.receive(to, message)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	queue := s.queues[to]
	if queue == nil && s.ctx.Err() == nil {
		queue = make(chan Message, queued)
		s.queues[to] = queue
		s.senders.Go(func() { s.deliver(to, queue) })
	}
	select {
	case queue <- message:
	default:
	}
}

// deliver runs one connection. What is still queued at its end is lost, and the next Send dials again.
func (s *Stream[Message]) deliver(to uint64, queue chan Message) {
	dialling, cancel := context.WithTimeout(s.ctx, deadAfter)
	conn, err := s.mesh.dial(dialling, to)
	if cancel(); err == nil {
		s.write(conn, queue)
	}
	select {
	case <-time.After(redial):
	case <-s.ctx.Done():
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.queues, to)
}

func (s *Stream[Message]) write(conn net.Conn, queue <-chan Message) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { abort(conn) })
	s.senders.Go(func() {
		defer cancel()
		for err := error(nil); err == nil; _, err = conn.Read(make([]byte, 1)) {
			if conn.SetReadDeadline(time.Now().Add(deadAfter)) != nil {
				return
			}
		}
	})
	w := bufio.NewWriter(conn)
	s.mesh.openRaw(w, s.name)
	for encoder := gob.NewEncoder(w); ; {
		select {
		case <-ctx.Done():
			return
		case message := <-queue:
			if encoder.Encode(&message) != nil || len(queue) == 0 && w.Flush() != nil {
				return
			}
		}
	}
}

func (s *Stream[Message]) serve(_ context.Context, from uint64, conn net.Conn, buffered io.Reader) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { abort(conn) })
	go func() {
		for err := error(nil); err == nil; _, err = conn.Write([]byte{0}) {
			if clock.Tick(ctx, pulse) != nil {
				return
			}
		}
	}()
	for decoder := gob.NewDecoder(buffered); conn.SetReadDeadline(time.Now().Add(idleAfter)) == nil; {
		var message Message
		if decoder.Decode(&message) != nil {
			return
		}
		s.receive(from, message)
	}
}

// abort ends a connection's reads and writes at once. Closing TLS alone may wait for a dead peer.
func abort(conn net.Conn) {
	_ = conn.SetDeadline(time.Now())
	conn.Close()
}
