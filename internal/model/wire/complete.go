package wire

import (
	"encoding/binary"
	"errors"
	"time"
)

// KindComplete has a Complete. It comes before each Status, and just before each close on the links that carry reports, if any line has facts.
const KindComplete Kind = 35

// AddressLag is how long an operator may take to put a line's new address. It counts only while the cluster takes edits.
const AddressLag = 5 * time.Second

// Complete says how far a collector's addresses are: an assignment of at least Revision has every one that a line got before Until.
type Complete struct {
	Until    time.Time
	Revision uint64
}

// Frame returns a whole frame.
func (c Complete) Frame() []byte {
	return Frame(KindComplete, binary.AppendUvarint(binary.AppendVarint(nil, c.Until.UnixMilli()), c.Revision))
}

// DecodeComplete reads the body of a KindComplete frame. Later versions may append fields.
func DecodeComplete(body []byte) (Complete, error) {
	ms, size := binary.Varint(body)
	revision, rest := binary.Uvarint(body[max(size, 0):])
	if size <= 0 || rest <= 0 {
		return Complete{}, errors.New("malformed frame about addresses")
	}
	return Complete{time.UnixMilli(ms), revision}, nil
}
