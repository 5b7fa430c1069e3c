package ingest

import (
	"context"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// completeLead is how long before a close collectors hear how far their addresses are.
const completeLead = time.Second

// PushComplete sends wire.KindComplete before each close, until ctx ends. With shorter windows, the last Status is as recent.
func (in *Server) PushComplete(ctx context.Context) {
	for pause := completeLead; clock.Sleep(ctx, pause) == nil; {
		head := in.Head()
		if pause = completeLead; head.Current == nil || head.Schedule.Window < completeLead {
			continue
		}
		now := in.Now()
		lead := min(completeLead, head.Schedule.Window/2)
		left := head.Schedule.Close(head.Schedule.LastClosed(now) + 1).Sub(now)
		if left > lead {
			pause = min(left-lead, wire.Cutoff) // The cluster's time may be corrected meanwhile.
			continue
		}
		if until, known := in.complete(head); known {
			sendEach(in.busyLinks(), statusBatch, func(l *link) { l.send(l.completeFrame(head, until)) })
		}
		pause = left
	}
}

// complete returns up to when a head's addresses are complete. That is not known while no line has one.
func (in *Server) complete(head *state.Head) (until time.Time, known bool) {
	if in.Complete == nil {
		return time.Time{}, false
	}
	return in.Complete(head)
}

func (l *link) completeFrame(head *state.Head, until time.Time) []byte {
	return wire.Complete{Until: until, Revision: head.RevisionsOf(l.id.Load()).Facts}.Frame()
}
