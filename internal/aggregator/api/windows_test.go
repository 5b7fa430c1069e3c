package api_test

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

const first = apitest.First

func windowPath(window int64) string { return fmt.Sprintf("/v1/windows/%d", window) }

func inventory(t *testing.T, names ...string) *topology.Inventory {
	builder := topology.NewBuilder(nil)
	for _, name := range names {
		must.Get(builder.Add(name, topology.Place{}))
	}
	return builder.Build()
}

// If this fails, replicas of two versions would serve different bytes: do not update it.
func TestTheBytesOfAWindowAreFixed(t *testing.T) {
	c := start(t, apitest.Options{Inventory: inventory(t, "a", `<b>&"é\`, "c", "d")})
	c.DecideAfter(1234*time.Millisecond, []wire.Alert{{Line: 0, E: 5}, {Line: 1, E: 255}}, []uint32{3})
	want := `{"window":179900000,"start":"2027-01-03T18:13:20.000Z","end":"2027-01-03T18:13:30.000Z","status":"published",` +
		`"epoch":1,"alert_count":2,"blind_lines":1,"degraded_lines":1,"latency_ms":1234,"previous":"` + strings.Repeat("0", 64) +
		`","digest":"` + c.Head().Digest.String() + `","alerts":[{"line":"a","e":20},{"line":"<b>&\"é\\","e":64424509440}]}` + "\n"
	for replica := range c.Replicas {
		curl := newCaller(t, c, replica, principal.Reader)
		same(t, "by number", curl.get(200, windowPath(first)), want)
		same(t, "latest", curl.get(200, "/v1/windows/latest"), want)
		same(t, "blind", curl.get(200, windowPath(first)+"/blind"), `{"window":179900000,"all":false,"lines":["d"]}`+"\n")
	}
}

func TestAnOutsiderCanRecomputeEveryDigest(t *testing.T) {
	c := start(t, apitest.Options{})
	c.Decide(nil, nil)
	c.Decide(apitest.Lines(0, 100), apitest.Lines(200, 400))
	c.DecideAfter(time.Minute, apitest.Alerts([]uint32{7}), apitest.Lines(201, 401))
	last := c.Decide(nil, apitest.Lines(0, 960))

	reader := c.Client(principal.Reader)
	cluster, previous := must.Get(reader.Status(t.Context())).Cluster, strings.Repeat("0", 64)
	for number := first; number <= last; number++ {
		window, blind := must.Get(reader.Window(t.Context(), number)), must.Get(reader.Blind(t.Context(), number))
		same(t, "digest", window.Sum(cluster, blind), window.Digest)
		same(t, "link", window.Previous, previous)
		same(t, "blind lines", len(blind.Lines), window.BlindLines)
		same(t, "deferred", window.Status == client.Deferred, number == first+2)
		previous = window.Digest
	}
}

func TestEveryEncodingGivesTheSameBytes(t *testing.T) {
	const lines = 70_000 // Three parts.
	c := apitest.New(t, apitest.Options{Inventory: topology.SyntheticInventory(lines), Replicas: 1})
	path := windowPath(c.Decide(apitest.Lines(0, lines), nil))
	curl := newCaller(t, c, 0, principal.Reader)
	plain := curl.with("Accept-Encoding", "gzip;q=0, br").get(200, path)
	var window client.Window
	if err := json.Unmarshal([]byte(plain), &window); err != nil || len(window.Alerts) != lines {
		t.Fatalf("%d alerts, error %v", len(window.Alerts), err)
	}
	unzipper := must.Get(gzip.NewReader(strings.NewReader(curl.with("Accept-Encoding", "deflate, gzip").get(200, path))))
	unzipper.Multistream(false)
	same(t, "gzip", string(must.Get(io.ReadAll(unzipper))) == plain, true)
	same(t, "zstd", string(must.Get(c.Client(principal.Reader).Raw(t.Context(), path))) == plain, true)
	same(t, "zstd is smaller", len(curl.with("Accept-Encoding", "zstd").get(200, path)) < len(plain)/4, true)
}

func TestAReplicaSaysOnlyWhatItKnows(t *testing.T) {
	c := start(t, apitest.Options{})
	replica, curl := c.Replicas[0], newCaller(t, c, 0, principal.Reader)
	curl.get(404, "/v1/windows/latest")
	held := c.Decide(nil, nil)

	replica.Set(apitest.CutOff)
	missed := c.Decide(nil, nil)
	before := replica.Barriers.Load()
	curl.get(200, windowPath(held))
	same(t, "barriers for a stored record", replica.Barriers.Load(), before)
	for _, path := range []string{windowPath(missed), windowPath(missed + 1), windowPath(missed) + "?wait=1ms", windowPath(missed) + "/blind", "/v1/windows/latest", "/v1/windows"} {
		curl.get(503, path)
	}
	curl.get(200, "/v1/windows?stale=true")

	replica.Set(apitest.Behind)
	curl.get(200, windowPath(missed))
	curl.get(404, windowPath(missed+1))
	curl.get(404, windowPath(missed+1)+"?wait=1ms")

	replica.Set(apitest.Recovering)
	curl.get(503, windowPath(held))
	curl.get(503, "/v1/incidents?stale=true")
	if status := curl.get(200, "/v1/status"); !strings.Contains(status, `"waiting_for":[0]`) {
		t.Errorf("the status of a recovering replica is %s", status)
	}
}

func TestLatestNeverGoesBackwards(t *testing.T) {
	c := start(t, apitest.Options{})
	c.Replicas[1].Set(apitest.Behind)
	reader := c.Client(principal.Reader)
	for range 3 {
		decided := c.Decide(nil, nil)
		for _, address := range reader.Addresses() {
			same(t, address, must.Get(reader.Pin(address).Latest(t.Context())).Number, decided)
		}
	}
}

func TestALongPollEndsWithTheDecision(t *testing.T) {
	lengthy.Test(t)
	c := start(t, apitest.Options{Replicas: 1})
	answers := make(chan *client.Window)
	go func() {
		window, _ := c.Client(principal.Reader).Await(t.Context(), first, time.Minute)
		answers <- window
	}()
	for c.Replicas[0].Barriers.Load() == 0 { // Its first probe shows that it is waiting.
		time.Sleep(10 * time.Millisecond)
	}
	c.Decide([]uint32{3}, nil)
	c.Replicas[0].Set(apitest.CutOff) // So no later probe can be what ends it well.
	if window := <-answers; window == nil || window.Alerts[0].Line != "line-3" {
		t.Errorf("got %+v", window)
	}
}

func TestALongPollOnACutOffReplicaFailsEarly(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	c := start(t, apitest.Options{Replicas: 1})
	c.Replicas[0].Set(apitest.CutOff)
	newCaller(t, c, 0, principal.Reader).get(503, windowPath(first)+"?wait=60")
	same(t, "probes", c.Replicas[0].Barriers.Load(), 1)
}

func TestWindowsThatAreGoneSayWhereToGoOn(t *testing.T) {
	c := start(t, apitest.Options{})
	curl := newCaller(t, c, 0, principal.Reader)
	gone := func(window, next int64) {
		t.Helper()
		if body := curl.get(410, windowPath(window)); !strings.Contains(body, fmt.Sprintf(`"next":%d`, next)) {
			t.Errorf("window %d: %s", window, body)
		}
	}
	c.Decide(nil, nil)
	c.Commit(&state.Lose{Through: first + 5})
	curl.get(503, "/v1/windows/latest")
	curl.get(200, windowPath(first))
	gone(7, first)
	gone(first+1, first+6)
	c.Commit(&state.Retain{Windows: 3})
	c.Decide(nil, nil)
	gone(first, first+6) // It was cached.
	same(t, "latest after a restore", curl.get(200, "/v1/windows/latest"), curl.get(200, windowPath(first+6)))
}

// The cluster that was backed up may have decided windows since, and readers may have had them.
func TestARestoreFromBeforeTheFirstWindowDoesNotSayThatThereWasNone(t *testing.T) {
	c := start(t, apitest.Options{})
	curl := newCaller(t, c, 0, principal.Reader)
	curl.get(404, "/v1/windows/latest")
	c.Commit(&state.Lose{Through: first + 5})
	curl.get(503, "/v1/windows/latest")
	curl.get(503, "/v1/windows/latest/set")
}

func TestPagesOfWindowsAndAlerts(t *testing.T) {
	c := start(t, apitest.Options{Inventory: topology.SyntheticInventory(2500), Replicas: 1})
	for range 1100 {
		c.Decide(nil, nil)
	}
	storm := c.Decide(apitest.Lines(0, 2500), nil)
	reader := c.Client(principal.Reader)
	summaries := all(t, reader.Summaries(t.Context(), client.Period{}))
	for i, summary := range summaries {
		same(t, "window", summary.Number, storm-int64(i))
	}
	window := must.Get(reader.Window(t.Context(), storm))
	same(t, "count", len(summaries), 1101)
	same(t, "newest", summaries[0], window.Summary)
	same(t, "a period", all(t, reader.Summaries(t.Context(), client.Period{From: summaries[9].Start, To: summaries[7].End})), summaries[7:10])
	same(t, "alerts", all(t, reader.SearchAlerts(t.Context(), storm, "")), window.Alerts)
	same(t, "a search", len(all(t, reader.SearchAlerts(t.Context(), storm, "LINE-249"))), 11)
}
