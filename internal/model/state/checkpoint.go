package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// A checkpoint has the latest epoch whole, and the staged one if there was any. Every later epoch derives from one of
// the two. So it bounds the differences that a restart must read, and lets retention drop all before it.
// It is an item of streamCheckpoints, and a row of tableCheckpoints, both by its first epoch.
type checkpoint struct {
	Epoch  uint64 `json:"epoch"`
	Staged uint64 `json:"staged,omitempty"`
}

const tableCheckpoints table = "checkpoint/"

// CheckpointDue reports whether the differences since the last checkpoint would add about a third to a restart.
func (h *Head) CheckpointDue() bool {
	return h.Current != nil && h.Differences > max(32<<10, h.Current.Inventory.Len()/8) && h.Newest().Number > h.Checkpointed
}

// Checkpoint stores a checkpoint. It changes no epoch.
type Checkpoint struct {
	checkpoint
	// Covers is the bytes of differences that it replaces.
	Covers int `json:"covers"`
	bundle []byte
}

// NewCheckpoint takes as long as encoding the inventory does. Its result stays valid whatever is committed meanwhile.
func NewCheckpoint(h *Head) (*Checkpoint, error) {
	bundle, err := bundleOf(h.Newest().Epoch, h.Staged())
	return &Checkpoint{checkpoint{h.Newest().Number, h.stagedNumber()}, h.Differences, bundle}, err
}

// Kind implements Command.
func (*Checkpoint) Kind() Kind { return 1721 }

func (p *Checkpoint) bulk() *[]byte { return &p.bundle }

func (p *Checkpoint) apply(c *change) ([]byte, error) {
	h := c.head
	if h.Current == nil || p.Epoch <= h.Checkpointed || p.Epoch > h.Newest().Number {
		return nil, ErrReplan
	}
	c.tx.Append(streamCheckpoints, p.Epoch, p.bundle)
	if err := c.save(tableCheckpoints.key(p.Epoch), p.checkpoint); err != nil {
		return nil, err
	}
	h.Checkpointed, h.Differences = p.Epoch, max(0, h.Differences-p.Covers)
	return c.saveSetup()
}

// A bundle is bundleMagic, and then some whole epochs, each after its number and its length as varints.
const bundleMagic = "QVEB\x01"

func bundleOf(epochs ...*placement.Epoch) ([]byte, error) {
	bundle := []byte(bundleMagic)
	for _, epoch := range epochs {
		if epoch == nil {
			continue
		}
		whole, err := epoch.MarshalBinary()
		if err != nil {
			return nil, err
		}
		bundle = append(binary.AppendUvarint(binary.AppendUvarint(bundle, epoch.Number), uint64(len(whole))), whole...)
	}
	return bundle, nil
}

// unbundle returns one of a bundle's epochs, or nil.
func unbundle(bundle []byte, wanted uint64) []byte {
	rest, isBundle := bytes.CutPrefix(bundle, []byte(bundleMagic))
	for parts := bytes.NewBuffer(rest); isBundle && parts.Len() > 0; {
		number, _ := binary.ReadUvarint(parts) // The log has checksums.
		length, _ := binary.ReadUvarint(parts)
		if whole := parts.Next(int(length)); number == wanted {
			return whole
		}
	}
	return nil
}

// epochSource finds the encoded epochs that lead to some epoch.
type epochSource struct {
	raftlog.Reader
	nearest checkpoint
	// rescued has the bundles that backups have put in place of corrupt items. See Store.Held.
	rescued [][]byte
}

func openEpochs(r raftlog.Reader, upTo uint64) (epochSource, error) {
	nearest, err := lastCheckpoint(r, upTo)
	s := epochSource{Reader: r, nearest: nearest}
	for _, stream := range []raftlog.Stream{streamEpochs, streamCheckpoints} {
		gaps, gapsErr := r.Gaps(stream)
		for _, gap := range gaps {
			if bundle, _ := r.Item(stream, gap.From-1); bytes.HasPrefix(bundle, []byte(bundleMagic)) { // It may be lost too.
				s.rescued = append(s.rescued, bundle)
			}
		}
		err = errors.Join(err, gapsErr)
	}
	return s, err
}

func lastCheckpoint(r raftlog.Reader, upTo uint64) (last checkpoint, err error) {
	err = tableCheckpoints.scan(r, 0, upTo+1, true, func(_ uint64, row []byte) (bool, error) { return false, decodeRow(row, &last) })
	return last, err
}

// encoded returns an epoch whole if it can, and otherwise its difference.
func (s *epochSource) encoded(number uint64) (encoded []byte, err error) {
	for _, bundle := range s.rescued {
		if whole := unbundle(bundle, number); whole != nil {
			return whole, nil
		}
	}
	if number == s.nearest.Epoch || number == s.nearest.Staged {
		encoded, err = s.Item(streamCheckpoints, s.nearest.Epoch)
	} else {
		encoded, err = s.Item(streamEpochs, number)
	}
	if bytes.HasPrefix(encoded, []byte(bundleMagic)) {
		if whole := unbundle(encoded, number); whole != nil {
			return whole, nil
		}
		s.rescued = append(s.rescued, encoded) // It has filled its gap.
		return nil, fmt.Errorf("epoch %d: %w", number, ErrLost)
	}
	if encoded == nil {
		err = cmp.Or(err, fmt.Errorf("%w %d", ErrNoEpoch, number))
	}
	return encoded, err
}

// trimEpochs deletes what no epoch from oldest on is derived from.
func trimEpochs(tx raftlog.Tx, oldest uint64) error {
	nearest, err := lastCheckpoint(tx, oldest)
	trimmed, trimmedErr := tx.Trimmed(streamEpochs)
	if err = errors.Join(err, trimmedErr); err != nil || trimmed >= oldest {
		return err
	}
	encoded, err := tx.Item(streamEpochs, oldest)
	if err == nil && !placement.IsWhole(encoded) {
		if encoded, oldest = nil, nearest.Epoch; trimmed < oldest {
			encoded, err = tx.Item(streamCheckpoints, oldest)
		}
	}
	if encoded == nil { // A restore may have lost the checkpoint.
		return err
	}
	var expired []uint64
	err = tableCheckpoints.scan(tx, 0, oldest, false, func(epoch uint64, _ []byte) (bool, error) {
		expired = append(expired, epoch)
		return true, nil
	})
	for _, epoch := range expired {
		tx.Delete(tableCheckpoints.key(epoch))
	}
	tx.Trim(streamEpochs, oldest)
	tx.Trim(streamCheckpoints, oldest)
	return err
}
