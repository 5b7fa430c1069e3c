package api_test

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/aggregator/api"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestEachCredentialOpensOnlyItsOwnDoors(t *testing.T) {
	lengthy.Test(t)
	c := start(t, apitest.Options{})
	c.Decide(nil, nil)
	reader := newCaller(t, c, 0, principal.Reader)
	bearer := func(token string) caller { return reader.with("Authorization", "Bearer "+token) }
	certified := func(dir string) caller {
		node := reader.with("Authorization", "")
		node.tls = node.tls.Clone()
		node.tls.Certificates = []tls.Certificate{must.Get(tls.LoadX509KeyPair(filepath.Join(dir, identity.CertFile), filepath.Join(dir, identity.KeyFile)))}
		return node
	}
	former := principal.Identity{Role: principal.Operator, Name: "former"}
	c.Commit(&state.Revoke{Role: former.Role, Name: former.Name})
	strangers := []caller{
		bearer(""),
		bearer(strings.Replace(c.Token(principal.Reader), "reader", "operator", 1)),
		bearer(identity.NewTokenKey().Issue(former)),
		bearer(c.Tokens.Issue(former)),
		bearer(c.Token(principal.Collector)),
		certified(folder.CollectorDir(c.Dir, "collector-0")),
		certified(folder.AggregatorDir(c.Dir, 1)),
	}
	for route, tag := range api.Routes() {
		method, path, _ := strings.Cut(regexp.MustCompile(`\{.*?\}`).ReplaceAllString(route, "1"), " ")
		if tag == "public" {
			strangers[0].expect(map[string]int{http.MethodGet: 200, http.MethodPost: 400}[method], method, path, "") // A POST lacks its body.
			continue
		}
		for _, stranger := range strangers {
			stranger.expect(401, method, path, "{}")
		}
		if code, _ := reader.do(method, path, "{}"); code == http.StatusUnauthorized || (code == http.StatusForbidden) != (tag != "reader") {
			t.Errorf("%s is for %ss, and a reader got %d", route, tag, code)
		}
	}
}

func TestARevokedOperatorCannotUseAReplicaThatIsBehind(t *testing.T) {
	c := start(t, apitest.Options{})
	c.Replicas[0].Set(apitest.Behind)
	c.Commit(&state.Revoke{Role: principal.Operator, Name: "ana"})
	newCaller(t, c, 0, principal.Operator).expect(401, http.MethodPost, "/v1/quarantine?stale=true", `{"collectors":["collector-1"]}`)
	same(t, "quarantined", len(c.Head().Quarantined), 0)
}

func TestAReplicaThatIsCutOffServesARevokedTokenOnlyForAWhile(t *testing.T) {
	c := start(t, apitest.Options{})
	c.Decide(nil, nil)
	replica, ana := c.Replicas[0], newCaller(t, c, 0, principal.Operator)
	window := fmt.Sprint("/v1/windows/", c.Head().Latest)
	replica.Set(apitest.CutOff)
	c.Commit(&state.Revoke{Role: principal.Operator, Name: "ana"})
	ana.get(200, window)

	replica.LongAlone.Store(true)
	for _, path := range []string{window, window + "/blind", "/v1/chain", "/v1/incidents?stale=true", "/v1/committees?stale=true", "/v1/backup?stale=true", "/v1/status"} {
		if body := ana.get(503, path); !strings.Contains(body, "which tokens are revoked") {
			t.Errorf("%s: %s", path, body)
		}
	}

	replica.Set(apitest.Behind)
	ana.get(401, window)
	newCaller(t, c, 0, principal.Reader).get(401, window)
	colleague(t, c, principal.Reader).get(200, window)
}

func TestAReplicaThatIsCutOffTellsNobodyWhoSitsWhere(t *testing.T) {
	c := start(t, apitest.Options{})
	c.Decide(apitest.Lines(0, 1), nil)
	replica, ana := c.Replicas[0], newCaller(t, c, 0, principal.Operator)
	const evidence, committees = "/v1/evidence?line=line-0&stale=true", "/v1/committees?stale=true"
	names := func(path string) bool { return strings.Contains(ana.get(200, path), "collector-") }
	same(t, "names, with a majority", names(evidence) && names(committees), true)

	replica.Set(apitest.CutOff)
	c.Commit(&state.Revoke{Role: principal.Operator, Name: "ana"})
	same(t, "names, when cut off", names(evidence), false)
	for _, path := range []string{committees, "/v1/suspects?stale=true", "/v1/backup?stale=true"} {
		if body := ana.get(503, path); !strings.Contains(body, "`alone`") {
			t.Errorf("%s: %s", path, body)
		}
	}

	replica.DeclaredAlone.Store(true)
	same(t, "names, on an administrator's word", names(evidence) && names(committees), true)
}

func TestBadRequestsAreRefusedWithAReason(t *testing.T) {
	c := start(t, apitest.Options{})
	c.Decide(apitest.Lines(0, 48), nil)
	c.Track()
	operator := newCaller(t, c, 0, principal.Operator)
	for _, bad := range []struct {
		code                     int
		method, path, body, says string
	}{
		{400, "GET", "/v1/windows/seven", "", "whole number"},
		{400, "GET", "/v1/windows/-1", "", "whole number"},
		{400, "GET", "/v1/windows/9223372036854775807", "", "whole number"},
		{400, "GET", "/v1/windows/latest?wait=1h", "", "60s"},
		{400, "GET", "/v1/windows?limit=0", "", "from 1 to 10000"},
		{400, "GET", "/v1/windows?from=yesterday", "", "a time such as"},
		{400, "GET", "/v1/windows?from=2027-01-02T00:00:00Z&to=2027-01-01T00:00:00Z", "", "before"},
		{400, "GET", "/v1/incidents?state=open,shut", "", "one of"},
		{400, "GET", "/v1/silences?all=perhaps", "", "true or false"},
		{400, "GET", "/v1/history", "", "line must be given"},
		{404, "GET", "/v1/history?line=nonesuch", "", "no line"},
		{404, "GET", "/v1/incidents/99/lines", "", "no incident 99"},
		{404, "GET", "/v1/nonesuch", "", "no such path"},
		{405, "DELETE", "/v1/silences", "", "GET or POST"},
		{400, "POST", "/v1/incidents/1/notes", `{"txet":"a"}`, "unknown field"},
		{400, "POST", "/v1/incidents/1/notes", `{"text":"a"}{}`, "after top-level value"},
		{409, "POST", "/v1/incidents/1/notes", `{"text":" "}`, "a note needs"},
		{413, "POST", "/v1/incidents/1/notes", `{"text":"` + strings.Repeat("a", 1<<20) + `"}`, "over"},
		{400, "POST", "/v1/silences", `{"seconds":60,"reason":"r"}`, "name a place"},
		{400, "POST", "/v1/silences", `{"everything":true,"reason":"r"}`, "until or seconds"},
		{400, "POST", "/v1/silences", `{"everything":true,"seconds":60}`, "reason"},
		{400, "POST", "/v1/silences", `{"place":{"node":"typo"},"seconds":60,"reason":"r"}`, "no line of the inventory"},
		{409, "POST", "/v1/silences", `{"everything":true,"until":"2001-01-01T00:00:00Z","reason":"r"}`, "future"},
		{404, "POST", "/v1/silences/4/lift", "", "no silence 4"},
		{400, "POST", "/v1/silences/4/lift", `{"until":"noon"}`, "unknown"},
		{400, "POST", "/v1/incidents/1/acknowledge", `{"text":"mine"}`, "unknown"},
		{400, "POST", "/v1/vouch", `{"dry_run":true}`, "unknown"},
		{400, "POST", "/v1/quarantine", `{"collectors":[]}`, "at least one"},
		{404, "POST", "/v1/quarantine", `{"collectors":["collector-1","nobody"]}`, "no collector"},
	} {
		if body := operator.expect(bad.code, bad.method, bad.path, bad.body); !strings.Contains(body, bad.says) {
			t.Errorf("%s %s: %s does not say %q", bad.method, bad.path, body, bad.says)
		}
	}
	same(t, "quarantined", len(c.Head().Quarantined), 0)
	same(t, "silences", operator.get(200, "/v1/silences?all=true"), `{"items":[]}`+"\n")
}

// colleague calls replica 0 under a name that outlasts ana's revocation.
func colleague(t *testing.T, c *apitest.Cluster, role principal.Role) caller {
	return newCaller(t, c, 0, role).with("Authorization", "Bearer "+c.Tokens.Issue(principal.Identity{Role: role, Name: "bo"}))
}
