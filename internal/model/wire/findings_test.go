package wire

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/quorvet/quorvet/internal/model/fdr"
)

// anyReport has each kind of verdict at any density, and as many places as are allowed.
func anyReport(rng *rand.Rand, lines int) (r fdr.Report) {
	share := func() float64 { return []float64{0, 0.01, 0.5, 1}[rng.IntN(4)] }
	tested, lacking, off, strong := share(), share(), share(), share()
	for line := range uint32(lines) {
		switch {
		case rng.Float64() < tested:
			p := fdr.P(10_000 + rng.IntN(55_000))
			if rng.Float64() < strong {
				p = math.MaxUint16
			}
			r.Lines, r.P = append(r.Lines, line), append(r.P, p)
		case rng.Float64() < lacking:
			if r.NoData = append(r.NoData, line); rng.Float64() < off {
				r.Off = append(r.Off, line)
			}
		}
	}
	for i := range int(share() * float64(MaxPlaces(lines))) {
		r.Places = append(r.Places, fdr.PlaceP{Key: fdr.PlaceKey(i)<<40 | fdr.PlaceKey(rng.Uint32()), P: fdr.P(rng.Uint32())})
	}
	if rng.IntN(2) == 0 {
		r.Coarsen()
	}
	return r
}

func sameReport(a, b fdr.Report) bool {
	return slices.Equal(a.Lines, b.Lines) && slices.Equal(a.P, b.P) && slices.Equal(a.NoData, b.NoData) && slices.Equal(a.Off, b.Off) && slices.Equal(a.Places, b.Places)
}

func TestEveryReportComesBackWholeAndWithinItsBound(t *testing.T) {
	var reused fdr.Report
	rapid.Check(t, func(t *rapid.T) {
		lines := rapid.IntRange(0, 3000).Draw(t, "lines")
		sent := Report{Epoch: math.MaxUint64, Window: math.MinInt64, Report: anyReport(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), lines)}
		body := sent.Encode()
		_, _, findings, _ := SplitReport(body)
		if err := findings.Decode(&reused, lines); err != nil || !sameReport(reused, sent.Report) {
			t.Fatalf("%v: %+v came back as %+v", err, sent, reused)
		}
		if len(body) > MaxReportSize(lines) || findings.Blind() != len(sent.NoData)-len(sent.Off) {
			t.Fatalf("%d bytes and %d blind, for %d lines", len(body), findings.Blind(), lines)
		}
		if cut := rapid.IntRange(0, len(findings)-1).Draw(t, "cut"); findings[:cut].Decode(&reused, lines) == nil {
			t.Fatalf("the first %d bytes of %d passed", cut, len(findings))
		}
	})
}

func TestAStormTakesAByteALineAtMost(t *testing.T) {
	const lines = 3500
	for name, c := range map[string]struct {
		p    func(line int) fdr.P
		most int
	}{
		"dead":   {func(line int) fdr.P { return fdr.Strong + fdr.P(line) }, 20},
		"varied": {func(line int) fdr.P { return fdr.P(14_000 + 9*line) }, lines + 20},
	} {
		var r fdr.Report
		for line := range lines {
			r.Lines, r.P = append(r.Lines, uint32(line)), append(r.P, c.p(line))
		}
		if r.Coarsen(); len(AppendFindings(nil, &r)) > c.most {
			t.Errorf("%s lines take %d bytes", name, len(AppendFindings(nil, &r)))
		}
	}
}

func TestALargeReportOfTheFirstFormIsRead(t *testing.T) {
	old := append([]byte{0xac, 2, 1, 0xaa, 2}, slices.Repeat([]byte{0x9a, 0x9f}, 300)...) // Lines 0 to 299, all Strong.
	var r fdr.Report
	if err := Findings(append(old, 1, 0xda, 4)).Decode(&r, 302); err != nil || len(r.P) != 300 || r.P[299] != fdr.Strong || !slices.Equal(r.NoData, []uint32{301}) {
		t.Errorf("%v: %+v", err, r)
	}
}

func TestAReportCannotVoteTwice(t *testing.T) {
	for name, r := range map[string]fdr.Report{
		"a place twice":   {Places: []fdr.PlaceP{{Key: 7}, {Key: 7}}},
		"too many places": {Places: []fdr.PlaceP{{Key: 1}, {Key: 2}, {Key: 3}}},
		"off and faulty":  {Lines: []uint32{1}, P: []fdr.P{fdr.Strong}, NoData: []uint32{1}, Off: []uint32{1}},
	} {
		if Findings(AppendFindings(nil, &r)).Decode(new(fdr.Report), 4) == nil {
			t.Errorf("%s passed", name)
		}
	}
}

func TestOffLinesAndPlacesFollowAnEdit(t *testing.T) {
	places := []fdr.PlaceP{{Key: 5, P: fdr.Strong}}
	old := fdr.Report{Lines: []uint32{3}, P: []fdr.P{fdr.Strong}, NoData: []uint32{1, 2}, Off: []uint32{2}, Places: places}
	relisted, err := Findings(AppendFindings(nil, &old)).Relisted([]uint32{10, 11, 12, 14}, []uint32{11, 12, 13, 14})
	var got fdr.Report
	want := fdr.Report{Lines: []uint32{3}, P: []fdr.P{fdr.Strong}, NoData: []uint32{0, 1, 2}, Off: []uint32{1}, Places: places}
	if err != nil || relisted.Decode(&got, 4) != nil || !sameReport(got, want) {
		t.Errorf("%v: %+v", err, got)
	}
}

func FuzzFindings(f *testing.F) {
	for seed := range uint64(20) {
		r := anyReport(rand.New(rand.NewPCG(seed, 1)), 300)
		f.Add(AppendFindings(nil, &r))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, again fdr.Report
		if Findings(data).Decode(&first, 300) != nil {
			return
		}
		if err := Findings(AppendFindings(nil, &first)).Decode(&again, 300); err != nil || !sameReport(first, again) {
			t.Fatalf("%v: %+v came back as %+v", err, first, again)
		}
	})
}
