package detect

import (
	"bytes"
	"encoding/gob"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

// gob saves just the exported fields, and is what earlier versions used.
func TestColumnsKeepAllThatGobDoes(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(3, 4))
	var table table
	var all, want, got []series
	for range 2*saveBatch + 7 {
		s := series{Selector: []string{"", "{ifName=dsl0}"}[random.IntN(2)]}
		fill(reflect.ValueOf(&s).Elem(), "", random, float64(random.IntN(3))/20)
		for range random.IntN(3) {
			s.Reader.Troubled = append(s.Reader.Troubled, random.Int64())
		}
		all = append(all, s)
		table.add(s)
	}
	var file bytes.Buffer
	encoder, decoder := gob.NewEncoder(&file), gob.NewDecoder(&file)
	must.Do(encodeBatches(encoder, all))
	must.Do(new(columnWriter).encode(encoder, &table))
	must.Do(decodeBatches(decoder, len(all), func(s series) { want = append(want, s) }))
	must.Do(must.Get(newColumnReader(savedFields())).decode(decoder, len(all), func(s series) { got = append(got, s) }))
	for i := range all {
		if !reflect.DeepEqual(got[i], want[i]) {
			t.Fatalf("series %d:\n got %+v\nwant %+v", i, got[i], want[i])
		}
	}
}

func TestColumnsOfAnotherVersionAreReadByName(t *testing.T) {
	t.Parallel()
	reader := must.Get(newColumnReader([]savedField{{"Gone", unsignedClass, 2}, {"Value", floatClass, 4}, {"Until", signedClass, 1}, {"Told", flagClass, 1}}))
	half := math.Float32bits(0.5)
	saved := savedColumns{
		Fields: []uint16{0, 1, 2, 3}, Selectors: []string{""}, Troubled: [][]int64{nil},
		Columns: []byte{7, 7, byte(half), byte(half >> 8), byte(half >> 16), byte(half >> 24), 0xfe, 9},
	}
	batch := make([]series, 1)
	if must.Do(reader.unfold(saved, batch)); !reflect.DeepEqual(batch[0], series{Value: 0.5, Until: -2, Told: true}) {
		t.Errorf("got %+v", batch[0])
	}
	for name, spoil := range map[string]func(*savedColumns){
		"a short column":     func(c *savedColumns) { c.Columns = c.Columns[:7] },
		"a byte too many":    func(c *savedColumns) { c.Fields = c.Fields[:3] },
		"an unknown field":   func(c *savedColumns) { c.Fields = []uint16{4} },
		"a missing selector": func(c *savedColumns) { c.Selectors = nil },
	} {
		bad := saved
		if spoil(&bad); reader.unfold(bad, batch) == nil {
			t.Errorf("%s is taken", name)
		}
	}
	if _, err := newColumnReader([]savedField{{"Value", signedClass, 8}}); err == nil {
		t.Error("a field of another type is taken")
	}
}
