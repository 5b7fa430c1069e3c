package api_test

import (
	"net/http"
	"testing"

	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// It cannot hear of the revocation, and an operator needs its status to revive a cluster that has no majority.
func TestKnownIssueACutOffAggregatorServesStatusToARevokedToken(t *testing.T) {
	c := start(t, apitest.Options{})
	replica, ana := c.Replicas[0], newCaller(t, c, 0, identity.Operator)
	replica.Set(apitest.CutOff)
	c.Commit(&state.Revoke{Role: identity.Operator, Name: "ana"})
	replica.LongAlone.Store(true)
	answer := ana.open(http.MethodGet, "/v1/status", "")
	defer answer.Body.Close()
	knownbug.Shows(t, answer.StatusCode == http.StatusOK, "after over 10 minutes alone, a revoked token's request for the status gets %d", answer.StatusCode)

	replica.Set(apitest.Behind)
	ana.get(http.StatusUnauthorized, "/v1/chain")
}
