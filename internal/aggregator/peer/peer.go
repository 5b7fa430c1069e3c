// Package peer carries typed calls and streams between aggregators: gob over mutual TLS, on connections
// that begin as HTTP/1.1. Gob skips fields that it does not know, so a call may gain fields;
// one whose meaning changes needs a new name.
package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
)

// Prefix starts the path of every call, and carries the protocol's version.
const Prefix = "/peer/v1/"

// Mesh is one aggregator's end of its calls. As an http.Handler it trusts every
// request, so it belongs behind a check of the caller's certificate.
type Mesh struct {
	*http.ServeMux
	self     uint64
	local    map[string]any
	handlers map[string]handler
	pool     pool
	dial     func(ctx context.Context, id uint64) (net.Conn, error)
}

// NewMesh returns a mesh that reaches other aggregators by dial, which must authenticate them, and give up in good time.
func NewMesh(self uint64, dial func(ctx context.Context, id uint64) (net.Conn, error)) *Mesh {
	m := &Mesh{ServeMux: http.NewServeMux(), self: self, local: map[string]any{}, handlers: map[string]handler{}, pool: pool{peers: map[uint64]*lines{}}, dial: dial}
	m.serveRaw(callsName, m.serveLine)
	return m
}

// Self returns this aggregator's id.
func (m *Mesh) Self() uint64 { return m.self }

// Close drops idle connections.
func (m *Mesh) Close() { m.pool.close() }

// Method names a call, and fixes its types.
type Method[Request, Reply any] string

// Serve answers the method with handle. Call it before the mesh is in use.
func (name Method[Request, Reply]) Serve(m *Mesh, handle func(context.Context, Request) (Reply, error)) {
	m.local[string(name)] = handle
	m.handlers[string(name)] = func() (any, func(context.Context) (any, error)) {
		request := new(Request)
		return request, func(ctx context.Context) (any, error) {
			reply, err := handle(ctx, *request)
			return &reply, err
		}
	}
}

// Call runs the method on an aggregator. A call to this one skips the network.
func (name Method[Request, Reply]) Call(ctx context.Context, m *Mesh, id uint64, request Request) (reply Reply, err error) {
	if id == m.self {
		return m.local[string(name)].(func(context.Context, Request) (Reply, error))(ctx, request)
	}
	if err := m.call(ctx, id, string(name), &request, &reply); err != nil {
		return reply, fmt.Errorf("aggregator %d: %w", id-1, err)
	}
	return reply, nil
}

// call hangs up if ctx ends first, which ends the context of the method too.
func (m *Mesh) call(ctx context.Context, id uint64, name string, request, reply any) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	l, wasIdle, err := m.take(ctx, id)
	if err != nil {
		return err
	}
	stop := context.AfterFunc(ctx, func() { abort(l.conn) })
	failure, err := l.call(name, request, reply)
	unsent := l.sent.count == 0
	if whole := stop(); whole && err == nil {
		m.pool.put(id, l)
	} else {
		go l.close()
	}
	switch {
	case unsent && wasIdle: // It has gone out of use, as all do when the lineage changes.
		return m.call(ctx, id, name, request, reply)
	case err != nil:
		return cmp.Or(ctx.Err(), err)
	case failure != "":
		return errors.New(failure)
	}
	return nil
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
