package client

import (
	"crypto/tls"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptrace"
	"sync"

	"github.com/quorvet/quorvet/internal/pki/identity"
)

// distrustful is a transport that refuses the certificates of removed aggregators, and the old ones of renewed aggregators.
// It learns of them from ca.pem, and from every answer. It stores nothing, since a thief could otherwise shut out the true cluster for good.
type distrustful struct {
	*http.Transport
	logger *slog.Logger
	listed identity.Distrust

	mu     sync.Mutex
	learnt identity.Distrust
	// told is the header that was last read.
	told string
}

func (d *distrustful) check(s tls.ConnectionState) error {
	if err := d.listed.Check(s.PeerCertificates[0], identity.CAFile); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.learnt.Check(s.PeerCertificates[0], "the cluster")
}

// RoundTrip closes a connection that was opened before its server was distrusted, before the token is written to it.
func (d *distrustful) RoundTrip(request *http.Request) (*http.Response, error) {
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if conn, secure := got.Conn.(*tls.Conn); secure && d.check(conn.ConnectionState()) != nil {
			conn.NetConn().Close()
		}
	}}
	answer, err := d.Transport.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	if err == nil && d.learn(answer.Header.Get(identity.DistrustHeader)) {
		d.CloseIdleConnections()
	}
	return answer, err
}

// learn reports whether a header was news.
func (d *distrustful) learn(header string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if header == d.told {
		return false
	}
	known := d.listed.With(d.learnt)
	d.told, d.learnt = header, d.learnt.With(identity.ParseDistrust(header))
	if maps.Equal(known, d.listed.With(d.learnt)) {
		return false
	}
	d.logger.Warn("ca.pem is out of date: an aggregator has been removed or renewed since, so get the new file from the cluster's operator")
	return true
}
