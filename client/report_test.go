package client_test

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestASlowReportIsAskedOfAnotherReplicaOnlyOnceTheFirstHasFailed(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	var asked atomic.Int32
	c := intercepted(t, 5, func(_ *apitest.Cluster, r *http.Request) (int, string) {
		if r.URL.Path != "/v1/report" {
			return 0, ""
		}
		if asked.Add(1) == 1 {
			return http.StatusServiceUnavailable, "recovering"
		}
		time.Sleep(time.Second) // Any other read would go to further replicas meanwhile.
		return 0, ""
	})
	if err := c.Client(principal.Reader).ExportReport(t.Context(), io.Discard, client.ReportQuery{}); err != nil || asked.Load() != 2 {
		t.Errorf("%d replicas were asked, want 2: %v", asked.Load(), err)
	}
}
