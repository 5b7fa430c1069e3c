package api_test

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// doors has every route, under the roles that may use it. It is kept by hand, so that a new route needs a decision.
var doors = map[string][]string{
	"nobody reader responder editor operator": {"GET /v1/openapi.yaml", "GET /v1/sign-on", "POST /v1/sign-on"},
	"reader responder editor operator": {
		"GET /v1/windows", "GET /v1/windows/latest", "GET /v1/windows/{number}", "GET /v1/windows/{number}/set", "GET /v1/windows/{number}/summary",
		"GET /v1/windows/{number}/undecided", "GET /v1/windows/{number}/late", "GET /v1/windows/{number}/late/so-far", "GET /v1/windows/{number}/late/addendum", "GET /v1/windows/{number}/blind", "GET /v1/windows/{number}/off", "GET /v1/windows/{number}/places",
		"GET /v1/windows/{number}/alerts", "GET /v1/windows/{number}/lines", "GET /v1/names/{page}", "GET /v1/chain",
		"GET /v1/network", "GET /v1/report", "GET /v1/incidents", "GET /v1/incidents/{id}", "GET /v1/incidents/{id}/lines", "GET /v1/incidents/{id}/places", "GET /v1/incidents/{id}/events", "GET /v1/incidents/{id}/evidence",
		"GET /v1/events", "GET /v1/activity", "GET /v1/silences", "GET /v1/policy", "GET /v1/inventory", "GET /v1/history", "GET /v1/history/moves", "GET /v1/graph", "GET /v1/evidence", "GET /v1/status", "GET /v1/relays", "GET /v1/me",
		"POST /v1/sign-out",
	},
	"responder editor operator": {
		"POST /v1/incidents/{id}/acknowledge", "POST /v1/incidents/{id}/notes", "POST /v1/silences", "POST /v1/silences/{id}/lift", "GET /v1/position",
	},
	"editor operator": {"PATCH /v1/inventory"},
	"operator": {
		"GET /v1/collectors", "GET /v1/metric-configs", "POST /v1/metric-configs", "POST /v1/relays", "POST /v1/policy",
		"GET /v1/sessions", "POST /v1/sessions/end",
		"GET /v1/suspects", "GET /v1/quarantine", "POST /v1/quarantine", "POST /v1/release", "POST /v1/vouch", "POST /v1/accept",
		"GET /v1/changes", "POST /v1/changes", "GET /v1/changes/{epoch}", "GET /v1/committees", "POST /v1/revocations", "POST /v1/renewals", "POST /v1/aggregators",
		"GET /v1/retention", "POST /v1/retention", "GET /v1/backup",
	},
}

func TestEveryRouteAdmitsExactlyItsRoles(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	c := apitest.New(t, apitest.Options{Wrap: func(handler http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			defer func() {
				if recover() != nil { // These replicas have no api.Admin, so the request was let through to it.
					w.WriteHeader(http.StatusNotImplemented)
				}
			}()
			handler.ServeHTTP(w, r)
		})
	}})
	c.Decide(nil, nil)
	callers := map[string]caller{"nobody": newCaller(t, c, 0, principal.Reader).with("Authorization", "")}
	for _, role := range principal.TokenRoles {
		callers[string(role)] = newCaller(t, c, 0, role)
	}
	unknown := api.Routes()
	for roles, routes := range doors {
		for _, route := range routes {
			if _, routed := unknown[route]; !routed {
				t.Errorf("%s is no route, or is listed twice", route)
			}
			delete(unknown, route)
			method, path, _ := strings.Cut(regexp.MustCompile(`\{.*?\}`).ReplaceAllString(route, "1"), " ")
			for role, caller := range callers {
				code, body := caller.do(method, path, "{}")
				if admitted := code != http.StatusUnauthorized && code != http.StatusForbidden; admitted != slices.Contains(strings.Fields(roles), role) {
					t.Errorf("%s is for %q, and %s got %d %.100s", route, roles, role, code, body)
				}
			}
		}
	}
	for route := range unknown {
		t.Errorf("%s is not in doors: decide who may use it", route)
	}
}

func TestAResponderHandlesAnIncidentAndSeesNoCollector(t *testing.T) {
	t.Parallel()
	c := start(t, apitest.Options{})
	c.Decide(apitest.Lines(0, 48), nil)
	c.Track()
	responder, ctx := c.Client(principal.Responder), t.Context()
	same(t, "taken by", must.Get(responder.Acknowledge(ctx, 1)).Acknowledged.By, "ana")
	must.Get(responder.AddNote(ctx, 1, "crew sent"))
	silence := must.Get(responder.AddSilence(ctx, client.SilenceRequest{Everything: true, Seconds: 60, Reason: "work"}))
	must.Get(responder.LiftSilence(ctx, silence.ID))
	same(t, "activity", typesOf(all(t, responder.Activity(ctx))), "unsilenced silenced noted acknowledged")
	for _, path := range []string{"/v1/evidence?line=line-0", "/v1/incidents/1/evidence"} {
		if body := newCaller(t, c, 0, principal.Responder).get(200, path); strings.Contains(body, "collector-") {
			t.Errorf("%s: %s", path, body)
		}
	}
	colleague(t, c, principal.Operator).expect(200, http.MethodPost, "/v1/revocations", `{"role":"responder","name":"ana"}`)
	newCaller(t, c, 0, principal.Responder).get(401, "/v1/incidents")
}

func typesOf(events []client.Event) string {
	var types []string
	for _, e := range events {
		types = append(types, e.Type)
	}
	return strings.Join(types, " ")
}

func TestAnOperatorsActIsAnEventThatNamesNoCollectorToOthers(t *testing.T) {
	t.Parallel()
	c := start(t, apitest.Options{})
	c.Decide(nil, nil)
	ana, ctx := newCaller(t, c, 0, principal.Operator), t.Context()
	operator, responder := c.Client(principal.Operator), c.Client(principal.Responder)
	for _, act := range []struct{ path, body, text, detail string }{
		{"quarantine", `{"collectors":["collector-1"],"reason":"odd"}`, "quarantined collectors", ": collector-1 (odd)"},
		{"release", `{"collectors":["collector-1"]}`, "released collectors", ": collector-1"},
		{"accept", `{"lines":["line-1","line-2"]}`, "accepted a change in lines", ": line-1, line-2"},
		{"revocations", `{"role":"collector","name":"collector-2","reason":"stolen"}`, "revoked collector credentials", ": collector-2 (stolen)"},
		{"retention", `{"windows":360}`, "set the retention to 360 windows", ""},
		{"retention", `{"windows":0}`, "lifted the retention", ""},
	} {
		before := len(all(t, operator.Events(ctx, 0)))
		ana.expect(200, http.MethodPost, "/v1/"+act.path, act.body)
		want := client.Event{Seq: uint64(before + 1), Type: "changed", By: "ana", At: c.Now().UTC(), Text: act.text}
		same(t, "a responder's events", all(t, responder.Events(ctx, uint64(before))), []client.Event{want})
		same(t, "a responder's activity", all(t, responder.Activity(ctx))[0], want)
		want.Text += act.detail
		same(t, "an operator's events", all(t, operator.Events(ctx, uint64(before))), []client.Event{want})
	}
	ana.expect(409, http.MethodPost, "/v1/retention", `{"windows":-1}`)
	ana.with(client.PositionHeader, "0.0.0").expect(412, http.MethodPost, "/v1/retention", `{"windows":1}`)
	same(t, "events, after two refusals", len(all(t, operator.Events(ctx, 0))), 6)
	if page := ana.get(200, "/v1/activity?limit=2&cursor=5"); !strings.Contains(page, `[{"seq":4,`) || !strings.Contains(page, `"next":"3"`) {
		t.Errorf("a page of activity: %s", page)
	}
}

func TestATokenEndsAtItsExpiry(t *testing.T) {
	t.Parallel()
	c := start(t, apitest.Options{})
	c.Decide(nil, nil)
	end := c.Now().Add(time.Hour).UTC().Truncate(time.Second)
	token := c.Tokens.Newest().IssueUntil(principal.Identity{Role: principal.Operator, Name: "bo"}, end)
	bo := newCaller(t, c, 0, principal.Reader).with("Authorization", "Bearer "+token)
	if me := bo.get(200, "/v1/me"); !strings.Contains(me, end.Format(time.RFC3339)) {
		t.Error(me)
	}
	stream := bo.with("Accept", "text/event-stream").open(http.MethodGet, "/v1/events", "")
	defer stream.Body.Close()

	c.Stall(time.Hour)
	for route, tag := range api.Routes() {
		if method, path, _ := strings.Cut(regexp.MustCompile(`\{.*?\}`).ReplaceAllString(route, "1"), " "); tag != "public" {
			if body := bo.expect(401, method, path, "{}"); !strings.Contains(body, "expired at") {
				t.Errorf("%s: %s", route, body)
			}
		}
	}
	bo.with("Authorization", "Bearer "+strings.Replace(token, fmt.Sprint(end.Unix()), fmt.Sprint(end.Unix()+9999), 1)).get(401, "/v1/me")
	c.Commit(state.NewRecorded(state.Act{Type: "changed", By: "ana", Text: "after its end"}))
	if rest := must.Get(io.ReadAll(stream.Body)); strings.Contains(string(rest), "after its end") {
		t.Errorf("the stream went on: %s", rest)
	}
}
