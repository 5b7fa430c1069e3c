package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/offline/replay"
)

type detectCommand struct {
	Samples samples `embed:""`
	Explain bool    `help:"Print what each metric is taken for, and why lines end blind, in place of the p-values."`
}

func (detectCommand) Help() string {
	return `Prints start,line,p for each window and line. The p-value is empty while a line is warming up or silent.

Examples:

	quorvet detect samples.csv > p-values.csv
	quorvet detect samples.csv --explain
	quorvet detect week.csv.gz --window 1m --config examples/metrics/dsl.yaml`
}

func (c *detectCommand) Run(ctx context.Context, logger *slog.Logger) error {
	recording, tested, err := c.Samples.read(ctx, logger)
	if err != nil {
		return err
	}
	if c.Explain {
		defer warnOfNoise(recording, logger)
		return recording.Explain(ctx, os.Stdout, tested)
	}
	verdicts, err := recording.WriteCSV(ctx, os.Stdout, tested)
	warnOfNoise(recording, logger)
	if err == nil && verdicts == 0 {
		logger.Warn(fmt.Sprintf("no verdicts: a line needs samples in more than %d windows", detect.WarmUp), "samples", recording.Samples)
	}
	return err
}

func warnOfNoise(recording *replay.Recording, logger *slog.Logger) {
	for _, warning := range recording.Warnings() {
		logger.Warn(warning)
	}
}
