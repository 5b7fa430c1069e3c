package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/offline/replay"
)

// samples is a recording of metrics, and how to test it.
type samples struct {
	File   *os.File      `arg:"" help:"CSV with the columns time, line, metric and value, in any row order; may be gzipped. Use - for standard input."`
	Window time.Duration `default:"10s" help:"Length of a window."`
	Config string        `placeholder:"FILE" help:"Each metric's kind and bad direction; see examples/metrics."`
}

// read loads the recording. Call tested after each window, to log the progress.
func (c *samples) read(ctx context.Context, logger *slog.Logger) (recording *replay.Recording, tested func(), err error) {
	defer c.File.Close()
	config, err := readTestConfig(c.Config)
	if err != nil {
		return nil, nil, err
	}
	progress := rate.Sometimes{Interval: 2 * time.Second}
	progress.Do(func() {}) // A short run says nothing.
	recording, err = replay.Read(ctx, c.File, replay.Options{Config: config, Window: c.Window, Progress: func(rows int) {
		progress.Do(func() { logger.Info("reading", "rows", rows) })
	}})
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", c.File.Name(), err)
	}
	logMetrics(logger, recording)
	if recording.Empty > 0 {
		logger.Warn("skipped rows that have no finite value", "rows", recording.Empty)
	}
	windows := recording.Remaining()
	return recording, func() {
		progress.Do(func() { logger.Info("testing", "done", windows-recording.Remaining(), "windows", windows) })
	}, nil
}

// logMetrics says what became of each metric, since a wrong name in the file or the config shows nowhere else.
func logMetrics(logger *slog.Logger, recording *replay.Recording) {
	names := recording.Metrics
	logger.Info("read", "samples", recording.Samples, "lines", len(recording.Lines), "metrics", names.Tested)
	if len(names.Rare) > 0 {
		logger.Warn("these metrics have too few rows to be tested", "metrics", names.Rare)
	}
	if len(names.Ignored) > 0 {
		logger.Warn("the config or a profile ignores these metrics", "metrics", names.Ignored)
	}
	if len(names.Absent) > 0 {
		logger.Warn("the file has no metric for these entries of the config", "entries", names.Absent)
	}
}
