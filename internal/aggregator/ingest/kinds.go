package ingest

import (
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

const (
	// dearestByteCost is the most that a byte of JSON takes to decode after tameExponents, as in a run of empty objects.
	dearestByteCost = 250 * time.Nanosecond
	// questionCost is for answering a question about anchors: wire.MaxAsked reads of the store.
	questionCost = 20 * time.Millisecond
	// mostWaiting is how many of a collector's frames may wait for the background budget. Its links are then read no further.
	mostWaiting = 8
)

// A handling says how the work of a kind of frame is paid for. The zero handling is for binary
// frames that are served at once: the listener has charged for their bytes, and charges for the answer's.
type handling struct {
	// serve, if set, decodes and serves the frame within the background budget.
	serve func(l *link, c caller, body []byte) (reply []byte, _ *wire.Refusal)
	// cost is the most that serve takes, apart from decoding.
	cost time.Duration
	// awaited reports whether a frame is a cheap answer to this aggregator's own question. The questions
	// bound such work, so it is done at once: to wait for a turn would cost more than the work does.
	awaited func(l *link, body []byte) bool
}

// frameKinds has every kind of frame that a collector may send. Any other is refused unread.
var frameKinds = map[wire.Kind]handling{
	wire.KindReport:       {},
	wire.KindCopy:         {},
	wire.KindLeavers:      {},
	wire.KindDoubts:       {},
	wire.KindPulled:       {},
	wire.KindWarmupReport: {},
	wire.KindFetch:        {},
	wire.KindPing:         {},
	wire.KindSparePing:    {},
	wire.KindTip:          {},
	wire.KindGraph:        {},
	wire.KindConfig:       {},
	wire.KindAbout:        {},
	wire.KindAnchors:      {serve: (*link).takeAnchors, cost: questionCost, awaited: (*link).awaitsAnchors},
	wire.KindWhy:          {serve: (*link).answerWhy, cost: requestCost, awaited: (*link).awaitsWhy},
}

// budgeted is a connection whose work is bounded. See the listener's frames.
type budgeted interface {
	Background(most time.Duration, work func()) bool
}

// handle does a frame's dear work, if it has any, now or in the background.
func (l *link) handle(c caller, h handling, body []byte) (refusal *wire.Refusal) {
	switch {
	case h.serve == nil:
	case h.awaited(l, body):
		_, refusal = h.serve(l, c, body) // An answer gets no reply.
	default:
		l.inBackground(c, h, body)
	}
	return refusal
}

// inBackground serves a frame when the processor has time for it, while the link goes on to the
// collector's reports. A frame whose turn does not come is dropped, as if it were lost with its link.
func (l *link) inBackground(c caller, h handling, body []byte) {
	c.meter.waiting <- struct{}{}
	go func() {
		defer func() { <-c.meter.waiting }()
		var reply []byte
		var refusal *wire.Refusal
		work := func() { reply, refusal = h.serve(l, c, body) }
		if conn, ok := l.conn.(budgeted); ok {
			conn.Background(h.cost+time.Duration(len(body))*dearestByteCost, work)
		} else {
			work()
		}
		if refusal != nil {
			l.refuse(l.answered(refusal))
			l.conn.Close()
		} else if reply != nil {
			l.send(reply)
		}
	}()
}
