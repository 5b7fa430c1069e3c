package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"
)

// LengthHeader gives a compressed body's plain size, so that a reader can allocate once.
const LengthHeader = "Quorvet-Length"

const (
	maxPreallocation = 1 << 30
	maxRefusalBytes  = 1 << 16
)

var errSilent = errors.New("no answer in time")

// request is one call, whichever replica it goes to.
type request struct {
	method, path string
	body         []byte
	// position is what the sender of a change had seen of the log, or empty.
	position string
	// firstPosition is for FirstPositionHeader, or empty.
	firstPosition string
	// key is for KeyHeader, or empty.
	key string
	// wait is how long a healthy server may rightly take, beyond the client's timeout.
	wait time.Duration
	// accept is the media type wanted, if it is not JSON.
	accept string
	// costly says that only one replica at a time should work on it. The connection's pings notice if that one freezes.
	costly bool
}

// response is a 2xx answer whose body has not been read. A body that stays
// silent for the request's patience fails.
type response struct {
	header   http.Header
	body     io.ReadCloser
	ctx      context.Context
	cancel   context.CancelCauseFunc
	watchdog *time.Timer
	patience time.Duration
}

// open sends r to one replica. A refusal comes back as *Error. Any other
// failure of a change, once it has left, is ErrUncertain.
func (c *Client) open(ctx context.Context, address string, r request) (*response, error) {
	var sent atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteHeaders: func() { sent.Store(true) }})
	ctx, cancel := context.WithCancelCause(ctx)
	out, err := http.NewRequestWithContext(ctx, r.method, "https://"+address+r.path, bytes.NewReader(r.body))
	if err != nil {
		cancel(nil)
		return nil, err
	}
	if r.accept != "" {
		out.Header.Set("Accept", r.accept)
	}
	out.Header.Set("Authorization", "Bearer "+c.token)
	out.Header.Set("Accept-Encoding", "zstd")
	if r.position != "" {
		out.Header.Set(PositionHeader, r.position)
	}
	if r.firstPosition != "" {
		out.Header.Set(FirstPositionHeader, r.firstPosition)
	}
	if r.key != "" {
		out.Header.Set(KeyHeader, r.key)
	}
	answer := &response{ctx: ctx, cancel: cancel, patience: c.timeout + r.wait}
	answer.watchdog = time.AfterFunc(answer.patience, func() { cancel(errSilent) })

	in, err := c.http.Do(out) //nolint:bodyclose // response.Close does.
	if err != nil {
		err = answer.explain(err)
		answer.Close()
		if r.method != http.MethodGet && sent.Load() {
			return nil, fmt.Errorf("%w: %w", ErrUncertain, err)
		}
		return nil, err
	}
	answer.header, answer.body = in.Header, in.Body
	if in.StatusCode/100 == 2 || in.StatusCode == http.StatusNotFound { // A replica that has left still answers 503.
		c.addresses.hear(in.Header.Get(ReplicasHeader))
	}
	if in.StatusCode/100 == 2 {
		return answer, nil
	}
	defer answer.Close()
	refusal := &Error{Code: in.StatusCode}
	if json.NewDecoder(io.LimitReader(answer, maxRefusalBytes)).Decode(refusal) != nil || refusal.Message == "" {
		refusal.Message = in.Status
	}
	return nil, refusal
}

// explain strips a transport error down to its cause.
func (r *response) explain(err error) error {
	if r.ctx.Err() != nil {
		return context.Cause(r.ctx)
	}
	if wrapped, ok := errors.AsType[*url.Error](err); ok {
		return wrapped.Err
	}
	return err
}

func (r *response) Read(p []byte) (int, error) {
	r.watchdog.Reset(r.patience)
	n, err := r.body.Read(p)
	r.watchdog.Stop()
	if err != nil && !errors.Is(err, io.EOF) {
		err = r.explain(err)
	}
	return n, err
}

// Close ends the request.
func (r *response) Close() {
	r.watchdog.Stop()
	if r.body != nil {
		r.body.Close()
	}
	r.cancel(nil)
}

var decompressor = sync.OnceValue(func() *zstd.Decoder {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0)) // Only bad options fail.
	return decoder
})

// bytes reads the whole plain body, and closes the response.
func (r *response) bytes() ([]byte, error) {
	defer r.Close()
	body := bytes.NewBuffer(r.room("Content-Length"))
	if _, err := body.ReadFrom(r); err != nil {
		return nil, err
	}
	if r.header.Get("Content-Encoding") != "zstd" {
		return body.Bytes(), nil
	}
	return decompressor().DecodeAll(body.Bytes(), r.room(LengthHeader))
}

// room returns an empty buffer for as many bytes as a header announces.
func (r *response) room(header string) []byte {
	return make([]byte, 0, min(r.length(header), maxPreallocation)+bytes.MinRead)
}

// length returns the number of bytes that a header announces, or 0.
func (r *response) length(header string) int {
	size, _ := strconv.Atoi(r.header.Get(header))
	return max(size, 0)
}
