package api_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The manual allows a voter 120 bytes for each line that has no address. The sender's copy of the request is not the voter's.
// The heap is weighed at fixed points of the work, so the result does not depend on when the garbage collector runs.
func TestALargePutStaysWithinTheMemoryOfItsLines(t *testing.T) {
	lengthy.Test(t)
	const lines, budget = 200_000, 120
	var handler http.Handler
	c := apitest.New(t, apitest.Options{Inventory: topology.SyntheticInventory(lines), Replicas: 1, Wrap: func(h http.Handler) http.Handler {
		handler = h
		return h
	}})
	var edit client.InventoryEdit
	for id := range lines {
		edit.Put = append(edit.Put, client.LinePut{Line: fmt.Sprint("line-", id), Labels: map[string]string{"tier": "a"}})
	}
	body := must.Get(json.Marshal(edit))
	request, answer := httptest.NewRequestWithContext(t.Context(), http.MethodPatch, "/v1/inventory", bytes.NewReader(body)), httptest.NewRecorder()
	var present client.Position
	must.Do(json.Unmarshal([]byte(newCaller(t, c, 0, principal.Editor).get(http.StatusOK, "/v1/position")), &present))
	request.Header.Set("Authorization", "Bearer "+c.Token(principal.Editor))
	request.Header.Set(client.PositionHeader, present.Position)
	before, grown := liveMiB(), 0
	c.Replicas[0].OnAppend(func() { grown = max(grown, (liveMiB()-before)<<20/lines) })
	handler.ServeHTTP(answer, request)
	runtime.KeepAlive(body)
	same(t, "the status", answer.Code, http.StatusOK)
	if grown > budget {
		t.Errorf("a label of one letter takes %d bytes for each line", grown)
	}
}
