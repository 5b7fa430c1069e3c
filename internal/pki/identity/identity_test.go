package identity

import (
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/must"
)

// node returns credentials that one authority issued, and that trust another.
func node(issuer, trusted *Authority, id Identity, validity time.Duration) *Credentials {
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
	aggregatorID, collectorID := Identity{Aggregator, "0"}, Identity{Collector, "edge 1"}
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
	ca, dir, id := must.Get(NewAuthority("ours")), t.TempDir(), Identity{Collector, "a"}
	install := func(name string, data []byte) {
		path := filepath.Join(dir, name)
		must.Do(os.WriteFile(path+".new", data, 0o600))
		must.Do(os.Rename(path+".new", path))
	}
	old := must.Get(ca.Issue(id, day))
	install(CAFile, ca.Cert)
	install(CertFile, old.Cert)
	install(KeyFile, old.Key)
	collector, server := must.Get(Load(dir)), node(ca, ca, Identity{Aggregator, "0"}, day).ServerTLS()
	client := collector.ClientTLS("")
	presentsRenewed := func() bool {
		return time.Until(must.Get(handshake(t, server, client)).PeerCertificates[0].NotAfter) > 50*day
	}

	other := must.Get(ca.Issue(Identity{Collector, "b"}, 100*day))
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
		key, id := newKey(), Identity{Reader, "dashboard.ünï"}
		token := key.Issue(id)
		checker, _ := ParseTokenKey(key.ForChecking().Text())
		if got, err := checker.Verify(token); err != nil || got != id || checker.Fingerprint() != key.Fingerprint() {
			t.Fatalf("%v, %v", got, err)
		}
		swapVersion := strings.NewReplacer("qv1", "qv2", "qv2", "qv1")
		for _, bad := range []string{
			"", token + "x", token + "\n", token[:len(token)-1], strings.Replace(token, "reader", "operator", 1), swapVersion.Replace(token[:3]) + token[3:],
			"qv9" + token[3:], newKey().Issue(id), key.Issue(Identity{Aggregator, "0"}),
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
		if got, err := checker.Verify(newKey(kind, checker.bytes).Issue(Identity{Operator, "thief"})); err == nil {
			t.Errorf("as %s, it made a token for %v", kind, got)
		}
	}
}
