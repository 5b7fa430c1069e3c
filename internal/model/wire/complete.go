package wire

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/lineset"
)

const (
	// KindComplete has a Complete. It comes before each Status, if any line has facts. If the addresses
	// have fallen behind, it also comes just before each close on the links that carry reports.
	KindComplete Kind = 35
	// KindDoubts has Doubts, for the report or the copy that follows it.
	KindDoubts Kind = 36
)

const (
	// AddressLag is how long an operator may take to put a line's new address. It counts only while the cluster takes edits.
	AddressLag = 5 * time.Second
	// UsualLag is how far behind a close a working cluster's addresses are at most. They then count as current.
	UsualLag = AddressLag + 3*time.Second
)

// Complete says how far a collector's addresses are: an assignment of at least Revision has every one that a line got before Until.
type Complete struct {
	Until    time.Time
	Revision uint64
	// Window, if not 0, says that this is how things stood just before that window closed.
	Window int64
}

// Clears reports whether a collector that had some revision at a close had current addresses.
func (c Complete) Clears(revision uint64, closed time.Time) bool {
	return revision >= c.Revision && closed.Sub(c.Until) <= UsualLag
}

// AppendFrame appends a whole frame.
func (c Complete) AppendFrame(dst []byte) []byte {
	var room [3 * binary.MaxVarintLen64]byte
	body := binary.AppendUvarint(binary.AppendVarint(room[:0], c.Until.UnixMilli()), c.Revision)
	return AppendFrame(dst, KindComplete, binary.AppendVarint(body, c.Window))
}

// DecodeComplete reads the body of a KindComplete frame. Later versions may append fields.
func DecodeComplete(body []byte) (Complete, error) {
	ms, size := binary.Varint(body)
	revision, rest := binary.Uvarint(body[max(size, 0):])
	if size <= 0 || rest <= 0 {
		return Complete{}, errors.New("malformed frame about addresses")
	}
	window, _ := binary.Varint(body[size+rest:])
	return Complete{time.UnixMilli(ms), revision, window}, nil
}

// Doubts names the verdicts in a report that hold only if the collector's addresses were current at the close.
// The aggregator knows whether they were, so it need not tell every collector before every close.
type Doubts struct {
	// Revision is that of the collector's assignment when it made the report.
	Revision uint64
	// Lines has ascending positions.
	Lines []uint32
	// Places has the ascending keys under which the report calls places dead.
	Places []fdr.PlaceKey
}

// None reports whether no verdict is in doubt.
func (d Doubts) None() bool { return len(d.Lines)+len(d.Places) == 0 }

// Frame returns a whole frame.
func (d Doubts) Frame() []byte {
	body := lineset.AppendPacked(binary.AppendUvarint(nil, d.Revision), d.Lines)
	for _, key := range d.Places {
		body = binary.LittleEndian.AppendUint64(body, uint64(key))
	}
	return Frame(KindDoubts, body)
}

// DoubtsRevision returns the Revision in the body of a KindDoubts frame. The rest is seldom needed.
func DoubtsRevision(body []byte) uint64 {
	revision, _ := binary.Uvarint(body)
	return revision
}

// DecodeDoubts reads the body of a KindDoubts frame, about a list of at most so many lines.
func DecodeDoubts(body []byte, lines int) (d Doubts, err error) {
	var size int
	if d.Revision, size = binary.Uvarint(body); size <= 0 {
		return Doubts{}, errors.New("malformed doubts")
	}
	const keySize = 8
	for d.Lines, body, err = lineset.DecodePacked(nil, body[size:], lines); len(body) >= keySize; body = body[keySize:] {
		d.Places = append(d.Places, fdr.PlaceKey(binary.LittleEndian.Uint64(body)))
	}
	return d, err
}

// Retract leaves the doubted lines and places with no verdict.
func (d Doubts) Retract(r *fdr.Report) {
	kept, at := 0, 0
	for i, position := range r.Lines {
		if !seek(d.Lines, &at, position) {
			r.Lines[kept], r.P[kept] = position, r.P[i]
			kept++
		}
	}
	r.Lines, r.P = r.Lines[:kept], r.P[:kept]
	r.NoData = lineset.Include(r.NoData, lineset.Without(d.Lines, r.NoData))
	r.Places = slices.DeleteFunc(r.Places, func(place fdr.PlaceP) bool {
		_, doubted := slices.BinarySearch(d.Places, place.Key)
		return doubted
	})
}
