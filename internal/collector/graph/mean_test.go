package graph

import (
	"math"
	"testing"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAPlacesGraphIsTheMeanOfTheLinesThatWereMeasured(t *testing.T) {
	f, query := Folder(t.TempDir()), wire.GraphQuery{End: noon}
	must.Do(record(NewWriter(f), noon-2, noon, names(0, 100)))
	points := f.ReadMean([]string{"line-1", "line-2", "line-500"}, query).Series[0].Points
	last, want := points[len(points)-1], (light("line-1", noon-1)+light("line-2", noon-1))/2
	if math.Abs(float64(last.Value)-want) > 1e-3 || last.Low == last.Low || !math.IsNaN(float64(points[0].Value)) {
		t.Errorf("the last point is %+v, and not %v; the first is %+v", last, want, points[0])
	}
}

// BenchmarkReadMean draws a port's day, among 3,500 lines.
func BenchmarkReadMean(b *testing.B) {
	f := Folder(b.TempDir())
	must.Do(record(NewWriter(f), noon-24*60, noon, names(0, 3500)))
	for b.Loop() {
		f.ReadMean(names(0, 48), wire.GraphQuery{End: noon})
	}
}
