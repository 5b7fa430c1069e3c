package api_test

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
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
	operator := newCaller(t, c, 0, principal.Operator)
	conn := must.Get(tls.Dial("tcp", operator.address, operator.tls))
	const body = `{"everything": true, "seconds": 86400, "reason": "abandoned"}`
	must.Get(fmt.Fprintf(conn, "POST /v1/silences HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", c.Token(principal.Operator), len(body), body))
	must.Do(conn.CloseWrite())
	defer conn.Close()
	<-handled
	c.Replicas[0].Set(apitest.Healthy)
	same(t, "silences", len(all(t, c.Client(principal.Operator).Silences(t.Context(), true))), 0)
}

// now returns a caller whose requests all carry the present position, however late they are sent.
func (c caller) now() caller {
	var present client.Position
	must.Do(json.Unmarshal([]byte(c.get(http.StatusOK, "/v1/position")), &present))
	return c.with(client.PositionHeader, present.Position)
}

func TestALateAttemptUndoesNoNewerChange(t *testing.T) {
	type change struct{ path, body string }
	quarantine, release := change{"/v1/quarantine", `{"collectors": ["collector-1"]}`}, change{"/v1/release", `{"collectors": ["collector-1"]}`}
	silence, accept := change{"/v1/silences", `{"everything": true, "seconds": 600, "reason": "works"}`}, change{"/v1/accept", `{"lines": ["line-1"]}`}
	for name, changes := range map[string][]change{
		"retention":  {{"/v1/retention", `{"windows": 10}`}, {"/v1/retention", `{"windows": 0}`}},
		"quarantine": {quarantine, release},
		"release":    {release, quarantine},
		"silence":    {silence, silence, {"/v1/silences/1/lift", ""}},
		"acceptance": {accept, accept},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, apitest.Options{})
			operator, first := newCaller(t, c, 0, principal.Operator), changes[0]
			late := newCaller(t, c, 1, principal.Operator).now()
			for _, newer := range changes[1:] {
				operator.expect(http.StatusOK, http.MethodPost, newer.path, newer.body)
			}
			setup, silences := c.Head().Setup, operator.get(http.StatusOK, "/v1/silences")
			late.expect(http.StatusPreconditionFailed, http.MethodPost, first.path, first.body)
			same(t, "setup", c.Head().Setup, setup)
			same(t, "silences", operator.get(http.StatusOK, "/v1/silences"), silences)

			late.now().expect(http.StatusOK, http.MethodPost, first.path, first.body)
			if reflect.DeepEqual(c.Head().Setup, setup) && operator.get(http.StatusOK, "/v1/silences") == silences {
				t.Error("asking again changed nothing")
			}
		})
	}
}

func TestAPositionOutlastsOtherTopicsButNotFiveMinutesOrARestore(t *testing.T) {
	c := start(t, apitest.Options{})
	operator := newCaller(t, c, 0, principal.Operator)
	retain := func(by caller, code int) { by.expect(code, http.MethodPost, "/v1/retention", `{"windows": 1000}`) }
	sender := operator.now()
	operator.expect(http.StatusOK, http.MethodPost, "/v1/accept", `{"lines": ["line-1"]}`)
	retain(sender, http.StatusOK)

	sender = operator.now()
	for range 5*time.Minute/c.Head().Schedule.Window + 2 {
		c.Decide(nil, nil)
	}
	retain(sender, http.StatusPreconditionFailed)

	sender = operator.now()
	c.Commit(&state.Restore{Lineage: 1 << 60}, &state.Resume{})
	retain(sender, http.StatusPreconditionFailed)
	retain(operator.now(), http.StatusOK)
	retain(operator.with(client.PositionHeader, "1.2"), http.StatusBadRequest)
}

func TestAnAcknowledgementFromBeforeAnEscalationIsRefused(t *testing.T) {
	c := start(t, apitest.Options{})
	operator := newCaller(t, c, 0, principal.Operator)
	c.Decide(apitest.Lines(0, 1), nil)
	c.Track()
	late := operator.now()
	c.Decide(apitest.Lines(0, 48), nil)
	c.Track()
	late.expect(http.StatusConflict, http.MethodPost, "/v1/incidents/1/acknowledge", "")

	informed := operator.now()
	c.Decide(apitest.Lines(0, 48), nil)
	c.Track()
	same(t, "acknowledged", must.Get(c.Client(principal.Reader).Incident(t.Context(), 1)).Acknowledged, nil)
	informed.expect(http.StatusOK, http.MethodPost, "/v1/incidents/1/acknowledge", "")
}

func TestAChangeWithNoPositionDatesFromItsArrival(t *testing.T) {
	lengthy.Test(t)
	arrived := make(chan struct{}, 10)
	c := apitest.New(t, apitest.Options{Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.Body = noticed{r.Body, sync.OnceFunc(func() { arrived <- struct{}{} })}
			next.ServeHTTP(w, r)
		})
	}})
	operator := newCaller(t, c, 0, principal.Operator)
	conn := must.Get(tls.Dial("tcp", operator.address, operator.tls))
	defer conn.Close()
	const body = `{"windows": 10}`
	must.Get(fmt.Fprintf(conn, "POST /v1/retention HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", c.Token(principal.Operator), len(body)))
	<-arrived
	operator.expect(http.StatusOK, http.MethodPost, "/v1/retention", `{"windows": 500}`)
	time.Sleep(time.Second)
	must.Get(io.WriteString(conn, body))
	same(t, "status", must.Get(bufio.NewReader(conn).ReadString('\n')), "HTTP/1.1 503 Service Unavailable\r\n")
	same(t, "retention", c.Head().Retention, 500)
}

// noticed is a body that tells when it is read.
type noticed struct {
	io.ReadCloser
	tell func()
}

func (n noticed) Read(p []byte) (int, error) {
	n.tell()
	return n.ReadCloser.Read(p)
}

func TestChangesSentTogetherAreAllMade(t *testing.T) {
	c := withIncidents(t)
	var senders sync.WaitGroup
	for i := range 6 {
		senders.Go(func() { must.Get(c.Client(principal.Operator).AddNote(t.Context(), 1, fmt.Sprint("client ", i))) })
		senders.Go(func() {
			curl := newCaller(t, c, 0, principal.Operator)
			// On a starved machine a request can take over a second, and must then be sent again.
			for heldUp := true; heldUp; {
				began := time.Now()
				response := curl.open(http.MethodPost, "/v1/incidents/1/notes", fmt.Sprintf(`{"text": "curl %d"}`, i))
				took, body := time.Since(began), string(must.Get(io.ReadAll(response.Body)))
				must.Do(response.Body.Close())
				heldUp = took >= time.Second && response.StatusCode == http.StatusServiceUnavailable && strings.Contains(body, "held up")
				if !heldUp && response.StatusCode != http.StatusOK {
					t.Errorf("note %d got %d after %v: %s", i, response.StatusCode, took, body)
				}
			}
		})
	}
	senders.Wait()
	same(t, "notes", len(must.Get(c.Client(principal.Reader).Incident(t.Context(), 1)).Notes), 12)
}
