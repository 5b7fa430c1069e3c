package aggregator_test

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAnAggregatorWhoseDiskHangsIsNotReady(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		s := newScript(t, c, false)
		s.to = c.Leader()
		readiness := func(code int) func() bool {
			return func() bool { return s.send(http.MethodGet, "/readyz", "") == code }
		}
		c.Await("it to be ready", readiness(http.StatusOK))
		c.Aggregators[s.to].SetSyncTime(time.Hour)
		c.Aggregators[(s.to+1)%3].Stop() // After an election, it must wait for its own disk.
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
		operator, access := c.Operator(0), must.Get(folder.LoadClient(c.Dir, identity.Operator))
		other := must.Get(must.Get(folder.LoadOperator(c.Dir)).IssueToken(identity.Identity{Role: identity.Operator, Name: "ana"}))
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

// A reader trusts the cluster's authority, and has no way to hear of a revocation but from an aggregator.
func TestKnownIssueAReaderTrustsARemovedAggregatorsCertificate(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		changeMembers(t, c, client.Membership{Action: "remove", Index: 2})
		_, err := c.Client(identity.Reader, 2).Me(t.Context())
		knownbug.Shows(t, err == nil, "a reader sent its token to a removed aggregator, and got the error %v", err)
	})
}
