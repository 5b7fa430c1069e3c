package main

import (
	"fmt"
	"io"
)

// A spot is one window of one line in a case.
type spot struct{ repeat, line, window int }

func (s spot) in(window int) *spot {
	s.window = window
	return &s
}

func (s spot) String() string { return fmt.Sprintf("%d:%d:%d", s.repeat, s.line, s.window) }

func (s *spot) UnmarshalText(text []byte) error {
	if _, err := fmt.Sscanf(string(text), "%d:%d:%d", &s.repeat, &s.line, &s.window); err != nil {
		return fmt.Errorf("%q is not REPEAT:LINE:WINDOW", text)
	}
	return nil
}

// show prints a line's faults, and its p-values and samples for six steps on either side of a spot.
func show(out io.Writer, quorvet program, c testCase, seed uint64, at spot) error {
	f := newFleet(c, seed, at.repeat)
	if at.line < 0 || at.line >= f.lines || at.window < 0 || at.window >= f.windows {
		return fmt.Errorf("%s is outside the case, which has %d lines and %d windows", at, f.lines, f.windows)
	}
	verdicts, err := quorvet.detect(f)
	if err != nil {
		return err
	}
	for _, fault := range f.faults[at.line] {
		fmt.Fprintf(out, "fault from window %.1f to %.1f\n", fault.from/float64(f.window), fault.end()/float64(f.window))
	}
	samples := map[int][]byte{}
	for r := range f.readings(at.line) {
		window := f.windowOf(r)
		samples[window] = append(samples[window], ' ')
		for _, value := range r.values {
			samples[window] = appendNumber(append(samples[window], ' '), value, valueDigits)
		}
	}
	reach := 6 * f.step() / f.window
	for window := max(0, at.window-reach); window < min(f.windows, at.window+reach+1); window++ {
		fmt.Fprintf(out, "%d  p=%-7.1e%s\n", window, verdicts[at.line][window].p, samples[window])
	}
	return nil
}
