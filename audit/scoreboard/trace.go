package main

import (
	"fmt"
	"io"
	"math"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
)

// A trace prints one polled line's samples, with the p-value that follows them. A nil trace prints nothing.
type trace struct {
	out     io.Writer
	line    int
	samples []byte
}

func (t *trace) sample(line int, value float64, faulty bool) {
	if t == nil || line != t.line {
		return
	}
	t.samples = fmt.Appendf(t.samples, " %.12g", value)
	if faulty {
		t.samples = append(t.samples, '!')
	}
}

func (t *trace) verdict(now time.Duration, d *detect.Detector, values []float64) {
	if t == nil || len(t.samples) == 0 {
		return
	}
	if p := values[t.line]; math.IsNaN(p) {
		fmt.Fprintf(t.out, "%v\tblind\t%s\t%s\n", now, t.samples, d.WhyBlind(t.line))
	} else {
		fmt.Fprintf(t.out, "%v\t%.1e\t%s\n", now, p, t.samples)
	}
	t.samples = t.samples[:0]
}
