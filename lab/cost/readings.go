package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

const heading = "% of a core\tprivate MiB\tGB written a day\tms to report\tblind\toutliers\tin a storm: ms\toutliers"

// A reading is what a collector had used by the middle of one window, and what it made of the last.
type reading struct {
	at               time.Time
	cpu              time.Duration
	private, written float64 // bytes
	test             float64 // seconds from the close to the report
	blind, outliers  float64
}

type readings struct{ calm, storm []reading }

func (r *rig) read(ctx context.Context, storm bool) error {
	process, err := procfs.NewProc(r.collector.ID())
	if err != nil {
		return err
	}
	status, statusErr := process.NewStatus()
	io, ioErr := process.IO()
	threads, threadsErr := procfs.AllThreads(process.PID)
	metrics, metricsErr := r.call(ctx, "/metrics", nil)
	if err := errors.Join(statusErr, ioErr, threadsErr, metricsErr); err != nil {
		return err
	}
	now := reading{
		at: time.Now(), private: float64(status.RssAnon), written: float64(io.WriteBytes),
		test: gauge(metrics, "test_seconds"), blind: gauge(metrics, "no_data_lines"), outliers: gauge(metrics, "outlier_lines"),
	}
	for _, thread := range threads { // These count nanoseconds, where the process counts hundredths of a second.
		if scheduled, err := thread.Schedstat(); err == nil {
			now.cpu += time.Duration(scheduled.RunningNanoseconds)
		}
	}
	if storm {
		r.storm = append(r.storm, now)
	} else {
		r.calm = append(r.calm, now)
	}
	return nil
}

func gauge(metrics []byte, name string) float64 {
	_, rest, _ := strings.Cut(string(metrics), "\nquorvet_collector_"+name+" ")
	text, _, _ := strings.Cut(rest, "\n")
	value, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return math.NaN()
	}
	return value
}

func median(all []reading, of func(reading) float64) float64 {
	if len(all) == 0 {
		return math.NaN()
	}
	values := make([]float64, len(all))
	for i, one := range all {
		values[i] = of(one)
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// result returns the cells under heading.
func (r readings) result() string {
	if len(r.calm) < 2 {
		return "too short to measure"
	}
	first, last := r.calm[0], r.calm[len(r.calm)-1]
	seconds := last.at.Sub(first.at).Seconds()
	milliseconds, outliers := func(one reading) float64 { return 1000 * one.test }, func(one reading) float64 { return one.outliers }
	return fmt.Sprintf("%.2f\t%.1f\t%.1f\t%.1f\t%.0f\t%.0f\t%.1f\t%.0f",
		100*(last.cpu-first.cpu).Seconds()/seconds, median(r.calm, func(one reading) float64 { return one.private / (1 << 20) }),
		(last.written-first.written)/seconds*86400/1e9, median(r.calm, milliseconds),
		median(r.calm, func(one reading) float64 { return one.blind }), median(r.calm, outliers), median(r.storm, milliseconds), median(r.storm, outliers))
}
