package relayed

import (
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/stream"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/relays"
	"github.com/quorvet/quorvet/internal/model/wire"
)

func entries(chunk []byte) (all []Entry, err error) {
	err = ReadChunk(chunk, func(e *Entry) { all = append(all, *e) })
	return all, err
}

func encoded(all []Entry) []byte {
	var chunk Chunk
	for _, e := range all {
		chunk.Add(&e)
	}
	return chunk.Bytes
}

var examples = []Entry{
	{Series: 1 << 51, Definition: &Definition{&feed.Subject{Line: "a", Labels: "port=7"}, &feed.Name{Metric: "snr_up", OfLabels: 3, Targeted: true}, true}, At: 1e18, Value: -19.25},
	{Series: 5, Definition: &Definition{&feed.Subject{Line: "ab"}, &feed.Name{Metric: "link"}, false}},
	{Series: 6, Definition: &Definition{&feed.Subject{Line: "a", Labels: "port=7"}, &feed.Name{Metric: "snr_up", OfLabels: 3, Targeted: true}, true}},
	{Series: 7, Definition: &Definition{&feed.Subject{Line: strings.Repeat("a", 300)}, &feed.Name{Metric: "link"}, false}, At: 1e18, Word: "down"},
	{Series: 8, Definition: &Definition{&feed.Subject{Line: strings.Repeat("a", 301)}, &feed.Name{Metric: "link"}, false}},
	{Series: 8, At: math.MinInt64, Value: math.Inf(1)},
	{Series: 8, At: math.MaxInt64, Value: 1e-300},
}

func TestEntriesAreReadBackExactly(t *testing.T) {
	if got, err := entries(encoded(examples)); err != nil || !reflect.DeepEqual(got, examples) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func FuzzChunk(f *testing.F) {
	f.Add(encoded(examples))
	f.Fuzz(func(t *testing.T, chunk []byte) {
		all, _ := entries(chunk)
		for _, e := range all {
			if d := e.Definition; d != nil && (d.OfLabels < 0 || int(d.OfLabels) > len(d.Metric)) {
				t.Errorf("it defines %+v", d.Name)
			}
		}
	})
}

func TestACollectorThatDoesNotKnowItsSeatTrustsNoneOfThree(t *testing.T) {
	three := []wire.RelayContact{{Name: "a", Key: principal.Pin{Serial: 1}}, {Name: "b", Key: principal.Pin{Serial: 1}}, {Name: "c", Key: principal.Pin{Serial: 1}}}
	a := &wire.Assignment{Duty: wire.Duty{
		Lines: []string{"x", "y"}, Relayed: []wire.Relayed{{Nodes: []string{"east"}, Relays: three}},
		Wiring: []wire.Wiring{{Node: "east", Runs: [][2]int{{0, 1}}}, {Node: "west", Runs: [][2]int{{1, 1}}}},
	}}
	for known, want := range map[bool]source{true: {three[1], wire.StreamID{Share: relays.Share(2)}}, false: {three[2], wire.StreamID{Share: noShare}}} {
		if got := sources(a, func(uint64) (int, bool) { return 4, known }); !reflect.DeepEqual(got, map[source]map[string]bool{want: {"x": true}}) {
			t.Errorf("the sources are %v", got)
		}
	}
}

func TestOnlyTheNewestHeldValueIsNews(t *testing.T) {
	now := time.Unix(1e9, 0)
	at := func(seconds int, freshness stream.Freshness) feed.Sample {
		return feed.Sample{Time: now.Add(time.Duration(seconds) * time.Second), Freshness: freshness}
	}
	backdated := at(-9, stream.ReadBack)
	backdated.Follows = at(-5, 0).Time.UnixNano()
	for name, c := range map[string][2][]feed.Sample{
		"in order":       {{at(-9, 0), at(-5, 0)}, {at(-5, stream.Stale), at(-9, stream.ReadBack)}},
		"clock set back": {{at(-5, 0), at(-9, 0)}, {at(-5, stream.Stale), at(-9, stream.ReadBack), backdated}},
		"future, mended": {{at(9999, 0), at(-5, 0)}, {at(-5, stream.Stale)}},
	} {
		if got := recalled(c[0], now); !reflect.DeepEqual(got, c[1]) {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
