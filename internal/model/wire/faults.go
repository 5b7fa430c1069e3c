package wire

import (
	"encoding/binary"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// ActiveFaults tells a collector how its lines stand with the cluster, so that it does
// not vouch for one that it first met during a fault. For each duty with lines it
// holds the epoch as a varint, the set of positions that have an active fault,
// and the set that were blind in the last window.
type ActiveFaults []byte

// Append adds one duty's positions.
func (t ActiveFaults) Append(epoch uint64, faulty, blind []uint32) ActiveFaults {
	return lineset.Append(lineset.Append(binary.AppendUvarint(t, epoch), faulty), blind)
}

// Of returns a duty's positions. ok is false if t does not cover the duty.
func (t ActiveFaults) Of(duty *Duty) (faulty, blind []uint32, ok bool) {
	for rest := []byte(t); ; {
		epoch, n := binary.Uvarint(rest)
		if n <= 0 {
			return nil, nil, false
		}
		if epoch != duty.Epoch {
			_, _, rest, _ = lineset.Find(rest[n:], 0) // A malformed set leaves no rest.
			_, _, rest, _ = lineset.Find(rest, 0)
			continue
		}
		faulty, rest, err := lineset.Decode(nil, rest[n:], len(duty.Lines))
		if err == nil {
			blind, _, err = lineset.Decode(nil, rest, len(duty.Lines))
		}
		return faulty, blind, err == nil
	}
}
