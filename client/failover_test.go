package client_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A site's addresses are often listed together, and a reader may begin with the first of them.
func TestAReadSoonLooksPastASilentSiteAndOneMore(t *testing.T) {
	t.Parallel()
	for replicas, silent := range map[int]int32{5: 2, 9: 4, 12: 5} {
		synctest.Test(t, func(t *testing.T) {
			var asked atomic.Int32
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			config := client.Config{CA: must.Get(identity.NewAuthority("test")).Cert, Token: "token"}
			config.Dial = func(context.Context, string, string) (net.Conn, error) {
				asked.Add(1)
				<-ctx.Done()
				return nil, ctx.Err()
			}
			for i := range replicas {
				config.Addresses = append(config.Addresses, fmt.Sprintf("aggregator-%d:7400", i))
			}
			go must.Get(client.New(config)).Raw(ctx, "/v1/me") //nolint:errcheck // No replica answers.
			if time.Sleep(1900 * time.Millisecond); asked.Load() != silent+1 {
				t.Errorf("%d of %d replicas were asked, want %d", asked.Load(), replicas, silent+1)
			}
		})
	}
}
