// Package replay runs the collector's test over samples recorded in a CSV file.
package replay

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/places"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/table"
)

// Options configure Read.
type Options struct {
	Config detect.Config
	// Window is a whole number of milliseconds.
	Window time.Duration
	// Progress, if set, is called now and then with the number of rows read so far.
	Progress func(rows int)
	// Memory is how many bytes of samples are held before they go to a temporary file. The default is 16 MiB.
	Memory int
}

// A Recording is a file's samples, sorted into windows.
type Recording struct {
	// Lines are the lines' names, in the order in which they first appear.
	Lines   []string
	Metrics Names
	// Samples counts the rows that are tested, and Empty those with no finite value.
	Samples, Empty int

	window   time.Duration
	detector *detect.Detector
	gauges   *places.Gauges
	lines    topology.Numbering
	metrics  metrics
	labels   labelSets
	streams  map[streamKey]*detect.Stream // of the metrics that have labels
	spool    spool
	order    order
	hours    localHours
}

var columns = []table.Column{
	{Name: "time", Aliases: []string{"timestamp", "datetime", "date", "epoch"}},
	{Name: "line", Aliases: []string{"line_id"}},
	{Name: "metric", Aliases: []string{"metric_name", "field"}},
	{Name: "value"},
}

// Read loads CSV with the columns time, line, metric and value. The rows may be in any order.
func Read(ctx context.Context, in io.Reader, options Options) (*Recording, error) {
	if options.Window < time.Millisecond || options.Window%time.Millisecond != 0 {
		return nil, fmt.Errorf("the window is %v: it must be a whole number of milliseconds, at least one", options.Window)
	}
	r := &Recording{
		window:   options.Window,
		hours:    localHours{},
		labels:   newLabelSets(),
		streams:  map[streamKey]*detect.Stream{},
		detector: detect.New(options.Config, options.Window),
		gauges:   places.NewGauges(options.Window),
		metrics:  metrics{config: options.Config, byName: map[string]*metric{}},
		spool:    spool{memory: cmp.Or(options.Memory, defaultMemory), windows: map[int64]*bucket{}},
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
	if err == nil {
		err = cmp.Or(r.metrics.check(), r.hours.check())
	}
	if err != nil {
		r.spool.close()
		return nil, err
	}
	r.Lines, r.Metrics = r.detector.Lines(), r.metrics.names()
	return r, nil
}

// A cursor remembers the previous row's time, which the next row usually shares.
type cursor struct {
	time   string
	offset int64
	bucket *bucket
	hour   *localHour // nil if the time has a zone
}

func (r *Recording) add(rows *table.Reader, fields []string, last *cursor) error {
	when, name, metricName, text := fields[0], fields[1], fields[2], fields[3]
	if name == "" || metricName == "" {
		return rows.Errorf("the line or the metric is empty")
	}
	if err := r.seek(rows, when, last); err != nil {
		return err
	}
	line, err := r.line(name)
	if err != nil {
		return rows.Errorf("line: %w", err)
	}
	series, err := r.labels.cut(metricName, r.metrics.config)
	if err != nil {
		return rows.Errorf("%w", err)
	}
	m, err := r.metrics.find(rows, series.metric, r.detector)
	if err != nil {
		return err
	}
	m.labelled = m.labelled || series.labels != 0
	if m.note(line); !m.tested {
		return nil
	}
	value, err := r.valueOf(rows, m, text)
	switch {
	case err != nil:
		return err
	case math.IsNaN(value):
		r.Empty++
		return nil
	case math.Abs(value) > detect.MaxValue && !math.IsInf(value, 0):
		return rows.Errorf("value %q is over %g", text, detect.MaxValue)
	case last.bucket.count == detect.MaxWaiting:
		return rows.Errorf("one window has over %d samples: use a shorter one", detect.MaxWaiting)
	}
	if r.Samples++; last.hour != nil {
		last.hour.rows++
	}
	return r.spool.add(last.bucket, sample{last.offset, value, line, uint32(m.id), series.labels})
}

// seek moves the cursor to a row's time.
func (r *Recording) seek(rows *table.Reader, when string, last *cursor) error {
	if when == last.time && last.bucket != nil {
		return nil
	}
	t, err := rows.Time(when)
	if err != nil {
		return err
	}
	if year := t.UTC().Year(); year < 1970 || year > 2200 {
		return rows.Errorf("time %q is not between 1970 and 2200", when)
	}
	if last.hour = nil; rows.Local() {
		last.hour = r.hours.add(t)
	}
	at := t.UnixNano()
	last.time, last.offset, last.bucket = when, at%int64(r.window), r.spool.bucket(at/int64(r.window))
	return nil
}

func (r *Recording) line(name string) (uint32, error) {
	line, err := r.lines.Number(name)
	if err == nil && int(line) == len(r.detector.Lines()) {
		r.detector.AddLine(r.lines.Name(line))
	}
	return line, err
}

// Warnings names the metrics that the windows so far have shown to be too noisy for a quick test.
func (r *Recording) Warnings() []string { return r.detector.Warnings() }
