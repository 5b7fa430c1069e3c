package decide

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/sim/liar"
	"github.com/quorvet/quorvet/internal/sim/world"
)

func mustDecide(t testing.TB, text string, options Options) Result {
	t.Helper()
	options.Alpha = placement.DefaultAlpha
	result, err := Window(t.Context(), strings.NewReader(text), options)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func names(result Result) string {
	var lines []string
	for _, alert := range result.Alerts {
		lines = append(lines, alert.Line)
	}
	return strings.Join(lines, " ")
}

const clean = `line,collector,p
weak,a,1e-5
weak,b,2e-5
weak,c,1e-5
hidden,a,1e-13
hidden,b,0
hidden,c,1
flooded,a,0.4
flooded,b,0.7
flooded,c,0
dark,a,0
dark,b,
dark,c,
`

func TestInfersSizesAndOutvotesALiar(t *testing.T) {
	got := mustDecide(t, clean, Options{})
	if names(got) != "hidden weak" || got.Lines != 4 || got.PerLine != 3 || got.Blind != 1 || got.Unlisted != 0 {
		t.Errorf("got %+v", got)
	}
}

func TestGivenSizesNeverShrinkToTheFile(t *testing.T) {
	if got := mustDecide(t, clean, Options{Lines: 2_000_000}); names(got) != "hidden" || got.Unlisted != 1_999_996 {
		t.Errorf("with 2,000,000 lines, got %+v", got)
	}
	if got := mustDecide(t, clean, Options{PerLine: 7}); names(got) != "" || got.Blind != 4 {
		t.Errorf("with 7 collectors a line, got %+v", got)
	}
	if got := mustDecide(t, "line,collector,p\n", Options{Lines: 9}); names(got) != "" || got.Unlisted != 9 {
		t.Errorf("with no rows, got %+v", got)
	}
}

func TestRepeatingARowChangesNothing(t *testing.T) {
	want := mustDecide(t, clean, Options{})
	want.Repeats = 5
	text := strings.Replace(clean, "weak,a,", "weak,a,\nweak,a,", 1) + "flooded,c,0\nflooded,a,0\nhidden,a,1\nhidden,b,\n"
	if got := mustDecide(t, text, Options{}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v\nwant %+v", got, want)
	}
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	want := mustDecide(t, clean, Options{})
	for name, text := range map[string]string{
		"Windows":  "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"European": strings.NewReplacer(",", ";", ".", ",").Replace(clean),
		"R":        strings.ReplaceAll(clean, ",\n", ",NA\n"),
		"titled":   "Window 7\n\n" + strings.Replace(clean, "line,collector,p", "Line, Collector ID, P-value", 1),
	} {
		if got := mustDecide(t, text, Options{}); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestBadInputIsRefusedWithItsPlace(t *testing.T) {
	for _, c := range []struct {
		row     string
		options Options
		want    string
	}{
		{"x,a,NaN", Options{}, "row 14: p-value NaN"},
		{"x,a,-0.1", Options{}, "row 14: p-value -0.1"},
		{"x,a,1.5", Options{}, "row 14: p-value 1.5"},
		{"x,a,low", Options{}, `row 14: "low" is not a number`},
		{",a,0.5", Options{}, "row 14: line: the name is empty"},
		{"x,,0.5", Options{}, "row 14: collector: the name is empty"},
		{"x,a", Options{}, "row 14"},
		{"x,a,0.5", Options{Lines: 4}, `row 14: "x" makes 5 different lines`},
		{"flooded,d,0", Options{PerLine: 3}, `line "flooded" has 4 collectors`},
		{"", Options{PerLine: 1000}, "from 1 to 255 collectors"},
	} {
		c.options.Alpha = placement.DefaultAlpha
		if _, err := Window(t.Context(), strings.NewReader(clean+c.row), c.options); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q: got %v, want %q", c.row, err, c.want)
		}
	}
}

func TestALongReadCanBeInterrupted(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	long := strings.NewReader(clean + strings.Repeat("x,a,1\n", chunkRows))
	if _, err := Window(ctx, long, Options{Alpha: placement.DefaultAlpha}); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestOutputKeepsNamesAsText(t *testing.T) {
	var out strings.Builder
	err := Result{Alerts: []Alert{{"=1+1", 25_000 * fdr.One}, {"a,b", 40 * fdr.One}}}.WriteCSV(&out)
	if want := "line,e_value\n'=1+1,2.5e+04\n\"a,b\",40\n"; out.String() != want || err != nil {
		t.Errorf("got %q, %v; want %q", out.String(), err, want)
	}
}

// A cluster merges committee by committee, under its epoch's rule. The same
// reports as shuffled rows must give the same alerts and e-values.
func TestSameAlertsAsAnEpochsCommittees(t *testing.T) {
	const lines, collectors, perLine = 3 * batchLines, 28, 7
	epoch, err := placement.Synthetic(lines, collectors, perLine, placement.Key{})
	if err != nil {
		t.Fatal(err)
	}
	rule, err := fdr.NewRule(epoch.Rule)
	if err != nil {
		t.Fatal(err)
	}
	w, err := world.New(world.Default(1, lines))
	if err != nil {
		t.Fatal(err)
	}
	window, gang := w.WindowWith(0, rule.Cut(), w.Scatter(0, 400, 4.8)), liar.Gang{Attack: liar.Mixed, Seed: 1}
	var rows []string
	var candidates []fdr.Candidate
	for _, committee := range epoch.Committees {
		seen, reports := window.Committee(committee.Lines), make([]*fdr.Report, perLine)
		for seat, id := range committee.Members {
			if reports[seat] = seen.Honest(id); seat < 2 {
				reports[seat] = gang.Play(seen, id).Report
			}
			for i := 0; reports[seat] != nil && i < len(reports[seat].Lines); i++ {
				line := committee.Lines[reports[seat].Lines[i]]
				rows = append(rows, fmt.Sprintf("%s,%d,%v\n", epoch.Inventory.Name(line), id, reports[seat].P[i].Float()))
			}
		}
		for _, c := range rule.Merge(len(committee.Lines), reports).Candidates {
			candidates = append(candidates, fdr.Candidate{Line: committee.Lines[c.Line], E: c.E})
		}
	}
	want, got := map[string]fdr.E{}, map[string]fdr.E{}
	for _, alert := range rule.Rank(candidates) {
		want[epoch.Inventory.Name(alert.Line)] = alert.E
	}
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	for _, alert := range mustDecide(t, "line,collector,p\n"+strings.Join(rows, ""), Options{Lines: lines, PerLine: perLine}).Alerts {
		got[alert.Line] = alert.E
	}
	if !maps.Equal(got, want) || len(want) < 100 || len(want) == len(candidates) {
		t.Errorf("%d alerts offline, and %d of %d candidates by committee", len(got), len(want), len(candidates))
	}
}

func BenchmarkWindow(b *testing.B) {
	var text strings.Builder
	rng := rand.New(rand.NewPCG(1, 1))
	text.WriteString("line,collector,p\n")
	for row := range 21 * 50_000 {
		fmt.Fprintf(&text, "line-%d,collector-%d,%.6g\n", row/21, row%1050, rng.Float64())
	}
	b.SetBytes(int64(text.Len()))
	for b.Loop() {
		mustDecide(b, text.String(), Options{})
	}
}
