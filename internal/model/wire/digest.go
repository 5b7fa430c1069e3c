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
	return r.SumOf(slices.Values(r.Alerts), cluster, name)
}

// SumOf is Sum for a record whose alerts are kept apart from it.
func (r *Record) SumOf(alerts iter.Seq[Alert], cluster string, name func(line uint32) string) Digest {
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
	digest, _ := sum(l.heading(cluster, len(l.Alerts), len(undecided)), slices.Values(l.Alerts), slices.Values(undecided), name, nil)
	return digest
}

// SumOf is Sum, with some alerts in place of the list's own. goOn, if set, is asked every few milliseconds, and may wait. It ends the work by saying no.
func (l *LateList) SumOf(cluster string, alerts *AlertList, undecided lineset.Set, name func(line uint32) string, goOn func() bool) (_ Digest, whole bool) {
	return sum(l.heading(cluster, alerts.Len(), undecided.Len()), alerts.All(), undecided.All(), name, goOn)
}

func (l *LateList) heading(cluster string, alerts, undecided int) string {
	return fmt.Sprintf("quorvet-late/1 %s %s\n%d %s %t %d %d\n", cluster, l.Previous, l.Window, l.Status, l.Complete, alerts, undecided)
}

// sum hashes its text in pieces that stay in the processor's cache.
func sum(heading string, alerts iter.Seq[Alert], lines iter.Seq[uint32], name func(line uint32) string, goOn func() bool) (_ Digest, whole bool) {
	const piece, longestRow = 16 << 10, 512 // No name is longer than 255 bytes.
	const piecesPerStep = 64
	hash, text, n, pieces := sha256.New(), new([piece + longestRow]byte), 0, 0
	_, _ = hash.Write([]byte(heading)) // A hash takes every write.
	row := func(called string, end *snippet) (more bool) {
		n += rowStarts[len(called)].put(text[n:])
		n += copy(text[n:], called)
		if n += end.put(text[n:]); n < piece {
			return true
		}
		_, _ = hash.Write(text[:n])
		n, pieces = 0, pieces+1
		return pieces%piecesPerStep != 0 || goOn == nil || goOn()
	}
	for alert := range alerts {
		if !row(name(alert.Line), &alertEnds[alert.E]) {
			return Digest{}, false
		}
	}
	for line := range lines {
		if !row(name(line), &lineEnd) {
			return Digest{}, false
		}
	}
	_, _ = hash.Write(text[:n])
	return Digest(hash.Sum(nil)), true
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
