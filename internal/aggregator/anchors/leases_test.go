package anchors_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// outages begin one, and return what ends it.
var outages = map[string]func(c *carrier) (end func()){
	"two are cut off": func(c *carrier) func() {
		first, second := c.Isolate(0), c.Isolate(1)
		return func() { first(); second() }
	},
	"two crash": func(c *carrier) func() { return c.crashFirst(2) },
	"all crash": func(c *carrier) func() { return c.crashFirst(3) },
}

func (c *carrier) crashFirst(aggregators int) (restart func()) {
	for _, a := range c.Aggregators[:aggregators] {
		a.Kill()
	}
	return func() {
		for _, a := range c.Aggregators[:aggregators] {
			a.Start()
		}
	}
}

// alertsIn counts each line's alerts, late ones too, in some windows after the last that was read.
func (c *carrier) alertsIn(windows int64, moreLists ...string) map[string]int64 {
	alerts := map[string]int64{}
	for window := c.window + 1; window <= c.window+windows; window++ {
		for _, list := range append(moreLists, "set", "late") {
			var answer struct{ Alerts []struct{ Line string } }
			must.Do(json.Unmarshal(must.Get(c.operator.Raw(c.t.Context(), fmt.Sprintf("/v1/windows/%d/%s", window, list))), &answer))
			for _, alert := range answer.Alerts {
				alerts[alert.Line]++
			}
		}
	}
	return alerts
}

// A leasing is an access network in which each line answers only at its present address.
type leasing struct {
	addresses sync.Map // by line
	weak      sync.Map // the lines whose signal has collapsed
	strangers sync.Map // the addresses at which some other modem answers
	// percent has the poller write a share of lost pings, as Telegraf does.
	percent bool
}

// poll probes a collector's targets, and reads their signals, every second.
func (l *leasing) poll(ctx context.Context, _ string, collector http.Handler) {
	for tick := 0; clock.Sleep(ctx, time.Second) == nil; tick++ {
		var groups []struct {
			Targets []string
			Labels  struct{ Line string }
		}
		listed := httptest.NewRecorder()
		collector.ServeHTTP(listed, httptest.NewRequest(http.MethodGet, "/targets", nil))
		_ = json.Unmarshal(listed.Body.Bytes(), &groups) // It has none before its first assignment.
		var rows bytes.Buffer
		for _, g := range groups {
			success, margin := 0, 20.5
			if address, _ := l.addresses.Load(g.Labels.Line); address == g.Targets[0] {
				success = 1
			}
			if _, weak := l.weak.Load(g.Labels.Line); weak {
				margin = 5.5
			}
			if _, stranger := l.strangers.Load(g.Targets[0]); stranger {
				success = 1
			}
			if l.percent {
				fmt.Fprintf(&rows, "ping,line=%s percent_packet_loss=%d\n", g.Labels.Line, 100-100*success)
			} else {
				fmt.Fprintf(&rows, "probe,line=%s success=%d\n", g.Labels.Line, success)
			}
			fmt.Fprintf(&rows, "snr,line=%s margin_db=%f\n", g.Labels.Line, margin+float64(tick%7)/100)
		}
		collector.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/write", &rows))
	}
}

// lease gives some lines addresses in a network, and returns the edit that says so.
func (l *leasing) lease(network int, lines ...string) (edit client.InventoryEdit) {
	for i, line := range lines {
		address := fmt.Sprintf("10.0.%d.%d", network, i+1)
		l.addresses.Store(line, address)
		edit.Put = append(edit.Put, client.LinePut{Line: line, Address: &address})
	}
	return edit
}

func TestALineThatGetsANewAddressDuringAnOutageDoesNotAlert(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, begin := range outages {
		// The operator has 5 s from the outage's end. With no lag, it sends the addresses at once, and again until they are taken.
		for length, lag := range map[time.Duration]time.Duration{16: 4, 60: 0} {
			t.Run(fmt.Sprint(name, " for ", length), func(t *testing.T) { leaseInAnOutage(t, 0, begin, length*time.Second, lag*time.Second) })
		}
	}
}

func TestNoSilenceOfAnOldAddressAlertsAfterAnOutage(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { leaveAnAddress(t, seed) })
	}
}

// From seed 2 on, a stranger is leased the old address. From 4 on, it leaves again.
func leaveAnAddress(t *testing.T, seed uint64) {
	(&leasing{percent: seed%2 == 1}).run(t, 0, func(c *carrier, network *leasing) {
		old, _ := network.addresses.Load("line-3")
		edit, random := network.lease(2, "line-3"), rand.New(rand.NewPCG(seed, 0))
		network.addresses.Delete("line-4")
		reused := time.Duration(15+random.IntN(25)) * time.Second
		if seed >= 2 {
			time.AfterFunc(reused, func() { network.strangers.Store(old, true) })
		}
		if seed >= 4 {
			time.AfterFunc(reused+time.Duration(2+random.IntN(15))*time.Second, network.strangers.Clear)
		}
		time.AfterFunc(time.Minute, c.crashFirst(3))
		c.put(edit)
		time.Sleep(2 * time.Minute)
		if alerts := c.alertsIn(12); alerts["line-3"] > 0 || alerts["line-4"] < 11 {
			c.t.Errorf("seed %d: the alerts are %v", seed, alerts)
		}
	})
}

// The voters take the addresses at once, but no collector hears of them.
func TestALineThatGetsANewAddressWhileAllMergersAreDownDoesNotAlert(t *testing.T) {
	lengthy.Test(t)
	powerOff := func(c *carrier) func() {
		for _, merger := range c.Aggregators[3:] {
			merger.PowerOff()
		}
		return func() {
			for _, merger := range c.Aggregators[3:] {
				merger.Start()
			}
		}
	}
	leaseInAnOutage(t, 9, powerOff, time.Minute, 0)
}

// The mergers speak of an outage, so the collectors hold their reports past the cutoff of a window that closed just before.
func TestAHoldLosesNoFaultAfterAllMergersWereCutOff(t *testing.T) {
	lengthy.Test(t)
	leaseInAnOutage(t, 7, func(c *carrier) func() {
		var heals []func()
		for _, merger := range c.Aggregators[3:] {
			heals = append(heals, c.Isolate(merger.Index))
		}
		return func() {
			for _, heal := range heals {
				heal()
			}
		}
	}, 15*time.Second, 0)
}

func leaseInAnOutage(t *testing.T, mergers int, begin func(*carrier) func(), length, lag time.Duration) {
	const moved, dies, wasDead, weak = "line-3", "line-4", "line-5", "line-6"
	onLeases(t, mergers, func(c *carrier, network *leasing) {
		network.addresses.Delete(wasDead)
		c.skip(4)

		edit := network.lease(2, moved, wasDead, weak)
		network.addresses.Delete(wasDead)
		network.addresses.Delete(dies)
		network.weak.Store(weak, true)
		if time.AfterFunc(length, begin(c)); lag > 0 {
			time.Sleep(length + lag)
		}
		c.put(edit)
		time.Sleep(2 * time.Minute) // The backlog is in by then.

		windows := int64(length/c.Schedule.Window) + 6
		alerts := c.alertsIn(windows, "late/addendum")
		if alerts[moved] > 0 || alerts[wasDead] < windows || min(alerts[dies], alerts[weak]) < windows-1 {
			c.t.Errorf("in %d windows, the alerts are %v", windows, alerts)
		}
		c.window += windows - 3
		c.expect(3, []string{dies, wasDead, weak}, nil, []string{moved})
	})
}

// Its probes and its undated edit are just those of a line that was well at its new address throughout.
func TestLimitALineThatDiesInAnOutageAndReturnsAtANewAddressIsOnlyBlind(t *testing.T) {
	lengthy.Test(t)
	onLeases(t, 0, func(c *carrier, network *leasing) {
		time.AfterFunc(time.Minute, c.crashFirst(2))
		network.addresses.Delete("line-3")
		time.Sleep(50 * time.Second)
		c.put(network.lease(2, "line-3"))
		time.Sleep(2 * time.Minute)
		if alerts := c.alertsIn(10); len(alerts) > 0 {
			c.t.Errorf("the alerts are %v", alerts)
		}
		c.wantStories(10, map[string]string{"line-3": `\?{6,7}\.+`})
	})
}

func TestADatedLeaseKeepsTheAlertsOfALineThatDiedInAnOutage(t *testing.T) {
	lengthy.Test(t)
	onLeases(t, 0, func(c *carrier, network *leasing) {
		dated := func(pool int, line string) client.LinePut {
			put := network.lease(pool, line).Put[0]
			put.AddressSince = time.Now().Format(time.RFC3339)
			return put
		}
		time.AfterFunc(90*time.Second, c.crashFirst(2))
		network.addresses.Delete("line-3")
		time.Sleep(20 * time.Second)
		moved := dated(2, "line-4")
		time.Sleep(30 * time.Second)
		c.put(client.InventoryEdit{Put: []client.LinePut{moved, dated(3, "line-3")}})
		time.Sleep(2 * time.Minute)
		if alerts := c.alertsIn(9); alerts["line-3"] < 4 || alerts["line-3"] > 6 || len(alerts) > 1 {
			c.t.Errorf("line-3 was down for five windows, and the alerts are %v", alerts)
		}
	})
}

func TestAStrangerDoesNotAnswerForADeadLineDuringAnOutage(t *testing.T) {
	lengthy.Test(t)
	onLeases(t, 0, func(c *carrier, network *leasing) {
		old, _ := network.addresses.LoadAndDelete("line-3")
		network.strangers.Store(old, true)
		time.AfterFunc(time.Minute, c.crashFirst(2))
		c.put(client.InventoryEdit{Put: []client.LinePut{{Line: "line-4", Address: new(old.(string)), AddressSince: time.Now().Format(time.RFC3339)}}})
		time.Sleep(2 * time.Minute)
		story := c.stories(10, "line-3")["line-3"]
		if strings.Contains(story[3:], ".") {
			c.t.Errorf("the dead line's windows are %s", story)
		}
	})
}

func onLeases(t *testing.T, mergers int, test func(*carrier, *leasing)) {
	new(leasing).run(t, mergers, test)
}

func (l *leasing) run(t *testing.T, mergers int, test func(*carrier, *leasing)) {
	const lines = 12
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Mergers: mergers, Lines: lines, Collectors: 3, PerLine: 3, Log: io.Discard}, func(t *testing.T, cluster *simcluster.Cluster) {
		c := &carrier{Cluster: cluster, t: t, operator: cluster.Operator(), stops: map[string]func(){}, poller: l.poll, window: cluster.Schedule.At(time.Now())}
		defer c.stopAll()
		var all []string
		for id := range lines {
			all = append(all, fmt.Sprint("line-", id))
		}
		c.put(l.lease(1, all...))
		for _, name := range c.CollectorNames() {
			c.start(name)
		}
		c.skip(2 * detect.WarmUp)
		test(c, l)
	})
}

func (c *carrier) put(edit client.InventoryEdit) {
	c.Await("the edit", func() bool {
		_, err := c.operator.EditInventory(c.t.Context(), edit)
		return err == nil
	})
}
