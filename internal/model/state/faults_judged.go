package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// keyJudged holds a compressed bitmap of the lines that have been judged.
var keyJudged = []byte("judged")

// Judged reports whether a line has ever not been blind. Until then, most of its committee have yet to learn it.
func (f *ActiveFaults) Judged(line uint32) bool { return f == nil || f.judged.Has(line) }

// noteJudged takes in the window that f has just observed. No Head that a Store has returned holds f yet.
func (c *change) noteJudged(f *ActiveFaults) {
	grown := false
	for i := range (f.issued + 63) / 64 {
		w, _ := f.locate(uint32(64 * i))
		lines := ^w.blind &^ (math.MaxUint64 << (f.issued - 64*i))
		if i < len(f.judged) && lines&^f.judged[i] == 0 || lines == 0 {
			continue
		}
		if !grown {
			f.judged, grown = slices.Concat(f.judged, lineset.NewBitmap(max(0, f.issued-64*len(f.judged)))), true
		}
		f.judged[i] |= lines
	}
	if grown {
		raw, _ := binary.Append(nil, binary.LittleEndian, []uint64(f.judged)) // It fails only on other types.
		c.tx.Set(keyJudged, s2.Encode(nil, raw))
	}
}

func loadJudged(r raftlog.Reader) (lineset.Bitmap, error) {
	packed, err := r.Get(keyJudged)
	if err != nil || packed == nil {
		return nil, err
	}
	raw, err := s2.Decode(nil, packed)
	judged := make([]uint64, len(raw)/8)
	_, decodeErr := binary.Decode(raw, binary.LittleEndian, judged)
	if err := errors.Join(err, decodeErr); err != nil {
		return nil, fmt.Errorf("the list of judged lines is damaged: %w", err)
	}
	return judged, nil
}
