//go:build integration

package console_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/aggregator/suspects"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// withIncidents has a cut port as incident 1, and line-500 as incident 2.
func withIncidents(t *testing.T, role principal.Role) (*apitest.Cluster, browser) {
	c := apitest.New(t, apitest.Options{})
	c.Decide(apitest.Lines(0, 48), nil)
	c.Decide(append(apitest.Lines(0, 48), 500), nil)
	c.Track()
	b := newBrowser(t)
	b.open(c.Replicas[0].Address, c.Token(role))
	b.sees("48 lines faulty", "line-500", "live")
	return c, b
}

func TestSigningInAndOut(t *testing.T) {
	c, b := withIncidents(t, principal.Reader)
	b.until(`!location.href.includes("token")`)
	b.activate("Sign out")
	b.fill("token", "qv1.reader.YW5h.wrong\r")
	b.sees("not issued by this cluster")
	b.picture("sign-in")
	b.until(`(document.querySelector("input").value = "", true)`)
	b.fill("token", c.Token(principal.Reader)+"\r")
	b.sees("ana", "reader", "48 lines faulty")

	b.activate("48 lines faulty")
	b.sees("3 faulty, 1 normal, 1 no report")
	b.misses("Acknowledge")
	b.visit("line?search=line-500")
	b.sees("shown to operators")
	b.misses("collector-")
	b.visit("suspects")
	b.sees("Only operators")

	c.Commit(&state.Revoke{Role: principal.Reader, Name: "ana"})
	b.sees("is revoked", "Sign in")
}

func TestAnIncidentIsHandledByKeyboard(t *testing.T) {
	c, b := withIncidents(t, principal.Operator)
	b.press("jj") // The critical incident comes first, though it is older.
	c.Decide(append(apitest.Lines(0, 48), 500, 900), nil)
	c.Track()
	b.sees("line-900")
	b.until(`document.activeElement.textContent.includes("line-500")`) // The new row above it took no focus.

	b.press("/line-47")
	b.misses("line-500")
	b.until(`location.hash.includes("search=line-47")`)
	b.press("\x1bj\r")
	b.activate("Acknowledge")
	b.fill("text", "crew sent\r")
	b.sees("acknowledged", "ana crew sent")
	b.activate("Silence…")
	b.fill("reason", "splicing\r")
	b.sees("splicing (ana)")
	b.picture("silences")
	b.press("\x1b1")
	b.until(`[...document.querySelectorAll("tbody .tag")].some(t => t.textContent === "silenced")`) // The page of silences has that word too.
	b.press("4")
	b.activate("Lift")
	b.sees("lifted")
}

func TestAnIncidentListsTheLinesThatAreStillAffected(t *testing.T) {
	c, b := withIncidents(t, principal.Operator)
	for range 6 {
		c.Decide(apitest.Lines(40, 43), nil)
		c.Track()
	}
	b.visit("incident?id=1")
	b.sees("no longer")
	b.fill("affected", "Af")
	b.misses("no longer")
	b.sees("line-42")
	b.picture("affected")

	b.activate("Acknowledge")
	b.phone()
	b.visit("incidents")
	b.sees("taken by ana")
}

func TestQuarantineAsksBeforeItBlinds(t *testing.T) {
	c, b := withIncidents(t, principal.Operator)
	epoch := c.Head().Current
	seats := epoch.Committees[0].Members
	c.Commit(&state.Quarantine{Collectors: seats[:2]})
	c.Suspect(suspects.Finding{Collector: epoch.Collectors[seats[2]].Name, Behaviour: suspects.Flooding, Stance: suspects.Contradicting, NearHalf: true})
	b.visit("suspects")
	b.sees("committee near half")
	b.activate("Quarantine")
	b.sees(fmt.Sprintf("%d lines will be blind", len(epoch.Committees[0].Lines)))
	b.press("\r") // Declines.
	b.until(`!document.querySelector("dialog")`)
	if got := len(c.Head().Quarantined); got != 2 {
		t.Fatalf("%d are quarantined after declining", got)
	}
	b.activate("Quarantine")
	b.activate("Quarantine anyway")
	b.until(`document.querySelectorAll("button[aria-label^=Release]").length === 3`)
	b.activate("Release")
	b.until(`document.querySelectorAll("button[aria-label^=Release]").length === 2`)
}

func TestStaleDataIsCalledStale(t *testing.T) {
	c, b := withIncidents(t, principal.Reader)
	c.Replicas[0].Set(apitest.CutOff)
	b.sees("Stale.", "cannot reach a majority", c.Replicas[1].Address)
	b.activate("48 lines faulty")
	b.sees("Lines affected", "Stale.")
	b.picture("stale")
	c.Replicas[0].Set(apitest.Recovering)
	b.sees("is recovering")
	b.visit("cluster")
	b.sees("waiting for 0", "Stale.")
	c.Replicas[0].Set(apitest.Healthy)
	b.misses("Stale.")
	c.Stall(time.Minute)
	b.sees("No window has been published since")
	c.Stall(0)
	b.misses("Stale.")
	c.Replicas[0].Set(apitest.Paused)
	b.sees("is not answering. What you see is from")
}

func TestInventoryTextStaysText(t *testing.T) {
	names := []string{`<img src=x onerror="window.ran=1">`, `=HYPERLINK("x","y")`, `a/../b?c#d&e=%`, strings.Repeat("w", 200)}
	lines := topology.NewBuilder(nil)
	for i, name := range names {
		if _, err := lines.Add(name, topology.Place{Region: fmt.Sprint("@<b>", i)}); err != nil {
			t.Fatal(err)
		}
	}
	for i := range 200 {
		_, _ = lines.Add(fmt.Sprint(i), topology.Place{})
	}
	c := apitest.New(t, apitest.Options{Inventory: lines.Build()})
	window := c.Decide(apitest.Lines(0, 4), nil)
	c.Track()
	b := newBrowser(t)
	b.phone()
	b.open(c.Replicas[0].Address, c.Token(principal.Operator))
	harmless := func() {
		b.until(`!window.ran && !document.querySelector("main img, main b") && document.documentElement.scrollWidth <= 375`)
	}
	b.sees(names...)
	harmless()
	for _, name := range names {
		b.visit(fmt.Sprint("window?number=", window))
		b.activate(name)
		b.until(fmt.Sprintf(`document.querySelector("h1")?.textContent === %q`, name))
		harmless()
	}
	b.desktop()
	b.visit(fmt.Sprint("window?number=", window, "&search=", url.QueryEscape("=HYPER")))
	if saved := b.export("Export alerts"); !strings.Contains(saved, "\n"+`"'=HYPERLINK(""x"",""y"")",`) {
		t.Errorf("the alerts were saved as\n%s", saved)
	}
	b.visit("incidents")
	if saved := b.export("Export CSV"); !strings.Contains(saved, `,'@<b>2 / a/../b`) {
		t.Errorf("the incidents were saved as\n%s", saved)
	}
}

func TestAStormKeepsThePageSmall(t *testing.T) {
	const lines = 2_000_000
	c := apitest.New(t, apitest.Options{Inventory: topology.SyntheticInventory(lines), Replicas: 1})
	c.Decide(nil, nil)
	c.DecideAfter(time.Minute, nil, apitest.Lines(0, 3500))
	storm := c.Decide(apitest.Lines(0, lines), nil)
	c.Track()
	b := newBrowser(t)
	b.open(c.Replicas[0].Address, c.Token(principal.Reader))
	b.sees("2,000,000", "1 deferred")
	for _, step := range []struct{ view, shows string }{
		{"incident?id=2", "line-14"},
		{fmt.Sprint("window?number=", storm), "line-49"},
		{fmt.Sprint("window?number=", storm, "&search=line-1999999"), "line-1999999"},
		{"line?search=line-1999999", "alerting"},
		{"incidents", "across the network"},
	} {
		began := time.Now()
		b.visit(step.view)
		b.sees(step.shows)
		t.Logf("%s: %v", step.view, time.Since(began).Round(time.Millisecond))
	}
	b.picture("storm")
	b.visit(fmt.Sprint("window?number=", storm))
	b.sees("line-49")
	b.activate("Next")
	b.sees("line-99")
	b.until(`document.querySelectorAll("*").length < 1000 &&
		performance.getEntriesByType("resource").every(r => r.decodedBodySize < 100000)`)
}
