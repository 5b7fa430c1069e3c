package collector

import (
	"crypto/tls"
	"crypto/x509"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestARestartedCollectorStillRefusesARemovedAggregator(t *testing.T) {
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		authority := must.Get(identity.NewAuthority("test"))
		own := must.Get(authority.Issue(principal.Identity{Role: principal.Collector, Name: "edge"}, time.Hour))
		var servers []*x509.Certificate
		for index := range 3 {
			pair := must.Get(authority.Issue(principal.Identity{Role: principal.Aggregator, Name: strconv.Itoa(index)}, time.Hour))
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
		ended := identity.NewDistrust([]int{0}, map[int]int64{1: identity.Issued(servers[1]) + 1})
		c.distrust.credentials.Hear(ended, must.Get(authority.SignNotice(ended)))
		c.distrust.save()
		synctest.Wait()
		start(authority.Cert, false, false, true)
		start(identity.NewDistrust([]int{2}, nil).AddTo(authority.Cert), true, true, false) // It was aggregator 2 that lied.
	})
}

func TestAStolenAggregatorTurnsNoCollectorAgainstTheRest(t *testing.T) {
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		authority := must.Get(identity.NewAuthority("test"))
		own := must.Get(authority.Issue(principal.Identity{Role: principal.Collector, Name: "edge"}, time.Hour))
		honest := must.Get(authority.Issue(principal.Identity{Role: principal.Aggregator, Name: "0"}, time.Hour))
		c := must.Get(New(Config{Data: data, Window: window, Uplink: uplink.Config{Credentials: must.Get(identity.New(own, authority.Cert))}}))
		go c.keepDistrust(t.Context())
		thief := must.Get(identity.New(must.Get(authority.Issue(principal.Identity{Role: principal.Aggregator, Name: "2"}, time.Hour)), authority.Cert))
		lie := identity.NewDistrust([]int{0, 1}, nil)
		c.distrust.credentials.Hear(lie, must.Get(thief.SignNotice(lie))+" "+must.Get(thief.SignNotice(lie)))
		c.distrust.save()
		synctest.Wait()
		restarted := must.Get(identity.New(own, authority.Cert))
		must.Do(RecallDistrust(data, restarted))
		err := restarted.ClientTLS("").VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{must.Get(identity.ParseCertificate(honest.Cert))}})
		if err != nil {
			t.Errorf("after a restart, a true aggregator gave the error %v", err)
		}
	})
}
