package replay

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

const header = "time,line,metric,value\n"

func run(t *testing.T, text string) (string, error) {
	t.Helper()
	config := detect.Config{Metrics: map[string]detect.MetricConfig{"note": {Ignore: true}}}
	return runWith(t, text, Options{Config: config, Window: 10 * time.Second})
}

func runWith(t *testing.T, text string, options Options) (string, error) {
	t.Helper()
	recording, err := Read(t.Context(), strings.NewReader(text), options)
	if err != nil {
		return "", err
	}
	var out strings.Builder
	_, err = recording.WriteCSV(t.Context(), &out, func() {})
	return out.String(), err
}

// recorded is 100 windows of three lines. In the last ten, b collapses and c goes silent.
func recorded() []string {
	random := rand.New(rand.NewPCG(1, 1))
	var rows []string
	for second := range 1000 {
		for _, line := range []string{"a", "b", "c"} {
			value := fmt.Sprintf("%.1f", 20+0.3*random.NormFloat64())
			if second >= 900 && line != "a" {
				value = map[string]string{"b": "2.0", "c": "N/A"}[line]
			}
			rows = append(rows, fmt.Sprintf("%d,%s,snr,%s\n", 1_800_000_000+second, line, value))
		}
	}
	return rows
}

func TestARecordingGivesOneRowForEachWindowAndLine(t *testing.T) {
	out, err := run(t, header+strings.Join(recorded(), ""))
	rows := strings.Split(strings.TrimSpace(out), "\n")
	if err != nil || len(rows) != 301 || rows[0] != "start,line,p" || rows[1] != "2027-01-15T08:00:00Z,a," {
		t.Fatalf("%d rows, starting %q: %v", len(rows), rows[:2], err)
	}
	for i, row := range rows[1:] {
		window, line := i/3, i%3
		p, err := strconv.ParseFloat(strings.Split(row, ",")[2], 64)
		blind, faulty := window < detect.WarmUp || window >= 90 && line == 2, window >= 90 && line == 1
		if blind != (err != nil) || !blind && faulty != (p <= 1e-12) {
			t.Errorf("window %d: %s", window, row)
		}
	}
}

func TestRowOrderChangesNothing(t *testing.T) {
	rows := recorded()
	want, _ := run(t, header+strings.Join(rows, ""))
	rows = append(rows, rows[100], "1800000001,a,note,not a number\n")
	rest := rows[3:] // The first rows fix the order of the lines.
	rand.New(rand.NewPCG(2, 2)).Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	if got, err := run(t, header+strings.Join(rows, "")); got != want {
		t.Errorf("the result changed: %v", err)
	}
}

func TestAStrayTimeDoesNotPrintYearsOfNothing(t *testing.T) {
	out, err := run(t, header+"2001-01-01T00:00:00Z,a,snr,1\n2027-01-01T00:00:00Z,a,snr,1\n")
	if rows := strings.Count(out, "\n"); err != nil || rows > longestGap+3 || !strings.HasSuffix(out, "2027-01-01T00:00:00Z,a,\n") {
		t.Errorf("%d rows: %v", rows, err)
	}
}

func TestBadRowsAreNamed(t *testing.T) {
	for row, want := range map[string]string{
		"yesterday,a,snr,1":            "yesterday",
		"1800000000,a,snr,high":        "high",
		"1800000000,,snr,1":            "the line or the metric is empty",
		"1800000000,a\x00,snr,1":       "control character",
		"1800000000,a,snr,1e99":        "is over 1e+30",
		"1901-01-01T00:00:00Z,a,snr,1": "not between 1970 and 2200",
	} {
		_, err := run(t, header+"1800000000,a,snr,1\n"+row+"\n")
		if text := fmt.Sprint(err); !strings.Contains(text, "row 3") || !strings.Contains(text, want) {
			t.Errorf("%s: got %v, want row 3 and %q", row, err, want)
		}
	}
}

func TestAFileLargerThanMemoryGivesTheSameResult(t *testing.T) {
	lengthy.Test(t)
	rows, scratch := recorded(), t.TempDir()
	want, _ := run(t, header+strings.Join(rows, ""))
	t.Setenv("TMPDIR", scratch)
	for _, order := range []string{"by time", "shuffled"} {
		for _, memory := range []int{1, 100, 5000} {
			if got, err := runWith(t, header+strings.Join(rows, ""), Options{Window: 10 * time.Second, Memory: memory}); got != want {
				t.Errorf("%s, in %d bytes: the result changed: %v", order, memory, err)
			}
		}
		rest := rows[3:]
		rand.New(rand.NewPCG(3, 3)).Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	}
	if left, err := os.ReadDir(scratch); len(left) > 0 || err != nil {
		t.Errorf("left behind: %v, %v", left, err)
	}
	t.Setenv("TMPDIR", filepath.Join(scratch, "absent"))
	if _, err := runWith(t, header+strings.Join(rows, ""), Options{Window: time.Second, Memory: 100}); !strings.Contains(fmt.Sprint(err), "TMPDIR") {
		t.Errorf("with nowhere to write: %v", err)
	}
}

func TestAMistypedMetricIsRefused(t *testing.T) {
	column := func(name string, rows int) string { return strings.Repeat("1800000000,a,"+name+",1\n", rows) }
	onlyPower := detect.Config{Metrics: map[string]detect.MetricConfig{"rx_power_1": {}}, Others: detect.MetricConfig{Ignore: true}}
	for _, c := range []struct {
		name    string
		rows    int
		config  detect.Config
		refused bool
	}{
		{name: "RX Power 1", rows: 50, refused: true},
		{name: "ｒｘ＿ｐｏｗｅｒ＿１", rows: 50, refused: true},
		{name: "rx_powr_1", rows: 1, refused: true},
		{name: "xr_power_1", rows: 1, refused: true},
		{name: "rx_poweer_1", rows: 1, config: onlyPower, refused: true},
		{name: "RX_POWER_1", rows: 200, config: onlyPower, refused: true},
		{name: "tx_power_1", rows: 50},
		{name: "rx_power_2", rows: 1},
		{name: "tx_power_1", rows: 1, config: detect.Config{Metrics: map[string]detect.MetricConfig{"tx_power_1": {}}}},
	} {
		_, err := runWith(t, header+column("rx_power_1", 100)+column(c.name, c.rows), Options{Config: c.config, Window: time.Second})
		want := fmt.Sprintf(`row 102: metric %q (%d rows) looks like a slip for "rx_power_1"`, c.name, c.rows)
		if c.refused != (err != nil) || c.refused && !strings.Contains(err.Error(), want) {
			t.Errorf("%d rows of %s: %v", c.rows, c.name, err)
		}
	}
}

func TestEveryMetricIsAccountedFor(t *testing.T) {
	config := detect.Config{Metrics: map[string]detect.MetricConfig{"s*": {}, "latency": {}, "*octets": {Ignore: true}}}
	text := header + strings.Join(recorded(), "") + "1800000000,a,signal,1\n1800000000,a,in_octets,1\n"
	recording, err := Read(t.Context(), strings.NewReader(text), Options{Config: config, Window: time.Second})
	if err != nil {
		t.Fatal(err)
	}
	want := Names{Tested: []string{"snr"}, Rare: []string{"signal"}, Ignored: []string{"in_octets"}, Absent: []string{"latency"}}
	if !reflect.DeepEqual(recording.Metrics, want) {
		t.Errorf("got %+v, want %+v", recording.Metrics, want)
	}
}

func TestASlipThatRunsThroughALineIsRefused(t *testing.T) {
	for metrics, refused := range map[string]bool{"rx_powr": true, "rx_power tx_power": false, "snr": false} {
		text := header
		for i := range 50 {
			text += fmt.Sprintf("%[1]d,a,rx_power,1\n%[1]d,b,rx_power,1\n", 1800000000+i)
			for name := range strings.FieldsSeq(metrics) {
				text += fmt.Sprintf("%d,c,%s,1\n", 1800000000+i, name)
			}
		}
		if _, err := runWith(t, text, Options{Window: time.Second}); refused != (err != nil) || refused && !strings.Contains(err.Error(), "slip") {
			t.Errorf("a line with %s: %v", metrics, err)
		}
	}
}

func TestStrayDatesGiveFewWindows(t *testing.T) {
	for strays := range 6 {
		text := header + "1800000000,a,ifOperStatus,1\n"
		for i := range strays {
			text += fmt.Sprintf("%d-01-01T00:00:00Z,a,ifOperStatus,1\n", 1971+10*i)
		}
		recording, err := Read(t.Context(), strings.NewReader(text), Options{Window: 10 * time.Second})
		if err != nil {
			t.Fatal(err)
		}
		windows := 0
		for _, err := range recording.Windows() {
			if windows++; err != nil || windows > 1+strays*15_000 {
				t.Fatalf("%d stray dates give %d windows or more (%v)", strays, windows, err)
			}
		}
	}
}

func TestAStateMayBeAWordAndIsExplained(t *testing.T) {
	t.Parallel()
	text := header + "1800000000,a,ifOperStatus,up\n1800000000,b,ifOperStatus,down\n1800000010,a,ifOperStatus,Down\n1800000010,b,ifOperStatus,2\n"
	if got, err := run(t, text); err != nil || !strings.Contains(got, ":00Z,a,1\n") || !strings.Contains(got, "e-15\n") {
		t.Errorf("got %s, %v", got, err)
	}
	if _, err := run(t, text+"1800000020,a,ifOperStatus,1x\n"); !strings.Contains(fmt.Sprint(err), "1x") {
		t.Errorf("a garbled number gave %v", err)
	}
	var out strings.Builder
	recording, err := Read(t.Context(), strings.NewReader(text), Options{Window: 10 * time.Second})
	if err == nil {
		err = recording.Explain(t.Context(), &out, func() {})
	}
	if got := out.String(); err != nil || !strings.Contains(got, "profile if-mib") || !strings.Contains(got, "ifOperStatus: it has never worked") {
		t.Errorf("got %s, %v", got, err)
	}
}
