package relay

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/relayed"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAMemberThatReturnsGetsWhatItMissed(t *testing.T) {
	b := newBench(t, t.TempDir())
	address := b.start()
	b.write(samples("link", 1, "a", "stranger"))
	got, place := transcript(b.subscribe(address, "m0", relayed.Subscription{}))
	if got != "held:1 1 |" {
		t.Errorf("at first it got %q", got)
	}
	for _, value := range []int{2, 1, 3, 4} {
		b.write(samples("link", value, "a"))
	}
	b.stop()
	b = newBench(t, b.config.Data)
	address = b.start()
	if got, _ := transcript(b.subscribe(address, "m0", relayed.Subscription{After: place})); got != "held:1 held:3 held:4 2 1 3 4 |" {
		t.Errorf("after the relay's restart it got %q", got)
	}
	b.mu.Lock()
	b.dropFrames()
	b.mu.Unlock()
	if got, _ := transcript(b.subscribe(address, "m1", relayed.Subscription{After: place})); got != "held:1 held:3 held:4 |" {
		t.Errorf("beyond the queue it got %q", got)
	}
}

func TestOnlyItsMembersReadAStream(t *testing.T) {
	b := newBench(t, t.TempDir())
	address := b.start()
	b.write(samples("link", 1, "a"))
	for member, wanted := range map[string]wire.StreamID{"stranger": {}, "m0": {Committee: 1}, "m1": {Share: 1}} {
		if got, _ := transcript(b.subscribe(address, member, relayed.Subscription{StreamID: wanted})); got != "ended" {
			t.Errorf("%s got %q of %v", member, got, wanted)
		}
	}
	conn := b.subscribe(address, "m2", relayed.Subscription{})
	transcript(conn)
	b.adopt(wire.RelayDuty{Streams: []wire.RelayStream{{Version: 3, Lines: []string{"a"}, Members: []wire.RelayMember{{Name: "m0"}}}}})
	b.write(samples("link", 2, "a"))
	if got, _ := transcript(conn); got != "ended" {
		t.Errorf("one that had lost its seat got %q", got)
	}
}

func TestAMemberThatNeverReadsHoldsUpNoOther(t *testing.T) {
	lengthy.Test(t)
	b := newBench(t, t.TempDir())
	address := b.start()
	b.subscribe(address, "m0", relayed.Subscription{})
	healthy := b.subscribe(address, "m1", relayed.Subscription{})
	transcript(healthy)
	var body strings.Builder
	for i := range 20_000 {
		fmt.Fprintf(&body, "level,line=a value=0.1 %d\n", int64(i%2)<<60)
	}
	const frameful = 20_000 * 15
	for range mostQueued/frameful + 10 { // That fills the socket, and then the queue.
		b.write(body.String())
		must.Get(healthy.Write(wire.Frame(relayed.KindPing, make([]byte, 8))))
		for got := 0; ; {
			kind, frame, err := wire.ReadFrame(healthy, relayed.LargestFrame)
			must.Do(err)
			if kind == relayed.KindPing {
				if got < frameful {
					t.Fatalf("the ping overtook all but %d bytes", got)
				}
				break
			}
			got += len(frame)
		}
		must.Do(healthy.SetReadDeadline(time.Now().Add(stalledFor / 2)))
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.queued > mostQueued || b.streams[wire.StreamID{}].dropped == 0 {
		t.Errorf("the queue has %d bytes", b.queued)
	}
}

func TestLabelsThatKeepChangingAreBounded(t *testing.T) {
	b := newBench(t, t.TempDir())
	b.start()
	b.write(samples("link", 1, "a"))
	var body strings.Builder
	for i := range 2 * mostOfLine {
		fmt.Fprintf(&body, "level,line=a,run=%d value=1 %d\n", i, i+1)
	}
	b.write(body.String())
	b.stop()
	for _, r := range []*Relay{b.Relay, newBench(t, b.config.Data).Relay} {
		held := r.lines["a"].series
		if r.count > mostOfLine || r.count <= mostOfLine-evictedAtOnce || held[0].Metric != "link" {
			t.Fatalf("it holds %d series, from %s on", r.count, held[0].Metric)
		}
		for i, s := range held[1:] { // Those that a collector tests stay, and the newest.
			run := i
			if i >= mostTested {
				run = 2*mostOfLine - len(held[1:]) + i
			}
			if string(s.Labels) != fmt.Sprint("run=", run) {
				t.Fatalf("series %d has %s", i, s.Labels)
			}
		}
	}
}
