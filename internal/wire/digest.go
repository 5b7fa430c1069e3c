package wire

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"strconv"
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
	heading := fmt.Sprintf("quorvet-window/1 %s %s\n%d %d %s %d %d %d %d\n", cluster, r.Previous,
		r.Window, r.Epoch, r.Status, r.LatencyMS, r.AlertLines, r.BlindLines, r.DegradedLines)
	return sum(heading, r.Alerts, r.Blind, name)
}

// Sum computes a final list's digest in the same way, from this text.
//
//	quorvet-late/1 CLUSTER PREVIOUS
//	WINDOW STATUS COMPLETE ALERTS UNDECIDED_LINES
//	LENGTH NAME E    (for each late alert)
//	LENGTH NAME      (for each undecided line)
func (l *LateList) Sum(cluster string, undecided []uint32, name func(line uint32) string) Digest {
	heading := fmt.Sprintf("quorvet-late/1 %s %s\n%d %s %t %d %d\n", cluster, l.Previous,
		l.Window, l.Status, l.Complete, len(l.Alerts), len(undecided))
	return sum(heading, l.Alerts, undecided, name)
}

func sum(heading string, alerts []Alert, lines []uint32, name func(line uint32) string) Digest {
	text := rows{hash: sha256.New(), buffer: []byte(heading)}
	for _, alert := range alerts {
		text.add(name(alert.Line), rowEnds[alert.E])
	}
	for _, line := range lines {
		text.add(name(line), "\n")
	}
	text.flush()
	return Digest(text.hash.Sum(nil))
}

// rowStarts has the text before a name of each length, and rowEnds the text after an alert's of each strength.
var rowStarts, rowEnds = func() (starts, ends [256]string) {
	for i := range 256 {
		starts[i], ends[i] = strconv.Itoa(i)+" ", fmt.Sprintf(" %d\n", Strength(i).Value())
	}
	return starts, ends
}()

// rows hashes text in pieces that stay in the processor's cache.
type rows struct {
	hash   hash.Hash
	buffer []byte
}

// add writes a row. No name is longer than 255 bytes.
func (r *rows) add(name, end string) {
	r.buffer = append(append(append(r.buffer, rowStarts[len(name)]...), name...), end...)
	if len(r.buffer) >= 16<<10 {
		r.flush()
	}
}

func (r *rows) flush() {
	_, _ = r.hash.Write(r.buffer) // A hash takes every write.
	r.buffer = r.buffer[:0]
}
