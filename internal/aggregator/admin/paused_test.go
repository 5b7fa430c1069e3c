//go:build integration

package admin_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/sim/pace"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The change names no position, and its sender keeps the connection open. So only its date tells that it is late.
func TestAChangeThatWaitedInAPausedAggregatorUndoesNothing(t *testing.T) {
	d := newDrill(t, 100, 3, 3)
	access, roots := must.Get(d.Access(principal.Operator)), x509.NewCertPool()
	roots.AppendCertsFromPEM(access.CA)
	sleeper := (must.Get(d.Ready(t.Context())) + 1) % len(access.Addresses)
	conn := must.Get(tls.Dial("tcp", access.Addresses[sleeper], &tls.Config{RootCAs: roots}))
	defer conn.Close()
	send := func(request, body string) {
		must.Get(fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", request, access.Token, len(body), body))
	}
	answers := bufio.NewReader(conn)
	answer := func() int {
		response := must.Get(http.ReadResponse(answers, nil)) //nolint:bodyclose // The next line does.
		defer response.Body.Close()
		must.Get(io.Copy(io.Discard, response.Body))
		return response.StatusCode
	}
	send("GET /v1/me", "")
	answer()

	d.Aggregator(sleeper).Pause()
	d.pass(5)
	send("POST /v1/retention", `{"windows": 100000}`)
	d.pass(5)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	awake := d.operator.Pin(access.Addresses[(sleeper+1)%len(access.Addresses)])
	must.Do(pace.Until(ctx, func() bool { return awake.Retain(ctx, client.Retention{Windows: 500000}) == nil }))
	d.Aggregator(sleeper).Resume()

	if code, kept := answer(), must.Get(d.operator.Retention(t.Context())).Windows; code != http.StatusServiceUnavailable || kept != 500000 {
		t.Errorf("the late change got %d, and %d windows are kept", code, kept)
	}
}
