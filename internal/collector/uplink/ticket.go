package uplink

import (
	"crypto/tls"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// ticketAge is the least age at which a ticket is renewed, and twice that the most.
// Aggregators take one for seven days, and links can last for months.
const ticketAge = 2 * 24 * time.Hour

// A ticket lets a handshake with the aggregator that issued it skip the signatures.
//
// One ticket serves many connections. RFC 8446, appendix C.4, advises against that
// so that an observer cannot link them, but a collector's address already does,
// and tickets for one use would all be spent on refusals during an outage.
type ticket struct {
	session *tls.ClientSessionState
	// certificate earned it. Once that is renewed, the new one must be shown.
	certificate *tls.Certificate
	earned      time.Time
}

// A ticketSlot is the session cache of one connection.
type ticketSlot struct {
	route       *route
	certificate *tls.Certificate
	resumed     bool
}

// offerTicket has a handshake use the route's ticket. The caller sets resumed when it is over.
func (r *route) offerTicket(config *tls.Config) *ticketSlot {
	slot := &ticketSlot{route: r}
	if config.GetClientCertificate != nil {
		slot.certificate, _ = config.GetClientCertificate(&tls.CertificateRequestInfo{}) // The handshake reports a failure.
	}
	config.ClientSessionCache = slot
	return slot
}

// Get implements tls.ClientSessionCache.
func (s *ticketSlot) Get(string) (*tls.ClientSessionState, bool) {
	held := s.route.ticket.Load()
	if held == nil || held.certificate != s.certificate {
		return nil, false
	}
	return held.session, true
}

// Put implements tls.ClientSessionCache. It keeps the ticket when crypto/tls would drop it
// after a failed handshake, which here is nearly always an aggregator that is starting or busy.
func (s *ticketSlot) Put(_ string, session *tls.ClientSessionState) {
	if session != nil && !s.resumed {
		s.route.ticket.Store(&ticket{session: session, certificate: s.certificate, earned: time.Now()})
	}
}

// renewTicket drops a ticket that is getting old and, with it, one of a full
// set of links, whose next handshake earns another. The caller holds the lock.
func (u *Uplink) renewTicket(l *link) {
	held := l.route.ticket.Load()
	if held != nil && time.Since(held.earned) > time.Duration((1+u.luck)*float64(ticketAge)) && u.linked() >= wire.Owners {
		l.route.ticket.Store(nil)
		l.route.close()
	}
}
