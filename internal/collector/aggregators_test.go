package collector

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestACrashForgetsNoAggregatorThatTheCollectorHadHeardOf(t *testing.T) {
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		start := func(want ...string) *Collector {
			c, config := must.Get(New(Config{Data: data, Window: window})), uplink.Config{Seeds: []string{"listed:1"}}
			if must.Do(c.restore(&config)); !slices.Equal(config.Seeds, want) {
				t.Errorf("the seeds are %v, want %v", config.Seeds, want)
			}
			return c
		}
		must.Do(disk(data).write(memoFile, []byte(`{"version":1,"aggregators":["old:1"]}`))) // As 0.5.0 left it.
		c := start("listed:1", "old:1")
		go c.keepAggregators(t.Context())
		c.noteAggregators([]string{"old:1", "new:1"})
		c.noteAggregators([]string{"new:1"})
		synctest.Wait()
		start("listed:1", "new:1")
	})
}

// runAssigned runs a collector for a moment, with an aggregator that gives it an assignment.
func runAssigned(t *testing.T, data string, a *wire.Assignment) {
	synctest.Test(t, func(t *testing.T) {
		ca := must.Get(identity.NewAuthority("test"))
		node := func(role principal.Role) *identity.Credentials {
			return must.Get(identity.New(must.Get(ca.Issue(principal.Identity{Role: role, Name: "0"}, time.Hour)), ca.Cert))
		}
		dial := func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			conn := tls.Server(far, node(principal.Aggregator).ServerTLS(wire.ReportProtocol))
			status := wire.Status{NowMS: time.Now().UnixMilli(), Revision: a.Revision}
			go func() { _, _ = io.Copy(io.Discard, conn) }()
			go func() {
				_, _ = conn.Write(append(wire.Frame(wire.KindStatus, status.Encode()), wire.Frame(wire.KindAssignment, must.Get(wire.EncodeAssignment(a)))...))
			}()
			return near, nil
		}
		c := must.Get(New(Config{Data: data, Window: window, Uplink: uplink.Config{Credentials: node(principal.Collector), Seeds: []string{"old:1"}, Dial: dial}}))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		must.Do(c.Run(ctx))
	})
}
