package collector

import (
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"

	influx "github.com/influxdata/influxdb-client-go/v2"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/model/wire"
)

func idle(t *testing.T, data string) *Collector {
	t.Helper()
	c, err := New(Config{Window: window, Data: data})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestOffersItsLines(t *testing.T) {
	data := t.TempDir()
	c := idle(t, data)
	h := c.Handler(Feeds{Naming: feed.Naming{Line: []string{"node", "port"}}})
	for path, want := range map[string]int{"/lines": 503, "/targets": 503, "/readyz": 503, "/healthz": 200} {
		if got := request(h, http.MethodGet, path, "").Code; got != want {
			t.Errorf("%s with no assignment: %d, want %d", path, got, want)
		}
	}

	a := assignment(0, []string{"n1/0/7"})
	a.Next, a.Aggregators = &wire.Duty{Lines: []string{"n1/0/7", "n2/8"}, Addresses: []string{"192.0.2.7", "192.0.2.8"}}, []string{"new:1", "old:1"}
	if err := c.adopt(a); err != nil {
		t.Fatal(err)
	}
	c.writeLinesFile()
	file, _ := os.ReadFile(c.disk.path(linesFile))
	if got, want := request(h, http.MethodGet, "/lines", "").Body.String(), "n1/0/7\nn2/8\n"; got != want || string(file) != want {
		t.Errorf("served %q and wrote %q, want %q", got, file, want)
	}
	want := `[{"targets":["192.0.2.7"],"labels":{"node":"n1","port":"0/7"}},{"targets":["192.0.2.8"],"labels":{"node":"n2","port":"8"}}]` + "\n"
	if got := request(h, http.MethodGet, "/targets", "").Body.String(); got != want {
		t.Errorf("targets %s, want %s", got, want)
	}

	runAssigned(t, data, a)
	next := uplink.Config{Seeds: []string{"old:1", "gone:1"}}
	if err := c.restore(&next); err != nil || !slices.Equal(next.Seeds, []string{"gone:1", "new:1", "old:1"}) {
		t.Errorf("the next start has seeds %v (%v), want the new aggregator among them", next.Seeds, err)
	}
}

func TestWhoMayWrite(t *testing.T) {
	c := idle(t, "")
	if err := c.adopt(assignment(0, nil)); err != nil {
		t.Fatal(err)
	}
	h := c.Handler(Feeds{Naming: feed.DefaultNaming(), Token: "s3cret"})
	for authorization, want := range map[string]int{
		"": 401, "Bearer wrong": 401, "Bearer s3cret": 204, "Token s3cret": 204,
		"Basic " + base64.StdEncoding.EncodeToString([]byte("any:s3cret")): 204,
	} {
		if got := request(h, http.MethodPost, "/write", "", "Authorization", authorization).Code; got != want {
			t.Errorf("Authorization %q: %d, want %d", authorization, got, want)
		}
	}
	if got := request(h, http.MethodPost, "/write", "", "Authorization", "Token s3cret", "Sec-Fetch-Site", "cross-site").Code; got != 403 {
		t.Errorf("a web page's write: %d, want 403", got)
	}
	for target, want := range map[string]int{"/write?u=any&p=s3cret": 204, "/write?p=wrong": 401} {
		if got := request(h, http.MethodPost, target, "").Code; got != want {
			t.Errorf("%s: %d, want %d", target, got, want)
		}
	}
	if _, err := c.Listen(":0", Feeds{}); err == nil {
		t.Error("listened on every interface with no token")
	}
}

func TestInfluxClientsFindItHealthy(t *testing.T) {
	server := httptest.NewServer(idle(t, "").Handler(Feeds{Token: "s3cret"}))
	defer server.Close()
	client := influx.NewClient(server.URL, "")
	defer client.Close()
	if up, err := client.Ping(t.Context()); !up {
		t.Errorf("ping: %v", err)
	}
	if health, err := client.Health(t.Context()); err != nil || health.Status != "pass" {
		t.Errorf("health: %+v, %v", health, err)
	}
}

func TestCollectorsKeepTheirPorts(t *testing.T) {
	first, second := idle(t, t.TempDir()), idle(t, t.TempDir())
	a, errA := first.Listen("", Feeds{})
	b, errB := second.Listen("", Feeds{})
	if errA != nil || errB != nil {
		t.Fatal(errA, errB)
	}
	if _, err := second.Listen("", Feeds{}); err == nil {
		t.Error("one collector ran twice")
	}
	a.Close()
	b.Close()
	again, err := second.Listen("", Feeds{})
	if err != nil {
		t.Fatal(err)
	}
	defer again.Close()
	if again.Addr().String() != b.Addr().String() {
		t.Errorf("moved from %v to %v", b.Addr(), again.Addr())
	}
}
