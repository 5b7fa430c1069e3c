package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"

	"github.com/quorvet/quorvet/internal/offline/decide"
)

type decideCommand struct {
	File    *os.File `arg:"" help:"CSV with the columns line, collector and p, in any order of rows; - for standard input. An empty p is a missing report."`
	Lines   *int     `placeholder:"M" help:"Lines in the inventory. Default: the lines that the file names."`
	PerLine *int     `placeholder:"K" help:"Collectors assigned to each line. Default: the most that the file gives one line."`
	Alpha   float64  `placeholder:"A" default:"0.05" help:"The bound on the false discovery rate. Default: ${default}."`
}

func (*decideCommand) Help() string {
	return `Prints the alerts as CSV, strongest first, and a summary on standard error.
Give --lines and --per-line whenever the file leaves out quiet lines or silent
collectors: the guarantee needs the true sizes.

Examples:

	quorvet decide window.csv
	quorvet decide window.csv.gz --lines 2000000 --per-line 21 > alerts.csv`
}

func (c *decideCommand) Run(ctx context.Context) error {
	defer c.File.Close()
	options := decide.Options{Alpha: c.Alpha}
	if c.Lines != nil {
		if options.Lines = *c.Lines; options.Lines < 1 {
			return errors.New("--lines must be at least 1")
		}
	}
	if c.PerLine != nil {
		if options.PerLine = *c.PerLine; options.PerLine < 1 {
			return errors.New("--per-line must be at least 1")
		}
	}
	// The rows hold no pointers, so collecting often is cheap, and it keeps the
	// peak close to what is live.
	debug.SetGCPercent(10)
	result, err := decide.Window(ctx, c.File, options)
	if err != nil {
		return fmt.Errorf("%s: %w", c.File.Name(), err)
	}
	c.summarise(result)
	return result.WriteCSV(os.Stdout)
}

func (c *decideCommand) summarise(result decide.Result) {
	if c.Lines == nil {
		fmt.Fprintf(os.Stderr, "inferred --lines %d, the number of lines that the file names\n", result.Lines)
	}
	if c.PerLine == nil {
		fmt.Fprintf(os.Stderr, "inferred --per-line %d, the most collectors that the file gives one line\n", result.PerLine)
	}
	if result.Repeats > 0 {
		fmt.Fprintf(os.Stderr, "repeated rows ignored: %d (a collector's first p-value for a line stands)\n", result.Repeats)
	}
	fmt.Fprintf(os.Stderr, "alerts: %d, lines: %d, blind (too few p-values to alert): %d, not in the file: %d\n",
		len(result.Alerts), result.Lines, result.Blind, result.Unlisted)
}
