package api_test

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/api/apitest"
	"github.com/quorvet/quorvet/internal/identity"
	"github.com/quorvet/quorvet/internal/must"
)

// A paused aggregator finds the request in its socket, followed by the end of the connection.
func TestAChangeWhoseSenderHasGoneIsDropped(t *testing.T) {
	handled := make(chan struct{}, 10)
	c := apitest.New(t, apitest.Options{Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			next.ServeHTTP(w, r)
			handled <- struct{}{}
		})
	}})
	c.Replicas[0].Set(apitest.Slow)
	operator := newCaller(t, c, 0, identity.Operator)
	conn := must.Get(tls.Dial("tcp", operator.address, operator.tls))
	const body = `{"everything": true, "seconds": 86400, "reason": "abandoned"}`
	must.Get(fmt.Fprintf(conn, "POST /v1/silences HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", c.Token(identity.Operator), len(body), body))
	must.Do(conn.CloseWrite())
	defer conn.Close()
	<-handled
	c.Replicas[0].Set(apitest.Healthy)
	same(t, "silences", len(all(t, c.Client(identity.Operator).Silences(t.Context(), true))), 0)
}

func TestALateAttemptDoesNotBringBackALiftedSilence(t *testing.T) {
	for _, seconds := range []uint32{86400, 120} {
		c := apitest.New(t, apitest.Options{})
		ctx, operator := t.Context(), c.Client(identity.Operator)
		request := client.SilenceRequest{Everything: true, Seconds: seconds, Reason: "works"}
		first := must.Get(operator.AddSilence(ctx, request))
		same(t, "sent again", must.Get(operator.AddSilence(ctx, request)), first)
		must.Get(operator.LiftSilence(ctx, first.ID))

		c.Stall(20 * time.Second)
		if _, err := operator.AddSilence(ctx, request); err == nil || !strings.Contains(err.Error(), "silence 1") {
			t.Errorf("a late attempt at %d s: %v", seconds, err)
		}
		same(t, "in force", len(all(t, operator.Silences(ctx, false))), 0)

		shorter, renamed := request, request
		shorter.Seconds, renamed.Reason = seconds/2, "more works"
		must.Get(operator.AddSilence(ctx, shorter))
		must.Get(operator.AddSilence(ctx, renamed))
		c.Stall(6 * time.Minute)
		same(t, "set again later", must.Get(operator.AddSilence(ctx, request)).ID, 4)
	}
}

// A lift that the barrier misses is then stamped later, so the log takes the attempt for a repeat.
func TestASilenceIsStampedBeforeItsBarrier(t *testing.T) {
	c := apitest.New(t, apitest.Options{Replicas: 1})
	replica, received := c.Replicas[0], c.Now()
	replica.Set(apitest.Slow)
	go func() {
		for replica.Barriers.Load() == 0 && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		c.Stall(time.Minute)
		replica.Set(apitest.Healthy)
	}()
	silence := must.Get(c.Client(identity.Operator).AddSilence(t.Context(), client.SilenceRequest{Everything: true, Seconds: 3600, Reason: "works"}))
	same(t, "stamped", silence.Created.At, received.UTC())
}
