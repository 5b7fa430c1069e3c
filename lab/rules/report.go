package main

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"

	"gonum.org/v1/gonum/stat"

	"github.com/quorvet/quorvet/internal/support/table"
)

// estimate is a mean with its standard error.
type estimate struct{ mean, se float64 }

func estimateOf(samples []float64) estimate {
	mean, deviation := stat.MeanStdDev(samples, nil)
	return estimate{mean, deviation / math.Sqrt(float64(len(samples)))}
}

func (e estimate) fields() []string {
	return []string{fmt.Sprintf("%.2f", e.mean), fmt.Sprintf("%.2f", e.se)}
}

func (e estimate) String() string { return strings.Join(e.fields(), " ± ") }

// section is a titled table. Its first row is the header.
type section struct {
	title string
	rows  [][]string
}

// writeReport saves sections as Markdown, and prints them.
func (l *lab) writeReport(name string, sections ...section) error {
	var text bytes.Buffer
	fmt.Fprintf(&text, "Written by `go run ./lab/rules %s --seed %d`. ± is one standard error.\n", strings.TrimSuffix(name, ".md"), l.Seed)
	for _, s := range sections {
		fmt.Fprintf(&text, "\n## %s\n\n", s.title)
		for i, row := range s.rows {
			fmt.Fprintf(&text, "| %s |\n", strings.Join(row, " | "))
			if i == 0 {
				fmt.Fprintf(&text, "|%s\n", strings.Repeat(" --- |", len(row)))
			}
		}
	}
	fmt.Println(text.String())
	return os.WriteFile(filepath.Join(l.Out, name), text.Bytes(), 0o644)
}

func (l *lab) writeCSV(name string, rows [][]string) error {
	var text bytes.Buffer
	out := table.NewWriter(&text)
	for _, row := range rows {
		_ = out.Write(row...) // Flush reports it.
	}
	if err := out.Flush(); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(l.Out, name), text.Bytes(), 0o644)
}
