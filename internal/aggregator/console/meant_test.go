//go:build integration

package console_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/support/must"
)

// pointAt moves the pointer to the first button with a text, and returns what clicks there.
func (b browser) pointAt(text string) (click func()) {
	b.t.Helper()
	button := fmt.Sprintf(`[...document.querySelectorAll("button")].find(c => c.textContent === %q)`, text)
	b.until(button + ` && !document.querySelector("#waiting")`)
	at := must.Get(chromedp.Run(b.ctx, chromedp.Evaluate[[]float64](`(r => [r.x + r.width / 2, r.y + r.height / 2])(`+button+`.getBoundingClientRect())`)))
	must.Get(chromedp.Call(b.ctx, input.DispatchMouseEvent, input.DispatchMouseEventParams{Type: "mouseMoved", X: at[0], Y: at[1]}))
	return func() {
		for _, kind := range []input.DispatchMouseEventType{"mousePressed", "mouseReleased"} {
			must.Get(chromedp.Call(b.ctx, input.DispatchMouseEvent, input.DispatchMouseEventParams{Type: kind, X: at[0], Y: at[1], Button: "left", ClickCount: 1}))
		}
	}
}

func silence(c *apitest.Cluster, reason string, place incident.Place, after time.Duration) {
	from := c.Now().Add(after)
	c.Commit(&state.AddSilence{Silence: incident.Silence{Place: place, Reason: reason, From: from, Until: from.Add(time.Hour), Created: incident.Stamp{By: "bo", At: c.Now()}}})
}

func TestAClickOnARowThatHasJustMovedAsksFirst(t *testing.T) {
	c, b := withIncidents(t, principal.Operator)
	silence(c, "mine", incident.Place{}, 0)
	b.visit("silences")
	b.sees("mine", "live")
	click := b.pointAt("Lift")
	silence(c, "hers", incident.Place{}, 0)
	b.sees("hers")
	click()
	b.until(`document.querySelector("dialog")?.innerText.includes("Lift silence 2") || document.body.innerText.includes("lifted")`)
	if lifted := must.Get(chromedp.Run(b.ctx, chromedp.Evaluate[bool](`document.body.innerText.includes("lifted")`))); lifted {
		t.Fatal("another silence was lifted")
	}
	b.activateWhere(`c.value === "yes"`)
	b.sees("hers (bo), lifted by ana")
}

func TestANoteAndAnAcknowledgementInQuickSuccessionBothHappen(t *testing.T) {
	_, b := withIncidents(t, principal.Operator)
	b.visit("incident?id=1")
	click := b.pointAt("Acknowledge")
	b.fill("text", "crew sent\r")
	click()
	b.sees("ana crew sent", "acknowledged")
}

func TestNoTextOfANoteIsLost(t *testing.T) {
	answer := make(chan struct{})
	c := apitest.New(t, apitest.Options{Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/notes") {
				<-answer
			}
			next.ServeHTTP(w, r)
		})
	}})
	c.Decide(apitest.Lines(0, 48), nil)
	c.Track()
	b := newBrowser(t)
	b.open(c.Replicas[0].Address, c.Token(principal.Operator))
	b.visit("incident?id=1")
	b.fill("text", "back\rdown\rba")
	close(answer)
	b.sees("ana down")
	b.press("ck\r")
	const notes = `[...document.querySelectorAll(".prose")].map(p => p.textContent).join().startsWith`
	b.until(notes + `("back,down,back,")`)
	b.press("back\r")
	b.until(notes + `("back,back,down,back,")`)
}

func TestAChangeThatFailsAfterItsPageWasLeftSaysSo(t *testing.T) {
	answer := make(chan struct{}, 1)
	defer close(answer)
	c := apitest.New(t, apitest.Options{Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodPost {
				next.ServeHTTP(w, r)
				return
			}
			<-answer
			http.Error(w, `{"error": "refused"}`, http.StatusConflict)
		})
	}})
	c.Decide(apitest.Lines(0, 48), nil)
	c.Track()
	b := newBrowser(t)
	b.open(c.Replicas[0].Address, c.Token(principal.Operator))
	b.visit("incident?id=1")
	b.fill("text", "crew sent\r")
	b.visit("silences?node=node-0")
	b.sees("Starts (UTC)")
	b.visit("incident?id=1")
	b.fill("text", "back")
	answer <- struct{}{}
	b.sees("The note on incident 1 was not confirmed.")
	b.until(`document.querySelector("[name=text]").value === "crew sent back"`)
	b.activate("Close")

	b.visit("silences?node=node-0")
	b.fill("reason", "card swap\r")
	b.visit("incident?id=1")
	b.sees("Evidence as it opened")
	answer <- struct{}{}
	b.sees("The silence was not confirmed.")
}

func TestAPageThatIsMinutesOldAcknowledgesNothing(t *testing.T) {
	var offline atomic.Bool
	c := apitest.New(t, apitest.Options{Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if offline.Load() && r.Method == http.MethodGet {
				http.Error(w, "offline", http.StatusBadGateway)
				return
			}
			next.ServeHTTP(w, r)
		})
	}})
	c.Decide(apitest.Lines(0, 3), nil)
	b := showing(t, c, "1")
	b.sees("Acknowledge")
	offline.Store(true)
	b.sees("stale")
	for range 40 {
		c.Decide(apitest.Lines(0, 48), nil)
	}
	c.Track()
	b.activate("Acknowledge")
	b.sees("nothing was changed")
}

func TestTheListOfWindowsCountsLateAlerts(t *testing.T) {
	c, b := withIncidents(t, principal.Reader)
	window := c.Head().Last + 1
	c.Commit(state.NewDecide(window, 1, nil, nil, []uint32{801}, 1), &state.AppendRecord{Window: window}, state.NewLate(window, apitest.Alerts([]uint32{801}), true, true))
	b.visit("windows")
	b.until(`document.querySelector("tbody tr")?.innerText.includes("1 late")`)
}

func TestPastSilencesShowBehindManyInForceAndAreLabelledTruly(t *testing.T) {
	c, b := withIncidents(t, principal.Reader)
	silence(c, "called off", incident.Place{Port: "port-1"}, 48*time.Hour)
	c.Commit(&state.LiftSilence{ID: 1, Stamp: incident.Stamp{By: "cy", At: c.Now()}})
	for n := range 52 {
		silence(c, fmt.Sprint("works ", n), incident.Place{}, 0)
	}
	b.visit("silences")
	b.sees("called off", "port port-1")
	b.until(`(([from, until]) => from.innerText <= until.innerText)([...[...document.querySelectorAll("tr")].at(-1).cells].slice(2))`)
}

func TestEarlierKeepsALinesPeriod(t *testing.T) {
	c, b := withIncidents(t, principal.Reader)
	for range 35 {
		c.Decide([]uint32{700}, nil)
		c.Decide(nil, nil)
	}
	b.visit("line?search=line-700&span=24h")
	b.activate("Earlier")
	b.until(`location.hash.includes("cursor") && document.querySelectorAll("tbody tr").length < 20 && document.querySelector("[name=span]").value === "24h"`)
}

func TestTheBannerLinksFirstToAnAggregatorThatAnswers(t *testing.T) {
	c := apitest.New(t, apitest.Options{})
	members := &state.SetAggregators{}
	for i, replica := range c.Replicas {
		members.Aggregators = append(members.Aggregators, state.Aggregator{ID: uint64(i) + 1, Address: replica.Address})
	}
	c.Commit(members)
	c.Decide(nil, nil)
	b := newBrowser(t)
	b.open(c.Replicas[0].Address, c.Token(principal.Reader))
	b.sees("live")
	c.Replicas[0].Kill()
	c.Replicas[1].Kill()
	b.until(fmt.Sprintf(`document.querySelector("#stale a")?.textContent === %q`, c.Replicas[2].Address))
	b.visit("line?search=line-7")
	b.until(`document.querySelector("#stale a")?.hash === "#/line?search=line-7"`)
}

func TestAFilterThatIsNotValidLeavesThePageUsable(t *testing.T) {
	_, b := withIncidents(t, principal.Reader)
	b.visit("windows?before=20277-01-05T12:00")
	b.until(`document.querySelector("[name=before]")?.checkVisibility() && document.querySelector("form").innerText.includes("year")`)
	b.visit("incidents?state=open")
	b.until(`document.querySelector("tbody")?.innerText.includes("48 lines faulty") && document.querySelector("#pulse").textContent === "live"`)
	b.visit("line?search=line-1&cursor=x&span=y")
	b.sees("The address is not valid")
}

func TestTheSilenceOfferedForAPortWithNoNodeIsForNoOtherPort(t *testing.T) {
	c, b := withIncidents(t, principal.Operator)
	list := "line,region,node,port\n"
	for line := range c.Head().Current.Inventory.Len() {
		list += fmt.Sprintf("line-%d,region-0,%s,port-%d\n", line, []string{"", "harbour"}[min(1, line/48)], max(0, line/48-1))
	}
	c.Commit(statetest.ChangeLines(c.Head(), list)...)
	for range 3 { // The last has the new lines.
		c.Decide(apitest.Lines(0, 48), nil)
	}
	c.Track()
	b.visit("incident?id=1")
	b.sees("region-0/port-0")
	b.activate("Silence…")
	b.fill("reason", "splicing\r")
	b.sees("splicing (ana)", "region-0 / - / port-0")
}
