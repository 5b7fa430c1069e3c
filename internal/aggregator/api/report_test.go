package api_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAReportIsTheSameOnEveryReplicaAndItsNamesStayText(t *testing.T) {
	t.Parallel()
	const file = "line,node,port\n=1+1,\"@olt, \"\"a\"\"\",p1\n+4930123,,p2\n"
	c := start(t, apitest.Options{Inventory: must.Get(topology.ReadInventory(strings.NewReader(file), nil))})
	c.Decide([]uint32{1}, nil)
	c.Decide(nil, []uint32{0})
	const path = "/v1/report?by=line&from=2027-01-03T18:13:15Z"
	for replica := range c.Replicas {
		same(t, "the file", newCaller(t, c, replica, principal.Reader).get(http.StatusOK, path+"&format=csv"),
			"region,node,port,line,healthy_seconds,faulty_seconds,unmeasured_seconds,silenced_seconds,off_seconds\n"+
				",,p2,'+4930123,10,10,5,0,0\n"+`,"'@olt, ""a""",p1,'=1+1,10,0,15,0,0`+"\n")
	}
	same(t, "the client's rows", all(t, c.Client(principal.Reader).Report(t.Context(), client.ReportQuery{Within: client.Place{Port: "p1"}})),
		[]client.ReportRow{{Place: client.Place{Node: `@olt, "a"`, Port: "p1", Line: "=1+1"}, HealthySeconds: 10, UnmeasuredSeconds: 86390}})

	reader := newCaller(t, c, 0, principal.Reader)
	if top := reader.get(http.StatusOK, path+"&limit=1"); strings.Contains(top, "p1") || !strings.Contains(top, `"rows":2,"whole":{"place":{},"healthy_seconds":20,`) {
		t.Errorf("the first row, and the sum of both: %s", top)
	}
	for _, query := range []string{"by=cable", "by=node&line=x", "from=2030-01-01T00:00:00Z", "from=yesterday", "to=0000-01-01T00:00:00Z", "format=xls"} {
		reader.get(http.StatusBadRequest, "/v1/report?"+query)
	}
}

func BenchmarkSendingAReportOfTwoMillionLines(b *testing.B) {
	c := apitest.New(b, apitest.Options{Inventory: topology.SyntheticInventory(2_000_000), Replicas: 1})
	c.Decide(nil, nil)
	reader := c.Client(principal.Reader)
	for b.Loop() {
		for _, err := range reader.Report(b.Context(), client.ReportQuery{By: "line"}) {
			must.Do(err)
		}
	}
}
