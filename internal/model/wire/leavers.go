package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"github.com/quorvet/quorvet/internal/model/fdr"
)

// KindLeavers goes ahead of a report that a collector has put on a newer list than the one that it tested, since the cluster had
// forgotten that. It has the outliers among the lines that the newer list lacks: for each, the first 8 bytes of the SHA-256 of its
// name, and 2 of its p-value. They count for the next report on the link, where its window has those lines. Several such frames add up.
const KindLeavers Kind = 60

// Leavers are p-values by LeaverKey.
type Leavers map[uint64]fdr.P

// LeaverSize is the bytes that each takes.
const LeaverSize = 10

// LeaverKey stands for a line's name.
func LeaverKey(name string) uint64 {
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(sum[:])
}

// Frames returns whole frames, each of which a collector with so many lines may send.
func (l Leavers) Frames(lines int) (frames []byte) {
	var body []byte
	for key, p := range l {
		if len(body)+LeaverSize > MaxReportSize(lines) {
			frames, body = append(frames, Frame(KindLeavers, body)...), body[:0]
		}
		body = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(body, key), uint16(p))
	}
	if len(body) == 0 {
		return nil
	}
	return append(frames, Frame(KindLeavers, body)...)
}

// Add takes the body of one of those.
func (l Leavers) Add(body []byte) error {
	if len(body) == 0 || len(body)%LeaverSize != 0 {
		return errors.New("malformed list of lines that have left")
	}
	for ; len(body) > 0; body = body[LeaverSize:] {
		l[binary.BigEndian.Uint64(body)] = fdr.P(binary.BigEndian.Uint16(body[8:]))
	}
	return nil
}
