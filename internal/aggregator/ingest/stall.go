package ingest

import (
	"cmp"
	"context"
	"encoding/binary"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// PushStalls sends wire.KindStalled until ctx ends. stalled returns the time for that frame, or zero.
func (in *Server) PushStalls(ctx context.Context, stalled func() time.Time) {
	for last := (time.Time{}); clock.Tick(ctx, time.Second) == nil; {
		now := stalled()
		if since := cmp.Or(now, last); !since.IsZero() {
			in.pushToAll(wire.Frame(wire.KindStalled, binary.AppendVarint(nil, since.UnixMilli())))
		}
		last = now
	}
}

// pushToAll never blocks.
func (in *Server) pushToAll(frame []byte) {
	go sendEach(in.busyLinks(), statusBatch, func(l *link) { l.send(frame) })
}

// busyLinks returns all but the spare ones.
func (in *Server) busyLinks() (links []*link) {
	in.directory.mu.Lock()
	defer in.directory.mu.Unlock()
	for _, l := range in.directory.links {
		if !l.spare.Load() {
			links = append(links, l)
		}
	}
	return links
}
