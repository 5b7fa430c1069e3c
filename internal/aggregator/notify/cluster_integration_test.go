//go:build integration

package notify_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/sim/pace"
	"github.com/quorvet/quorvet/internal/support/must"
)

const allLines = 9600

// Three aggregators send to three Alertmanagers, of which one is dead and one starts late.
func TestRealAlertmanagersThroughFailoversAndAnOutage(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	binary, err := cluster.Build(t.TempDir())
	check(t, err)
	managers, err := cluster.FreeAddresses(3)
	check(t, err)
	signOn := filepath.Join(t.TempDir(), "sign-on.yaml")
	check(t, os.WriteFile(signOn, []byte("{issuer: https://id.test, client_id: q, consoles: [https://console.test/], roles: {reader: [noc]}}"), 0o600))
	c, err := cluster.Create(cluster.Config{
		Binary: binary, Aggregators: 3,
		Options: folder.Options{
			Inventory: topology.SyntheticInventory(allLines), Collectors: placement.SyntheticCollectors(3),
			PerLine: 3, Window: 250 * time.Millisecond,
		},
		Flags: func(int) (flags []string) {
			for _, address := range managers {
				flags = append(flags, "--alertmanager=http://"+address)
			}
			return append(flags, "--sign-on", signOn)
		},
	})
	check(t, err)
	defer c.Close()
	first := startManager(t, managers[1], time.Hour)
	check(t, c.StartAll())
	faulty := startCollectors(t, c, 3)
	leader := func() int {
		index, err := c.Ready(ctx)
		check(t, err)
		return index
	}
	var want []string
	expect := func(p *realManager, more ...string) {
		t.Helper()
		want = append(want, more...)
		_ = pace.Until(ctx, func() bool { return len(p.heard()) >= len(want) }) // A timeout shows below.
		if got := p.heard(); !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
			for _, member := range c.Aggregators {
				log, _ := os.ReadFile(c.LogPath(fmt.Sprint("aggregator-", member.Index)))
				t.Logf("%s", log)
			}
			t.Fatalf("the pager was told\n%q, want\n%q", got, want)
		}
	}
	cut := func(nodes ...int) {
		var lines []uint32
		for _, node := range nodes {
			lines = append(lines, incidentstest.Lines(node*960, 48, 1)...)
		}
		faulty.Store(&lines)
	}

	old := leader()
	cut(0)
	expect(first, "firing QuorvetFault critical 1")
	alerts, err := http.DefaultClient.Do(must.Get(http.NewRequestWithContext(ctx, http.MethodGet, "http://"+managers[1]+"/api/v2/alerts", nil)))
	check(t, err)
	defer alerts.Body.Close()
	if held := string(must.Get(io.ReadAll(alerts.Body))); !strings.Contains(held, `"https://console.test/#/incident?id=1"`) {
		t.Fatalf("the page does not lead to where people can sign on: %s", held)
	}
	access, err := c.Access(principal.Operator)
	check(t, err)
	operator, err := client.New(access)
	check(t, err)
	defer operator.Close()
	_, err = operator.Acknowledge(ctx, 1)
	check(t, err)
	expect(first, "resolved QuorvetFault critical 1")

	t.Log("the leader is killed as a second fault begins")
	cut(0, 1)
	c.Aggregator(old).Kill()
	expect(first, "firing QuorvetFault critical 2")
	check(t, os.RemoveAll(folder.AggregatorDir(c.Dir, old)+"/data"))
	check(t, c.Start(old))

	t.Log("the next leader freezes, and wakes after the second fault is over")
	old = leader()
	c.Aggregator(old).Pause()
	cut(0)
	expect(first, "resolved QuorvetFault critical 2")
	time.Sleep(20 * time.Second) // It will be due to send its old alerts again, and to raise an outage.
	c.Aggregator(old).Resume()
	time.Sleep(3 * time.Second)
	expect(first)

	t.Log("the majority is lost")
	old = leader()
	down, lostAt := []int{old, (old + 1) % 3}, time.Now()
	for _, index := range down {
		c.Aggregator(index).Kill()
	}
	expect(first, "firing "+outage)
	for _, index := range down {
		check(t, c.Start(index))
	}
	leader()
	// Windows are so short here that a second more or less for the restart decides whether the outage is a long one.
	missed := missedInARow(ctx, t, operator, c.Schedule, lostAt.Add(-wire.Deadline)) // Earlier windows may have been undecided.
	t.Logf("it has missed %d windows in a row", missed)
	if missed < incident.LongOutage {
		expect(first, "resolved "+outage)
	} else {
		expect(first, "resolved "+outage, "firing QuorvetFault critical 1 2")
		_, err = operator.Acknowledge(ctx, 1)
		check(t, err)
		expect(first, "resolved QuorvetFault critical 1 2")
	}

	i, err := operator.Incident(ctx, 1)
	if check(t, err); i.State != "open" || i.Acknowledged == nil || i.Lines != 48 {
		t.Errorf("%+v", i)
	}
	kept := 0
	for evidence, err := range operator.IncidentEvidence(ctx, 1) {
		check(t, err)
		kept += len(evidence.Testimonies)
	}
	if kept != 8*3 {
		t.Errorf("%d testimonies were kept", kept)
	}

	t.Log("an Alertmanager that starts late is told what is firing")
	cut(0, 2)
	expect(first, "firing QuorvetFault critical 4")
	late := startManager(t, managers[2], time.Hour)
	all := want
	want = nil
	expect(late, "firing QuorvetFault critical 4") // It does not page for the one that is acknowledged.
	cut()
	expect(late, "resolved QuorvetFault critical 4")
	want = all
	expect(first, "resolved QuorvetFault critical 4")
}

// missedInARow waits until the present window is decided. It returns the longest run since some time of deferred windows that are all blind.
func missedInARow(ctx context.Context, t *testing.T, reader *client.Client, schedule wire.Schedule, since time.Time) (longest int) {
	_, err := reader.Summary(ctx, schedule.At(time.Now()), time.Minute)
	check(t, err)
	run := 0
	for summary, err := range reader.Summaries(ctx, client.Period{From: since}) {
		check(t, err)
		if summary.Status == client.Deferred && summary.BlindLines == allLines {
			run++
		} else {
			run = 0
		}
		longest = max(longest, run)
	}
	return longest
}
