package samplefile

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/support/must"
)

func begin(dir string) (*Names, *Samples) {
	names, samples := NewNames(must.Get(os.CreateTemp(dir, "names"))), new(Samples)
	samples.Begin(must.Get(os.CreateTemp(dir, "")), names)
	return names, samples
}

func noSync(*os.File) error { return nil }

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
	values := rapid.OneOf(rapid.Float64(), rapid.Map(rapid.Int32(), func(n int32) float64 { return float64(n) / 100 }),
		rapid.SampledFrom([]float64{0, math.Copysign(0, -1), 1, 0.1 + 0.2, math.NaN(), math.Inf(-1), 1<<53 - 1, 1 - 1<<53, 1 << 63, 1e-9}))
	rapid.Check(t, func(t *rapid.T) {
		names, samples := begin(dir)
		series, next := someSeries(4), 0
		var want []string
		for range rapid.IntRange(1, 60).Draw(t, "samples") {
			next = (next + rapid.SampledFrom([]int{1, 1, 1, 0, 3}).Draw(t, "step")) % len(series)
			at, value := rapid.OneOf(rapid.Int64Range(0, 2), rapid.Int64()).Draw(t, "at"), values.Draw(t, "value")
			word := rapid.SampledFrom([]string{"", "", "", "down"}).Draw(t, "word")
			samples.Add(series[next], at, value, word)
			if want = append(want, spell(series[next], at, value, word)); rapid.Bool().Draw(t, "sync") {
				must.Do(errors.Join(samples.Sync(noSync), names.Sync(noSync)))
			}
		}
		must.Do(names.Sync(noSync))
		must.Do(samples.Sync(noSync))
		paths := []string{samples.End(), names.End()}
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

func TestAPollersNoisySamplesTakeUnderTwoBytesEach(t *testing.T) {
	names, samples := begin(t.TempDir())
	series, random := someSeries(1000), rand.New(rand.NewPCG(1, 2))
	for _, s := range series {
		names.number(s)
	}
	must.Do(names.Sync(noSync))
	for poll := range int64(10) {
		for i, s := range series {
			samples.Add(s, 1.8e18+poll*1e9, float64(2000+i+random.IntN(20))/100, "")
		}
	}
	must.Do(samples.Sync(noSync))
	names.End()
	if size := must.Get(os.Stat(samples.End())).Size(); size > 2*10*1000 {
		t.Errorf("they take %d bytes", size)
	}
}
