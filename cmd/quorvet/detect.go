package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/detect"
	"github.com/quorvet/quorvet/internal/replay"
)

type detectCommands struct {
	Detect detectCommand `cmd:"" help:"Run the collector's test over a CSV of samples."`
}

type detectCommand struct {
	File   *os.File      `arg:"" help:"CSV with the columns time, line, metric and value, in any row order; may be gzipped. Use - for standard input."`
	Window time.Duration `default:"10s" help:"Length of a window."`
	Config string        `placeholder:"FILE" help:"Each metric's kind and bad direction; see examples/metrics."`
}

func (detectCommand) Help() string {
	return `Prints start,line,p for each window and line. The p-value is empty while a line is warming up or silent.

Examples:

	quorvet detect samples.csv > p-values.csv
	quorvet detect week.csv.gz --window 1m --config examples/metrics/dsl.yaml`
}

func (c *detectCommand) Run(ctx context.Context, logger *slog.Logger) error {
	defer c.File.Close()
	config, err := readTestConfig(c.Config)
	if err != nil {
		return err
	}
	progress := rate.Sometimes{Interval: 2 * time.Second}
	progress.Do(func() {}) // A short run says nothing.
	recording, err := replay.Read(ctx, c.File, replay.Options{Config: config, Window: c.Window, Progress: func(rows int) {
		progress.Do(func() { logger.Info("reading", "rows", rows) })
	}})
	if err != nil {
		return fmt.Errorf("%s: %w", c.File.Name(), err)
	}
	if recording.Empty > 0 {
		logger.Warn("skipped rows that have no finite value", "rows", recording.Empty)
	}
	windows := recording.Remaining()
	verdicts, err := recording.WriteCSV(ctx, os.Stdout, func() {
		progress.Do(func() { logger.Info("testing", "done", windows-recording.Remaining(), "windows", windows) })
	})
	if err == nil && verdicts == 0 {
		logger.Warn(fmt.Sprintf("no verdicts: a line needs samples in more than %d windows", detect.WarmUp), "samples", recording.Samples, "windows", windows)
	}
	return err
}
