package aggregator_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A script sends an operator's requests to one aggregator. It keeps its connection, and knows nothing of positions.
type script struct {
	t       *testing.T
	cluster *simcluster.Cluster
	http    *http.Client
	token   string
	to      int
	// midHandshake, if set, is called once the aggregator has answered the next hello.
	midHandshake atomic.Pointer[func()]
}

func newScript(t *testing.T, c *simcluster.Cluster, http2 bool) *script {
	access, roots := must.Get(folder.LoadClient(c.Dir, principal.Operator)), x509.NewCertPool()
	roots.AppendCertsFromPEM(access.CA)
	s, host := &script{t: t, cluster: c, token: access.Token}, c.Network.Start("script")
	s.http = &http.Client{Transport: &http.Transport{
		DialContext:       func(ctx context.Context, _, to string) (net.Conn, error) { return host.Dial(ctx, "tcp", to) },
		ForceAttemptHTTP2: http2,
		TLSClientConfig: &tls.Config{RootCAs: roots, VerifyConnection: func(tls.ConnectionState) error {
			if call := s.midHandshake.Swap(nil); call != nil {
				(*call)()
			}
			return nil
		}},
	}}
	return s
}

func (s *script) send(method, path, body string) (code int) {
	request := must.Get(http.NewRequestWithContext(s.t.Context(), method, "https://"+s.cluster.Aggregators[s.to].Address+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+s.token)
	answer := must.Get(s.http.Do(request)) //nolint:bodyclose // The next line does.
	defer answer.Body.Close()
	must.Get(io.Copy(io.Discard, answer.Body))
	return answer.StatusCode
}

// sendLate has the network hold a POST whole for some seconds, with its connection open, while something else happens.
func (s *script) sendLate(connected bool, path, body string, meanwhile func()) (code int) {
	var heal func()
	hold, held := func() { heal = s.cluster.Network.Cut(simnet.Touching("script")) }, make(chan struct{})
	if connected {
		s.send(http.MethodGet, "/v1/me", "")
		hold()
		close(held)
	} else {
		s.midHandshake.Store(new(func() { hold(); close(held) }))
	}
	answered := make(chan int)
	go func() { answered <- s.send(http.MethodPost, path, body) }()
	<-held
	time.Sleep(3 * time.Second)
	meanwhile()
	time.Sleep(3 * time.Second)
	heal()
	return <-answered
}

func eachHTTP(t *testing.T, test func(*testing.T, *simcluster.Cluster, *script)) {
	for name, http2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Aggregators: 3}, func(t *testing.T, c *simcluster.Cluster) { test(t, c, newScript(t, c, http2)) })
		})
	}
}

func TestAChangeHeldInTheNetworkUndoesNothingThoughItNamesNoPosition(t *testing.T) {
	lengthy.Test(t)
	eachHTTP(t, func(t *testing.T, c *simcluster.Cluster, s *script) {
		for _, connected := range []bool{false, true} {
			operator := c.Operator(1)
			code := s.sendLate(connected, "/v1/retention", `{"windows": 10}`, func() { must.Do(operator.Retain(t.Context(), client.Retention{Windows: 500})) })
			if kept := must.Get(operator.Retention(t.Context())).Windows; code != http.StatusServiceUnavailable || kept != 500 {
				t.Errorf("the late change got %d, and %d windows are kept", code, kept)
			}
			if code := s.send(http.MethodPost, "/v1/retention", `{"windows": 20}`); code != http.StatusOK {
				t.Errorf("sent again, it got %d", code)
			}
			s.http.CloseIdleConnections()
		}
	})
}

func TestAScriptsOwnChangesAndAnOldConnectionRefuseNothing(t *testing.T) {
	lengthy.Test(t)
	eachHTTP(t, func(t *testing.T, _ *simcluster.Cluster, s *script) {
		for range 7 {
			s.send(http.MethodGet, "/v1/me", "")
			time.Sleep(time.Minute)
		}
		for _, pause := range []time.Duration{0, 0, 2 * time.Second, time.Minute} {
			time.Sleep(pause)
			if code := s.send(http.MethodPost, "/v1/retention", `{"windows": 1000}`); code != http.StatusOK {
				t.Errorf("after %v, a change got %d", pause, code)
			}
		}
	})
}

// The operator's word was about the disks that were running then.
func TestAVouchHeldInTheNetworkIsRefused(t *testing.T) {
	lengthy.Test(t)
	eachHTTP(t, func(t *testing.T, c *simcluster.Cluster, s *script) {
		old := c.Aggregators[1].Disk.Copy()
		must.Do(c.Operator().Retain(t.Context(), client.Retention{Windows: 500}))
		for _, a := range c.Aggregators {
			a.PowerOff()
		}
		start(c.Aggregators[:2])
		operator := c.Operator(0)
		must.Get(operator.Status(t.Context()))
		code := s.sendLate(true, "/v1/vouch", "{}", func() {
			c.Aggregators[1].PowerOff()
			c.Aggregators[1].Disk = old
			c.Aggregators[1].Start()
		})
		if code != http.StatusServiceUnavailable {
			t.Errorf("it got %d", code)
		}
		time.Sleep(30 * time.Second)
		if code := s.send(http.MethodGet, "/v1/retention", ""); code != http.StatusServiceUnavailable {
			t.Errorf("after the refusal, a read got %d", code)
		}
		must.Do(operator.Vouch(t.Context(), c.Aggregators[0].Address))
	})
}
