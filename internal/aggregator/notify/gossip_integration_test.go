//go:build integration

package notify_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/sim/pace"
	"github.com/quorvet/quorvet/internal/support/must"
)

// Alertmanagers gossip two things: their silences, and what they have told their receivers. So those are all that can
// reach one that no aggregator reaches, and it keeps its page firing. At each turn of its group, an Alertmanager
//
//  1. drops the alerts that are silenced, be they firing or ended (MuteStage, in its notify package),
//  2. waits for the peers before it (WaitStage), and
//  3. rings for an alert that is not firing in the shared record (DedupStage).
//
// The record loses the page as its end is passed on. So only a silence can keep the second from ringing, and that must
// be in force at its step 1, which is when the first is at its own step 1 with the end. The two have the same labels, so
// no silence parts them. These are real Alertmanagers, given a silence at either side of that moment.
//
// Another alert of the group could end it under a silence. But a receiver that follows alerts, not groups, would never close the page.
func TestASilenceDoesNotEndThePageOfAGossipingAlertmanagerThatIsOutOfReach(t *testing.T) {
	t.Parallel()
	const firing, resolved = "firing " + critical, "resolved " + critical
	t.Run("a silence just after the end is too late", func(t *testing.T) {
		t.Parallel()
		g := startGossip(t)
		g.post(g.first, "alerts", "["+gossipedPage(time.Now())+"]")
		g.await(func() bool { return len(g.heard()) >= 3 })
		if heard := g.heard(); !slices.Equal(heard[:3], []string{firing, resolved, firing}) {
			t.Errorf("the pager was told %q", heard)
		}
	})
	t.Run("a silence before it drops the end", func(t *testing.T) {
		t.Parallel()
		g := startGossip(t)
		g.silence()
		g.post(g.first, "alerts", "["+gossipedPage(time.Now())+"]")
		time.Sleep(2 * gossipTurn)
		if heard := g.heard(); !slices.Equal(heard, []string{firing}) {
			t.Errorf("the pager was told %q", heard)
		}
	})
}

// gossipTurn is the group_interval. As in the manual, the second Alertmanager waits for half of it.
const gossipTurn = 6 * time.Second

// gossip is two Alertmanagers with one pager, which has had a page from them. Both are silenced as soon as it gets an end.
type gossip struct {
	*realManager
	first, second string // their addresses
}

func gossipedPage(end time.Time) string {
	return fmt.Sprintf(`{"labels": {"alertname": "QuorvetFault", "severity": "critical", "incident": "1"}, "startsAt": "2020-01-01T00:00:00Z", "endsAt": %q}`, end.Format(time.RFC3339))
}

func startGossip(t *testing.T) *gossip {
	addresses := must.Get(cluster.FreeAddresses(4))
	for n := 2; n < 4; n++ { // Gossip needs the port's UDP too, which is held here to keep other tests off it.
		addresses[n] = strings.Replace(addresses[n], "127.0.0.1", "127.0.0.2", 1)
	}
	g := &gossip{realManager: &realManager{t: t}, first: addresses[0], second: addresses[1]}
	hook := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if g.ServeHTTP(w, r); len(g.open()) == 0 {
			g.silence()
		}
	}))
	t.Cleanup(hook.Close)
	config := fmt.Sprintf("{route: {receiver: pager, group_wait: 0s, group_interval: %v}, receivers: [{name: pager, webhook_configs: [{url: %q}]}]}", gossipTurn, hook.URL)
	for n, address := range addresses[:2] {
		m := &realManager{t: t, address: address, dir: t.TempDir(), gossip: []string{
			"--cluster.listen-address=" + addresses[2+n], "--cluster.advertise-address=" + addresses[2+n], "--cluster.peer=" + addresses[3-n],
			fmt.Sprint("--cluster.peer-timeout=", gossipTurn/2), "--cluster.settle-timeout=1s", "--cluster.reconnect-interval=1s",
		}}
		check(t, os.WriteFile(filepath.Join(m.dir, "config.yml"), []byte(config), 0o600))
		m.start()
		t.Cleanup(func() { m.stop(syscall.SIGKILL) })
	}
	g.await(func() bool { return peerName(g.first) != "" && peerName(g.second) != "" })
	if peerName(g.second) < peerName(g.first) {
		g.first, g.second = g.second, g.first
	}
	for _, address := range []string{g.second, g.first} {
		g.post(address, "alerts", "["+gossipedPage(time.Now().Add(time.Hour))+"]")
	}
	g.await(func() bool { return len(g.heard()) > 0 })
	return g
}

// peerName returns the name by which an Alertmanager takes its place, once it is ready and has found the other.
func peerName(address string) string {
	response, err := http.Get("http://" + address + "/api/v2/status")
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	var status struct {
		Cluster struct {
			Name, Status string
			Peers        []any
		}
	}
	if json.NewDecoder(response.Body).Decode(&status) != nil || status.Cluster.Status != "ready" || len(status.Cluster.Peers) < 2 {
		return ""
	}
	return status.Cluster.Name
}

// silence goes to both, as if gossip took no time.
func (g *gossip) silence() {
	for _, address := range []string{g.first, g.second} {
		g.post(address, "silences", fmt.Sprintf(`{"createdBy": "a test", "comment": "It has ended.", "startsAt": "2020-01-01T00:00:00Z", "endsAt": %q,
			"matchers": [{"name": "incident", "value": "1", "isRegex": false}]}`, time.Now().Add(time.Hour).Format(time.RFC3339)))
	}
}

func (g *gossip) post(address, what, body string) {
	response, err := http.Post("http://"+address+"/api/v2/"+what, "application/json", strings.NewReader(body))
	if err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusOK {
		g.t.Errorf("posting %s: %v, %v", what, response, err)
	}
}

func (g *gossip) await(done func() bool) {
	g.t.Helper()
	ctx, cancel := context.WithTimeout(g.t.Context(), time.Minute)
	defer cancel()
	if pace.Until(ctx, done) != nil {
		g.t.Fatalf("nothing more came after %q", g.heard())
	}
}
