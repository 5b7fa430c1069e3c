package api_test

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestASilenceByLabelRecursUntilItIsLifted(t *testing.T) {
	t.Parallel()
	c := start(t, apitest.Options{})
	for _, line := range []uint32{3, 700} {
		c.Commit(statetest.Amend(line, facts.Patch{Labels: []facts.Label{{Name: "park", Value: "North"}}}))
	}
	c.Decide(nil, nil)
	cluster, now := c.Client(principal.Responder), c.Now()
	first := now.Add(-50 * time.Hour).Truncate(time.Second)
	request := client.SilenceRequest{Label: "Park=north", From: first, Seconds: 3600, Every: "day", Reason: "closed"}
	silence := must.Get(cluster.AddSilence(t.Context(), request))
	if silence.State != "pending" || !silence.From.Equal(first.Add(72*time.Hour)) {
		t.Errorf("it is %+v", silence)
	}
	same(t, "a repeat of the request", must.Get(cluster.AddSilence(t.Context(), request)).Label, "park=north")
	silenced := func() (seconds float64) {
		period := client.Period{From: now.Add(-7 * 24 * time.Hour), To: now.Add(7 * 24 * time.Hour)}
		for _, row := range all(t, cluster.Report(t.Context(), client.ReportQuery{Period: period})) {
			seconds += row.SilencedSeconds
		}
		return seconds
	}
	same(t, "the time of two lines on seven days", silenced(), 2*7*3600)
	for _, s := range all(t, cluster.Silences(t.Context(), false)) {
		same(t, "its state", must.Get(cluster.LiftSilence(t.Context(), s.ID)).State, "lifted")
	}
	same(t, "that once it is lifted", silenced(), 0)
}
