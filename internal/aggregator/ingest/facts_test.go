package ingest

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func (r *rig) myAssignment() (got wire.Assignment) {
	_, answer := r.request(r.me, http.MethodGet, "/v1/assignment", "")
	must.Do(json.Unmarshal([]byte(answer), &got))
	return got
}

func TestAnAddressIsAssignedAtOnce(t *testing.T) {
	r := newRig(t)
	before := r.myAssignment()
	own, _ := r.replica.Head().Current.Inventory.Lookup(r.own)
	r.replica.Must(t, statetest.Readdress(own, "192.0.2.7:80"))

	got := r.myAssignment()
	want := make([]string, len(got.Lines))
	want[slices.Index(got.Lines, r.own)] = "192.0.2.7:80"
	if !slices.Equal(got.Addresses, want) || got.Revision <= before.Revision {
		t.Errorf("revision %d, after %d, has %d addresses", got.Revision, before.Revision, len(got.Addresses))
	}
}

func TestALineWhoseAddressAnotherCommitteesLineTookIsNotProbed(t *testing.T) {
	r := newRig(t)
	for _, name := range []string{r.own, r.foreign} {
		line, _ := r.replica.Head().Current.Inventory.Lookup(name)
		r.replica.Must(t, statetest.Readdress(line, "192.0.2.7"), statetest.Amend(line, facts.Patch{PingLimit: new(facts.PingLimit(5000))}))
	}
	got := r.myAssignment()
	if got.Addresses != nil || !slices.Equal(got.Displaced, []string{r.own}) || got.PingLimits[slices.Index(got.Lines, r.own)] != 5 {
		t.Errorf("got %d addresses, and the displaced %q", len(got.Addresses), got.Displaced)
	}
}

// A hearer is a collector's end of a link. It notes the facts and the revisions that it is told.
type hearer struct {
	conn  net.Conn
	heard chan any
}

func newHearer(t *testing.T, in *Server, collector uint32) hearer {
	near, far := net.Pipe()
	h := hearer{near, make(chan any, 100)}
	t.Cleanup(func() { near.Close() })
	go in.ServeLink(far, principal.Identity{Role: principal.Collector, Name: in.Head().Current.Collectors[collector].Name})
	go func() {
		for {
			switch kind, body, err := wire.ReadFrame(near, 1<<20); {
			case err != nil:
				return
			case kind == wire.KindStatus:
				h.heard <- must.Get(wire.DecodeStatus(body)).Revision
			case kind == wire.KindFacts || kind == wire.KindLargeFacts:
				h.heard <- must.Get(wire.DecodeFacts(kind, body, true))
			}
		}
	}()
	return h
}

func (h hearer) expect(t *testing.T, want ...any) {
	t.Helper()
	synctest.Wait()
	var got []any
	for len(h.heard) > 0 {
		got = append(got, <-h.heard)
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("heard %+v, want %+v", got, want)
	}
}

func TestOnlyALinesCommitteeHearsOfItsAddressAndOnlyThatRow(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		epoch := must.Get(placement.Synthetic(300, 9, 3, placement.Key{}))
		replica := statetest.New(t, wire.Schedule{Window: 10 * time.Second}, epoch, window)
		in := New(Config{Reports: reports.New(replica.Head, time.Now), Head: replica.Head, Now: time.Now, Ready: func() bool { return true }})
		go in.PushFacts(t.Context(), replica.Store)
		first, second, start := epoch.Committees[0], epoch.Committees[1], replica.Head().Revision
		member, spare := newHearer(t, in, first.Members[0]), newHearer(t, in, first.Members[1])
		neighbour, stranger := newHearer(t, in, second.Members[0]), newHearer(t, in, epoch.Committees[2].Members[0])
		ping := func(h hearer) {
			must.Get(h.conn.Write(wire.Frame(wire.KindSparePing, nil)))
			time.Sleep(2 * wire.StatusDelay)
		}
		ping(spare)
		name := epoch.Inventory.Name

		replica.Must(t, statetest.Readdress(first.Lines[5], "192.0.2.7"))
		time.Sleep(factsEvery)
		member.expect(t, start, wire.Facts{From: start, To: start + 1, Lines: []wire.LineFacts{{Line: name(first.Lines[5]), Address: "192.0.2.7"}}})
		neighbour.expect(t, start)

		replica.Must(t, statetest.Readdress(second.Lines[0], "192.0.2.7"))
		replica.Must(t, statetest.Amend(epoch.Committees[2].Lines[0], facts.Patch{Labels: []facts.Label{{Name: "cable", Value: "7"}}}))
		time.Sleep(factsEvery)
		displaced := []wire.LineFacts{{Line: name(first.Lines[5]), Displaced: true}}
		member.expect(t, wire.Facts{From: start + 1, To: start + 2, Lines: displaced})
		neighbour.expect(t, wire.Facts{From: start, To: start + 2, Lines: []wire.LineFacts{{Line: name(second.Lines[0]), Address: "192.0.2.7"}}})

		// A collector of 0.4.0 ignores facts, and fetches when a Status has a greater revision.
		ping(spare)
		spare.expect(t, start, start, wire.Facts{From: start, To: start + 2, Lines: displaced}, start+2)
		ping(stranger)
		stranger.expect(t, start, start)
		newHearer(t, in, first.Members[2]).expect(t, start+2)
	})
}

// A collector gives up a link whose Status is late, and fetches if one names a revision that it lacks.
func TestAStatusNeitherWaitsForLargeFactsNorOvertakesThem(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		synctest.Test(t, func(t *testing.T) {
			epoch := must.Get(placement.Synthetic(1000, 3, 3, placement.Key{}))
			replica := statetest.New(t, wire.Schedule{Window: 10 * time.Second}, epoch, window)
			in := New(Config{Reports: reports.New(replica.Head, time.Now), Head: replica.Head, Now: time.Now, Ready: func() bool { return true }})
			if seed%2 == 0 { // Otherwise the Status itself must start the push, as on a link that was spare until then.
				go in.PushFacts(t.Context(), replica.Store)
			}
			member, spare, start := newHearer(t, in, 0), newHearer(t, in, 1), replica.Head().Revision
			ping := func() {
				must.Get(member.conn.Write(wire.Frame(wire.KindPing, nil)))
				must.Get(spare.conn.Write(wire.Frame(wire.KindSparePing, nil)))
				time.Sleep(2 * wire.StatusDelay)
			}
			ping()
			random, want := rand.New(rand.NewPCG(seed, 1)), wire.Facts{From: start, To: start + 1}
			var edits []byte
			for _, line := range slices.Sorted(slices.Values(random.Perm(1000)[:wire.MostPlainFacts+1+random.IntN(800)])) {
				address := must.Get(facts.ParseAddress(fmt.Sprint("2001:db8::", 1+line)))
				edits = facts.AppendEdit(edits, facts.Edit{Line: uint32(line), Patch: facts.Patch{Address: &address}})
				want.Lines = append(want.Lines, wire.LineFacts{Line: epoch.Inventory.Name(uint32(line)), Address: address.String()})
			}
			in.factFrames.making <- struct{}{} // Other committees' frames are being made.
			replica.Must(t, &state.Amend{Edits: edits})
			ping()
			member.expect(t, start, start, start)
			spare.expect(t, start, start, start)
			<-in.factFrames.making
			member.expect(t, want, wire.Facts{From: want.To, To: want.To})
			ping()
			member.expect(t, start+1)
			spare.expect(t, start+1)
		})
	}
}

func TestACommitteesLinksShareTheFactsOfALargeEdit(t *testing.T) {
	readdress(t, wire.KindPing) // A process makes its compressor once.
	if sent, allocated := readdress(t, wire.KindPing); allocated > 3*sent {
		t.Errorf("sending %d bytes a link took %d", sent, allocated)
	}
}

// After a failure, all its links may be in use.
func TestAVotersNetworkCarriesALargeEditBeforeItsLinksTimeOut(t *testing.T) {
	const links, gigabit = 7000, 125e6
	inUse, _ := readdress(t, wire.KindPing)
	spare, _ := readdress(t, wire.KindSparePing)
	if float64(links*inUse) > gigabit*(wire.LinkTimeout-wire.StatusDelay).Seconds() || spare > 1000 {
		t.Errorf("a link in use carries %d bytes, and a spare one %d", inUse, spare)
	}
}

// readdress gives all of a committee's lines a random address, and returns the bytes that this takes for each link that then pings.
func readdress(t *testing.T, ping wire.Kind) (sent, allocated int64) {
	synctest.Test(t, func(t *testing.T) {
		const lines, members = 4000, 21
		replica := statetest.New(t, wire.Schedule{Window: 10 * time.Second}, must.Get(placement.Synthetic(lines, members, members, placement.Key{})), window)
		in := New(Config{Reports: reports.New(replica.Head, time.Now), Head: replica.Head, Now: time.Now, Ready: func() bool { return true }})
		var links []net.Conn
		received := make(chan int64, members)
		for _, collector := range in.Head().Current.Collectors {
			near, far := net.Pipe()
			links = append(links, near)
			go in.ServeLink(far, principal.Identity{Role: principal.Collector, Name: collector.Name})
			go func() {
				size, _ := io.Copy(io.Discard, near) // It ends when the link is closed.
				received <- size
			}()
		}
		synctest.Wait()
		var edits []byte
		random := rand.New(rand.NewPCG(1, 2))
		group := func() int { return random.IntN(1 << 16) }
		for line := range uint32(lines) {
			address := must.Get(facts.ParseAddress(fmt.Sprintf("2001:db8:0:%x:%x:%x:%x:%x", group(), group(), group(), group(), group())))
			edits = facts.AppendEdit(edits, facts.Edit{Line: line, Patch: facts.Patch{Address: &address}})
		}
		replica.Must(t, &state.Amend{Edits: edits})
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for _, link := range links {
			must.Get(link.Write(wire.Frame(ping, nil)))
		}
		time.Sleep(2 * wire.StatusDelay)
		runtime.ReadMemStats(&after)
		for _, link := range links {
			link.Close()
			sent += <-received
		}
		sent, allocated = sent/members, int64(after.TotalAlloc-before.TotalAlloc)/members
	})
	return sent, allocated
}
