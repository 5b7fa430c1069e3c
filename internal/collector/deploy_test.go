//go:build integration

package collector_test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	influx "github.com/influxdata/influxdb-client-go/v2"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/must"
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

// dashboardQueries returns each query as Grafana would send it, with its panel's title.
func dashboardQueries() map[string]string {
	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr string }
		}
	}
	must.Do(json.Unmarshal(must.Get(os.ReadFile(deploy+"grafana/quorvet.json")), &dashboard))
	queries := map[string]string{}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries[regexp.MustCompile(`\$__\w+`).ReplaceAllString(target.Expr, "5m")] = panel.Title
		}
	}
	return queries
}

// monitor runs a Prometheus with the shipped scrape jobs, sped up, and returns its address.
func (s *site) monitor() string {
	ca := filepath.Join(s.t.TempDir(), "ca.pem")
	must.Do(os.WriteFile(ca, s.ca, 0o600))
	config := strings.NewReplacer(
		"[rules.yml]", "["+must.Get(filepath.Abs(deploy+"prometheus/rules.yml"))+"]", "/etc/prometheus/quorvet-ca.pem", ca,
		"agg0.example.net:7400, agg1.example.net:7400, agg2.example.net:7400", s.operator.Addresses()[0],
		"127.0.0.1:9480", s.addresses[0], "interval: 15s", "interval: 1s", "interval: 1m", "interval: 1s",
	).Replace(string(must.Get(os.ReadFile(deploy + "prometheus/monitor.yml"))))
	free := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	must.Do(free.Close())
	s.launch(config, "prometheus", "--config.file=config", "--storage.tsdb.path=data", "--web.listen-address="+free.Addr().String(), "--log.level=warn")
	return free.Addr().String()
}

// hasData reports whether a query gives some series a number.
func hasData(prometheus, query string) bool {
	response, err := http.PostForm("http://"+prometheus+"/api/v1/query", url.Values{"query": {query}})
	if err != nil {
		return false
	}
	defer response.Body.Close()
	var answer struct {
		Data struct{ Result []struct{ Value [2]any } }
	}
	_ = json.NewDecoder(response.Body).Decode(&answer) // While it starts, it answers in text.
	return len(answer.Data.Result) > 0 && answer.Data.Result[0].Value[1] != "NaN"
}

func TestEveryDashboardQueryReturnsData(t *testing.T) {
	s := newSite(t, 0)
	s.feedInflux(*window, influx.DefaultOptions())
	prometheus, empty := s.monitor(), dashboardQueries()
	if len(empty) == 0 {
		t.Fatal("the dashboard has no queries")
	}
	for deadline := time.Now().Add(time.Minute); len(empty) > 0 && time.Now().Before(deadline); time.Sleep(time.Second) {
		maps.DeleteFunc(empty, func(query, _ string) bool { return hasData(prometheus, query) })
	}
	for query, title := range empty {
		t.Errorf("%s: no data for %s", title, query)
	}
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
