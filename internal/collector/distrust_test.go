package collector

import (
	"crypto/tls"
	"crypto/x509"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestARestartedCollectorStillRefusesARemovedAggregator(t *testing.T) {
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		authority := must.Get(identity.NewAuthority("test"))
		own := must.Get(authority.Issue(identity.Identity{Role: identity.Collector, Name: "edge"}, time.Hour))
		var servers []*x509.Certificate
		for index := range 3 {
			pair := must.Get(authority.Issue(identity.Identity{Role: identity.Aggregator, Name: strconv.Itoa(index)}, time.Hour))
			servers = append(servers, must.Get(identity.ParseCertificate(pair.Cert)))
		}
		start := func(ca []byte, want ...bool) *Collector {
			credentials := must.Get(identity.New(own, ca))
			c := must.Get(New(Config{Data: data, Window: window, Uplink: uplink.Config{Credentials: credentials}}))
			for index, cert := range servers {
				if err := credentials.ClientTLS("").VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{cert}}); (err == nil) != want[index] {
					t.Errorf("wanting %v, aggregator %d gave %v", want, index, err)
				}
			}
			return c
		}
		c := start(authority.Cert, true, true, true)
		go c.keepDistrust(t.Context())
		c.distrust.tell(&wire.Assignment{Removed: []int{0}, Renewed: map[int]int64{1: identity.Issued(servers[1]) + 1}})
		synctest.Wait()
		start(authority.Cert, false, false, true)
		start(identity.NewDistrust([]int{2}, nil).AddTo(authority.Cert), true, true, false) // It was aggregator 2 that lied.
	})
}

// An assignment is one aggregator's word. It would need the signatures of most voters.
func TestKnownIssueAStolenAggregatorTurnsACollectorAgainstTheRest(t *testing.T) {
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		authority := must.Get(identity.NewAuthority("test"))
		own := must.Get(authority.Issue(identity.Identity{Role: identity.Collector, Name: "edge"}, time.Hour))
		honest := must.Get(authority.Issue(identity.Identity{Role: identity.Aggregator, Name: "0"}, time.Hour))
		c := must.Get(New(Config{Data: data, Window: window, Uplink: uplink.Config{Credentials: must.Get(identity.New(own, authority.Cert))}}))
		go c.keepDistrust(t.Context())
		c.distrust.tell(&wire.Assignment{Removed: []int{0, 1}}) // From the thief of aggregator 2.
		synctest.Wait()
		restarted := must.Get(identity.New(own, authority.Cert))
		must.Do(RecallDistrust(data, restarted))
		err := restarted.ClientTLS("").VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{must.Get(identity.ParseCertificate(honest.Cert))}})
		knownbug.Shows(t, err != nil, "after a restart, a true aggregator gave the error %v", err)
	})
}
