package peer

import (
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/quorvet/quorvet/internal/support/clock"
)

// Each end of a session sends something in every sessionPulse. The session ends once no byte has come for sessionSilence.
const sessionPulse, sessionSilence = 500 * time.Millisecond, 1500 * time.Millisecond

// Session names a connection with messages both ways. Unlike a Stream it loses none, unless it ends.
type Session[Up, Down any] string

// An End is one side of a session.
type End[Out, In any] struct {
	// Context ends with the session. Its cause says why.
	context.Context
	// Received has the other side's messages.
	Received <-chan In
	// Close ends the session.
	Close context.CancelCauseFunc
	sent  chan Out
}

// Send waits for room, and reports whether the session goes on. The message must not be changed afterwards.
func (e *End[Out, In]) Send(message Out) bool {
	select {
	case e.sent <- message:
		return true
	case <-e.Done():
		return false
	}
}

// Serve answers each session with handle, and ends it when that returns. Call it before the mesh is in use.
func (name Session[Up, Down]) Serve(m *Mesh, handle func(from uint64, end *End[Down, Up])) {
	m.serveRaw(string(name), func(ctx context.Context, from uint64, conn net.Conn, buffered io.Reader) {
		end := begin[Down, Up](ctx, conn, buffered)
		defer end.Close(nil)
		handle(from, end)
	})
}

// Dial begins a session with another aggregator. It lasts until ctx ends, at most.
func (name Session[Up, Down]) Dial(ctx context.Context, m *Mesh, id uint64) (*End[Up, Down], error) {
	dialling, cancel := context.WithTimeout(ctx, sessionSilence)
	defer cancel()
	conn, err := m.dial(dialling, id)
	if err != nil {
		return nil, err
	}
	m.openRaw(conn, string(name))
	return begin[Up, Down](ctx, conn, conn), nil
}

// An envelope with no message is a pulse.
type envelope[T any] struct{ Message *T }

func begin[Out, In any](ctx context.Context, conn net.Conn, from io.Reader) *End[Out, In] {
	ctx, end := context.WithCancelCause(ctx)
	context.AfterFunc(ctx, func() { abort(conn) })
	received, sent := make(chan In), make(chan Out)
	go func() {
		for decoder := gob.NewDecoder(impatient{from, conn}); ctx.Err() == nil; {
			var e envelope[In]
			if err := decoder.Decode(&e); err != nil {
				end(err)
			} else if e.Message != nil {
				select {
				case received <- *e.Message:
				case <-ctx.Done():
				}
			}
		}
	}()
	go func() {
		for encoder := gob.NewEncoder(conn); ctx.Err() == nil; {
			var e envelope[Out]
			select {
			case message := <-sent:
				e.Message = &message
			case <-time.After(clock.UntilTick(sessionPulse)):
			case <-ctx.Done():
			}
			if err := encoder.Encode(&e); err != nil {
				end(err)
			}
		}
	}()
	return &End[Out, In]{Context: ctx, Received: received, Close: end, sent: sent}
}

// impatient gives each read a deadline of its own, so that a large message may take its time.
type impatient struct {
	io.Reader
	conn net.Conn
}

func (r impatient) Read(b []byte) (int, error) {
	if err := r.conn.SetReadDeadline(time.Now().Add(sessionSilence)); err != nil {
		return 0, err
	}
	return r.Reader.Read(b)
}

// openRaw begins a connection that leaves HTTP after its header. If that fails, so does the next write.
func (m *Mesh) openRaw(w io.Writer, name string) {
	fmt.Fprintf(w, "POST %s%s/%d HTTP/1.1\r\nHost: peer\r\n\r\n", Prefix, name, m.self)
}

// serveRaw passes on the connections of openRaw. They must be read through buffered.
func (m *Mesh) serveRaw(name string, serve func(ctx context.Context, from uint64, conn net.Conn, buffered io.Reader)) {
	m.HandleFunc("POST "+Prefix+name+"/{from}", func(w http.ResponseWriter, r *http.Request) {
		from, err := strconv.ParseUint(r.PathValue("from"), 10, 64)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		} else if conn, buffered, err := http.NewResponseController(w).Hijack(); err == nil {
			serve(r.Context(), from, conn, buffered)
		}
	})
}
