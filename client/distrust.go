package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"

	"github.com/quorvet/quorvet/internal/pki/identity"
)

// distrustful is a transport that refuses the certificates of removed aggregators, and the old ones of renewed aggregators.
// It learns of them from ca.pem, and from every answer that has a proof.
type distrustful struct {
	*http.Transport
	logger *slog.Logger
	listed identity.Distrust
	roots  *x509.CertPool

	// See canvass.go.
	addresses   []string
	canvassOnce sync.Once
	canvassed   context.Context
	endCanvass  context.CancelFunc

	mu     sync.Mutex
	learnt identity.Distrust
	// proof is the one that was last read.
	proof string
}

func (d *distrustful) check(s tls.ConnectionState) error {
	if err := d.listed.Check(s.PeerCertificates[0], identity.CAFile); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.learnt.Check(s.PeerCertificates[0], "the cluster")
}

// RoundTrip implements http.RoundTripper.
func (d *distrustful) RoundTrip(request *http.Request) (*http.Response, error) {
	return d.send(request, d.awaitCanvass)
}

// send calls await once it has a connection. It closes one whose server is distrusted by then, before the token is written to it.
func (d *distrustful) send(request *http.Request, await func(*http.Request) error) (*http.Response, error) {
	var refusal atomic.Pointer[error]
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if conn, secure := got.Conn.(*tls.Conn); secure {
			if err := cmp.Or(await(request), d.check(conn.ConnectionState())); err != nil {
				refusal.Store(&err)
				conn.NetConn().Close()
			}
		}
	}}
	answer, err := d.Transport.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	if why := refusal.Load(); err != nil && why != nil {
		return nil, *why
	}
	if err == nil && d.learn(answer) {
		d.CloseIdleConnections()
	}
	return answer, err
}

// learn reports whether an answer's proof was news.
func (d *distrustful) learn(answer *http.Response) bool {
	proof := answer.Header.Get(identity.ProofHeader)
	d.mu.Lock()
	defer d.mu.Unlock()
	if proof == "" || proof == d.proof || answer.TLS == nil {
		return false
	}
	chains, err := answer.TLS.PeerCertificates[0].Verify(x509.VerifyOptions{Roots: d.roots})
	if err != nil {
		return false
	}
	known := d.listed.With(d.learnt)
	proven := identity.Proven(proof, chains[0][len(chains[0])-1], known)
	if d.proof, d.learnt = proof, d.learnt.With(proven); known.Covers(proven) {
		return false
	}
	d.logger.Warn("ca.pem is out of date: an aggregator has been removed or renewed since, so get the new file from the cluster's operator")
	return true
}
