package peer

import (
	"bufio"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"time"
)

// A line is a connection that carries calls, one at a time. A call is its method's name and the request. The answer
// is an error's text, and the reply if that is empty. Each way is one stream of gob, so a type is described only once.

const (
	// callsName is the path at which a line leaves HTTP.
	callsName = "calls"
	// A stream of gob keeps a buffer as large as its largest message. So both ends begin a new one after a message of largeMessage bytes.
	largeMessage = 64 << 10
	// A caller closes a line that has been idle for idleLine, and the other end does after twice that.
	idleLine = time.Minute
	// quickAnswer is how long a call is served before anybody watches for its caller to hang up. To watch takes another goroutine.
	quickAnswer = 100 * time.Millisecond
)

// A codec is one end of a line.
type codec struct {
	conn    net.Conn
	in      countingReader
	out     countingWriter
	flusher *bufio.Writer
	// sent counts what the connection has taken of the last message.
	sent    countingWriter
	encoder *gob.Encoder
	decoder *gob.Decoder
}

func newCodec(conn net.Conn, from io.Reader) *codec {
	c := &codec{conn: conn, in: countingReader{Reader: bufio.NewReader(from)}}
	c.sent.Writer = conn
	c.flusher = bufio.NewWriter(&c.sent)
	c.out.Writer = c.flusher
	c.encoder, c.decoder = gob.NewEncoder(&c.out), gob.NewDecoder(&c.in)
	return c
}

// send writes one message: some text, and then a value unless that is nil.
func (c *codec) send(text string, value any) error {
	c.out.count, c.sent.count = 0, 0
	err := c.encoder.Encode(text)
	if err == nil && value != nil {
		err = c.encoder.Encode(value)
	}
	if c.out.count >= largeMessage {
		c.encoder = gob.NewEncoder(&c.out)
	}
	if err != nil {
		return err
	}
	return c.flusher.Flush()
}

// receive reads one message. into returns where the value goes that follows some text, or nil to drop it, and whether there is one.
func (c *codec) receive(into func(text string) (value any, follows bool)) error {
	c.in.count = 0
	var text string
	if err := c.decoder.Decode(&text); err != nil {
		return err
	}
	var err error
	if value, follows := into(text); follows {
		err = c.decoder.Decode(value)
	}
	if c.in.count >= largeMessage {
		c.decoder = gob.NewDecoder(&c.in)
	}
	return err
}

// await returns once a message has begun to come, or the connection has ended.
func (c *codec) await() error {
	_, err := c.in.Peek(1)
	return err
}

// countingReader is an io.ByteReader, so gob reads no further than each message.
type countingReader struct {
	*bufio.Reader
	count int
}

func (r *countingReader) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	r.count += n
	return n, err
}

type countingWriter struct {
	io.Writer
	count int
}

func (w *countingWriter) Write(b []byte) (int, error) {
	n, err := w.Writer.Write(b)
	w.count += n
	return n, err
}

// A handler begins a call of one method. It returns where the request goes, and what then answers it.
type handler func() (request any, answer func(context.Context) (reply any, _ error))

func (m *Mesh) handlerOf(name string) handler {
	if known := m.handlers[name]; known != nil {
		return known
	}
	return func() (any, func(context.Context) (any, error)) {
		return nil, func(context.Context) (any, error) { return nil, fmt.Errorf("it has no call %q", name) }
	}
}

// serveLine answers calls until the connection or ctx ends.
func (m *Mesh) serveLine(ctx context.Context, _ uint64, conn net.Conn, buffered io.Reader) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	context.AfterFunc(ctx, func() { abort(conn) })
	c, watched := newCodec(conn, buffered), make(chan error, 1)
	for conn.SetReadDeadline(time.Now().Add(2*idleLine)) == nil {
		var answer func(context.Context) (any, error)
		err := c.receive(func(name string) (request any, follows bool) {
			request, answer = m.handlerOf(name)()
			return request, true
		})
		if err != nil {
			return
		}
		watch := time.AfterFunc(quickAnswer, func() {
			err := errors.Join(conn.SetReadDeadline(time.Time{}), c.await())
			if watched <- err; err != nil {
				end()
			}
		})
		call, done := context.WithCancel(ctx)
		reply, failure := answer(call)
		done()
		watching := !watch.Stop()
		if failure != nil {
			err = c.send(cmp.Or(failure.Error(), "it has failed"), nil)
		} else {
			err = c.send("", reply)
		}
		if err != nil || watching && !awaitNext(watched) {
			return
		}
	}
}

// awaitNext reports whether a watcher sees another call begin, before the line has been idle for too long.
func awaitNext(watched <-chan error) bool {
	select {
	case err := <-watched:
		return err == nil
	case <-time.After(2 * idleLine):
		return false
	}
}

// A line is the caller's end.
type line struct {
	*codec
	// answering says that an answer has begun to come, and read that the caller is done with it.
	answering, read chan struct{}
	// ended is closed with the connection. err is then set.
	ended chan struct{}
	err   error
	// expiry runs while the line is idle.
	expiry *time.Timer
}

func newLine(conn net.Conn) *line {
	return &line{codec: newCodec(conn, conn), answering: make(chan struct{}, 1), read: make(chan struct{}, 1), ended: make(chan struct{})}
}

// watch returns when the connection has ended, so that no call is made on one that a restarted peer has left behind.
func (l *line) watch() {
	for l.err = l.await(); l.err == nil; l.err = l.await() {
		l.answering <- struct{}{}
		if _, open := <-l.read; !open {
			l.err = net.ErrClosed
			break
		}
	}
	abort(l.conn)
	close(l.ended)
}

// close ends a line that nobody else holds.
func (l *line) close() {
	abort(l.conn)
	close(l.read)
}

// call returns the text of the method's own error, or an error after which the line is useless.
func (l *line) call(name string, request, reply any) (failure string, err error) {
	if err := l.send(name, request); err != nil {
		return "", err
	}
	select {
	case <-l.answering:
	case <-l.ended:
		return "", l.err
	}
	err = l.receive(func(text string) (any, bool) {
		failure = text
		return reply, failure == ""
	})
	if err == nil {
		l.read <- struct{}{}
	}
	return failure, err
}
