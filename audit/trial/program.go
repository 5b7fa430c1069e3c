package main

import (
	"bufio"
	"bytes"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

//go:embed metrics.yaml
var metricsConfig []byte

const (
	// midnight, in Unix seconds, begins the day on which every fleet starts.
	midnight = 1798761600
	// timeDigits reach to the millisecond.
	timeDigits, valueDigits = 13, 8
)

// A program is the quorvet under trial.
type program struct{ path, config string }

// prepare builds the program in scratch, unless it is given one.
func prepare(path, scratch string) (program, error) {
	p := program{path, filepath.Join(scratch, "metrics.yaml")}
	if path == "" {
		p.path = filepath.Join(scratch, "quorvet")
		if output, err := exec.Command("go", "build", "-o", p.path, "github.com/quorvet/quorvet/cmd/quorvet").CombinedOutput(); err != nil {
			return p, fmt.Errorf("building quorvet: %w\n%s", err, output)
		}
	}
	return p, os.WriteFile(p.config, metricsConfig, 0o600)
}

// A verdict is what became of one line in one window.
type verdict struct {
	p      float64 // NaN if there was none
	polled bool
}

// detect returns the verdicts on a fleet, by line and then by window.
func (p program) detect(f *fleet) ([][]verdict, error) {
	command := exec.Command(p.path, "detect", "-", fmt.Sprintf("--window=%ds", f.window))
	if f.configured {
		command.Args = append(command.Args, "--config="+p.config)
	}
	// Cases run side by side, one to a core.
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=300")
	var output, log bytes.Buffer
	command.Stdout, command.Stderr = &output, &log
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	verdicts := make([][]verdict, f.lines)
	for line := range verdicts {
		verdicts[line] = slices.Repeat([]verdict{{p: math.NaN()}}, f.windows)
	}
	if err := errors.Join(writeSamples(input, f, verdicts), input.Close(), command.Wait()); err != nil {
		return nil, fmt.Errorf("%w\n%s", err, &log)
	}
	return verdicts, readVerdicts(output.String(), f, verdicts)
}

// writeSamples writes a fleet as CSV, and marks the windows in which each line was polled.
func writeSamples(to io.Writer, f *fleet, verdicts [][]verdict) error {
	out := bufio.NewWriterSize(to, 1<<16)
	row := []byte("time,line,metric,value\n")
	for line := range f.lines {
		name := ",l" + strconv.Itoa(line) + ","
		for r := range f.readings(line) {
			if window := f.windowOf(r); window < f.windows {
				verdicts[line][window].polled = true
			}
			for i, value := range r.values {
				row = appendNumber(row, float64(midnight+f.start)+float64(r.millis)/1000, timeDigits)
				row = append(append(row, name...), f.story.Metrics[i].Name...)
				row = append(appendNumber(append(row, ','), value, valueDigits), '\n')
			}
			if _, err := out.Write(row); err != nil {
				return err
			}
			row = row[:0]
		}
	}
	return out.Flush()
}

// appendNumber writes a whole number in full, and any other to so many digits.
func appendNumber(to []byte, x float64, digits int) []byte {
	if x == math.Trunc(x) && math.Abs(x) < 1e15 {
		return strconv.AppendInt(to, int64(x), 10)
	}
	return strconv.AppendFloat(to, x, 'g', digits, 64)
}

// readVerdicts fills in the p-values from rows of start,line,p.
func readVerdicts(output string, f *fleet, verdicts [][]verdict) error {
	_, rows, _ := strings.Cut(output, "\n")
	for row := range strings.Lines(rows) {
		start, rest, _ := strings.Cut(strings.TrimSpace(row), ",")
		name, value, _ := strings.Cut(rest, ",")
		if value == "" {
			continue
		}
		at, badStart := time.Parse(time.RFC3339, start)
		line, badLine := strconv.Atoi(strings.TrimPrefix(name, "l"))
		p, badP := strconv.ParseFloat(value, 64)
		window := (int(at.Unix()) - midnight - f.start) / f.window
		if errors.Join(badStart, badLine, badP) != nil || window < 0 || line < 0 || line >= f.lines || !(p >= 0 && p <= 1) {
			return fmt.Errorf("detect printed a bad row: %q", row)
		}
		// A late timestamp can spill past the last window.
		if window < f.windows {
			verdicts[line][window].p = p
		}
	}
	return nil
}
