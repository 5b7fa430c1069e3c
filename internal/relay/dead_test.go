package relay

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/relayed"
	identities "github.com/quorvet/quorvet/internal/collector/stream"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A calendar gives a relay's shelf samples at any time, with no journal and no members.
type calendar struct {
	*Relay
	now   time.Duration
	names []string
}

func newCalendar(t *testing.T, lines int) *calendar {
	c := &calendar{Relay: must.Get(New(Config{Credentials: new(identity.Credentials), Data: t.TempDir(), Logger: slog.New(slog.DiscardHandler)})), now: unixNow()}
	for i := range lines {
		c.names = append(c.names, fmt.Sprintf("L%06d", i))
	}
	c.adopt(wire.RelayDuty{Streams: []wire.RelayStream{{Version: 2, Lines: c.names}}})
	return c
}

// send gives every line some samples, a minute apart from now on. It returns the first line's series, or nil if there was no room.
func (c *calendar) send(metric, labels string, values ...float64) (first *series) {
	name := &feed.Name{Metric: metric}
	for _, line := range c.names {
		s := c.find(&feed.Sample{Series: &feed.Series{Subject: &feed.Subject{Line: line, Labels: identities.Labels(labels)}, Name: name}}, secondOf(c.now))
		if s == nil {
			return nil
		}
		for i, v := range values {
			at := c.now + time.Duration(i)*time.Minute
			s.take(&relayed.Entry{At: int64(at), Value: v}, at)
		}
		first = cmp.Or(first, s)
	}
	return first
}

func (c *calendar) pass(d time.Duration) {
	c.now += d
	for c.tidySome(secondOf(c.now)); len(c.untidied) > 0; {
		c.tidySome(secondOf(c.now))
	}
}

var steadyPolls = make([]float64, pollBeats+2)

// Each day brings a new pod, a new number for an interface, and a session. QUORVET_RELAY_LINES gives it more lines.
func TestAYearOfChurnCostsNoStateAndLittleRoom(t *testing.T) {
	lengthy.Test(t)
	lines, _ := strconv.Atoi(os.Getenv("QUORVET_RELAY_LINES"))
	c := newCalendar(t, cmp.Or(lines, 5))
	steady := []*series{c.send("link", "", 1), c.send("link", "ifName=dsl1", 1, 2), c.send("lock", "channel=3", 1)}
	for day := range 365 {
		for metric := range 5 {
			c.send(fmt.Sprint("errors", metric), fmt.Sprint("pod=p", day), steadyPolls...)
		}
		c.send("ifInErrors", fmt.Sprint("ifIndex=", day), steadyPolls...)
		c.send("session", fmt.Sprint("id=", day), 1)
		pass := c.pass
		if large := lines > 1000; large && day%30 != 0 { // It is then tidied once a day, or the year would take hours.
			pass = func(d time.Duration) { c.now += d }
		}
		pass(time.Duration(len(steadyPolls)) * time.Minute)
		resent := c.send("status", fmt.Sprint("pod=p", day), float64(day%2))
		c.pass(0)
		pass(24*time.Hour - time.Duration(len(steadyPolls))*time.Minute)
		for _, s := range append(steady, resent) {
			if s.line == nil {
				t.Fatalf("on day %d it dropped %s{%s}", day, s.Metric, s.Labels)
			}
		}
		if c.count > (mostTested+10)*len(c.names) {
			t.Fatalf("on day %d it holds %d series", day, c.count)
		}
		if day%26 == 0 {
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			t.Logf("on day %d it holds %d series in %d MiB", day, c.count, memory.HeapAlloc>>20)
		}
	}
	t.Logf("it holds %d series, and has evicted %d", c.count, c.evicted.Load())
}

func TestAStateIsReplacedOnlyIfItsPollsWere(t *testing.T) {
	for _, wasPolled := range []bool{true, false} {
		for _, sentAfter := range []time.Duration{0, 3 * stoppedFor} {
			c := newCalendar(t, 1)
			poll := func(labels string, lasts time.Duration) {
				for range lasts / time.Minute {
					c.send("errors", labels, 0)
					c.pass(time.Minute)
				}
			}
			old := c.send("link", "serial=A", 1, 2)
			if wasPolled {
				poll("serial=A", time.Hour)
			}
			c.pass(time.Hour)
			poll("serial=B", sentAfter)
			c.send("link", "serial=B", 1)
			poll("serial=B", time.Hour)
			kept := 3
			if wasPolled { // The old polls stay with the old state, as a member's proof.
				kept++
			}
			if old.replaced != wasPolled || c.count != kept {
				t.Errorf("polled %t, sent after %v: replaced %t, among %d series", wasPolled, sentAfter, old.replaced, c.count)
			}
		}
	}
}

func TestADeadLinkIsNotReplacedByOneThatRanBesideIt(t *testing.T) {
	for _, jobs := range [][]string{{"a"}, {"a", "b", "c", "d"}} {
		c := newCalendar(t, 1)
		poll := func(labels ...string) {
			for range 30 {
				for _, one := range labels {
					c.send("errors", one, 0)
				}
				c.pass(time.Minute)
			}
		}
		c.send("link", "job=a,uplink=fibre", 1)
		if len(jobs) > 1 { // Otherwise the backup's first state comes after the cut.
			c.send("link", "job=a,uplink=lte", 1)
		}
		poll("job=a,uplink=fibre", "job=a,uplink=lte")
		fibre := c.send("link", "job=a,uplink=fibre", 2)
		for _, job := range jobs {
			c.pass(time.Second)
			c.send("link", "job="+job+",uplink=lte", 1)
			poll("job=" + job + ",uplink=lte")
			if fibre.replaced {
				t.Fatalf("under the job %s of %v, the dead link is taken for replaced", job, jobs)
			}
		}
	}
}

func TestAStateStaysHoweverFullTheRelayIs(t *testing.T) {
	c := newCalendar(t, 1)
	state := c.send("link", "", 1)
	c.count = mostSeries - 1 // as if other lines had them
	polled := c.send("errors", "", steadyPolls...)
	if c.send("other", "", 1) != nil {
		t.Error("a full relay took another series")
	}
	c.pass(100 * 24 * time.Hour)
	if state.line == nil || polled.line != nil || c.send("other", "", 1) == nil {
		t.Errorf("it kept the state: %t, and the series that had stopped: %t", state.line != nil, polled.line != nil)
	}
}

func TestALineThatIsFullOfSessionsStillTakesAState(t *testing.T) {
	c := newCalendar(t, 1)
	var states []*series
	for session := range 3 * mostOfLine {
		c.now += time.Second
		c.send("session", fmt.Sprint("id=", session), 1)
		if session%100 == 0 {
			states = append(states, c.send("link", fmt.Sprint("ifName=eth", session), 1))
		}
	}
	c.pass(2 * crowdedFor)
	for i, s := range states {
		if s == nil || s.line == nil {
			t.Errorf("it lacks state %d", i)
		}
	}
}

func TestAWordOfALinkThatFlappedOnABeatIsNotTakenForAPoll(t *testing.T) {
	c := newCalendar(t, 1)
	var down *series
	for range 3 * pollBeats {
		c.send("link", "state=up", 1)
		c.pass(time.Minute)
		down = c.send("link", "state=down", 1)
		c.pass(time.Minute)
	}
	c.pass(10 * stoppedFor)
	if down.line == nil {
		t.Error("it dropped the link's state")
	}
}

// K8: a line that is rewired to another relay's node changes without this one.
func TestALineThatLeavesWithItsPollsLeavesNoState(t *testing.T) {
	for _, stillPolled := range []bool{true, false} {
		c := newCalendar(t, 1)
		state := c.send("link", "", 1)
		c.adopt(wire.RelayDuty{})
		for range 3 * pollBeats {
			c.send("errors", "", 0)
			c.pass(time.Minute)
		}
		if !stillPolled {
			c.pass(5 * time.Minute)
		}
		if kept := state.line != nil; kept != stillPolled {
			t.Errorf("still polled: %t, but kept: %t", stillPolled, kept)
		}
	}
}

func BenchmarkTake(b *testing.B) {
	r := must.Get(New(Config{Credentials: new(identity.Credentials), Data: b.TempDir(), Logger: slog.New(slog.DiscardHandler)}))
	var names []string
	var poll []feed.Sample
	for i := range 3500 {
		names = append(names, fmt.Sprintf("L%06d", i))
		for metric := range 3 {
			poll = append(poll, feed.Sample{Series: &feed.Series{Subject: &feed.Subject{Line: names[i]}, Name: &feed.Name{Metric: fmt.Sprint("m", metric)}}})
		}
	}
	r.adopt(wire.RelayDuty{Streams: []wire.RelayStream{{Version: 2, Lines: names}}})
	at := time.Now().Add(-1000 * time.Hour)
	for turn := 0; b.Loop(); turn++ {
		at = at.Add(10 * time.Second)
		for i := range poll {
			poll[i].Time, poll[i].Value = at, float64((turn+i)%7*(i%3))
		}
		r.Take(poll, false, new(feed.Receipt))
		r.journal.unwritten = r.journal.unwritten[:0]
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(poll)), "ns/sample")
}

// The journal does not say which strays were once the relay's.
func TestALineThatLeavesAsItsRelayRestartsLeavesNoState(t *testing.T) {
	for _, stillPolled := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			tw := newTwins(t, onChangeConfig, "L0", "L1")
			poll := func(times int, lines ...string) {
				for range times {
					tw.write(samples("errors", 0, lines...))
					time.Sleep(twinWindow)
				}
			}
			tw.write(samples("link_up", 1, "L0"))
			poll(2*pollBeats, "L0", "L1")
			tw.tellRelay([]string{"L1"})
			tw.stopRelay()
			time.Sleep(time.Minute)
			tw.startRelay()
			time.Sleep(twinWindow / 2)
			poll(pollBeats, map[bool]string{true: "L0", false: "L1"}[stillPolled])
			if _, kept := heldBy(tw.relay)["L0 link_up"]; kept != stillPolled {
				t.Errorf("still polled: %t, but kept: %t", stillPolled, kept)
			}
		})
	}
}
