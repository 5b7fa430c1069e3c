// Package peer carries typed calls and streams between aggregators: gob over HTTP/1.1 over
// mutual TLS. Gob skips fields that it does not know, so a call may gain fields;
// one whose meaning changes needs a new name.
package peer

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"
)

// Prefix starts the path of every call, and carries the protocol's version.
const Prefix = "/peer/v1/"

// Mesh is one aggregator's end of its calls. As an http.Handler it trusts every
// request, so it belongs behind a check of the caller's certificate.
type Mesh struct {
	*http.ServeMux
	self   uint64
	local  map[string]any
	client *http.Client
	dial   func(ctx context.Context, id uint64) (net.Conn, error)
}

// NewMesh returns a mesh that reaches other aggregators by dial, which must authenticate them.
func NewMesh(self uint64, dial func(ctx context.Context, id uint64) (net.Conn, error)) *Mesh {
	transport := &http.Transport{
		DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			host, _, _ := net.SplitHostPort(address)
			id, err := strconv.ParseUint(host, 10, 64)
			if err != nil {
				return nil, err
			}
			return dial(ctx, id)
		},
		MaxIdleConnsPerHost: 128,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
	}
	return &Mesh{ServeMux: http.NewServeMux(), self: self, local: map[string]any{}, dial: dial, client: &http.Client{Transport: transport}}
}

// Self returns this aggregator's id.
func (m *Mesh) Self() uint64 { return m.self }

// Close drops idle connections.
func (m *Mesh) Close() { m.client.CloseIdleConnections() }

// Method names a call, and fixes its types.
type Method[Request, Reply any] string

// Serve answers the method with handle. Call it before the mesh is in use.
func (name Method[Request, Reply]) Serve(m *Mesh, handle func(context.Context, Request) (Reply, error)) {
	m.local[string(name)] = handle
	m.HandleFunc("POST "+Prefix+string(name), func(w http.ResponseWriter, r *http.Request) {
		var request Request
		if err := decode(r.Body, &request); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		reply, err := handle(r.Context(), request)
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_ = encode(w, &reply) // The caller sees a reply that is cut short.
	})
}

// Call runs the method on an aggregator. A call to this one skips the network.
func (name Method[Request, Reply]) Call(ctx context.Context, m *Mesh, id uint64, request Request) (reply Reply, err error) {
	if id == m.self {
		return m.local[string(name)].(func(context.Context, Request) (Reply, error))(ctx, request)
	}
	var body bytes.Buffer
	if err := encode(&body, &request); err != nil {
		return reply, err
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprintf("https://%d%s%s", id, Prefix, name), &body)
	if err != nil {
		return reply, err
	}
	response, err := m.client.Do(post)
	if err != nil {
		return reply, fmt.Errorf("aggregator %d: %w", id-1, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
		return reply, fmt.Errorf("aggregator %d: %s", id-1, bytes.TrimSpace(reason))
	}
	err = decode(response.Body, &reply)
	_, _ = io.Copy(io.Discard, response.Body) // Reading to the end keeps the connection.
	return reply, err
}

// Answer is one aggregator's reply to CallAll.
type Answer[Reply any] struct {
	ID    uint64
	Reply Reply
	Err   error
}

// CallAll runs the method on several aggregators at once, and returns their
// answers in the same order. Give ctx a deadline: it waits for all.
func (name Method[Request, Reply]) CallAll(ctx context.Context, m *Mesh, ids []uint64, request Request) []Answer[Reply] {
	answers := make([]Answer[Reply], len(ids))
	var calls sync.WaitGroup
	for i, id := range ids {
		calls.Go(func() {
			reply, err := name.Call(ctx, m, id, request)
			answers[i] = Answer[Reply]{ID: id, Reply: reply, Err: err}
		})
	}
	calls.Wait()
	return answers
}
