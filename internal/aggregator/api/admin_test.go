package api_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/lengthy"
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

// changePoster returns what sends an operator's change to a planner.
func changePoster(t *testing.T, planner api.Admin) func(io.Reader) *httptest.ResponseRecorder {
	c, key := apitest.New(t, apitest.Options{Replicas: 1}), identity.NewTokenKey()
	store := statetest.New(t, c.Head().Schedule, must.Get(placement.Synthetic(10, 7, 7, placement.Key{})), 1000).Store
	handler := api.New(api.Config{Store: store, Cluster: c.Replicas[0], Admin: planner, Tokens: key})
	return func(body io.Reader) *httptest.ResponseRecorder {
		request, answer := httptest.NewRequest(http.MethodPost, "/v1/changes", body), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+key.Issue(principal.Identity{Role: principal.Operator, Name: "ana"}))
		handler.ServeHTTP(answer, request)
		return answer
	}
}

func TestAnInventoryMayBeLargerThanOtherBodies(t *testing.T) {
	planner, lines := new(inbox), bytes.Repeat([]byte("a"), 2<<20)
	answer := changePoster(t, planner)(bytes.NewReader(must.Get(json.Marshal(client.ChangeRequest{Lines: lines}))))
	if answer.Code != http.StatusOK || !bytes.Equal(planner.request.Lines, lines) {
		t.Errorf("got %d %.200s, and %d of %d bytes arrived", answer.Code, answer.Body, len(planner.request.Lines), len(lines))
	}
}

// blanks is endless white space.
type blanks struct{}

func (blanks) Read(p []byte) (int, error) {
	return copy(p, bytes.Repeat([]byte(" "), min(len(p), 1<<20))), nil
}

func TestAnEndlessInventoryIsRefused(t *testing.T) {
	lengthy.Test(t)
	post := changePoster(t, new(inbox))
	if answer := post(blanks{}); answer.Code != http.StatusRequestEntityTooLarge {
		t.Errorf("got %d %.200s", answer.Code, answer.Body)
	}
}
