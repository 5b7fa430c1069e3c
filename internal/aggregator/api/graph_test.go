package api_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAGraphHasTheChosenMetricsAndTheLinesSpells(t *testing.T) {
	c := start(t, apitest.Options{Replicas: 1})
	c.Decide(nil, []uint32{7})
	alert, reader := c.Decide([]uint32{7}, nil), c.Client(principal.Reader)
	g := must.Get(reader.Graph(t.Context(), " LINE-7", "rtt"))
	if g.Line != "line-7" || len(g.Series) != 1 || g.To.Sub(g.From) < 24*time.Hour || len(g.Spells) != 3 || g.Spells[0].From != alert || g.Spells[1].State != "blind" {
		t.Errorf("%s has %d series from %v to %v, and the spells %+v", g.Line, len(g.Series), g.From, g.To, g.Spells)
	}
	if points := g.Last(10 * time.Minute).Series[0].Points; len(points) != 10 {
		t.Errorf("its last ten minutes are %+v", points)
	}
	if _, err := reader.Graph(t.Context(), "nobody", ""); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("an unknown line gives %v", err)
	}
	if _, err := reader.Graph(t.Context(), "line-7", strings.Repeat("m", 201)); err == nil || !strings.Contains(err.Error(), "at most 200") {
		t.Errorf("a long metric gives %v", err)
	}
}

func TestAPlacesGraphNeedsOnlyTheNamesThatTellItApart(t *testing.T) {
	reader := threeFaultyLines(t).Client(principal.Reader)
	for asked, want := range map[client.Place]string{
		{Node: "OLT-1"}: "north/OLT-1", {Node: "OLT-2", Port: "1/2"}: "north/OLT-2/1/2",
		{Port: "1/2"}: "several places", {Node: "OLT-3"}: "no port or node", {Node: "-"}: "no port or node", {Region: "north"}: "line must be given",
	} {
		g, err := reader.PlaceGraph(t.Context(), asked, "rtt")
		if err == nil && (g.Place.String() != want || len(g.Series) != 1) || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%v gives %v, %v", asked, g.Place, err)
		}
	}
}
