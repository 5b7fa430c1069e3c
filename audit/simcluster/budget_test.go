package simcluster_test

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

var refusals = regexp.MustCompile(`(?m)^quorvet_(connections_refused_total\{.*|reports_total\{code="(408|413|429)".*)\} [1-9].*$`)

// whileCutOff are the refusals of an aggregator that has no leader, and the handshakes that collectors then give up.
// A spare link that it has kept waiting until the leader is back counts as "busy".
var whileCutOff = regexp.MustCompile(`reason="(closed|handshake|abandoned|busy)"`)

// refusalCounts returns the rows of each aggregator's metrics that count a refusal.
func refusalCounts(t *testing.T, c *simcluster.Cluster) (rows []string) {
	t.Helper()
	home := must.Get(folder.LoadCollector(folder.CollectorDir(c.Dir, c.CollectorNames()[0])))
	web := http.Client{Transport: &http.Transport{
		TLSClientConfig: home.Credentials.ClientTLS(""), DialContext: c.Network.Start("prometheus").Dial, DisableKeepAlives: true,
	}}
	for _, a := range c.Aggregators {
		response := must.Get(web.Get("https://" + a.Address + "/metrics")) //nolint:bodyclose // It is closed below.
		metrics := must.Get(io.ReadAll(response.Body))
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			t.Errorf("aggregator %d: %s", a.Index, response.Status)
		}
		for _, row := range refusals.FindAll(metrics, -1) {
			rows = append(rows, fmt.Sprintf("aggregator %d: %s", a.Index, row))
		}
	}
	return rows
}

// Every line is faulty throughout.
func TestHonestCollectorsAreNotRefusedInAStormABacklogOrAMove(t *testing.T) {
	lengthy.Test(t)
	const lines = 10_500
	simcluster.Run(t, simcluster.Config{Lines: lines, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		c.StartCollectors(func(_ string, _ int64, own []string) (report fdr.Report, send bool) {
			for position := range uint32(len(own)) {
				report.Lines, report.P = append(report.Lines, position), append(report.P, fdr.Strong)
			}
			return report, true
		})
		first := c.Schedule.At(time.Now())
		time.Sleep(30 * time.Second)
		if rows := refusalCounts(t, c); len(rows) > 0 {
			t.Errorf("in a storm: %q", rows)
		}

		for _, outage := range []time.Duration{200, 6, 6, 6} {
			heals := []func(){c.Isolate(0, 1), c.Isolate(2, 3)}
			time.Sleep(outage * time.Second)
			heals[0]()
			heals[1]()
			time.Sleep(2 * time.Second)
		}
		expectRecovery(t, c, first, time.Now(), lines)
		live := c.Schedule.At(time.Now())
		excused := refusalCounts(t, c)
		if rows := slices.DeleteFunc(slices.Clone(excused), whileCutOff.MatchString); len(rows) > 0 {
			t.Errorf("in a backlog: %q", rows)
		}

		must.Get(c.Operator().Change(t.Context(), client.ChangeRequest{Rotate: true, Force: true, WarmUpMS: 20_000}))
		c.Await("the move", func() bool { return must.Get(c.Operator().Status(t.Context())).Epoch > 1 })
		expectSets(t, c, live, c.Schedule.At(time.Now())+1, lines)
		if rows := refusalCounts(t, c); !slices.Equal(rows, excused) {
			t.Errorf("in a move: %q, after %q", rows, excused)
		}
	})
}
