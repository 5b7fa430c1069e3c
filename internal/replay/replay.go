// Package replay runs the collector's test over samples recorded in a CSV file.
package replay

import (
	"context"
	"fmt"
	"io"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/detect"
	"github.com/quorvet/quorvet/internal/table"
)

// Options configure Read.
type Options struct {
	Config detect.Config
	// Window is a whole number of milliseconds.
	Window time.Duration
	// Progress, if set, is called now and then with the number of rows read so far.
	Progress func(rows int)
}

// A Recording is a file's samples, sorted into windows. It takes 24 bytes a sample.
type Recording struct {
	// Lines are the lines' names, in the order in which they first appear.
	Lines []string
	// Metrics are the names of the tested metrics, in the same order.
	Metrics []string
	// Samples counts the rows that are tested, Empty those with no finite value,
	// and Ignored those of metrics that the config ignores.
	Samples, Empty, Ignored int

	window   time.Duration
	detector *detect.Detector
	position map[string]uint32
	byWindow map[int64]*[]sample
}

type sample struct {
	at           int64
	value        float64
	line, metric uint32
}

// Window is the test's result for one window.
type Window struct {
	Number int64
	Start  time.Time
	// P holds each line's p-value, NaN where there is no verdict. It is reused for the next window.
	P []float64
}

var columns = []table.Column{
	{Name: "time", Aliases: []string{"timestamp", "datetime", "date", "epoch"}},
	{Name: "line", Aliases: []string{"line_id"}},
	{Name: "metric", Aliases: []string{"metric_name"}},
	{Name: "value"},
}

// Read loads CSV with the columns time, line, metric and value. The rows may be in any order.
func Read(ctx context.Context, in io.Reader, options Options) (*Recording, error) {
	if options.Window < time.Millisecond || options.Window%time.Millisecond != 0 {
		return nil, fmt.Errorf("the window is %v: it must be a whole number of milliseconds, at least one", options.Window)
	}
	r := &Recording{
		window:   options.Window,
		detector: detect.New(options.Config, options.Window),
		position: map[string]uint32{},
		byWindow: map[int64]*[]sample{},
	}
	var last cursor
	count := 0
	err := table.Each(in, columns, func(rows *table.Reader, fields []string) error {
		if count++; count%(1<<16) == 0 {
			if options.Progress != nil {
				options.Progress(count)
			}
			if err := ctx.Err(); err != nil {
				return err
			}
		}
		return r.add(rows, fields, &last)
	})
	if err != nil {
		return nil, err
	}
	r.Lines = r.detector.Lines()
	return r, nil
}

// A cursor remembers the previous row's time and line, which the next row usually shares.
type cursor struct {
	time, name string
	at         int64
	line       uint32
	samples    *[]sample
}

func (r *Recording) add(rows *table.Reader, fields []string, last *cursor) error {
	when, name, metric, text := fields[0], fields[1], fields[2], fields[3]
	if name == "" || metric == "" {
		return rows.Errorf("the line or the metric is empty")
	}
	if err := r.seek(rows, when, last); err != nil {
		return err
	}
	if name != last.name {
		last.name, last.line = name, r.line(name)
	}
	id, tested := r.detector.Metric(metric)
	if !tested && !r.detector.Ignores(metric) {
		return rows.Errorf("metric %q is one too many: name it in the config, or ignore some (%d are tested without)", metric, detect.MaxMetrics)
	}
	if !tested {
		r.Ignored++
		return nil
	}
	if int(id) == len(r.Metrics) {
		r.Metrics = append(r.Metrics, strings.Clone(metric))
	}
	value, err := valueOf(rows, text)
	if err != nil {
		return err
	}
	if math.IsNaN(value) || math.IsInf(value, 0) {
		r.Empty++
		return nil
	}
	if math.Abs(value) > detect.MaxValue {
		return rows.Errorf("value %q is over %g", text, detect.MaxValue)
	}
	if len(*last.samples) == detect.MaxWaiting {
		return rows.Errorf("one window has over %d samples: use a shorter one", detect.MaxWaiting)
	}
	*last.samples = append(*last.samples, sample{last.at, value, last.line, uint32(id)})
	r.Samples++
	return nil
}

// seek moves the cursor to a row's time.
func (r *Recording) seek(rows *table.Reader, when string, last *cursor) error {
	if when == last.time && last.samples != nil {
		return nil
	}
	t, err := rows.Time(when)
	if err != nil {
		return err
	}
	if year := t.UTC().Year(); year < 1970 || year > 2200 {
		return rows.Errorf("time %q is not between 1970 and 2200", when)
	}
	last.time, last.at = when, t.UnixNano()
	window := last.at / int64(r.window)
	if last.samples = r.byWindow[window]; last.samples == nil {
		last.samples = new([]sample)
		r.byWindow[window] = last.samples
	}
	return nil
}

func (r *Recording) line(name string) uint32 {
	line, ok := r.position[name]
	if !ok {
		name = strings.Clone(name)
		line = uint32(r.detector.AddLine(name))
		r.position[name] = line
	}
	return line
}

// valueOf reads the ways of writing "no reading" as NaN.
func valueOf(rows *table.Reader, text string) (float64, error) {
	switch text {
	case "", "-", "NA", "N/A", "n/a", "#N/A", "null", "NULL", "None":
		return math.NaN(), nil
	}
	return rows.Float(text)
}

// longestGap is how many windows in a row are yielded when they hold neither samples nor verdicts.
const longestGap = 1000

// Windows tests the recording, and can do so only once. It yields the windows
// from the first sample's to the last's, in order, cutting short any gap in
// which nothing at all is heard.
func (r *Recording) Windows() iter.Seq[Window] {
	return func(yield func(Window) bool) {
		numbers := slices.Sorted(maps.Keys(r.byWindow))
		for i, number := range numbers {
			r.detector.Close(number - 1)
			for _, s := range *r.byWindow[number] {
				r.detector.Observe(int(s.line), detect.MetricID(s.metric), time.Unix(0, s.at), s.value)
			}
			delete(r.byWindow, number)
			next := numbers[min(i+1, len(numbers)-1)]
			for blind := 0; blind <= longestGap; {
				w := Window{number, time.Unix(0, number*int64(r.window)).UTC(), r.detector.Close(number)}
				if !yield(w) {
					return
				}
				if number++; number >= next {
					break
				}
				if !slices.ContainsFunc(w.P, func(p float64) bool { return !math.IsNaN(p) }) {
					blind++
				}
			}
		}
	}
}

// Remaining returns how many windows with samples Windows has yet to test.
func (r *Recording) Remaining() int { return len(r.byWindow) }
