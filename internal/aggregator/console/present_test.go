//go:build integration

package console_test

import (
	"fmt"
	"testing"

	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
)

// showing opens the console on an incident, once all windows are tracked.
func showing(t *testing.T, c *apitest.Cluster, id string) browser {
	c.Track()
	b := newBrowser(t)
	b.open(c.Replicas[0].Address, c.Token(principal.Operator))
	b.sees("live")
	b.visit("incident?id=" + id)
	b.sees("Evidence as it opened")
	return b
}

func (b browser) linksTo(view string, window int64) {
	b.t.Helper()
	b.until(fmt.Sprintf(`[...document.querySelectorAll("main a")].some(a => a.hash === %q)`, "#/"+fmt.Sprintf(view, window)))
}

func TestARelapseShowsItsOwnStartAndEvidence(t *testing.T) {
	c := apitest.New(t, apitest.Options{})
	c.Decide(apitest.Lines(0, 20), nil)
	for range 60 {
		c.Decide(nil, nil)
	}
	relapse := c.Decide(apitest.Lines(25, 45), nil)
	b := showing(t, c, "1")
	b.sees("relapsed")
	b.linksTo("window?number=%d", relapse)
	b.linksTo("line?search=line-25&window=%d&by=name", relapse)
}

func TestFaultyAndBlindLinesAreShownApart(t *testing.T) {
	c := apitest.New(t, apitest.Options{})
	c.Decide(apitest.Lines(0, 48), nil)
	for range 3 {
		c.Decide(apitest.Lines(0, 12), apitest.Lines(12, 48))
	}
	showing(t, c, "1").sees("12 lines faulty and 36 without data")
}

func TestTheSurvivorOfAMergeShowsTheOthersNotes(t *testing.T) {
	c := apitest.New(t, apitest.Options{})
	c.Decide([]uint32{0, 500}, nil)
	c.Track()
	c.Commit(&state.AddNote{Incident: 2, Note: incident.Note{Stamp: incident.Stamp{By: "bo", At: c.Now()}, Text: "a crew is out"}})
	c.Decide(append(apitest.Lines(0, 48), apitest.Lines(480, 528)...), nil)
	b := showing(t, c, "1")
	b.sees("a crew is out", "incident 2", "Acknowledge")
	b.visit("incident?id=2")
	b.sees("part of #1")
	b.misses("Acknowledge")
}
