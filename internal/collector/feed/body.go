package feed

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
)

// MaxBody is the largest write, both as sent and once decompressed.
const MaxBody = 16 << 20

// A refusal is an error with the HTTP status that makes senders do the right
// thing: split on 413, retry on 503, and drop on the rest.
type refusal struct {
	status int
	reason string
}

func (r *refusal) Error() string { return r.reason }

var errTooLarge = &refusal{http.StatusRequestEntityTooLarge,
	fmt.Sprintf("a write may hold %d MiB, compressed or not: send smaller batches", MaxBody>>20)}

// A workspace holds the memory that one write needs, for the next to reuse.
type workspace struct {
	sent     bytes.Buffer
	expanded bytes.Buffer
	gzip     gzip.Reader
}

// keptBytes is the most memory that is kept for good from one write to the next. It holds the usual writes.
const keptBytes = 4 << 20

// workspaces keeps one workspace outside its pool. Two collections between writes empty a pool, and new buffers then cause more collections.
type workspaces struct {
	kept atomic.Pointer[workspace]
	pool sync.Pool
}

func (ws *workspaces) get() *workspace {
	if w := ws.kept.Swap(nil); w != nil {
		return w
	}
	if w, ok := ws.pool.Get().(*workspace); ok {
		return w
	}
	return new(workspace)
}

func (ws *workspaces) put(w *workspace) {
	if w.sent.Cap()+w.expanded.Cap() > keptBytes || !ws.kept.CompareAndSwap(nil, w) {
		ws.pool.Put(w)
	}
}

// body reads and decompresses all of a request, so that a refused write has no effect.
func (w *workspace) body(r *http.Request, encoding string) ([]byte, error) {
	if r.ContentLength > MaxBody {
		return nil, errTooLarge
	}
	makeRoom(&w.sent, int(max(0, r.ContentLength))+bytes.MinRead)
	sent, err := fill(&w.sent, r.Body)
	if errors.Is(err, errTooLarge) {
		return nil, err
	} else if err != nil { // It stalled or broke on the way, and may be whole the next time.
		return nil, &refusal{http.StatusServiceUnavailable, err.Error()}
	}
	switch strings.ToLower(encoding) {
	case "", "identity":
		return sent, nil
	case "gzip", "x-gzip":
		if err := w.gzip.Reset(bytes.NewReader(sent)); err != nil {
			return nil, fmt.Errorf("the body is not gzip: %w", err)
		}
		return fill(&w.expanded, &w.gzip)
	case "snappy":
		return w.expandSnappy(sent)
	}
	return nil, &refusal{http.StatusUnsupportedMediaType, fmt.Sprintf("content encoding %.40q: use gzip, snappy or none", encoding)}
}

func (w *workspace) expandSnappy(sent []byte) ([]byte, error) {
	errNotSnappy := errors.New("the body is not in Snappy's block format")
	size, err := snappy.DecodedLen(sent)
	if err != nil {
		return nil, errNotSnappy
	}
	if size > MaxBody {
		return nil, errTooLarge
	}
	makeRoom(&w.expanded, size)
	body, err := snappy.Decode(w.expanded.AvailableBuffer()[:size], sent)
	if err != nil {
		return nil, errNotSnappy
	}
	return body, nil
}

// makeRoom empties a buffer. Left to itself, one would double for a write that is a byte longer than the last.
func makeRoom(buffer *bytes.Buffer, size int) {
	if buffer.Reset(); buffer.Cap() < size {
		*buffer = *bytes.NewBuffer(make([]byte, 0, size+size/16))
	}
}

func fill(buffer *bytes.Buffer, r io.Reader) ([]byte, error) {
	buffer.Reset()
	if _, err := buffer.ReadFrom(io.LimitReader(r, MaxBody+1)); err != nil {
		return nil, fmt.Errorf("reading the body: %w", err)
	}
	if buffer.Len() > MaxBody {
		return nil, errTooLarge
	}
	return buffer.Bytes(), nil
}
