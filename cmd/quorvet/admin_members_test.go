package main

import (
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestARemovalWaitsUntilCollectorsKnowAnotherAggregator(t *testing.T) {
	const collectors = 4
	var told atomic.Int32
	var c terminal
	c = terminal{apitest.New(t, apitest.Options{Replicas: 2, Wrap: func(api http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.Path {
			case "/v1/status": // One more collector has heard each time.
				must.Do(json.NewEncoder(w).Encode(client.Status{Aggregators: []client.AggregatorStatus{
					{Index: 0, Address: c.Replicas[0].Address, Serving: true, Links: collectors},
					{Index: 1, Address: c.Replicas[1].Address, Serving: true, Links: int(told.Add(1))},
				}}))
			case "/v1/aggregators":
				if told.Load() < collectors {
					t.Errorf("only %d collectors knew the other", told.Load())
				}
				must.Do(json.NewEncoder(w).Encode(struct{}{}))
			default:
				api.ServeHTTP(w, r)
			}
		})
	}}), t}
	c.expect("admin remove-aggregator 0 "+c.Dir, "", "Removed aggregator 0")
}
