package state

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// keyReasoned is the At of the last KeepReasons.
var keyReasoned = []byte("reasons/at")

// KeptReason is why a line alerted in a window: the first of its spell, or one that RenewsReason.
type KeptReason struct {
	Window int64
	Line   uint32
	wire.Reason
}

// RenewsReason reports whether a line that goes on alerting is asked again in a window. That is once in
// 8,640, which bounds how far back a reader must look. Lines take turns.
func RenewsReason(window int64, line uint32) bool { return (window+int64(line))%8640 == 0 }

// KeepReasons stores reasons for as long as their windows.
type KeepReasons struct {
	At int64 `json:"at"`
	// reasons is reasonsFormat, and for each its age in windows (2 bytes), line (4), value and
	// expected value (8 each), and its metric after a byte of length.
	reasons []byte
}

const (
	reasonsFormat = 1
	reasonHeader  = 23
)

var errReasons = errors.New("reasons are stored in an unknown format: run a newer quorvet")

// NewKeepReasons returns the command for valid reasons of the wire.EvidenceWindows up to a window.
func NewKeepReasons(at int64, reasons []KeptReason) *KeepReasons {
	data, order := []byte{reasonsFormat}, binary.BigEndian
	for _, r := range reasons {
		data = order.AppendUint32(order.AppendUint16(data, uint16(at-r.Window)), r.Line)
		data = order.AppendUint64(order.AppendUint64(data, math.Float64bits(r.Value)), math.Float64bits(r.Expected))
		data = append(append(data, byte(len(r.Metric))), r.Metric...)
	}
	return &KeepReasons{At: at, reasons: data}
}

func decodeReasons(at int64, data []byte, visit func(KeptReason)) error {
	if len(data) == 0 || data[0] != reasonsFormat {
		return errReasons
	}
	for data = data[1:]; len(data) > 0; {
		if len(data) < reasonHeader || len(data) < reasonHeader+int(data[reasonHeader-1]) {
			return errReasons
		}
		end, order := reasonHeader+int(data[reasonHeader-1]), binary.BigEndian
		visit(KeptReason{at - int64(order.Uint16(data)), order.Uint32(data[2:]), wire.Reason{
			Value: math.Float64frombits(order.Uint64(data[6:])), Expected: math.Float64frombits(order.Uint64(data[14:])), Metric: string(data[reasonHeader:end]),
		}})
		data = data[end:]
	}
	return nil
}

// Kind implements Command.
func (*KeepReasons) Kind() Kind { return 1931 }

func (k *KeepReasons) bulk() *[]byte { return &k.reasons }

func (k *KeepReasons) apply(c *change) ([]byte, error) {
	return c.appendUpTo(c.head.Last, streamReasons, keyReasoned, k.At, k.reasons)
}

// ReasonsAround visits the kept reasons of a window, and all that were kept in the wire.EvidenceWindows after it.
func (s *Store) ReasonsAround(window int64, visit func(KeptReason)) error {
	err := s.read(func(r raftlog.Reader) (err error) {
		scanErr := r.Items(streamReasons, uint64(window), uint64(window+wire.EvidenceWindows), false, func(at uint64, value []byte) bool {
			err = decodeReasons(int64(at), value, visit)
			return err == nil
		})
		return errors.Join(scanErr, err)
	})
	if errors.Is(err, ErrLost) {
		return nil
	}
	return err
}

// ReasonOf returns the last reason that is kept of a line's spell of alerts, up to one of its windows, or none.
// The ids are those that the line's name has had.
func (s *Store) ReasonOf(ids []uint32, window int64) (found KeptReason, err error) {
	var asked []int64
	onset := window + 1
	err = s.Sightings(ids, 0, window+1, func(seen Sighting) bool {
		if !seen.Alert {
			return false
		}
		if onset = seen.Window; slices.ContainsFunc(ids, func(id uint32) bool { return RenewsReason(onset, id) }) {
			asked = append(asked, onset)
		}
		return len(asked) < 2 // The last question may have had no answer.
	})
	for _, at := range append(asked, onset) {
		if err != nil || found.Valid() || at > window {
			break
		}
		err = s.ReasonsAround(at, func(r KeptReason) {
			if r.Window == at && slices.Contains(ids, r.Line) {
				found = r
			}
		})
	}
	return found, err
}
