package aggregator_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"log"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAnAggregatorWhoseDiskHangsIsNotReady(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		s := newScript(t, c, false)
		s.to = c.Leader()
		readiness := func(code int) func() bool {
			return func() bool { return s.send(http.MethodGet, "/readyz", "") == code }
		}
		c.Await("it to be ready", readiness(http.StatusOK))
		c.Aggregators[s.to].SetSyncTime(time.Hour)
		c.Aggregators[(s.to+1)%3].Stop()
		c.Aggregators[(s.to+1)%3].PowerOff() // A reboot brings an election, after which it must wait for its own disk.
		c.Aggregators[(s.to+1)%3].Start()
		time.Sleep(20 * time.Second)
		if _, err := c.Operator(s.to).Retention(t.Context()); err == nil || !readiness(http.StatusServiceUnavailable)() {
			t.Errorf("it says that it is ready, or should: a read gave %v", err)
		}
		c.Aggregators[s.to].SetSyncTime(0)
		c.Await("it to be ready again", readiness(http.StatusOK))
	})
}

// logText collects the aggregators' logs.
type logText struct {
	mu   sync.Mutex
	text strings.Builder
}

func (l *logText) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(p)
}

func (l *logText) has(text string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return strings.Contains(l.text.String(), text)
}

func TestTheLogNamesExpiredCertificates(t *testing.T) {
	lengthy.Test(t)
	var log logText
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: &log}, func(t *testing.T, c *simcluster.Cluster) {
		home := must.Get(folder.LoadOperator(c.Dir))
		renew := func(validity time.Duration) {
			home.Validity = validity
			must.Do(home.WriteAggregator(home.Aggregators[0]))
		}
		c.Aggregators[0].Stop()
		renew(time.Second)
		time.Sleep(2 * time.Second)
		c.Aggregators[0].Start()
		time.Sleep(20 * time.Second)
		for _, want := range []string{"this aggregator's certificate has expired", "another aggregator's certificate is out of date"} {
			if !log.has(want) {
				t.Errorf("no log says that %s", want)
			}
		}
		renew(time.Hour)
		c.Await("the cluster to be whole", c.Whole)
	})
}

func TestATokenThatWasRevokedUnheardCannotVouch(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		operator, access := c.Operator(0), must.Get(folder.LoadClient(c.Dir, principal.Operator))
		other := must.Get(must.Get(folder.LoadOperator(c.Dir)).IssueToken(principal.Identity{Role: principal.Operator, Name: "ana"}))
		ana := must.Get(client.New(client.Config{Addresses: []string{c.Aggregators[1].Address}, CA: access.CA, Token: other, Dial: c.Network.Start("ana").Dial}))
		c.Aggregators[0].Stop()
		time.Sleep(2 * time.Second)
		must.Do(ana.Revoke(t.Context(), client.Revocation{Role: "operator", Name: "operator"}))
		c.Aggregators[1].Kill()
		c.Aggregators[2].Kill()
		c.Aggregators[1].Start()
		time.Sleep(time.Minute) // By now it offers its revoked.json only every few seconds.
		c.Aggregators[0].Start()
		for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(20 * time.Millisecond) {
			if err := operator.Vouch(t.Context(), c.Aggregators[0].Address); errors.Is(err, client.ErrDenied) {
				return
			} else if err == nil {
				t.Fatal("a revoked token vouched")
			}
		}
		t.Error("the token was never refused")
	})
}

func TestAReaderWithAnOldCAFileSendsARemovedAggregatorNoToken(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		changeMembers(t, c, client.Membership{Action: "remove", Index: 2})
		removed := c.Aggregators[2]
		removed.PowerOff()
		thief := c.Network.Start(removed.Host)
		defer thief.Kill()
		server := http.Server{ErrorLog: log.New(io.Discard, "", 0), Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Authorization") != "" {
				t.Errorf("the thief was sent a token, for %s", r.URL)
			}
		})}
		defer server.Close()
		door := tls.NewListener(thief.Listen(removed.Address), steal(t, folder.AggregatorDir(c.Dir, 2)).ServerTLS("h2", "http/1.1"))
		go func() { _ = server.Serve(door) }()
		for run := range 60 { // That is more handshakes than an address may make without a token.
			if time.Sleep(100 * time.Millisecond); run == 50 {
				c.Aggregators[0].PowerOff()
			}
			reader := c.Client(principal.Reader, 0, 1, 2)
			if !refused(reader.Pin(removed.Address).Me(t.Context())) {
				t.Fatal("the reader did not refuse the removed key")
			}
			must.Get(reader.Me(t.Context()))
		}
	})
}

// They check only the chain and the host's name. Only a new root would end the certificate for them.
func TestKnownIssueCurlAndBrowsersTrustARemovedAggregator(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		changeMembers(t, c, client.Membership{Action: "remove", Index: 2})
		must.Do(must.Get(folder.LoadOperator(c.Dir)).Distrust(2))
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(must.Get(folder.LoadClient(c.Dir, principal.Reader)).CA)
		_, err := steal(t, folder.AggregatorDir(c.Dir, 2)).Leaf().Verify(x509.VerifyOptions{Roots: roots, DNSName: c.Aggregators[2].Host})
		knownbug.Shows(t, err == nil, "with the new ca.pem, a plain check of the removed certificate gave the error %v", err)
	})
}

// Take two worlds in which a reader with an old ca.pem reaches one aggregator. In the first it was removed, and a thief has its key.
// In the second it is the last survivor of an outage of any length, whose status and backup the operator needs. It shows the same in both.
func TestLimitAReaderThatReachesOnlyARemovedAggregatorTrustsIt(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		changeMembers(t, c, client.Membership{Action: "remove", Index: 2})
		if _, err := c.Client(principal.Reader, 2).Me(t.Context()); err != nil {
			t.Error(err)
		}
	})
}

func TestWhoeverHasTheNewCAFileRefusesARemovedAggregator(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		changeMembers(t, c, client.Membership{Action: "remove", Index: 2})
		home, name := must.Get(folder.LoadOperator(c.Dir)), c.CollectorNames()[0]
		must.Do(errors.Join(home.Distrust(2), home.WriteCollectors([]string{name})))
		collector := must.Get(folder.LoadCollector(folder.CollectorDir(c.Dir, name))).Credentials
		for index, a := range c.Aggregators {
			_, asReader := c.Client(principal.Reader, index).Me(t.Context())
			socket := must.Get(c.Network.Start(name).Dial(t.Context(), "tcp", a.Address))
			for _, err := range []error{asReader, tls.Client(socket, collector.ClientTLS("http/1.1")).Handshake()} {
				if refused := err != nil && strings.Contains(err.Error(), "lists as removed"); refused != (index == 2) || !refused && err != nil {
					t.Errorf("aggregator %d gave %v", index, err)
				}
			}
			socket.Close()
		}
	})
}

func TestARunningCollectorRefusesARemovedAggregatorAtAnothersAddress(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		collector := c.StartCollector(c.CollectorNames()[0], nil)
		changeMembers(t, c, client.Membership{Action: "remove", Index: 2})
		time.Sleep(time.Minute)
		stolen := must.Get(folder.LoadAggregator(folder.AggregatorDir(c.Dir, 2))).Credentials
		wipe(c.Aggregators)
		thief := c.Network.Start(c.Aggregators[0].Host)
		defer thief.Kill()
		var calls, heard atomic.Int32
		go func() {
			for door := tls.NewListener(thief.Listen(c.Aggregators[0].Address), stolen.ServerTLS(wire.ReportProtocol)); ; calls.Add(1) {
				conn, err := door.Accept()
				if err != nil {
					return
				}
				_, _ = conn.Write(wire.Frame(wire.KindStatus, wire.Status{NowMS: time.Now().UnixMilli(), Revision: collector.Assignment().Revision}.Encode()))
				if _, _, err := wire.ReadFrame(conn, 1<<20); err == nil {
					heard.Add(1)
				}
				conn.Close()
			}
		}()
		if time.Sleep(time.Minute); calls.Load() == 0 || heard.Load() > 0 {
			t.Errorf("the collector spoke to the thief in %d of %d calls", heard.Load(), calls.Load())
		}
	})
}

func TestACutOffAggregatorStopsServingStatusToARevokedToken(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		reader := c.Client(principal.Reader, 0)
		heal := c.Isolate(0)
		time.Sleep(5 * time.Second)
		must.Do(c.Operator(1).Revoke(t.Context(), client.Revocation{Role: "reader", Name: "reader"}))
		time.Sleep(api.RevocationBound)
		if _, err := reader.Status(t.Context()); !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "voters [1 2] do not answer") {
			t.Errorf("status gave %v", err)
		}
		declareAlone(c, 0)
		must.Get(c.Operator(0).Status(t.Context()))
		heal()
		c.Await("the token to be refused", func() bool { _, err := reader.Status(t.Context()); return errors.Is(err, client.ErrDenied) })
	})
}

func TestStatusAndVouchEndALongOutage(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		for _, a := range c.Aggregators {
			a.PowerOff()
		}
		c.Aggregators[0].Start()
		must.Get(c.Operator(0).Status(t.Context()))
		c.Aggregators[1].Start()
		time.Sleep(api.RevocationBound + time.Minute)
		if own, _ := must.Get(c.Operator(0).Status(t.Context())).Aggregator(0); !slices.Equal(own.WaitingFor, []int{2}) {
			t.Errorf("its status is %+v", own)
		}
		must.Do(c.Operator(0).Vouch(t.Context(), c.Aggregators[0].Address))
		c.Await("the cluster to be whole", c.Whole)
		c.Await("its event", func() bool {
			return slices.Contains(actsOf(t, c), "changed by operator: vouched for the surviving disks")
		})
	})
}

func TestARemovedAggregatorsFolderSignsNoToken(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		changeMembers(t, c, client.Membership{Action: "remove", Index: 2})
		token := must.Get(folder.LoadAggregator(folder.AggregatorDir(c.Dir, 2))).Tokens.Issue(principal.Identity{Role: principal.Operator, Name: "thief"})
		ca := must.Get(folder.LoadClient(c.Dir, principal.Reader)).CA
		thief := must.Get(client.New(client.Config{Addresses: []string{c.Aggregators[0].Address}, CA: ca, Token: token, Dial: c.Network.Start("thief").Dial}))
		if _, err := thief.Raw(t.Context(), "/v1/committees"); !errors.Is(err, client.ErrDenied) {
			t.Errorf("a token that its folder signed asked who sits where, and got the error %v", err)
		}
	})
}

// Every aggregator needs the seats, to merge reports. A copy of its folder from just before the removal is the same whether or not one follows.
func TestLimitARemovedAggregatorsFolderShowsWhoSitsWhere(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		changeMembers(t, c, client.Membership{Action: "remove", Index: 2})
		epoch := must.Get(must.Get(folder.LoadAggregator(folder.AggregatorDir(c.Dir, 2))).FirstEpoch())
		for committee, err := range c.Operator(0).Committees(t.Context()) {
			seated, read := must.Get(committee, err).Members[0].Name, epoch.Collectors[epoch.Committees[committee.Index].Members[0]].Name
			if seated != read {
				t.Errorf("its folder says that %s has a seat, which %s has", read, seated)
			}
			break
		}
	})
}
