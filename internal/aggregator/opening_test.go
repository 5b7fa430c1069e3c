package aggregator_test

import (
	"crypto/tls"
	"io"
	"testing"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestALinkOpensWithAStatusUnlessItAsksForAPreface(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 1, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		name := c.CollectorNames()[0]
		c.StartCollector(c.CollectorNames()[1], nil) // It returns once the aggregator serves.
		credentials, host := must.Get(folder.LoadCollector(folder.CollectorDir(c.Dir, name))).Credentials, c.Network.Start(name)
		for hint, want := range map[string]wire.Kind{wire.SpareHint: wire.KindStatus, wire.PrefaceHint: wire.KindResumed} {
			config := credentials.ClientTLS(wire.ReportProtocol)
			config.NextProtos = append(config.NextProtos, hint)
			link := tls.Client(must.Get(host.Dial(t.Context(), "tcp", c.Aggregators[0].Address)), config)
			if kind, _, err := wire.ReadFrame(link, 1<<20); err != nil || kind != want {
				t.Errorf("with %s, it opened with kind %d and %v", hint, kind, err)
			}
			link.Close()
		}
	})
}
