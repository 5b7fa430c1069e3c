package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"
)

// A stop ends every request's context. A client goes on to another aggregator after 503, but not after 429.
func TestAnAggregatorThatStopsBlamesNoToken(t *testing.T) {
	stopped, stop := context.WithCancel(t.Context())
	stop()
	_, err := new(paces).admit(&call{Request: httptest.NewRequestWithContext(stopped, http.MethodGet, "/v1/me", nil)})
	if err == nil || !reflect.DeepEqual(err, refuse(http.StatusServiceUnavailable, "%v", err)) {
		t.Errorf("it answers %#v", err)
	}
}
