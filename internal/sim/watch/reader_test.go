package watch

import (
	"context"
	"encoding/pem"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAnOpenListDelaysNoLaterWindowsLateAlerts(t *testing.T) {
	server := httptest.NewTLSServer(nil) // Only its certificate is used.
	server.Close()
	access := client.Config{Addresses: []string{server.Listener.Addr().String()}, CA: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})}
	synctest.Test(t, func(t *testing.T) {
		schedule := wire.Schedule{Window: 10 * time.Second}
		missed := schedule.At(time.Now())
		w := &Watcher{config: Config{Schedule: schedule, From: missed, Windows: 3, Patience: defaultPatience}, reads: make(chan read, 3)}
		w.read(t.Context(), must.Get(client.New(access)), latePart, func(ctx context.Context, _ *client.Client, r *read) error {
			if time.Sleep(time.Until(schedule.Close(r.number))); r.number == missed {
				<-ctx.Done()
			}
			return ctx.Err()
		})
		for range 3 {
			if r := <-w.reads; r.number != missed && r.latency > 0 {
				t.Errorf("list %d was read %v after it had ended", r.number-missed, r.latency)
			}
		}
	})
}
