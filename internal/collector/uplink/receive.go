package uplink

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
)

// restoreAfter is how long every aggregator heard from must name an older
// revision before it is believed: the cluster was restored from a backup.
const restoreAfter = 2 * wire.PingInterval

// receive handles one frame. An error ends the link.
func (u *Uplink) receive(ctx context.Context, l *link, kind wire.Kind, body []byte) error {
	if kind != wire.KindRequest && kind != wire.KindPull && kind != wire.KindRefusal && kind != wire.KindTips { // An aggregator that is cut off from the others sends these too.
		u.received.Add(1)
	}
	switch kind {
	case wire.KindStatus:
		status, err := wire.DecodeStatus(body)
		if err != nil {
			return err
		}
		opened, err := u.onStatus(ctx, l, status)
		if opened {
			u.config.Logger.Info("linked to aggregator", "address", l.route.address)
		}
		return err
	case wire.KindAssignment:
		assignment, err := assignments.decode(body)
		if err == nil {
			err = u.onAssignment(l, assignment)
		}
		return err
	case wire.KindDifference:
		return u.onDifference(l, body)
	case wire.KindFacts, wire.KindLargeFacts:
		return u.onFacts(l, kind, body)
	case wire.KindAnchors:
		return u.onAnchors(l, body)
	case wire.KindWhy:
		return u.onWhy(l, body)
	case wire.KindTips:
		return u.tipping.onTips(body)
	case wire.KindSeat:
		return u.onSeat(body)
	case wire.KindWelcome:
		u.onWelcome(l, string(body))
	case wire.KindConfig:
		u.onConfig(l, string(body))
	case wire.KindRequest:
		window, _ := binary.Varint(body)
		u.mu.Lock()
		defer u.mu.Unlock()
		u.onRequest(l, window)
	case wire.KindCovered:
		l.covered, _ = binary.Varint(body)
	case wire.KindResumed:
		ms, _ := binary.Varint(body)
		l.resumed = time.UnixMilli(ms)
	case wire.KindLead:
		ms, _ := binary.Varint(body)
		u.clock.lead.Store(ms * int64(time.Millisecond))
	case wire.KindAllHeard:
		l.allHeard = true
	case wire.KindComplete:
		return u.onComplete(body)
	case wire.KindStalled:
		u.onStalled(body)
	case wire.KindPull:
		window, _ := binary.Varint(body)
		u.thaw(window)
		u.mu.Lock()
		defer u.mu.Unlock()
		u.onPull(l, window)
	case wire.KindRefusal:
		refusal, err := wire.DecodeRefusal(body)
		if err != nil {
			return err
		}
		return u.onRefusal(l, refusal)
	}
	return nil // A later version may send more kinds.
}

// onStatus reports whether this Status opened the link.
func (u *Uplink) onStatus(ctx context.Context, l *link, status wire.Status) (bool, error) {
	offset := u.clock.offsetOf(status.NowMS) + oneWayDelay(l.socket.Conn)
	u.mu.Lock()
	defer u.mu.Unlock()
	if ctx.Err() != nil { // Hung up on meanwhile.
		return false, nil
	}
	if u.disowned = false; !u.clock.set {
		shift, err := u.guessedWrongBy(l, offset)
		if err != nil {
			return false, err
		}
		u.redate(shift)
	}
	u.noteOutage(l, status)
	opened := l.route.link == nil
	if opened {
		if !u.hasLink() {
			u.endOutage()
		}
		l.route.link, l.route.fulls, l.route.kept = l, 0, nil
		if l.reopened {
			u.leaveQueues(l)
		}
		l.ping.Reset(wire.PingInterval)
		u.nudge()
	} else {
		l.route.failures, l.route.rebuffed = 0, false // Not at the opening: a link that always fails then must back off too.
	}
	if l.patience = wire.LinkTimeout; u.fetched() == nil {
		l.patience = handshakeTimeout // A fleet that starts has every committee's assignment built at once.
	}
	l.await(u.fetching == l)

	l.offsets.add(offset)
	u.setClock(l)
	// Only open links count, since a restore can set the mark back.
	l.decided, u.decided = status.Decided, status.Decided
	for other := range u.links {
		u.decided = max(u.decided, other.decided)
	}
	if status.Faults != nil && status.Decided == u.decided {
		u.faults, u.faultsOf = status.Faults, max(status.Decided, l.covered)
	}
	l.covered = 0
	u.forget(u.decided)
	if u.resend(l); opened {
		u.catchUp(l)
	}
	if l == u.preferred() {
		u.pingSpares(l)
		u.describe(l)
		u.askForConfig(l)
	}
	l.revision, l.allHeard = status.Revision, false
	l.answers++
	if l.unheard {
		l.unheard = false
		u.nudge()
	}
	u.fetchIfStale(l)
	u.consult(l)
	if opened {
		l.send(u.pollingPing()) // The first Status may have queued behind handshakes: ask the time again.
	}
	u.renewTicket(l)
	return opened, nil
}

// fetchIfStale asks l for the assignment if it has a better one, and no link has been asked.
func (u *Uplink) fetchIfStale(l *link) {
	held := u.fetched()
	switch {
	case held == nil || l.revision >= held.Revision:
		u.behind = time.Time{}
	case u.behind.IsZero():
		u.behind = time.Now()
	}
	if u.fetching == nil && u.outdatedBy(l.revision) {
		u.fetch(l, held)
	}
}

// fetch asks for the difference from an assignment, or for the whole if that is nil.
func (u *Uplink) fetch(l *link, from *wire.Assignment) {
	if u.fetching, u.fetchingFrom = l, from; from == nil {
		l.send(fetchFrame)
	} else {
		l.send(from.Held().Frame())
	}
}

// onDifference fetches the whole assignment if anything is wrong with the difference.
func (u *Uplink) onDifference(l *link, body []byte) error {
	u.mu.Lock()
	asked, from := u.fetching == l, u.fetchingFrom
	u.mu.Unlock()
	if !asked {
		return nil
	} else if from == nil {
		return errors.New("a difference came in place of the whole assignment")
	}
	a, err := assignments.apply(body, from, !u.config.NoFacts)
	if err == nil {
		return u.onAssignment(l, a)
	}
	u.config.Logger.Info("fetching the whole assignment", "reason", err)
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.fetching == l {
		u.fetch(l, nil)
	}
	return nil
}

func (u *Uplink) outdatedBy(revision uint64) bool {
	held := u.fetched()
	return held == nil || revision > held.Revision || !u.behind.IsZero() && time.Since(u.behind) >= restoreAfter
}

func (u *Uplink) onAssignment(l *link, a *wire.Assignment) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	if err := u.checkWindow(l, a); err != nil {
		return err
	}
	u.search.note(a.Aggregators, l.aggregator)
	claimed := identity.NewDistrust(a.Removed, a.Renewed)
	credentials, certified := u.config.Credentials.(*identity.Credentials)
	if u.fetching != l { // It was only consulted.
		if certified {
			credentials.Hear(claimed.With(credentials.Told()), a.Proof)
		}
		return nil
	}
	u.fetching, u.fetchingFrom = nil, nil
	l.await(true) // Little may be left of the wait for the assignment. This one lasts until a Status lifts it.
	l.send(pingFrame)
	if u.outdatedBy(a.Revision) {
		u.behind, u.saved = time.Time{}, nil
		if certified {
			credentials.Hear(claimed, a.Proof)
		}
		u.assignment.Store(a)
		u.followDuty()
		u.nudge()
	}
	return nil
}

func (u *Uplink) onRefusal(l *link, refusal *wire.Refusal) error {
	if refusal.Window == 0 {
		return fmt.Errorf("refused (%d): %w", refusal.Code, refusal)
	}
	if !refusal.Retryable() {
		u.refused.Add(1)
		u.config.Logger.Warn("report refused", "address", l.route.address, "window", refusal.Window, "code", refusal.Code, "reason", refusal.Reason)
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if p := u.find(refusal.Window); p != nil && refusal.Code == http.StatusUnprocessableEntity {
		p.outdated = true
		if p.aged {
			u.forgotten = p.epoch
		}
		u.relistOutdated()
	}
	if refusal.Retryable() && !slices.Contains(l.refused, refusal.Window) {
		l.refused = append(l.refused, refusal.Window)
	}
	return nil
}
