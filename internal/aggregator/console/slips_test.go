//go:build integration

package console_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// clickTwice clicks where a button is, and again there after a pause, as a slow double click or tap does.
func (b browser) clickTwice(text string) {
	b.t.Helper()
	click := b.pointAt(text)
	for range 2 {
		click()
		time.Sleep(300 * time.Millisecond)
	}
}

// both looks at the page on a desktop and on a phone.
func (b browser) both(name string) {
	b.t.Helper()
	b.desktop()
	b.picture(name)
	b.phone()
	b.until("document.documentElement.scrollWidth <= 375")
	b.picture(name + "-phone")
	b.desktop()
}

func TestTheWorstIncidentIsFirstAndShowsWhatIsLeftAndWhere(t *testing.T) {
	c := apitest.New(t, apitest.Options{Inventory: topology.SyntheticInventory(96000), Replicas: 1})
	faulty := apitest.Lines(0, 200)
	for n := range uint32(27) {
		c.Decide(faulty, nil)
		faulty = append(faulty, apitest.Lines(960*(n+1), 960*(n+1)+12)...)
		for range 30 { // It is then too old to merge with the next.
			c.Decide(faulty, nil)
		}
	}
	for range 6 {
		c.Decide(append(slices.Clone(faulty[20:]), 90000), nil)
	}
	c.Track()
	b := newBrowser(t)
	b.open(c.Replicas[0].Address, c.Token(principal.Reader))
	b.until(`document.querySelector("tbody tr")?.innerText.includes("180 lines faulty in node region-0/node-0, down from 200")`)
	b.both("worst")
	b.phone()
	b.sees("down from 200", "region-0 / node-93 / port-15")
	b.picture("worst-phone")
}

func TestAWindowListsItsBlindAndUndecidedLinesAndItsLateAlerts(t *testing.T) {
	c, b := withIncidents(t, principal.Reader)
	window := c.Head().Last + 1
	c.Commit(state.NewDecide(window, 1, apitest.Alerts([]uint32{1}), []uint32{700}, []uint32{801, 802}, 3), &state.AppendRecord{Window: window})
	b.visit(fmt.Sprint("window?number=", window))
	row := func(text string) {
		t.Helper()
		b.until(fmt.Sprintf(`[...document.querySelectorAll("tbody tr")].some(r => r.innerText.replace(/\s+/g, " ").startsWith(%q))`, text))
	}
	row("line-700 blind")
	row("line-802 undecided")
	b.sees("more may come")
	c.Commit(state.NewLate(window, apitest.Alerts([]uint32{802}), false, false))
	row("line-802 late alert")
	b.both("late")
	c.Commit(state.NewLate(window, nil, true, false))
	b.sees("reports were lost")
	b.fill("search", " LINE-70")
	b.misses("line-801")
	row("line-700 blind")
	b.visit("line?search=line-802")
	b.sees("late alert")
	b.visit("line?search=line-801")
	b.sees("undecided")
}

func TestASecondLinesSearchStartsAfresh(t *testing.T) {
	c, b := withIncidents(t, principal.Reader)
	b.visit(fmt.Sprint("line?search=line-1&window=", c.Head().Last-1))
	b.sees("Evidence in window")
	b.until(`(document.querySelector("main input").value = "", true)`)
	b.fill("search", " LINE-500 ")
	b.until(`document.querySelector("h1")?.textContent === "line-500" && !location.hash.includes("window")`)
	b.sees("Evidence in the latest window", "1 line faulty: line-500")
}

func TestADoubleClickActsOnce(t *testing.T) {
	c, b := withIncidents(t, principal.Operator)
	c.Commit(&state.Quarantine{Collectors: []uint32{0, 1, 2}})
	b.visit("suspects")
	b.clickTwice("Release")
	if b.until(`document.querySelectorAll("button[aria-label^=Release]").length < 3`); len(c.Head().Quarantined) != 2 {
		t.Errorf("%d of 3 are left in quarantine", len(c.Head().Quarantined))
	}

	b.phone()
	b.visit("incident?id=1")
	b.clickTwice("Acknowledge")
	b.sees("acknowledged", "History")
	b.fill("text", "half a note")
	b.picture("acknowledged-phone")
	b.activate("Silence…")
	b.sees("Reason")
	b.visit("incident?id=1")
	b.until(`document.querySelector("[name=text]")?.value === "half a note"`)
}

func TestSilencesInForceComeFirstAndALiftedOneShowsItsEnd(t *testing.T) {
	c, b := withIncidents(t, principal.Operator)
	now := c.Now()
	add := func(reason string, length time.Duration) {
		c.Commit(&state.AddSilence{Silence: incident.Silence{Reason: reason, From: now, Until: now.Add(length), Created: incident.Stamp{By: "bo", At: now}}})
	}
	add("long works", 48*time.Hour)
	for n := range 60 {
		add(fmt.Sprint("brief works ", n), time.Second)
	}
	add("called off", 24*time.Hour)
	c.Commit(&state.LiftSilence{ID: 62, Stamp: incident.Stamp{By: "cy", At: now.Add(2 * time.Second)}})
	c.Stall(5 * time.Second)
	b.visit("silences")
	b.until(`document.querySelector("tbody tr")?.innerText.includes("long works")`)
	b.sees("called off", "lifted by cy", now.Add(2*time.Second).UTC().Format(time.TimeOnly))
	b.misses(now.Add(24 * time.Hour).UTC().Format(time.DateOnly))
	b.both("silences-past")
}

func TestASlowPageSaysThatItIsLoadingAndHoldsUpNoOther(t *testing.T) {
	answer := make(chan struct{})
	c := apitest.New(t, apitest.Options{Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/suspects") {
				<-answer
			}
			next.ServeHTTP(w, r)
		})
	}})
	defer close(answer)
	c.Decide(nil, nil)
	b := newBrowser(t)
	b.open(c.Replicas[0].Address, c.Token(principal.Operator))
	b.sees("live")
	b.visit("suspects")
	b.until(`document.querySelector("#pulse").textContent === "loading" && document.querySelector("main").innerText.includes("Loading…")`)
	b.picture("loading")
	b.visit("silences")
	b.until(`document.querySelector("#pulse").textContent === "live"`)
	b.misses("Loading…")
}

func TestAReasonIsShownAsText(t *testing.T) {
	_, b := withIncidents(t, principal.Reader)
	for view, heading := range map[string]string{"incidents": "Export CSV", "incident?id=1": "Evidence as it opened", "line?search=line-500": "Its latest incidents"} {
		b.visit(view)
		b.sees(heading, "=<b>rx</b>_dbm -31.2, expected -19.4")
		b.both(heading)
	}
}
