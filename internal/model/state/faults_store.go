package state

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/quorvet/quorvet/internal/raftlog"
)

// keyFaults holds how many windows were observed, and then a byte if faults outlast retirement. Each block that is not all well
// is stored under prefixBlock and its index, with that number as it was then.
// A block is not written again while its windows are all alike and only its
// counters move: loading observes those windows once more.
var keyFaults = []byte("faults")

const (
	prefixBlock = "faults/"
	wordFields  = 6 + 2*counterBits
	// faultsFormat is the first byte of each stored value. Format 1 lacks a word's last field.
	faultsFormat = 2
	blockBytes   = 8 * wordFields * blockWords
)

func numberedKey(prefix string, number uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte(prefix), number)
}

// fields lists a word's fields in their stored order.
func (w *word) fields() (fields [wordFields]*uint64) {
	fields = [wordFields]*uint64{&w.active, &w.alerting, &w.blind, &w.kept, &w.overdue}
	for bit := range counterBits {
		fields[5+bit], fields[5+counterBits+bit] = &w.well[bit], &w.waited[bit]
	}
	fields[wordFields-1] = &w.relapsed
	return fields
}

func unchanged(was, now *block) bool { return was == now }

// onlyCounted reports whether a window was like the one before for a block, and moved only its counters.
func onlyCounted(was, now *block) bool {
	for i := 0; was != now && i < blockWords; i++ {
		if a, b := &was[i], &now[i]; a.active != b.active || a.alerting != b.alerting || a.blind != b.blind || a.kept != b.kept {
			return false
		}
	}
	return true
}

// stamped starts a stored value.
func (f *ActiveFaults) stamped() []byte {
	return binary.BigEndian.AppendUint64([]byte{faultsFormat}, f.windows)
}

func cutStamp(value []byte) (windows uint64, rest []byte, err error) {
	const size = 9
	if len(value) < size || value[0] < 1 || value[0] > faultsFormat {
		return 0, nil, errors.New("the active faults are stored in an unknown format: run a newer quorvet")
	}
	return binary.BigEndian.Uint64(value[1:]), value[size:], nil
}

// setFaults replaces the active faults, and stores the blocks whose stored form no longer stands.
func (c *change) setFaults(next *ActiveFaults, stands func(was, now *block) bool) {
	before := c.head.Faults
	if c.head.Faults = next; next != before {
		next.write(c.tx.Set, c.tx.Delete, before, stands)
	}
}

// write stores what differs from some earlier faults, which may be nil.
func (f *ActiveFaults) write(set func(key, value []byte), remove func(key []byte), before *ActiveFaults, stands func(was, now *block) bool) {
	stamp := f.stamped()
	if f.outlastsRetirement {
		stamp = append(stamp, 1)
	}
	set(keyFaults, stamp)
	raw, packed := make([]byte, blockBytes), make([]byte, s2.MaxEncodedLen(blockBytes))
	for index := range f.blocks {
		was, now := before.block(index), f.block(index)
		if stands(was, now) {
			continue
		}
		for i := range now {
			for field, value := range now[i].fields() {
				binary.LittleEndian.PutUint64(raw[8*(field*blockWords+i):], *value)
			}
		}
		if key := numberedKey(prefixBlock, uint32(index)); now == &allWell {
			remove(key)
		} else {
			set(key, append(f.stamped(), s2.Encode(packed, raw)...))
		}
	}
}

// loadFaults returns nil if faults are not tracked yet.
func loadFaults(r raftlog.Reader) (*ActiveFaults, error) {
	stamp, err := r.Get(keyFaults)
	if err != nil || stamp == nil {
		return nil, err
	}
	windows, rest, err := cutStamp(stamp)
	if err != nil {
		return nil, err
	}
	f := &ActiveFaults{windows: windows, outlastsRetirement: len(rest) > 0}
	if f.judged, err = loadJudged(r); err != nil {
		return nil, err
	}
	scanErr := r.Scan(numberedKey(prefixBlock, 0), numberedKey(prefixBlock, 1<<32/blockLines), false, func(key, value []byte) bool {
		index := int(binary.BigEndian.Uint32(key[len(prefixBlock):]))
		f.blocks = append(f.blocks, make([]*block, index+1-len(f.blocks))...)
		if f.blocks[index], err = decodeBlock(value, f.windows); err != nil {
			err = fmt.Errorf("block %d of the active faults: %w", index, err)
		}
		return err == nil
	})
	return f, errors.Join(scanErr, err)
}

// decodeBlock returns a block as it is after so many windows.
func decodeBlock(value []byte, windows uint64) (*block, error) {
	written, packed, err := cutStamp(value)
	if err != nil {
		return nil, err
	}
	raw, err := s2.Decode(nil, packed)
	if value[0] == 1 {
		raw = append(raw, make([]byte, 8*blockWords)...)
	}
	if err != nil || len(raw) != blockBytes {
		return nil, errors.Join(errors.New("it is damaged"), err)
	}
	b := new(block)
	for i := range b {
		for field, value := range b[i].fields() {
			*value = binary.LittleEndian.Uint64(raw[8*(field*blockWords+i):])
		}
		for range min(windows-written, RecoveryWindows) { // No counter runs for longer.
			b[i].observe(b[i].alerting, b[i].blind)
		}
	}
	return b, nil
}
