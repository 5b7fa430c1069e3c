package client

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// Sum recomputes the window's digest from what the API served, given
// Status.Cluster and the window's blind lines. docs/api.md defines it.
func (w *Window) Sum(cluster string, blind BlindLines) string {
	hash := sha256.New()
	text := bufio.NewWriter(hash)
	fmt.Fprintf(text, "quorvet-window/1 %s %s\n", cluster, w.Previous)
	fmt.Fprintln(text, w.Number, w.Epoch, w.Status, w.LatencyMS, w.AlertCount, w.BlindLines, w.DegradedLines)
	for _, alert := range w.Alerts {
		fmt.Fprintln(text, len(alert.Line), alert.Line, alert.E)
	}
	if !blind.All {
		for _, line := range blind.Lines {
			fmt.Fprintln(text, len(line), line)
		}
	}
	_ = text.Flush() // A hash takes every write.
	return hex.EncodeToString(hash.Sum(nil))
}
