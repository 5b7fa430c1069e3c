package recorder

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// fixedStatus gives every request one status, and counts them.
type fixedStatus struct{ code, requests int }

func (a *fixedStatus) RoundTrip(*http.Request) (*http.Response, error) {
	a.requests++
	return &http.Response{StatusCode: a.code, Body: http.NoBody}, nil
}

// docs/api.md asks for a new report after a 422, and for the same one after the others.
func TestAPosterRepeatsOnlyWhatTheManualSaysTo(t *testing.T) {
	for code, want := range map[int]int{http.StatusUnprocessableEntity: 1, http.StatusConflict: 1, http.StatusTooEarly: 3, http.StatusServiceUnavailable: 3} {
		synctest.Test(t, func(t *testing.T) {
			aggregator := &fixedStatus{code: code}
			p := &poster{http: &http.Client{Transport: aggregator}, pending: []*posting{{sent: map[string]time.Time{}}}}
			for range 3 {
				p.deliver(t.Context(), "aggregator")
				time.Sleep(time.Minute)
			}
			if aggregator.requests != want {
				t.Errorf("a report that gets %d is sent %d times, want %d", code, aggregator.requests, want)
			}
		})
	}
}
