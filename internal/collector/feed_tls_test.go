package collector

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/must"
)

// serveAsIfRemote serves on loopback a listener that says it is on another interface. It returns the status that a poller gets, or 0.
func serveAsIfRemote(t *testing.T, c *Collector, feeds Feeds) (ask func(scheme, caFile, serverName string) int) {
	feeds.Naming, feeds.Token = feed.DefaultNaming(), "secret"
	socket := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	listener := must.Get(c.front().secure(remote{socket}, "edge.example:9480", feeds))
	ctx, stop := context.WithCancel(t.Context())
	t.Cleanup(stop)
	go func() { _ = c.Serve(ctx, listener, feeds) }()
	return func(scheme, caFile, serverName string) int {
		roots := x509.NewCertPool()
		text, _ := os.ReadFile(caFile)
		roots.AppendCertsFromPEM(text)
		poller := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, ServerName: serverName}, DisableKeepAlives: true}
		answer, err := poller.RoundTrip(must.Get(http.NewRequest(http.MethodGet, fmt.Sprintf("%s://%s/explain?p=secret", scheme, socket.Addr()), nil)))
		if err != nil {
			return 0
		}
		defer answer.Body.Close()
		return answer.StatusCode
	}
}

type remote struct{ net.Listener }

func (remote) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 9480} }

func TestAFeedFromAnotherMachineIsEncrypted(t *testing.T) {
	t.Parallel()
	data := t.TempDir()
	trusted := filepath.Join(t.TempDir(), "feed.pem")
	for starts := range 2 {
		ask := serveAsIfRemote(t, must.Get(New(Config{Data: data, Window: window})), Feeds{})
		if starts == 0 {
			must.Do(os.Link(filepath.Join(data, feedCertFile), trusted))
		}
		for _, name := range []string{"", "edge.example", feedServerName} {
			if code := ask("https", trusted, name); code != http.StatusOK {
				t.Errorf("in start %d, a poller that asked for %q got %d", starts, name, code)
			}
		}
		if code := ask("http", "", ""); code == http.StatusOK {
			t.Error("a token that came in the clear was answered")
		}
	}
	if code := serveAsIfRemote(t, must.Get(New(Config{Data: data, Window: window})), Feeds{Plain: true})("http", "", ""); code != http.StatusOK {
		t.Errorf("with no TLS, a poller got %d", code)
	}
}

func TestTheFeedsOwnCertificateIsRenewedWithoutARestart(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	feeds := Feeds{CertFile: filepath.Join(dir, "cert"), KeyFile: filepath.Join(dir, "key")}
	renew := func(name string) {
		pair := must.Get(identity.SelfSigned(name, name))
		must.Do(os.WriteFile(feeds.KeyFile, pair.Key, 0o600))
		must.Do(os.WriteFile(feeds.CertFile, pair.Cert, 0o600))
	}
	renew("first")
	ask := serveAsIfRemote(t, must.Get(New(Config{Data: t.TempDir(), Window: window})), feeds)
	renew("second")
	if code := ask("https", feeds.CertFile, "second"); code != http.StatusOK {
		t.Errorf("after the renewal, a poller got %d", code)
	}
	must.Do(os.Truncate(feeds.KeyFile, 10))
	if code := ask("https", feeds.CertFile, "second"); code != http.StatusOK {
		t.Errorf("with half a key, a poller got %d", code)
	}
}

func TestADamagedCertificateOfTheFeedsIsMadeAnew(t *testing.T) {
	t.Parallel()
	for _, name := range []string{feedCertFile, feedKeyFile} {
		data := t.TempDir()
		serveAsIfRemote(t, must.Get(New(Config{Data: data, Window: window})), Feeds{})
		must.Do(os.Truncate(filepath.Join(data, name), 0))
		ask := serveAsIfRemote(t, must.Get(New(Config{Data: data, Window: window})), Feeds{})
		if code := ask("https", filepath.Join(data, feedCertFile), feedServerName); code != http.StatusOK {
			t.Errorf("after %s was damaged, a poller with the new certificate got %d", name, code)
		}
	}
}
