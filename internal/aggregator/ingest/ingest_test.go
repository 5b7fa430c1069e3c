package ingest

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/listener"
	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The cluster's time stands still, just after the close of this window.
const window = 5000

type rig struct {
	t         *testing.T
	replica   *statetest.Replica
	reports   *reports.Store
	authority *identity.Authority
	address   string
	// me sits in seat 0 of committee 0, and own and foreign are a line of that committee and of another.
	me           principal.Identity
	own, foreign string
}

func newRig(t *testing.T) *rig {
	schedule := wire.Schedule{Window: 10 * time.Second}
	epoch := must.Get(placement.Synthetic(8000, 6, 3, placement.Key{}))
	r := &rig{t: t, replica: statetest.New(t, schedule, epoch, window-80), authority: must.Get(identity.NewAuthority("test"))}
	r.me = principal.Identity{Role: principal.Collector, Name: epoch.Collectors[epoch.Committees[0].Members[0]].Name}
	r.own, r.foreign = epoch.Inventory.Name(epoch.Committees[0].Lines[0]), epoch.Inventory.Name(epoch.Committees[1].Lines[0])
	now := func() time.Time { return schedule.Close(window) }
	r.reports = reports.New(r.replica.Head, now)
	in := New(Config{Reports: r.reports, Head: r.replica.Head, Now: now, Ready: func() bool { return true }, Answered: func(int) {}})

	mux, web, socket := http.NewServeMux(), listener.NewListener(), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	in.Routes(mux)
	r.address = socket.Addr().String()
	go (&http.Server{Handler: mux, ConnContext: listener.WithConn}).Serve(web) //nolint:errcheck // It ends by Close.
	t.Cleanup(func() { web.Close() })
	go listener.Serve(t.Context(), socket, listener.Config{
		Credentials: r.credentials(principal.Identity{Role: principal.Aggregator, Name: "0"}), Window: time.Millisecond,
		Refused: func(string) {}, Logger: slog.New(slog.DiscardHandler),
		Routes: []listener.Route{
			{Protocol: "http/1.1", Serve: web.Admit},
			{Protocol: wire.ReportProtocol, Role: principal.Collector, Serve: in.ServeLink, Resume: true},
		},
	})
	return r
}

func (r *rig) credentials(who principal.Identity) *identity.Credentials {
	return must.Get(identity.New(must.Get(r.authority.Issue(who, time.Hour)), r.authority.Cert))
}

func (r *rig) request(who principal.Identity, method, path, body string) (int, string) {
	transport := &http.Transport{TLSClientConfig: r.credentials(who).ClientTLS("")}
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(must.Get(http.NewRequest(method, "https://"+r.address+path, strings.NewReader(body))))
	if err != nil {
		r.t.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode, string(must.Get(io.ReadAll(response.Body)))
}

func (r *rig) post(body string) (int, string) {
	return r.request(r.me, http.MethodPost, "/v1/reports", strings.NewReplacer("OWN", r.own, "FOREIGN", r.foreign).Replace(body))
}

// said returns what the report store holds from me about my first line.
func (r *rig) said(w int64) wire.Testimony {
	line, _ := r.replica.Head().Current.Inventory.Lookup(r.own)
	answers := must.Get(r.reports.Verdicts(context.Background(), reports.Question{Key: reports.Key{Window: w, Epoch: 1}, Line: line}))
	if answers == nil {
		return wire.Testimony{Verdict: wire.Missing}
	}
	return answers[0]
}

func TestBadJSONReportsAreRefusedAndChangeNothing(t *testing.T) {
	r := newRig(t)
	const head = `{"epoch":1,"window":5000,`
	for _, c := range []struct {
		body string
		code int
		says string
	}{
		{head + `"p":{"OWN":NaN}}`, 400, "invalid character"},
		{head + `"p":{"OWN":"NaN"}}`, 422, "not a p-value"},
		{head + `"p":{"OWN":1e999}}`, 422, "not a p-value"},
		{head + `"p":{"OWN":1,"OWN":0}}`, 422, "two p-values"},
		{head + `"p":[0]}`, 422, "object"},
		{head + `"p":{"OWN":null}}`, 422, "null"},
		{head + `"p":{"OWN":-1e-9}}`, 422, r.own},
		{head + `"p":{"OWN":1.01}}`, 422, r.own},
		{head + `"p":{"OWN":0,"FOREIGN":0}}`, 422, "not assigned"},
		{head + `"no_data":["nobody's"]}`, 422, "not assigned"},
		{head + `"p":{"OWN":0.5},"no_data":["OWN"]}`, 422, "both"},
		{head + `"collector":"collector-1"}`, 400, "unknown object member"},
		{head + `"p":{}}{}`, 400, "after top-level value"},
		{head + `"p":{}` + strings.Repeat(" ", 220_000+whyLines*whyPerLine) + `}`, 413, "at most"},
		{`{"p":{"OWN":0}}`, 400, "epoch"},
		{`{"epoch":0,"window":5000}`, 422, "epoch 1"},
		{`{"epoch":2,"window":5000}`, 425, "epoch 1"},
		{`{"epoch":1,"window":9223372036854775807}`, 425, "not started"},
		{`{"epoch":1,"window":-9223372036854775808}`, 409, "decided"},
	} {
		if code, answer := r.post(c.body); code != c.code || !strings.Contains(answer, c.says) {
			t.Errorf("%.60s: got %d %s, want %d with %q", c.body, code, answer, c.code, c.says)
		}
	}
	if got := r.said(window); got.Verdict != wire.Missing {
		t.Fatalf("the store holds %+v", got)
	}
}

func TestTheFirstReportStands(t *testing.T) {
	r := newRig(t)
	for i, p := range []string{"0", "5e-324", "-0.0"} {
		first := fmt.Sprintf(`{"epoch":1,"window":%d,"p":{"OWN":%s}}`, window-i, p)
		taken, _ := r.post(first)
		again, _ := r.post(first)
		other, _ := r.post(fmt.Sprintf(`{"epoch":1,"window":%d}`, window-i))
		if taken != 202 || again != 202 || other != 409 || r.said(int64(window-i)).P < fdr.Strong {
			t.Errorf("p=%s: got %d, %d, %d and %+v", p, taken, again, other, r.said(int64(window-i)))
		}
	}
}

func TestOnlyEnrolledCollectorsGetAnAssignment(t *testing.T) {
	r := newRig(t)
	var got wire.Assignment
	_, answer := r.request(r.me, http.MethodGet, "/v1/assignment", "")
	if err := json.Unmarshal([]byte(answer), &got); err != nil || !slices.Contains(got.Lines, r.own) || slices.Contains(got.Lines, r.foreign) ||
		got.Decided != window-81 || len(got.Aggregators) != 5 {
		t.Fatalf("got %.200s", answer)
	}
	r.replica.Must(t, &state.Revoke{Role: r.me.Role, Name: r.me.Name})
	for _, who := range []principal.Identity{r.me, {Role: principal.Collector, Name: "stranger"}, {Role: principal.Aggregator, Name: "collector-1"}} {
		if code, _ := r.request(who, http.MethodGet, "/v1/assignment", ""); code != http.StatusForbidden {
			t.Errorf("%v: got %d", who, code)
		}
	}
}

func TestRequestsInALoopAreRefused(t *testing.T) {
	r := newRig(t)
	for range 100 {
		if code, _ := r.request(r.me, http.MethodGet, "/v1/assignment", ""); code == http.StatusTooManyRequests {
			return
		}
	}
	t.Fatal("100 assignments were served")
}

func TestRepeatsOfAReportAreRefusedLongBeforeNewOnes(t *testing.T) {
	r, padding := newRig(t), strings.Repeat(" ", smallBody)
	post := func(w int) int {
		code, _ := r.post(fmt.Sprintf(`{"epoch":1,"window":%d%s}`, w, padding))
		return code
	}
	for w := window - 40; w <= window; w++ {
		if code := post(w); code != http.StatusAccepted {
			t.Fatalf("a backlog of reports got %d", code)
		}
	}
	for range 40 {
		if post(window) == http.StatusTooManyRequests {
			return
		}
	}
	t.Fatal("40 repeats were parsed")
}

func TestASmallReportMayBeRepeatedAsOftenAsAnySmallRequest(t *testing.T) {
	lengthy.Test(t)
	r, body := newRig(t), `{"epoch":1,"window":5000`+strings.Repeat(" ", smallBody-100)+"}"
	for i := range perWindow {
		if code, answer := r.post(body); code != http.StatusAccepted {
			t.Fatalf("request %d got %d: %s", i+1, code, answer)
		}
	}
	for range 4 * burst {
		if code, _ := r.post(body); code == http.StatusTooManyRequests {
			return
		}
	}
	t.Error("there is no limit")
}

// A storm's backlog is sent newest first, and fills the allowance. The oldest window must still get in, and each other one in its turn.
func TestLaterWindowsLeaveRoomForTheOldest(t *testing.T) {
	r := newRig(t)
	head := r.replica.Head()
	committee, storm := head.Current.Committees[0], fdr.Report{}
	for line := range uint32(len(committee.Lines)) {
		storm.Lines, storm.P = append(storm.Lines, line), append(storm.P, fdr.Strong+1) // Not a coarse level, so it takes two bytes.
	}
	findings, held, refused := wire.AppendFindings(nil, &storm), 0, []reports.Key(nil)
	for w := int64(window); w > head.Final; w-- {
		key, owed := reports.Key{Window: w, Epoch: 1}, w == head.Final+1 || !head.Schedule.Overdue(w, head.Schedule.Close(window))
		switch refusal := r.reports.Take(committee.Members[0], key, findings); {
		case refusal != nil && owed:
			t.Fatalf("window %d after the last final one: %v", w-head.Final, refusal)
		case refusal != nil:
			refused = append(refused, key)
		case !owed:
			held += len(findings)
		}
	}
	if allowance := head.Schedule.Allowance(len(committee.Lines)); held > allowance || held < allowance*9/10 || len(refused) == 0 {
		t.Errorf("%d bytes of %d are held, and %d reports were refused", held, allowance, len(refused))
	}
	for _, key := range refused {
		r.reports.Pull(key, head.Current)
		if refusal := r.reports.Take(committee.Members[0], key, findings); refusal != nil {
			t.Fatalf("window %d after the last final one, in its turn: %v", key.Window-head.Final, refusal)
		}
	}
}

func TestABacklogOfLargeJSONReportsMeetsNoRateLimit(t *testing.T) {
	r, padding := newRig(t), strings.Repeat(" ", 150_000)
	for w := window - 30; w <= window; w++ {
		if code, answer := r.post(fmt.Sprintf(`{"epoch":1,"window":%d%s}`, w, padding)); code != http.StatusAccepted {
			t.Fatalf("report %d got %d: %s", w-window+31, code, answer)
		}
	}
}

// refusalOf sends frames, and returns the first refusal.
func (r *rig) refusalOf(frames ...[]byte) *wire.Refusal {
	conn := must.Get(tls.Dial("tcp", r.address, r.credentials(r.me).ClientTLS(wire.ReportProtocol)))
	defer conn.Close()
	must.Get(conn.Write(slices.Concat(frames...)))
	for {
		kind, body, err := wire.ReadFrame(conn, 1<<20)
		if err != nil {
			r.t.Fatal(err)
		}
		if kind == wire.KindRefusal {
			return must.Get(wire.DecodeRefusal(body))
		}
	}
}

func TestBadFramesAreRefused(t *testing.T) {
	r := newRig(t)
	report := func(line uint32) []byte {
		return wire.Frame(wire.KindReport, (&wire.Report{Epoch: 1, Window: window, Report: fdr.Report{NoData: []uint32{line}}}).Encode())
	}
	for code, frames := range map[int][][]byte{
		400: {wire.Frame(99, nil), wire.Frame(wire.KindReport, nil), report(8000)},
		413: {{byte(wire.KindReport), 0xff, 0, 0, 0}},
	} {
		for _, frame := range frames {
			if got := r.refusalOf(frame); got.Code != code || r.said(window).Verdict != wire.Missing {
				t.Errorf("%v: got %+v, want %d", frame, got, code)
			}
		}
	}
	if _ = r.refusalOf(report(0), report(1), wire.Frame(99, nil)); r.said(window).Verdict != wire.NoData {
		t.Errorf("got %+v, want the first report", r.said(window))
	}
}

func TestUndecidedReportsHaveAnAllowanceThatDecisionsFree(t *testing.T) {
	r := newRig(t)
	committee := r.replica.Head().Current.Committees[0]
	var flood fdr.Report
	for line := range committee.Lines {
		flood.Lines, flood.P = append(flood.Lines, uint32(line)), append(flood.P, fdr.Strong+1) // Not a coarse level, so it takes two bytes.
	}
	findings := wire.AppendFindings(nil, &flood)
	take := func(w int64) *wire.Refusal {
		return r.reports.Take(committee.Members[0], reports.Key{Window: w, Epoch: 1}, findings)
	}
	w := int64(window - 80)
	for take(w) == nil {
		w++
	}
	if held := int(w-window+80) * len(findings); take(w).Code != 429 || held > r.replica.Head().Schedule.Allowance(len(committee.Lines)) {
		t.Fatalf("refused with %v at %d bytes", take(w), held)
	}
	r.replica.Must(t, &state.Lose{Through: w - 1})
	if r.reports.Sweep(); take(w) != nil {
		t.Fatal(take(w))
	}
}

func FuzzJSONReport(f *testing.F) {
	f.Add([]byte(`{"epoch":1,"window":7,"p":{"a":3e-9,"bb":1},"no_data":["ccc","ccc"]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		report, err := parseJSON(body)
		if err != nil {
			return
		}
		lines := []string{"a", "bb", "ccc"}
		findings, err := report.findings(len(lines), func(name string) (uint32, bool) {
			return uint32(slices.Index(lines, name)), slices.Contains(lines, name)
		}, 100)
		if err == nil && findings.Decode(new(fdr.Report), len(lines)) != nil {
			t.Fatalf("%s gave malformed findings", body)
		}
	})
}

func TestARetiredCollectorCanReportLateUntilItsLastWindowIsFinal(t *testing.T) {
	r := newRig(t)
	const last = window - 80
	next := must.Get(placement.Synthetic(8000, 6, 3, placement.Key{}))
	next.Number, next.Collectors[next.Committees[0].Members[0]].Retired = 2, true
	r.replica.Must(t, &state.Stage{Epoch: must.Get(next.MarshalBinary()), After: 1}, &state.Activate{Epoch: 2, First: last + 1},
		state.NewDecide(last, 1, nil, nil, []uint32{next.Committees[0].Lines[0]}, 0), &state.AppendRecord{Window: last},
		state.NewDecide(last+1, 2, nil, nil, nil, 0), &state.AppendRecord{Window: last + 1})
	late := fmt.Sprintf(`{"epoch":1,"window":%d,"p":{"OWN":0}%s}`, last, strings.Repeat(" ", 2*jsonOverhead))
	if code, answer := r.post(late); code != http.StatusAccepted || r.replica.Head().Current.Number != 2 {
		t.Errorf("in epoch %d, a late report got %d %s", r.replica.Head().Current.Number, code, answer)
	}
	r.replica.Must(t, state.NewLate(last, nil, true, true))
	if code, answer := r.post(late); code != http.StatusForbidden {
		t.Errorf("once the window is final, it got %d %s", code, answer)
	}
}

func TestAnAssignmentNamesTheAggregatorsThatDoNotVote(t *testing.T) {
	r := newRig(t)
	before := r.replica.Head()
	members := slices.Clone(before.Aggregators)
	members[4].NonVoter = true
	r.replica.Must(t, &state.SetAggregators{Aggregators: members})
	var got wire.Assignment
	_, answer := r.request(r.me, http.MethodGet, "/v1/assignment", "")
	if err := json.Unmarshal([]byte(answer), &got); err != nil || !slices.Equal(got.NonVoters, []string{members[4].Address}) || got.Revision == before.Revision {
		t.Fatalf("revision %d has the non-voters %v", got.Revision, got.NonVoters)
	}
}

// After a long outage a collector has hundreds of reports that are too late, ahead of those that are awaited.
func TestAReportThatIsTooLateSaysWhichOthersAre(t *testing.T) {
	var got struct {
		Decided int64 `json:"decided"`
	}
	code, answer := newRig(t).post(fmt.Sprintf(`{"epoch":1,"window":%d}`, window-200))
	if err := json.Unmarshal([]byte(answer), &got); err != nil || code != http.StatusConflict || got.Decided != window-81 {
		t.Errorf("got %d %s", code, answer)
	}
}
