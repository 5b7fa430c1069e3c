package aggregator

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"
)

// A stalledReader takes no answer until done is closed.
type stalledReader struct {
	http.ResponseWriter
	done chan struct{}
}

func (r stalledReader) Write(b []byte) (int, error) {
	<-r.done
	return len(b), nil
}

func TestSlowReadersDoNotKeepOthersFromTheMetrics(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, done := &metrics{registry: prometheus.NewRegistry()}, make(chan struct{})
		defer close(done)
		m.registry.MustRegister(prometheus.NewCounter(prometheus.CounterOpts{Name: "some_total"}))
		handler := m.handler()
		for range 2 {
			go handler.ServeHTTP(stalledReader{httptest.NewRecorder(), done}, httptest.NewRequest(http.MethodGet, "/metrics", nil))
			synctest.Wait()
		}
		answer := httptest.NewRecorder()
		if handler.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/metrics", nil)); answer.Code != http.StatusOK {
			t.Errorf("%d: %s", answer.Code, answer.Body)
		}
	})
}
