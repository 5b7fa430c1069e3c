package replay

import (
	"context"
	"errors"
	"io"
	"math"
	"strconv"
	"time"

	"github.com/quorvet/quorvet/internal/support/table"
)

// WriteCSV tests the recording and writes start,line,p for every window and
// line, with an empty p where there is no verdict. It calls progress after each
// window, and returns the number of verdicts.
func (r *Recording) WriteCSV(ctx context.Context, to io.Writer, progress func()) (verdicts int, err error) {
	out := table.NewWriter(to)
	if err := out.Write("start", "line", "p"); err != nil {
		return 0, err
	}
	for w, err := range r.Windows() {
		if err = errors.Join(err, ctx.Err()); err != nil {
			return verdicts, err
		}
		start := w.Start.Format(time.RFC3339Nano)
		for line, p := range w.P {
			text := ""
			if !math.IsNaN(p) {
				text = strconv.FormatFloat(p, 'g', 6, 64)
				verdicts++
			}
			if err := out.Write(start, r.Lines[line], text); err != nil {
				return verdicts, err
			}
		}
		progress()
	}
	return verdicts, out.Flush()
}

// Explain tests the recording, and writes what each metric was taken for and why lines were blind at the end. It calls progress after each window.
func (r *Recording) Explain(ctx context.Context, to io.Writer, progress func()) error {
	for _, err := range r.Windows() {
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		progress()
	}
	return r.detector.Explain(to, nil)
}
