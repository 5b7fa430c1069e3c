package raftlog

import (
	"bufio"
	"context"
	"encoding/json"
	"net"
	"time"

	"github.com/quorvet/quorvet/internal/raftlog/core"
	"github.com/quorvet/quorvet/internal/raftlog/mesh"
)

const (
	// transferStall is how long a transfer may make no progress.
	transferStall = 10 * time.Second
	// fetchRetry keeps a failing fetch from being repeated at every heartbeat.
	fetchRetry = 250 * time.Millisecond
	maxRequest = 1 << 20
)

// fetch stages a peer's state, and tells the node how that went.
func (r *replica) fetch(ctx context.Context, peer uint64) {
	began := time.Now()
	header, err := r.download(ctx, peer)
	if err == nil {
		r.log.Info("fetched a peer's state", "peer", core.Index(peer), "applied", header.Head.Applied.Index, "took", time.Since(began))
		r.post(func() { r.node.Fetched(header.Head, header.Term) })
		return
	}
	select {
	case <-ctx.Done():
	case <-time.After(fetchRetry):
		r.log.Warn("could not fetch a peer's state", "peer", core.Index(peer), "error", err)
		r.post(r.node.FetchFailed)
	}
}

// transferRequest opens a transfer. It asks for some items or keys, or else for the state.
type transferRequest struct {
	Have  holdings     `json:"have,omitempty"`
	Items *itemRequest `json:"items,omitempty"`
	Keys  *keyRequest  `json:"keys,omitempty"`
}

// transfer sends a request to a peer, and has its answer read.
func (r *replica) transfer(ctx context.Context, peer uint64, request transferRequest, read func(*bufio.Reader) error) error {
	conn, err := r.raftLog.mesh.DialTransfer(ctx, peer)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	body, _ := json.Marshal(request) // These types always encode.
	if err := mesh.WriteFrame(movingConn{conn}, body); err != nil {
		return err
	}
	return read(bufio.NewReader(movingConn{conn}))
}

func (r *replica) download(ctx context.Context, peer uint64) (header imageHeader, err error) {
	have, err := r.store.prepareFetch()
	if err != nil {
		return header, err
	}
	err = r.transfer(ctx, peer, transferRequest{Have: have}, func(in *bufio.Reader) error {
		image, err := openImage(in, r.raftLog.cfg.Cluster)
		if err != nil {
			return err
		}
		install, err := r.store.stage(image)
		r.staged.Store(install)
		header = image.header
		return err
	})
	return header, err
}

// prepareFetch returns the store's holdings.
func (s *store) prepareFetch() (holdings, error) {
	have := holdings{}
	err := s.read(func(v *view) error {
		streams, _ := v.streams()
		for stream, b := range streams {
			have[stream] = b.next
		}
		if head, err := v.get(headKey); head != nil || err != nil {
			return err
		}
		// What an empty replica staged earlier may be of another lineage.
		b := s.db.NewBatch()
		clearSpace(b, spaceItems)
		return s.commit(b, false)
	})
	return have, err
}

// serveTransfer answers a peer's fetch.
func (l *Log) serveTransfer(conn net.Conn) {
	var request transferRequest
	body, err := mesh.ReadFrame(movingConn{conn}, nil, maxRequest)
	if err == nil {
		err = json.Unmarshal(body, &request)
	}
	switch {
	case err != nil:
	case !l.IsLoaded(): // The machine's memory stands in for corrupt blocks, so the answer could lack what is not lost.
		err = ErrRecovering
	case request.Items != nil:
		err = l.exportItems(movingConn{conn}, *request.Items)
	case request.Keys != nil:
		err = l.exportKeys(movingConn{conn}, *request.Keys)
	default:
		err = l.export(context.Background(), movingConn{conn}, imageRequest{have: request.Have})
	}
	if err != nil {
		l.cfg.Logger.Warn("could not send the state to a peer", "error", err)
	}
}

// movingConn fails a read or a write that stalls.
type movingConn struct{ net.Conn }

func (c movingConn) Read(p []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(transferStall))
	return c.Conn.Read(p)
}

func (c movingConn) Write(p []byte) (written int, err error) {
	for n := 0; written < len(p) && err == nil; written += n {
		_ = c.SetWriteDeadline(time.Now().Add(transferStall))
		n, err = c.Conn.Write(p[written:min(len(p), written+imageFrameBytes)])
	}
	return written, err
}
