package samplefile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A pair is a file of names and one of samples.
type pair struct {
	*Samples
	namesFile, samplesFile File
}

func begin(dir string) *pair {
	dir = must.Get(os.MkdirTemp(dir, ""))
	p := &pair{Samples: new(Samples), namesFile: File{Path: filepath.Join(dir, "names")}, samplesFile: File{Path: filepath.Join(dir, "samples")}}
	p.Begin(NewNames(p.namesFile.Path))
	return p
}

func (p *pair) sync() {
	noSync := func(*os.File) error { return nil }
	p.samplesFile.Write(p.Cut())
	p.namesFile.Write(p.names.Cut())
	must.Do(errors.Join(p.samplesFile.Sync(noSync), p.namesFile.Sync(noSync)))
	p.names.Rely(p.names.Listed())
}

// end returns the paths of the samples and the names.
func (p *pair) end() []string {
	p.sync()
	p.samplesFile.End()
	p.namesFile.End()
	return []string{p.samplesFile.Path, p.namesFile.Path}
}

func someSeries(count int) (all []*feed.Series) {
	for i := range count {
		all = append(all, &feed.Series{
			Subject: &feed.Subject{Line: fmt.Sprint("line-", i/5), Labels: "side=up"}, Name: &feed.Name{Metric: fmt.Sprint("m", i%5), OfLabels: int32(i % 2), Targeted: i%3 == 0},
		})
	}
	return all
}

func spell(s *feed.Series, at int64, value float64, word string) string {
	return fmt.Sprint(*s.Subject, *s.Name, at, math.Float64bits(value), word)
}

func readAll(path string) (got []string) {
	Read(path, func(samples []feed.Sample) {
		for _, s := range samples {
			got = append(got, spell(s.Series, s.Time.UnixNano(), s.Value, s.Word))
		}
	})
	return got
}

func TestSamplesComeBackExactlyOrNotAtAll(t *testing.T) {
	dir := t.TempDir()
	values := rapid.OneOf(rapid.Float64(), rapid.Map(rapid.Int8(), func(n int8) float64 { return float64(n) }), rapid.Map(rapid.Int32(), func(n int32) float64 { return float64(n) / 100 }),
		rapid.SampledFrom([]float64{0, math.Copysign(0, -1), 1, 0.1 + 0.2, math.NaN(), math.Inf(-1), 1<<53 - 1, 1 - 1<<53, 1 << 63, 1e-9}))
	rapid.Check(t, func(t *rapid.T) {
		samples := begin(dir)
		series, next := someSeries(4), 0
		var want []string
		for range rapid.IntRange(1, 60).Draw(t, "runs") {
			at := rapid.OneOf(rapid.Int64Range(0, 2), rapid.Int64()).Draw(t, "at")
			run := make([]feed.Sample, rapid.IntRange(1, 6).Draw(t, "samples"))
			for i := range run {
				next = (next + rapid.SampledFrom([]int{1, 1, 1, 0, 3}).Draw(t, "step")) % len(series)
				run[i] = feed.Sample{Series: series[next], Value: values.Draw(t, "value"), Word: rapid.SampledFrom([]string{"", "", "", "down"}).Draw(t, "word")}
				want = append(want, spell(series[next], at, run[i].Value, run[i].Word))
			}
			samples.Add(run, at)
			if rapid.Bool().Draw(t, "sync") {
				samples.sync()
			}
		}
		paths := samples.end()
		if got := readAll(paths[0]); !slices.Equal(got, want) || readAll(paths[1]) != nil {
			t.Fatalf("%q came back as %q", want, got)
		}
		path := rapid.SampledFrom(paths).Draw(t, "damaged")
		data := must.Get(os.ReadFile(path))
		data[rapid.IntRange(0, len(data)-1).Draw(t, "byte")] ^= 4
		must.Do(os.WriteFile(path, data, 0o600))
		if got := readAll(paths[0]); path == paths[0] && len(got) == len(want) || !slices.Equal(got, want[:len(got)]) {
			t.Fatalf("after damage, %q came back as %q", want, got)
		}
	})
}

func TestAPollersNoisySamplesTakeAByteEachAndComeBack(t *testing.T) {
	samples := begin(t.TempDir())
	series, random := someSeries(1000), rand.New(rand.NewPCG(1, 2))
	for _, s := range series {
		samples.names.number(s)
	}
	samples.sync()
	var want []string
	for poll := range int64(100) {
		at, run := 1.8e18+poll*1e9, make([]feed.Sample, len(series))
		for i, s := range series {
			run[i] = feed.Sample{Series: s, Value: float64(2000+i+random.IntN(20)) / 100}
			want = append(want, spell(s, at, run[i].Value, ""))
		}
		samples.Add(run, at)
	}
	path := samples.end()[0]
	if size := must.Get(os.Stat(path)).Size(); size > int64(len(want)) || !slices.Equal(readAll(path), want) {
		t.Errorf("%d samples take %d bytes, and %d come back", len(want), size, len(readAll(path)))
	}
}

// Nearly any bits are a Huffman code of something, so only the checksum tells.
func TestADamagedOrCutPackedFrameYieldsNoSample(t *testing.T) {
	samples := begin(t.TempDir())
	series, random := someSeries(1000), rand.New(rand.NewPCG(3, 4))
	for poll := range int64(20) {
		for _, s := range series {
			samples.Add([]feed.Sample{{Series: s, Value: float64(random.IntN(20))}}, poll)
		}
	}
	path := samples.end()[0]
	whole, want := must.Get(os.ReadFile(path)), readAll(path)
	if binary.LittleEndian.Uint32(whole)&packedBit == 0 {
		t.Fatal("the first frame is not packed")
	}
	for range 30 {
		at, flipped := random.IntN(len(whole)), slices.Clone(whole)
		flipped[at] ^= 1 << random.IntN(8)
		for _, damaged := range [][]byte{whole[:at], flipped} {
			must.Do(os.WriteFile(path, damaged, 0o600))
			if got := readAll(path); len(got) >= len(want) || !slices.Equal(got, want[:len(got)]) {
				t.Fatalf("after damage at byte %d, %d of %d samples came back, and not only those before it", at, len(got), len(want))
			}
		}
	}
}
