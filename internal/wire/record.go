package wire

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/bits"
	"strconv"
)

// Label says whether a window's set was committed within the Deadline.
type Label byte

// The labels.
const (
	Published Label = 1
	Deferred  Label = 2
)

func (l Label) String() string {
	if l == Published {
		return "published"
	}
	return "deferred"
}

// Strength is an alert's merged e-value in one byte: five bits of exponent and
// three of mantissa, in units of 4. It is rounded down, by at most an eighth
// above 32, and stops at 6.4e10, so it is still an e-value.
type Strength uint8

// StrengthOf rounds an e-value down.
func StrengthOf(e float64) Strength {
	units := uint64(min(e/4, 15<<30))
	if units < 8 {
		return Strength(units)
	}
	shift := bits.Len64(units) - 4
	return Strength((shift+1)<<3 | int(units>>shift&7))
}

// Value returns the e-value.
func (s Strength) Value() uint64 {
	if s < 8 {
		return 4 * uint64(s)
	}
	return 4 * (8 + uint64(s&7)) << (s>>3 - 1)
}

// Alert is one line in a window's set.
type Alert struct {
	Line uint32
	E    Strength
}

// Digest is a SHA-256 sum. The first record's Previous is all zeros.
type Digest [sha256.Size]byte

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// Summary is a record without its lists.
type Summary struct {
	Window int64
	Epoch  uint64
	Status Label
	// LatencyMS runs from the window's close until a leader knew its set to be committed.
	LatencyMS int64

	AlertLines, BlindLines, DegradedLines int
	// AllBlind says that every line of the epoch is blind. The record then lists none.
	AllBlind bool

	Previous, Digest Digest
}

// Record is a decided window. It never changes. Both lists ascend by line id.
type Record struct {
	Summary
	Alerts []Alert
	Blind  []uint32
}

// Sum computes the record's digest from the names that readers see: the
// SHA-256 of this text, where every row ends in a newline, numbers are
// decimal, and a name is preceded by its length in bytes.
//
//	quorvet-window/1 CLUSTER PREVIOUS
//	WINDOW EPOCH STATUS LATENCY_MS ALERTS BLIND_LINES DEGRADED_LINES
//	LENGTH NAME E    (for each alert)
//	LENGTH NAME      (for each blind line, unless all lines are blind)
func (r *Record) Sum(cluster string, name func(line uint32) string) Digest {
	hash := sha256.New()
	text := bufio.NewWriter(hash)
	fmt.Fprintf(text, "quorvet-window/1 %s %s\n%d %d %s %d %d %d %d\n", cluster, r.Previous,
		r.Window, r.Epoch, r.Status, r.LatencyMS, r.AlertLines, r.BlindLines, r.DegradedLines)
	var row []byte
	for _, alert := range r.Alerts {
		row = append(appendName(row[:0], name(alert.Line)), ' ')
		row = append(strconv.AppendUint(row, alert.E.Value(), 10), '\n')
		_, _ = text.Write(row) // A hash takes every write.
	}
	for _, line := range r.Blind {
		row = append(appendName(row[:0], name(line)), '\n')
		_, _ = text.Write(row)
	}
	_ = text.Flush()
	return Digest(hash.Sum(nil))
}

func appendName(row []byte, name string) []byte {
	return append(append(strconv.AppendInt(row, int64(len(name)), 10), ' '), name...)
}
