package placement

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

func wantError(t *testing.T, err error, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if err == nil || !strings.Contains(err.Error(), part) {
			t.Errorf("got error %v, want one that says %q", err, part)
		}
	}
}

func hosted(sizes ...int) (collectors []Collector) {
	for host, size := range sizes {
		for i := range size {
			collectors = append(collectors, Collector{Name: fmt.Sprintf("c%d-%d", host, i), Host: fmt.Sprint("h", host)})
		}
	}
	return collectors
}

func TestCaptureMatchesExactValues(t *testing.T) {
	// From exact integer arithmetic: tail/q * (1 - (1 - q)^committees), where q is the tail with k liars taken out.
	for k, want := range map[int]float64{9: 0.7033209608, 15: 0.02612428707, 21: 0.0007469440874} {
		got := must.Get(EvenFleet(12000, 12000, 2_000_000).Size(k, 0.1)).Capture
		if math.Abs(got/want-1) > 1e-8 {
			t.Errorf("k=%d: capture %v, want %v", k, got, want)
		}
	}
	if got := Tail(10, 4, 3, 2); math.Abs(got-40.0/120) > 1e-12 {
		t.Errorf("tail %v, want 40/120", got)
	}
}

func TestSafeSize(t *testing.T) {
	even := must.Get(EvenFleet(12000, 12000, 2_000_000).SafeSize(0.1))
	if even.PerLine != 21 || even.Committees != 571 || even.Spares != 9 {
		t.Errorf("full size: %+v", even)
	}
	// A tenth of these hosts hold nearly a fifth of the collectors.
	uneven := FleetFor(hosted(append(slices.Repeat([]int{22}, 100), slices.Repeat([]int{11}, 900)...)...), 2_000_000)
	if got := must.Get(uneven.SafeSize(0.1)); got.PerLine <= even.PerLine || got.Capture > SafeCapture {
		t.Errorf("large hosts: %+v", got)
	}
	_, err := EvenFleet(2, 2, 100).SafeSize(0.1)
	wantError(t, err, "too small")
	_, err = EvenFleet(600, 4, 100_000).SafeSize(0.1)
	wantError(t, err, "too concentrated", "4 hosts")
	// Only the 50 small hosts can fill committees, and a tenth of the fleet covers them all.
	_, err = FleetFor(hosted(append([]int{950}, slices.Repeat([]int{1}, 50)...)...), 100_000).SafeSize(0.1)
	wantError(t, err, "too concentrated")
	_, err = EvenFleet(12000, 12000, 100_000).SafeSize(0.4)
	wantError(t, err, "no committee")
}

func TestDealKeepsHostsApartAndLinesEven(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		collectors := hosted(rapid.SliceOfN(rapid.IntRange(1, 30), 7, 40).Draw(t, "hosts")...)
		lines, k := rapid.IntRange(1, 500).Draw(t, "lines"), rapid.IntRange(1, 7).Draw(t, "k")
		rule := must.Get(fdr.DefaultParams(lines, k, DefaultAlpha))
		e := must.Get(NewEpoch(must.Get(topology.ReadInventory(lineList(0, lines), nil)), collectors, rule, Key{rapid.Byte().Draw(t, "key")}))
		if err := e.check(); err != nil {
			t.Fatal(err)
		}
		count := len(e.Committees)
		if count < lines && seatable(FleetFor(collectors, lines).hostsBy()[""], count+1) >= (count+1)*k {
			t.Fatalf("%d committees, and the hosts allow more", count)
		}
		for c, committee := range e.Committees {
			if n := len(committee.Lines); n < lines/count || n > lines/count+1 {
				t.Fatalf("committee %d has %d of %d lines", c, n, lines)
			}
			for position, line := range committee.Lines {
				if gotC, gotP, ok := e.Position(line); !ok || gotC != c || int(gotP) != position {
					t.Fatalf("line %d is at %d/%d, want %d/%d", line, gotC, gotP, c, position)
				}
			}
			for seat, id := range committee.Members {
				if gotC, gotS, ok := e.Seat(id); !ok || gotC != c || gotS != seat {
					t.Fatalf("collector %d is at %d/%d, want %d/%d", id, gotC, gotS, c, seat)
				}
			}
		}
	})
}

// Liars whose names are adjacent must fare no better than the formula says.
func TestDealIsAsSafeAsItsSizing(t *testing.T) {
	const collectors, liars, k, draws = 200, 40, 5, 500
	captured, committees := 0, 0
	for draw := range draws {
		for _, committee := range must.Get(Synthetic(100, collectors, k, Key{byte(draw), byte(draw >> 8)})).Committees {
			if slices.Sorted(slices.Values(committee.Members))[Majority(k)-1] < liars {
				captured++
			}
			committees++
		}
	}
	got, want := float64(captured)/float64(committees), Tail(collectors, liars, k, Majority(k))
	if math.Abs(got-want) > 4*math.Sqrt(want/float64(committees)) {
		t.Errorf("%.4f of committees were captured, want %.4f", got, want)
	}
}

func TestOwnersSurviveARemoval(t *testing.T) {
	first := map[uint64]int{}
	for c := range 1000 {
		all := Owners(c, []uint64{1, 2, 3, 4, 5})
		first[all[0]]++
		if got, want := Owners(c, []uint64{5, 4, 2, 1}), slices.DeleteFunc(all, func(id uint64) bool { return id == 3 }); !slices.Equal(got, want) {
			t.Fatalf("committee %d: %v, want %v", c, got, want)
		}
	}
	for id := uint64(1); id <= 5; id++ {
		if first[id] < 150 || first[id] > 250 {
			t.Errorf("aggregator %d is first for %d of 1000 committees", id, first[id])
		}
	}
}

func TestInventoryNeverReusesAnID(t *testing.T) {
	read := func(text string, previous *topology.Inventory) *topology.Inventory {
		return must.Get(topology.ReadInventory(strings.NewReader(text), previous))
	}
	first := read("line,region,node,port\na,north,n1,1\nb,north,n1,1\nc,south,n1,\n", nil)
	second := read("line,region,node,port\nd,,,\nb,south,n1,1\nc,south,n1,\n", first)
	third := read("line\na\nb\n", second)

	if id, _ := third.Lookup("a"); id != 4 || third.Name(0) != "a" || third.Active(0) || third.Count() != 2 {
		t.Errorf("a came back as id %d; id 0 is %q, active %v", id, third.Name(0), third.Active(0))
	}
	if id, ok := third.Lookup("c"); !ok || id != 2 {
		t.Errorf("the retired line c is %d, %v", id, ok)
	}
	if first.Len() != 3 || first.Place(1).Region != "north" {
		t.Error("a later inventory changed the first")
	}
	node, _ := second.Group(1, topology.Node)
	if was, _ := first.Group(2, topology.Node); node != was || second.GroupSize(topology.Node, node) != 2 || second.Place(1).Region != "south" || second.Place(1).Node != "n1" {
		t.Errorf("b's node is %v, of %d lines", second.Place(1), second.GroupSize(topology.Node, node))
	}
	if _, ok := second.Group(2, topology.Port); ok {
		t.Error("c has a port")
	}
}

func TestListsNameTheRowOfAMistake(t *testing.T) {
	for text, want := range map[string]string{
		"line\na\n\nb\na\n":                        `row 5: line "a" is listed twice, first in row 2`,
		"line,node\na,n\n,n\n":                     "row 3: the line column is empty",
		"line\n" + strings.Repeat("x", 256) + "\n": "row 2: the name",
		"line\n": "no lines",
	} {
		_, err := topology.ReadInventory(strings.NewReader(text), nil)
		wantError(t, err, want)
	}
	for text, want := range map[string]string{
		"collector\na\n../b\n": "row 3: collector \"../b\" cannot name a folder",
		"collector\na\na\n":    "row 3: collector \"a\" is listed twice, first in row 2",
	} {
		_, err := ReadCollectors(strings.NewReader(text))
		wantError(t, err, want)
	}
}

func TestEncodingRoundTripsAndRefusesDamage(t *testing.T) {
	first := must.Get(Synthetic(300, 23, 5, Key{7}))
	draft := NewDraft(first, nil)
	if err := draft.SetInventory(must.Get(topology.ReadInventory(strings.NewReader("line,node\nline-7,x\nnew,\n"), first.Inventory))); err != nil {
		t.Fatal(err)
	}
	e := must.Get(draft.Step(Constraints{}))
	data := must.Get(e.MarshalBinary())
	got := must.Get(UnmarshalEpoch(data))
	if !slices.Equal(must.Get(got.MarshalBinary()), data) || !reflect.DeepEqual(got.Committees, e.Committees) || got.key != e.key {
		t.Error("the epoch changed in a round trip")
	}
	if got.Inventory.Name(299) != "line-299" || got.Inventory.Place(7).Node != "x" || got.Inventory.Count() != 2 {
		t.Error("the inventory changed in a round trip")
	}
	for cut := range data {
		if _, err := UnmarshalEpoch(data[:cut]); err == nil {
			t.Fatalf("accepted the first %d bytes", cut)
		}
	}
	data[len(epochMagic)] = 9
	_, err := UnmarshalEpoch(data)
	wantError(t, err, "version 9")
}

func BenchmarkFullSize(b *testing.B) {
	e := must.Get(Synthetic(2_000_000, 12_000, 21, Key{}))
	data := must.Get(e.MarshalBinary())
	var csv strings.Builder
	csv.WriteString("line,region,node,port\n")
	for id := range uint32(2_020_000) {
		p := e.Inventory.Place(id % 2_000_000)
		fmt.Fprintf(&csv, "line-%d,%s,%s,%s\n", id, p.Region, p.Node, p.Port)
	}
	for name, run := range map[string]func(){
		"encode": func() { must.Get(e.MarshalBinary()) },
		"decode": func() { must.Get(UnmarshalEpoch(data)) },
		"apply": func() {
			d := NewDraft(e, nil)
			must.Do(d.SetInventory(must.Get(topology.ReadInventory(strings.NewReader(csv.String()), e.Inventory))))
			must.Get(d.Step(Constraints{}))
		},
		"rehearse a rotation": func() {
			d := NewDraft(e, nil)
			must.Do(d.Rotate(Key{1}, 0))
			_, _, err := must.Get(d.Step(Constraints{})).Finish(nil)
			must.Do(err)
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
		})
	}
}
