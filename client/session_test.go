package client_test

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
)

// firstFrozen returns a client whose first choice of replica never answers. The others say yes to everything.
func firstFrozen(t *testing.T) *client.Client {
	var frozen atomic.Pointer[string]
	return intercepted(t, 3, func(_ *apitest.Cluster, r *http.Request) (int, string) {
		if frozen.CompareAndSwap(nil, &r.Host); *frozen.Load() == r.Host {
			_, _ = io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
		}
		return http.StatusOK, ""
	}).Client(principal.Reader)
}

func TestSigningInAndOutLookPastAFrozenReplica(t *testing.T) {
	t.Parallel()
	if _, err := firstFrozen(t).SignIn(t.Context(), client.SignIn{}); err != nil {
		t.Error(err)
	}
	if err := firstFrozen(t).SignOut(t.Context()); err != nil {
		t.Error(err)
	}
}
