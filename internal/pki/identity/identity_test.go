package identity

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/support/must"
)

// node returns credentials that one authority issued, and that trust another.
func node(issuer, trusted *Authority, id principal.Identity, validity time.Duration) *Credentials {
	return must.Get(New(must.Get(issuer.Issue(id, validity)), trusted.Cert))
}

// handshake returns the client as the server saw it.
func handshake(t *testing.T, server, client *tls.Config) (tls.ConnectionState, error) {
	t.Helper()
	listener := must.Get(tls.Listen("tcp", "127.0.0.1:0", server))
	defer listener.Close()
	dialled := make(chan struct{})
	go func() {
		defer close(dialled)
		if conn, err := tls.Dial("tcp", listener.Addr().String(), client); err == nil {
			_, _ = conn.Read(make([]byte, 1))
			conn.Close()
		}
	}()
	defer func() { <-dialled }()
	conn := must.Get[net.Conn](listener.Accept()).(*tls.Conn)
	defer conn.Close()
	err := conn.Handshake()
	return conn.ConnectionState(), err
}

func TestOnlyThisClustersNodesConnect(t *testing.T) {
	ours, theirs := must.Get(NewAuthority("ours")), must.Get(NewAuthority("theirs"))
	aggregatorID, collectorID := principal.Identity{Role: principal.Aggregator, Name: "0"}, principal.Identity{Role: principal.Collector, Name: "edge 1"}
	aggregator, collector := node(ours, ours, aggregatorID, day), node(ours, ours, collectorID, day)

	state, err := handshake(t, aggregator.ServerTLS("p"), collector.ClientTLS("p"))
	if peer, _ := Peer(state); err != nil || peer != collectorID || state.NegotiatedProtocol != "p" {
		t.Fatalf("peer %v, %v", peer, err)
	}
	for name, pair := range map[string][2]*Credentials{
		"a collector as the server":   {collector, collector},
		"another cluster's server":    {node(theirs, ours, aggregatorID, day), collector},
		"another cluster's collector": {aggregator, node(theirs, ours, collectorID, day)},
		"an expired collector":        {aggregator, node(ours, ours, collectorID, -day)},
	} {
		if _, err := handshake(t, pair[0].ServerTLS(), pair[1].ClientTLS("")); err == nil {
			t.Errorf("%s connected", name)
		}
	}
}

func TestRenewalNeedsNoRestart(t *testing.T) {
	ca, dir, id := must.Get(NewAuthority("ours")), t.TempDir(), principal.Identity{Role: principal.Collector, Name: "a"}
	install := func(name string, data []byte) {
		path := filepath.Join(dir, name)
		must.Do(os.WriteFile(path+".new", data, 0o600))
		must.Do(os.Rename(path+".new", path))
	}
	old := must.Get(ca.Issue(id, day))
	install(CAFile, ca.Cert)
	install(CertFile, old.Cert)
	install(KeyFile, old.Key)
	collector, server := must.Get(Load(dir)), node(ca, ca, principal.Identity{Role: principal.Aggregator, Name: "0"}, day).ServerTLS()
	client := collector.ClientTLS("")
	presentsRenewed := func() bool {
		return time.Until(must.Get(handshake(t, server, client)).PeerCertificates[0].NotAfter) > 50*day
	}

	other := must.Get(ca.Issue(principal.Identity{Role: principal.Collector, Name: "b"}, 100*day))
	install(KeyFile, other.Key)
	install(CertFile, other.Cert)
	if presentsRenewed() {
		t.Error("it took another node's certificate")
	}
	renewed := must.Get(ca.Issue(id, 100*day))
	if install(CertFile, renewed.Cert); presentsRenewed() {
		t.Error("it took a certificate without its key")
	}
	if install(KeyFile, renewed.Key); !presentsRenewed() {
		t.Error("it kept the old certificate")
	}
}

func TestTokens(t *testing.T) {
	for _, newKey := range []func() TokenKey{NewTokenKey, NewSharedTokenKey} {
		key, id := newKey(), principal.Identity{Role: principal.Reader, Name: "dashboard.ünï"}
		token := key.Issue(id)
		checker, _ := ParseTokenKey(key.ForChecking().Text())
		if got, err := checker.Verify(token); err != nil || got != id || checker.Fingerprint() != key.Fingerprint() {
			t.Fatalf("%v, %v", got, err)
		}
		swapVersion := strings.NewReplacer("qv1", "qv2", "qv2", "qv1")
		for _, bad := range []string{
			"", token + "x", token + "\n", token[:len(token)-1], strings.Replace(token, "reader", "operator", 1), swapVersion.Replace(token[:3]) + token[3:],
			"qv9" + token[3:], newKey().Issue(id), key.Issue(principal.Identity{Role: principal.Aggregator, Name: "0"}),
		} {
			if got, err := checker.Verify(bad); err == nil {
				t.Errorf("%q passed as %v", bad, got)
			}
		}
	}
}

func TestWhatChecksATokenSignsNoneAsAnyKindOfKey(t *testing.T) {
	checker := NewTokenKey().ForChecking()
	for _, kind := range []string{sharedKey, signingKey, checkingKey} {
		if got, err := checker.Verify(newKey(kind, checker.bytes).Issue(principal.Identity{Role: principal.Operator, Name: "thief"})); err == nil {
			t.Errorf("as %s, it made a token for %v", kind, got)
		}
	}
}

func TestAnOpenConnectionEndsWithItsCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ca := must.Get(NewAuthority("ours"))
		aggregator := node(ca, ca, principal.Identity{Role: principal.Aggregator, Name: "0"}, 2*day)
		collector := node(ca, ca, principal.Identity{Role: principal.Collector, Name: "a"}, day)
		check := aggregator.Watch(tls.ConnectionState{PeerCertificates: []*x509.Certificate{collector.Leaf()}})
		time.Sleep(day)
		if err := check(); err != nil {
			t.Errorf("at its last moment: %v", err)
		}
		time.Sleep(time.Second)
		if check() == nil {
			t.Error("it outlasts its certificate")
		}
	})
}
