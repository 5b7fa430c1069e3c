//go:build integration

package console_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

// withDeadPort has 40 ports of 16 lines, of which port-12 is dead.
func withDeadPort(t *testing.T) (*apitest.Cluster, browser) {
	file := "line,node,port,address,customer\n"
	for line := range 640 {
		file += fmt.Sprintf("L%d,olt-1,port-%d,198.18.%d.%d,Firm %d Ltd\n", line, line/16, line/16, line%16+1, line)
	}
	c := apitest.New(t, apitest.Options{Inventory: must.Get(topology.ReadInventory(strings.NewReader(file), nil))})
	c.Decide(apitest.Lines(192, 208), nil)
	return c, showing(t, c, "1")
}

func TestALinkToAPlaceFiltersByThatPlace(t *testing.T) {
	_, b := withDeadPort(t)
	for port, want := range map[string]string{"port-1": "No incident matches.", "port-12": "16 lines faulty"} {
		b.visit("network?region=-&node=olt-1")
		b.sees("Share in trouble")
		b.activateWhere(fmt.Sprintf("c.textContent === %q", port))
		b.sees(want, "Only olt-1 / "+port)
	}
	b.visit("incidents?region=-&node=olt-1&port=port-1")
	b.sees("No incident matches.")
	b.activate("Show every place")
	b.sees("16 lines faulty")
}

func TestALineIsFoundByItsAddressLabelOrPort(t *testing.T) {
	_, b := withDeadPort(t)
	for _, text := range []string{"198.18.12.9", "firm+200+ltd"} {
		b.visit("line?search=" + text)
		b.sees("These lines match", "L200")
		b.visit(fmt.Sprint("window?number=", apitest.First, "&search=", text))
		b.sees("Window of", "L200")
		b.misses("L201")
	}
	b.visit(fmt.Sprint("window?number=", apitest.First, "&search=port-12"))
	b.sees("L200", "L201")
}

func TestSilencesAreShownTruly(t *testing.T) {
	c, b := withDeadPort(t)
	operator, tomorrow := c.Client(principal.Operator), time.Date(2027, 1, 4, 9, 0, 0, 0, time.UTC)
	must.Get(operator.AddSilence(t.Context(), client.SilenceRequest{Place: client.Place{Node: "olt-1"}, Seconds: 3600, Reason: "now"}))
	planned := must.Get(operator.AddSilence(t.Context(), client.SilenceRequest{Place: client.Place{Port: "port-7"}, From: tomorrow, Seconds: 3600, Reason: "card swap"}))
	b.visit("incidents")
	b.sees("0 of those not taken, apart from 1 silenced")
	b.visit("cluster")
	b.sees("card swap", "port port-7, from 2027-01-04 09:00:00 to 2027-01-04 10:00:00")
	b.phone()
	b.visit("silences")
	b.sees("from 2027-01-04 09:00:00")
	must.Get(operator.LiftSilence(t.Context(), planned.ID))
	b.sees("never began")
}

func TestAReportThatIsRefusedCannotBeExported(t *testing.T) {
	_, b := withDeadPort(t)
	b.visit("report?from=2027-02-01T00:00&to=2027-01-01T00:00")
	b.sees("before from")
	b.until(`document.querySelector(".report .actions button").disabled`)
}

func TestTheSecondOfTwoWhoAcknowledgeAtOnceIsTold(t *testing.T) {
	arrive := make(chan struct{}, 1)
	defer close(arrive)
	c := apitest.New(t, apitest.Options{Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/2/acknowledge") {
				<-arrive
			}
			next.ServeHTTP(w, r)
		})
	}})
	c.Decide([]uint32{0, 500}, nil)
	b := showing(t, c, "1")
	b.activate("Acknowledge")
	b.sees("acknowledged")
	b.misses("Acknowledge")
	b.misses("had already taken")

	b.visit("incident?id=2")
	b.sees("line-500")
	b.activate("Acknowledge")
	c.Commit(&state.Acknowledge{Incident: 2, Stamp: incident.Stamp{By: "bo", At: c.Now()}})
	arrive <- struct{}{}
	b.sees("bo had already taken this incident.")
	b.picture("taken-first")
	b.activate("Close")
	b.misses("had already taken")
}
