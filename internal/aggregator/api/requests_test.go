package api_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestARequiredFieldHasNoDefault(t *testing.T) {
	whole := map[string]string{
		"/v1/incidents/{id}/notes": `{"text": "x"}`,
		"/v1/silences":             `{"everything": true, "seconds": 60, "reason": "x"}`,
		"/v1/quarantine":           `{"collectors": ["collector-1"]}`,
		"/v1/release":              `{"collectors": ["collector-1"]}`,
		"/v1/revocations":          `{"role": "reader", "name": "x"}`,
		"/v1/renewals":             `{"certificates": ["x"]}`,
		"/v1/aggregators":          `{"action": "remove", "index": 4, "address": "a:1"}`,
		"/v1/metric-configs":       `{"text": ""}`,
		"/v1/policy":               `{"text": "ticket_after: 5m"}`,
		"/v1/relays":               `{"relays": []}`,
		"/v1/retention":            `{"windows": 1000}`,
		"/v1/accept":               `{"lines": ["line-1"]}`,
	}
	c := withIncidents(t)
	operator := newCaller(t, c, 0, principal.Operator)
	for path, item := range must.Get(specification()).Paths.Map() {
		if item.Post == nil || item.Post.RequestBody == nil || item.Post.Tags[0] != "operator" {
			continue
		}
		for _, name := range item.Post.RequestBody.Value.Content.Get("application/json").Schema.Value.Required {
			var members map[string]any
			if err := json.Unmarshal([]byte(whole[path]), &members); err != nil {
				t.Fatalf("this test needs a body for %s", path)
			}
			null := maps.Clone(members)
			null[name] = nil
			delete(members, name)
			for _, body := range []any{members, null} {
				operator.expect(http.StatusBadRequest, http.MethodPost, strings.Replace(path, "{id}", "1", 1), string(must.Get(json.Marshal(body))))
			}
		}
	}
	operator.expect(http.StatusBadRequest, http.MethodPost, "/v1/changes", `{"evacuate": [null]}`)
	same(t, "commands", c.Replicas[0].Submits.Load(), 0)
}

func (c caller) silence(body string) (s client.Silence) {
	c.t.Helper()
	must.Do(json.Unmarshal([]byte(c.expect(http.StatusOK, http.MethodPost, "/v1/silences", body)), &s))
	return s
}

func TestASilenceIsKnownByWhatWasStated(t *testing.T) {
	c := start(t, apitest.Options{})
	operator := newCaller(t, c, 0, principal.Operator)
	const fromNow = `{"everything": true, "seconds": 600, "reason": "works"}`
	first := operator.silence(fromNow)
	for c.Now().Before(first.From.Add(6 * time.Minute)) {
		c.Decide(nil, nil)
	}
	again := operator.silence(fromNow)
	if again.ID != first.ID || again.Until.Sub(first.From) < 16*time.Minute {
		t.Errorf("%+v was sent again, and became %+v", first, again)
	}

	at := func(from time.Duration, seconds int) uint64 {
		return operator.silence(fmt.Sprintf(`{"everything": true, "from": %q, "seconds": %d, "reason": "works"}`, first.From.Add(from).Format(time.RFC3339), seconds)).ID
	}
	same(t, "planned, again, moved and lengthened", []uint64{at(time.Hour, 7200), at(time.Hour, 7200), at(time.Hour-time.Second, 7200), at(time.Hour, 7201)}, []uint64{2, 2, 3, 4})

	keyed := operator.with(client.KeyHeader, "a")
	own := keyed.silence(fromNow)
	operator.expect(http.StatusOK, http.MethodPost, "/v1/silences/5/lift", "")
	c.Decide(nil, nil)
	if repeat := keyed.silence(fromNow); own.ID != 5 || repeat.ID != 5 || repeat.State != "lifted" || !repeat.Until.Equal(own.Until) {
		t.Errorf("with a key, %+v became %+v", own, repeat)
	}
}

func TestOnlyARepeatOfANoteIsDropped(t *testing.T) {
	c := withIncidents(t)
	operator := newCaller(t, c, 0, principal.Operator)
	for _, note := range [][2]string{{"back"}, {"back"}, {"down"}, {"back"}, {"back", "a"}, {"down", "b"}, {"back", "a"}} {
		operator.with(client.KeyHeader, note[1]).expect(http.StatusOK, http.MethodPost, "/v1/incidents/1/notes", fmt.Sprintf(`{"text": %q}`, note[0]))
	}
	var texts []string
	for _, note := range must.Get(c.Client(principal.Reader).Incident(t.Context(), 1)).Notes {
		texts = append(texts, note.Text)
	}
	same(t, "notes", texts, []string{"back", "down", "back", "back", "down"})
}

func TestATimeThatJSONCannotHoldIsRefused(t *testing.T) {
	operator := newCaller(t, start(t, apitest.Options{}), 0, principal.Operator)
	for _, times := range []string{`"until": "9999-12-31T23:59:59-05:00"`, `"from": "9999-12-31T00:00:00Z", "seconds": 86400`, `"from": "0000-01-01T00:00:00+01:00", "until": "9000-01-01T00:00:00Z"`} {
		operator.expect(http.StatusBadRequest, http.MethodPost, "/v1/silences", `{"everything": true, "reason": "x", `+times+`}`)
	}
	answer := httptest.NewRecorder()
	api.Respond(answer, time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC))
	same(t, "an answer that cannot be encoded", answer.Code, http.StatusInternalServerError)
}

func TestANoteThatIsSentAgainAfterAnotherIsAddedOnce(t *testing.T) {
	c := withIncidents(t)
	operator := c.Client(principal.Operator).Pin(c.Replicas[0].Address)
	c.Replicas[0].Set(apitest.Forgetful)
	for _, text := range []string{"ticket", "crew"} {
		_, err := operator.AddNote(t.Context(), 1, text)
		fails(t, "a note whose answer is lost", err, client.ErrUncertain)
	}
	c.Replicas[0].Set(apitest.Healthy)
	notes := must.Get(operator.AddNote(t.Context(), 1, "ticket")).Notes
	same(t, "notes", len(notes), 2)
	same(t, "notes, once it is said anew", len(must.Get(operator.AddNote(t.Context(), 1, "ticket")).Notes), 3)
}

func TestANoteWhoseAnswerCannotBeReadHasAnUnknownOutcome(t *testing.T) {
	c := withIncidents(t)
	c.Replicas[0].Set(apitest.Stopping)
	newCaller(t, c, 0, principal.Operator).expect(http.StatusGatewayTimeout, http.MethodPost, "/v1/incidents/1/notes", `{"text": "crew"}`)
	same(t, "notes", len(must.Get(c.Client(principal.Reader).Pin(c.Replicas[1].Address).Incident(t.Context(), 1)).Notes), 1)
}
