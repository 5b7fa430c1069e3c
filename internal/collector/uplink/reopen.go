package uplink

import (
	"errors"
	"net/http"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// awaitReopening takes a link that has ended. If its aggregator only cannot take reports for now, the connection is kept until it can.
// Meanwhile the route counts as one that has failed and is dialled again, so others take its place. It reports whether a new link follows.
func (u *Uplink) awaitReopening(l *link, why error) bool {
	if refusal, ok := errors.AsType[*wire.Refusal](why); !ok || refusal.Code != http.StatusServiceUnavailable {
		return false
	}
	u.mu.Lock()
	r := l.route
	u.unlink(r)
	first := r.failures == 0
	r.failures, r.refused, r.queued, r.rebuffed = max(r.failures, 1), true, false, false
	r.parked = true
	u.mu.Unlock()
	defer func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		r.parked = false
	}()
	if u.nudge(); first {
		u.warnUnlinked(r, why)
	}
	for {
		_ = l.conn.SetReadDeadline(time.Now().Add(wire.LinkTimeout)) // It fails only if the read will.
		kind, _, err := wire.ReadFrame(l.conn, maxFrame)
		if err != nil || kind != wire.KindRefusal && kind != wire.KindReopen {
			return false
		}
		if kind == wire.KindReopen {
			u.mu.Lock()
			defer u.mu.Unlock()
			l.patience, l.awaiting = handshakeTimeout, false
			l.send(wire.Frame(wire.KindReopen, nil))
			l.replaced = true
			return true
		}
	}
}
