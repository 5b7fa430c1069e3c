package api_test

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/must"
)

// inbox keeps the last change that it was asked for.
type inbox struct {
	api.Admin
	request client.ChangeRequest
}

func (i *inbox) Change(_ context.Context, request client.ChangeRequest, _ state.Mark) (client.ChangePlan, error) {
	i.request = request
	return client.ChangePlan{Epoch: 2}, nil
}

// The limit of 256 MiB is not tried: the server holds that much before it refuses.
func TestAnInventoryMayBeLargerThanOtherBodies(t *testing.T) {
	c, planner, key := apitest.New(t, apitest.Options{Replicas: 1}), new(inbox), identity.NewTokenKey()
	store := statetest.New(t, c.Head().Schedule, must.Get(placement.Synthetic(10, 7, 7, placement.Key{})), 1000).Store
	handler := api.New(api.Config{Store: store, Cluster: c.Replicas[0], Admin: planner, Tokens: key})
	lines := bytes.Repeat([]byte("a"), 2<<20)
	body := must.Get(json.Marshal(client.ChangeRequest{Lines: lines}))
	request, answer := httptest.NewRequest(http.MethodPost, "/v1/changes", bytes.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+key.Issue(identity.Identity{Role: identity.Operator, Name: "ana"}))
	handler.ServeHTTP(answer, request)
	if answer.Code != http.StatusOK || !bytes.Equal(planner.request.Lines, lines) {
		t.Errorf("got %d %.200s, and %d of %d bytes arrived", answer.Code, answer.Body, len(planner.request.Lines), len(lines))
	}
}
