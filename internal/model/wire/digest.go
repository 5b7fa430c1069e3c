package wire

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"iter"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// Digest is a SHA-256 sum. The first link of a chain has all zeros before it.
type Digest [sha256.Size]byte

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// Sum computes the record's digest from the names that readers see: the
// SHA-256 of this text, where every row ends in a newline, numbers are
// decimal, and a name is preceded by its length in bytes.
//
//	quorvet-window/1 CLUSTER PREVIOUS
//	WINDOW EPOCH STATUS LATENCY_MS ALERTS BLIND_LINES DEGRADED_LINES
//	LENGTH NAME E    (for each alert)
//	LENGTH NAME      (for each blind line, unless all lines are blind)
func (r *Record) Sum(cluster string, name func(line uint32) string) Digest {
	return r.SumOf(slices.Chunk(r.Alerts, batchSize), cluster, name)
}

// SumOf is Sum for a record whose alerts are kept apart from it, and come in batches.
func (r *Record) SumOf(alerts iter.Seq[[]Alert], cluster string, name func(line uint32) string) Digest {
	heading := fmt.Sprintf("quorvet-window/1 %s %s\n%d %d %s %d %d %d %d\n", cluster, r.Previous,
		r.Window, r.Epoch, r.Status, r.LatencyMS, r.AlertLines, r.BlindLines, r.DegradedLines)
	digest, _ := sum(heading, alerts, slices.Values(r.Blind), name, nil)
	return digest
}

// Sum computes a final list's digest in the same way, from this text.
//
//	quorvet-late/1 CLUSTER PREVIOUS
//	WINDOW STATUS COMPLETE ALERTS UNDECIDED_LINES
//	LENGTH NAME E    (for each late alert)
//	LENGTH NAME      (for each undecided line)
func (l *LateList) Sum(cluster string, undecided []uint32, name func(line uint32) string) Digest {
	digest, _ := sum(l.heading(cluster, len(l.Alerts), len(undecided)), slices.Chunk(l.Alerts, batchSize), slices.Values(undecided), name, nil)
	return digest
}

// SumOf is Sum, with some alerts in place of the list's own. goOn, if set, is asked every few milliseconds, and may wait. It ends the work by saying no.
func (l *LateList) SumOf(cluster string, alerts *AlertList, undecided lineset.Set, name func(line uint32) string, goOn func() bool) (_ Digest, whole bool) {
	return sum(l.heading(cluster, alerts.Len(), undecided.Len()), alerts.Batches(), undecided.All(), name, goOn)
}

func (l *LateList) heading(cluster string, alerts, undecided int) string {
	return fmt.Sprintf("quorvet-late/1 %s %s\n%d %s %t %d %d\n", cluster, l.Previous, l.Window, l.Status, l.Complete, alerts, undecided)
}

// sum hashes its text a batch of rows at a time, which stays in the processor's cache.
func sum(heading string, alerts iter.Seq[[]Alert], lines iter.Seq[uint32], name func(line uint32) string, goOn func() bool) (_ Digest, whole bool) {
	const batchesPerStep = 128
	hash, text, batches := sha256.New(), []byte(heading), 0
	flush := func() (more bool) {
		_, _ = hash.Write(text) // A hash takes every write.
		text, batches = text[:0], batches+1
		return batches%batchesPerStep != 0 || goOn == nil || goOn()
	}
	for batch := range alerts {
		text = appendAlertRows(text, batch, name)
		if !flush() {
			return Digest{}, false
		}
	}
	rows := 0
	for line := range lines {
		text, rows = appendRow(text, name(line), &lineEnd), rows+1
		if rows%batchSize == 0 && !flush() {
			return Digest{}, false
		}
	}
	_, _ = hash.Write(text)
	return Digest(hash.Sum(nil)), true
}

func appendAlertRows(text []byte, alerts []Alert, name func(line uint32) string) []byte {
	for _, alert := range alerts {
		text = appendRow(text, name(alert.Line), &alertEnds[alert.E])
	}
	return text
}

func appendRow(text []byte, name string, end *snippet) []byte {
	const longestRow = 512 // No name is longer than 255 bytes.
	text = slices.Grow(text, longestRow)
	row := (*[longestRow]byte)(text[len(text):cap(text)])
	n := rowStarts[len(name)].put(row[:])
	n += copy(row[n:], name)
	return text[:len(text)+n+end.put(row[n:])]
}

// snippet is a short text, padded so that one instruction copies it.
type snippet struct {
	padded [16]byte
	length int
}

func snip(format string, args ...any) (s snippet) {
	s.length = copy(s.padded[:], fmt.Sprintf(format, args...))
	return s
}

func (s *snippet) put(dst []byte) int {
	*(*[16]byte)(dst) = s.padded
	return s.length
}

// rowStarts has the text before a name of each length, and alertEnds the text after an alert's of each strength.
var rowStarts, alertEnds = func() (starts, ends [256]snippet) {
	for i := range 256 {
		starts[i], ends[i] = snip("%d ", i), snip(" %d\n", Strength(i).Value())
	}
	return starts, ends
}()

var lineEnd = snip("\n")
