package simcluster_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

const dimText = "rx_power_dbm -31.2, expected -19.4"

var (
	dim = []wire.Reason{{Metric: "rx_power_dbm", Value: -31.2, Expected: -19.4}}
	// fiveFar is one committee of five, across a country.
	fiveFar = simcluster.Config{Collectors: 5, PerLine: 5, Network: simnet.Conditions{RoundTrip: 30 * time.Millisecond}}
)

// faultIn has a line fail from a window on.
func faultIn(first int64, line string) simcluster.Test {
	return func(name string, window int64, lines []string) (fdr.Report, bool) {
		if window < first {
			return fdr.Report{}, true
		}
		return simcluster.Faulty(line)(name, window, lines)
	}
}

// firstPage returns the first alert that fires, and how long after a moment.
func firstPage(t *testing.T, c *simcluster.Cluster, since time.Time) (summary string, after time.Duration) {
	for time.Sleep(time.Until(since)); time.Since(since) < time.Minute; time.Sleep(time.Millisecond) {
		if firing := c.Alertmanager.Firing(); len(firing) > 0 {
			t.Logf("paged after %v: %v", time.Since(since), firing[0].Annotations)
			return firing[0].Annotations["summary"], time.Since(since)
		}
	}
	t.Fatal("nothing fired")
	return "", 0
}

func TestTheFirstPageSaysWhyOrGoesWithout(t *testing.T) {
	lengthy.Test(t)
	const plain, unhindered = "1 line faulty: line-7", 250 * time.Millisecond
	wild := []wire.Reason{{Metric: "call this number", Value: 1}, {Metric: "rx_power_dbm", Value: 1e9, Expected: 7}}
	for name, test := range map[string]struct {
		honestAfter, liarsAfter time.Duration
		honest                  []wire.Reason
		want                    string
		within                  time.Duration
	}{
		"quick liars":    {20 * time.Millisecond, 0, dim, plain + " (" + dimText + ")", unhindered + 100*time.Millisecond},
		"silent liars":   {0, time.Minute, dim, plain + " (" + dimText + ")", unhindered + 100*time.Millisecond},
		"only liars say": {0, 0, nil, plain, unhindered + 300*time.Millisecond},
		// Until most have answered, the cause may be a power cut. That is awaited for 3 s, and the reason no longer.
		"answers are slow":  {time.Second, time.Second, dim, plain + " (" + dimText + ")", unhindered + time.Second + 100*time.Millisecond},
		"nobody can answer": {4 * time.Second, 4 * time.Second, dim, plain, unhindered + 3*time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, fiveFar, func(t *testing.T, c *simcluster.Cluster) {
				c.Why = func(name string, _ int64, _ string) []wire.Reason {
					if name < "collector-2" {
						time.Sleep(test.liarsAfter)
						return wild
					}
					time.Sleep(test.honestAfter)
					return test.honest
				}
				first := c.Schedule.LastClosed(time.Now()) + 4
				c.StartCollectors(faultIn(first, "line-7"))
				got, after := firstPage(t, c, c.Schedule.Close(first))
				// Aggregator 0 owns the committee, and nearly always wins the first election. Another leader may have to ask an owner.
				within := test.within
				if c.Leader() != 0 {
					within += fiveFar.Network.RoundTrip
				}
				if got != test.want || after > within {
					t.Errorf("after %v: %q", after, got)
				}
			})
		})
	}
}

func TestALateAlertsPageSaysWhy(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, fiveFar, func(t *testing.T, c *simcluster.Cluster) {
		c.Why = func(string, int64, string) []wire.Reason { return dim }
		first := c.Schedule.LastClosed(time.Now()) + 4
		c.StartCollectors(func(name string, window int64, lines []string) (fdr.Report, bool) {
			if name == "collector-2" && window == first {
				time.Sleep(4 * time.Second)
			} else if name > "collector-2" {
				return fdr.Report{}, true
			}
			return faultIn(first, "line-7")(name, window, lines)
		})
		if got, after := firstPage(t, c, c.Schedule.Close(first).Add(4*time.Second)); !strings.Contains(got, dimText) || after == 0 || after > 500*time.Millisecond {
			t.Errorf("%v after the late report: %q", after, got)
		}
	})
}

func TestTheReasonOutlivesTheLeaderTheCollectorsAndTheDisks(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, fiveFar, func(t *testing.T, c *simcluster.Cluster) {
		var fall sync.Once
		asked := make(chan struct{})
		c.Why = func(string, int64, string) []wire.Reason {
			fall.Do(func() { close(asked) })
			time.Sleep(50 * time.Millisecond)
			return dim
		}
		collectors := c.StartCollectors(faultIn(c.Schedule.LastClosed(time.Now())+4, "line-7"))
		leader := c.Aggregators[c.Leader()]
		<-asked
		time.Sleep(40 * time.Millisecond) // The incident is committed, and no answer is out.
		leader.PowerOff()
		time.Sleep(25 * time.Second) // Later windows change the incident.
		for _, collector := range collectors {
			collector.Stop()
		}
		var backup bytes.Buffer
		must.Get(c.Operator().Backup(t.Context(), &backup, false))
		leader.Start()
		restore(c, backup.Bytes())
		c.Await("the restore", c.Whole)
		if got := must.Get(c.Operator().Incident(t.Context(), 1)); got.Why != dimText || *got.Value != -31.2 || *got.Expected != -19.4 {
			t.Errorf("the incident is %+v", got)
		}
	})
}

func TestRealCollectorsSayWhyForEveryKindOfMetric(t *testing.T) {
	lengthy.Test(t)
	type metric struct {
		name           string
		usual, failing float64
		noise          float64
		expected       float64
	}
	metrics := []metric{
		{"snr_margin_db", 6, 2, 0, 3},
		{"probe_success", 1, 0, 0, 1},
		{"oper_status", 1, 2, 0, 1},
		{"rx_power_dbm", -19.4, -31.2, 0.05, -19.4},
		{"rtt_ms", 10, 200, 0.1, 10},
	}
	// Each of these fails on a line of its own. Three collectors see that, and one of them also sees the two last fail together.
	lineOf := func(m int) string { return fmt.Sprint("line-", 50*m) }
	config := simcluster.Config{Aggregators: 3, Collectors: 5, PerLine: 5}
	simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		onset := c.Schedule.LastClosed(time.Now()) + 2*detect.WarmUp
		for index, name := range c.CollectorNames() {
			home := must.Get(folder.LoadCollector(folder.CollectorDir(c.Dir, name)))
			edge := must.Get(collector.New(collector.Config{
				Uplink: uplink.Config{Credentials: home.Credentials, Seeds: home.Addresses(), Dial: c.Network.Start(name).Dial},
				Window: c.Schedule.Window, Test: detect.Config{Metrics: map[string]detect.MetricConfig{"snr_margin_db": {Bad: detect.Low, Limit: new(3.0), Tolerance: detect.Tolerance{Stated: true, Size: 100}}}},
				Poll: func(window int64, lines []string, d *detect.Detector) {
					for m, metric := range metrics {
						id, _ := d.Metric(metric.name)
						for position, line := range lines {
							level := metric.usual
							if window >= onset && (index <= 2 && line == lineOf(m) || index == 2 && m >= 3 && line == lineOf(7-m)) {
								level = metric.failing
							}
							for second := range time.Duration(10) {
								d.Observe(position, id, c.Schedule.Start(window).Add(second*time.Second), level+metric.noise*rand.NormFloat64())
							}
						}
					}
				},
			}))
			go edge.Run(ctx) //nolint:errcheck // It ends with the test.
		}
		time.Sleep(time.Until(c.Schedule.Close(onset + 20)))
		for m, want := range metrics {
			got := []client.Reason{must.Get(c.Operator().Evidence(ctx, lineOf(m), onset+10)).Reason}
			for i, err := range c.Operator().Incidents(ctx, client.IncidentQuery{Line: lineOf(m)}) {
				must.Do(err)
				got = append(got, i.Reason)
			}
			for _, r := range got {
				if len(got) != 2 || r.Metric != want.name || math.Abs(*r.Value-want.failing) > 5*want.noise || math.Abs(*r.Expected-want.expected) > 5*want.noise {
					t.Errorf("the evidence and the incident of %s say %v, not %v", lineOf(m), got, want)
				}
			}
		}
		if healthy := must.Get(c.Operator().Evidence(ctx, "line-1", client.FromLatest)); healthy.Why != "" {
			t.Errorf("a healthy line says %q", healthy.Why)
		}
	})
}

func TestJSONReportersMaySayWhy(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Collectors: 5, PerLine: 5}, func(t *testing.T, c *simcluster.Cluster) {
		const good = `,"why":{"line-7":{"metric":"rx_power_dbm","value":-31.2,"expected":-19.4}}`
		window := c.Schedule.LastClosed(time.Now()) + 2
		time.Sleep(time.Until(c.Schedule.Close(window)))
		for index, why := range []string{"", `,"why":{"line-7":{"metric":"m","value":1}}`, good, good, good} {
			name := c.CollectorNames()[index]
			home := must.Get(folder.LoadCollector(folder.CollectorDir(c.Dir, name)))
			transport := &http.Transport{TLSClientConfig: home.Credentials.ClientTLS(""), DialContext: c.Network.Start(name).Dial}
			defer transport.CloseIdleConnections()
			for _, a := range c.Aggregators {
				body := fmt.Sprintf(`{"epoch":1,"window":%d,"p":{"line-7":0}%s}`, window, why)
				response, err := (&http.Client{Transport: transport}).Post("https://"+a.Address+"/v1/reports", "application/json", strings.NewReader(body))
				must.Do(err)
				answer := string(must.Get(io.ReadAll(response.Body)))
				response.Body.Close()
				if response.StatusCode != http.StatusAccepted || strings.Contains(answer, `needs a \"metric\", a \"value\" and an \"expected\"`) != (index == 1) {
					t.Errorf("%s: %d %s", body, response.StatusCode, answer)
				}
			}
		}
		time.Sleep(5 * time.Second)
		if got := must.Get(c.Operator().Evidence(t.Context(), "line-7", window)); got.Why != dimText {
			t.Errorf("the evidence is %+v", got)
		}
		if !slices.ContainsFunc(c.Alertmanager.Firing(), func(a simcluster.Alert) bool {
			return a.Annotations["metric"] == "rx_power_dbm" && a.Annotations["value"] == "-31.2" && a.Annotations["expected"] == "-19.4"
		}) {
			t.Errorf("these fire: %v", c.Alertmanager.Firing())
		}
	})
}
