package graph

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

const noon wire.Minute = 30_000_000

func names(from, to int) (lines []string) {
	for ; from < to; from++ {
		lines = append(lines, fmt.Sprint("line-", from))
	}
	return lines
}

// light differs with the line and the minute, in steps that are kept exactly.
func light(line string, minute wire.Minute) float64 {
	return -20 + float64((int(line[len(line)-1])+int(minute))%7)/5
}

func record(w *Writer, from, to wire.Minute, lines []string) (err error) {
	for minute := from; minute < to && err == nil; minute++ {
		err = w.Append(w.Row(minute, lines, func(to []detect.Point, line int) []detect.Point {
			return append(to, detect.Point{Metric: "light", Value: light(lines[line], minute), Low: -22, Usual: -20, High: math.Inf(1)})
		}))
	}
	return err
}

// kept returns how many of the 60 minutes before end a line has. Each must be right.
func kept(t *testing.T, f Folder, line string, end wire.Minute) (minutes int) {
	t.Helper()
	query := wire.GraphQuery{End: end}
	for _, s := range f.Read(line, query).Series {
		for i, span := range query.Spans() {
			if got := s.Points[i]; span.From >= end-60 && !math.IsNaN(float64(got.Value)) {
				if minutes++; s.Name != "light" || got != (wire.Point{Value: float32(light(line, span.From)), Low: -22, High: float32(math.Inf(1))}) {
					t.Fatalf("%s has %s %v in minute %d, and not %v", line, s.Name, got, span.From-noon, light(line, span.From))
				}
			}
		}
	}
	return minutes
}

func TestALineKeepsItsPastThroughEditsAndRestarts(t *testing.T) {
	t.Parallel()
	f := Folder(t.TempDir())
	w := NewWriter(f)
	must.Do(record(w, noon, noon+10, names(0, 300)))
	must.Do(record(w, noon+10, noon+25, names(100, 400)))
	shuffled := names(50, 350)
	slices.Reverse(shuffled)
	must.Do(record(NewWriter(f), noon+27, noon+60, shuffled))
	for line, want := range map[string]int{"line-7": 10, "line-77": 43, "line-203": 58, "line-388": 15, "line-999": 0} {
		if got := kept(t, f, line, noon+60); got != want {
			t.Errorf("%s has %d minutes, want %d", line, got, want)
		}
	}
}

func TestTheFirstFormatStillOpens(t *testing.T) {
	t.Parallel()
	if got := kept(t, "testdata", "line-2", noon+60); got != 3 {
		t.Errorf("it has %d minutes", got)
	}
}

func TestATornOrDamagedFileIsAGapAndNeverAWrongPoint(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	f := Folder(t.TempDir())
	must.Do(record(NewWriter(f), noon, noon+3, names(0, 3)))
	must.Do(record(NewWriter(f), noon+3, noon+5, names(0, 3)))
	good := must.Get(os.ReadFile(f.path(noon)))
	for at := range good {
		flipped := slices.Clone(good)
		flipped[at] ^= 1 << (at % 8)
		for _, bad := range [][]byte{good[:at], append(good[:at:at], make([]byte, 4096)...), flipped} {
			must.Do(os.Remove(f.path(noon)))
			must.Do(os.WriteFile(f.path(noon), bad, 0o666))
			if got := kept(t, f, "line-1", noon+5); got < 2 || got < 4 && at > len(good)*3/4 {
				t.Fatalf("damage at byte %d of %d leaves %d minutes", at, len(good), got)
			}
		}
	}
}

func TestADayIsKeptAndNoMore(t *testing.T) {
	t.Parallel()
	f, end := Folder(t.TempDir()), noon+12*fileMinutes+1
	w := NewWriter(f)
	must.Do(record(w, noon, end, names(0, 1)))
	query := wire.GraphQuery{End: end}
	points := f.Read("line-0", query).Series[0].Points
	for i, span := range query.Spans() {
		want := 0.0
		for minute := span.From; minute < span.To; minute++ {
			want += light("line-0", minute) / float64(span.To-span.From)
		}
		if !near(points[i].Value, want, 1e-4) {
			t.Fatalf("point %d is %v, want %v", i, points[i], want)
		}
	}
	if files := f.files(); len(files) > 10 || end-query.Spans()[0].From < 24*60 {
		t.Errorf("%d files give %v", len(files), query.Spans()[0])
	}
	must.Do(record(w, end-400, end-390, names(0, 1))) // The clock is set back.
	if files := f.files(); slices.Max(files) != end-400 || kept(t, f, "line-0", end-390) != 60 {
		t.Errorf("the files are %v", files)
	}
}

func TestWritingGoesOnAfterAFailure(t *testing.T) {
	t.Parallel()
	f := Folder(t.TempDir())
	w := NewWriter(f)
	must.Do(record(w, noon, noon+5, names(0, 1)))
	must.Do(os.RemoveAll(string(f)))
	if record(w, noon+5, noon+6, names(0, 1)) == nil {
		t.Error("it appended to no file")
	}
	must.Do(record(w, noon+6, noon+9, names(0, 1)))
	if got := kept(t, f, "line-0", noon+9); got != 3 {
		t.Errorf("it has %d minutes", got)
	}
}

func TestAnyNumberIsKeptToItsStatedPrecision(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	var writer, reader pen
	var usual, margin float64
	for i := range 100_000 {
		if i%20 == 0 {
			usual = math.Pow(10, 40*random.Float64()-12) * random.NormFloat64()
			margin = math.Abs(usual) * math.Pow(10, 4*random.Float64()-3)
		}
		value := usual + margin*random.NormFloat64()*math.Pow(10, float64(random.IntN(5)-1))
		value = []float64{value, value, value, 0, math.NaN()}[random.IntN(5)]
		var w bitWriter
		writer.put(&w, detect.Point{Value: value, Usual: usual, Low: usual - margin, High: math.Inf(1)})
		reader.take(&bitReader{data: w.data})
		if !near(reader.Value, value, 0.51*max(margin/marginSteps, math.Abs(value-usual)/faultSteps)) || (value == 0) != (reader.Value == 0) ||
			!near(reader.Low, usual-margin, margin/5) || !math.IsInf(float64(reader.High), 1) {
			t.Fatalf("%v, healthy from %v, is read as %+v", value, usual-margin, reader)
		}
	}
}

func TestALimitIsKeptWhileTheBaselineIsLearnt(t *testing.T) {
	t.Parallel()
	for _, value := range []float64{0, 0.031, 5000} {
		var p pen
		p.put(new(bitWriter), detect.Point{Value: value, Usual: math.NaN(), Low: math.Inf(-1), High: 0.05})
		if p.Value != float32(value) || p.High != 0.05 {
			t.Errorf("%v is kept as %+v", value, p)
		}
	}
}

// The block is given a right checksum, or it would never be parsed.
func FuzzRead(f *testing.F) {
	f.Add(new(shelf).appendBlock(nil, contents{[]string{"L"}, []int{1}, []detect.Point{{Metric: "m", Value: 7}}}, 0))
	f.Fuzz(func(t *testing.T, block []byte) {
		folder, row := Folder(t.TempDir()), make([]byte, headerSize)
		binary.BigEndian.PutUint32(row, uint32(noon))
		for shelf := int(shelfOf("L")); shelf < shelves; shelf++ {
			binary.BigEndian.PutUint32(row[4+4*shelf:], uint32(4+len(block)))
		}
		must.Do(os.WriteFile(folder.path(noon), append(binary.BigEndian.AppendUint32(row, checksum(noon, block)), block...), 0o666))
		if g := folder.Read("L", wire.GraphQuery{End: noon + 1}); len(g.Series) > wire.MaxGraphSeries {
			t.Errorf("%d series", len(g.Series))
		}
	})
}
