package anchor

import (
	"fmt"
	"math"
	"slices"
	"testing"
)

func level(series string, value float32) Anchor {
	return Anchor{Key: KeyOf(series), Kind: Gauge, Level: value, Sizes: [SizeCount]float32{Noise: 0.3, Wander: 0.1, Below: 0.7, Above: 1.1}}
}

func TestAnchorsComeBackAsTheyWereWritten(t *testing.T) {
	var many []Anchor
	for i := range MaxSeries {
		many = append(many, level(fmt.Sprintf("m%d{port=%d}", i, i%3), float32(i)))
	}
	want := []Line{
		{3, New, Sort([]Anchor{level("snr{way=up}", 12.5), level("snr{way=down}", -1e30), {Key: KeyOf("up"), Marks: Worked | Unchecked}}), 0},
		{4, Faulty, []Anchor{}, 0},
		{1 << 31, 0, Sort(many), 0}, // Its names overflow the table.
	}
	var pack Pack
	for _, line := range want {
		pack.Add(line, math.MaxInt)
	}
	got, err := Unpack(pack.Bytes())
	if err != nil || !slices.EqualFunc(got, want, func(got, want Line) bool {
		return got.Number == want.Number && got.Past == want.Past && slices.EqualFunc(got.Anchors, want.Anchors, func(a, b Anchor) bool {
			near := slices.EqualFunc(a.Sizes[:], b.Sizes[:], func(x, y float32) bool { return math.Abs(float64(x-y)) <= float64(y)/10 })
			a.Sizes = b.Sizes
			return near && a == b
		})
	}) {
		t.Errorf("%v: %+v", err, got[:min(2, len(got))])
	}
}

func TestAPackThatIsFullKeepsWhatItHad(t *testing.T) {
	var pack Pack
	added := 0
	for pack.Add(Line{Number: uint32(added), Anchors: []Anchor{level(fmt.Sprint("metric", added), 1)}}, 200) {
		added++
	}
	if got, err := Unpack(pack.Bytes()); err != nil || len(got) != added || added < 5 || len(pack.Bytes()) > 200 {
		t.Errorf("%d lines were added in %d bytes, and %d read: %v", added, len(pack.Bytes()), len(got), err)
	}
}

func TestALevelHasMovedOnlyAfterAQuarterOfItsToleranceAndRange(t *testing.T) {
	for shift, want := range map[float32]bool{0: false, 0.9: false, -0.9: false, 1: true, -1: true} {
		was, is := level("snr", 20), level("snr", 20+shift)
		if is.Sizes[Tolerance] = 2; was.Moved(&is) != want {
			t.Errorf("after a shift of %v, moved is %v", shift, !want)
		}
	}
}

func FuzzUnpack(f *testing.F) {
	var seed Pack
	seed.Add(Line{7, Faulty, Sort([]Anchor{level("snr{way=up}", 12.5), {Key: KeyOf("up"), Marks: Worked}}), 0}, math.MaxInt)
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		lines, err := Unpack(data)
		if err != nil {
			return
		}
		var pack Pack
		for _, line := range lines {
			pack.Add(line, math.MaxInt)
		}
		again, err := Unpack(pack.Bytes())
		if err != nil || !slices.EqualFunc(lines, again, func(a, b Line) bool { return a.Number == b.Number && slices.Equal(a.Anchors, b.Anchors) }) {
			t.Fatalf("%+v came back as %+v, %v", lines, again, err)
		}
	})
}
