//go:build integration

package collector_test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/must"
)

const deploy = "../../deploy/"

func promtool(t *testing.T, args ...string) {
	t.Helper()
	if out, err := exec.CommandContext(t.Context(), "promtool", args...).CombinedOutput(); err != nil {
		t.Errorf("promtool %v: %v\n%s", args, err, out)
	}
}

func TestShippedRulesFire(t *testing.T) {
	promtool(t, "check", "config", "--syntax-only", deploy+"prometheus/monitor.yml")
	promtool(t, "test", "rules", deploy+"prometheus/rules_test.yml")
}

func TestDashboardQueriesParse(t *testing.T) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	if err := json.Unmarshal(must.Get(os.ReadFile(deploy+"grafana/quorvet.json")), &dashboard); err != nil {
		t.Fatal(err)
	}
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			rules += "  - record: query\n    expr: |\n      " + regexp.MustCompile(`\$__\w+`).ReplaceAllString(target.Expr, "5m") + "\n"
		}
	}
	path := filepath.Join(t.TempDir(), "rules.yml")
	if err := os.WriteFile(path, []byte(rules), 0o600); err != nil {
		t.Fatal(err)
	}
	promtool(t, "check", "rules", "--lint=none", path)
}

func TestShippedQueriesNameRealMetrics(t *testing.T) {
	s := newSite(t, 0)
	enough := time.Now().Add(2 * time.Second)
	for w, err := range s.operator.Follow(t.Context(), client.FromLatest) { // Until a report has been counted.
		if err != nil || w.Start.After(enough) {
			break
		}
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(s.ca)
	scraper := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
	// A counter of refusals has no series until there is one.
	exposed := "\nquorvet_connections_refused_total "
	for _, base := range []string{"https://" + s.operator.Addresses()[0], "http://" + s.addresses[0]} {
		response, err := scraper.Get(base + "/metrics")
		if err != nil {
			t.Fatal(err)
		}
		exposed += strings.ReplaceAll(string(must.Get(io.ReadAll(response.Body))), "{", " ")
		response.Body.Close()
	}
	for _, file := range []string{"prometheus/rules.yml", "grafana/quorvet.json"} {
		for _, name := range regexp.MustCompile(`(quorvet|process)_\w+`).FindAllString(string(must.Get(os.ReadFile(deploy+file))), -1) {
			if !strings.Contains(exposed, "\n"+name+" ") {
				t.Errorf("%s uses %s, which nothing exposes", file, name)
			}
		}
	}
}
