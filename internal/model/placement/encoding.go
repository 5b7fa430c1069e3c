package placement

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"

	"github.com/klauspost/compress/zstd"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/paged"
	"github.com/quorvet/quorvet/internal/support/varints"
)

// An encoded epoch is epochMagic, a version byte and one zstd frame of:
//
//	header  a length, then the Epoch as JSON
//	key     the placement key
//	places  a count, then each place's region, node and port, each after its length
//	names   a count, a byte with each name's length, then all their text
//	placeOf each line's place, as a signed step from the line before
//	homes   each line's committee plus one, or 0 if it is retired
//	facts   a length, then Inventory.Listed, unless that is nil
//	lives   the first epoch that they cover, a count, then for each line that has one:
//	        the step from the id before, and the epochs that added and retired it
//
// Numbers are varints. Formats 1 and 2 end after the homes. In place of the facts, format 3 has a count and
// then 18 bytes of address for each line. Format 4 adds two lists to that: ping limits, and pairs of numbers. Only format 6 has lives.
const (
	epochMagic     = "QVEP"
	firstVersion   = 1
	addressVersion = 3
	limitsVersion  = 4
	livesVersion   = 6
	epochVersion   = 6
)

// MarshalBinary encodes the epoch with its whole inventory.
func (e *Epoch) MarshalBinary() ([]byte, error) {
	header, err := json.Marshal(e)
	if err != nil {
		return nil, err
	}
	v := e.Inventory
	body := varints.AppendText(make([]byte, 0, len(header)+2*v.Len()), string(header))
	parts := v.AppendNames(v.AppendPlaces(append(body, e.key[:]...), 0))
	body = make([]byte, 0, 4*v.Len())
	var previous int64
	for _, place := range v.PlaceIndexes {
		body = binary.AppendVarint(body, int64(place)-previous)
		previous = int64(place)
	}
	homes := e.homeIndex()
	for id := range uint32(v.Len()) {
		body = binary.AppendUvarint(body, uint64(homes.At(id)))
	}
	var listed []byte
	if v.Listed != nil {
		if listed, err = v.Listed.AppendBinary(nil); err != nil {
			return nil, err
		}
	}
	body = append(binary.AppendUvarint(body, uint64(len(listed))), listed...)
	body = v.AppendLives(body, e.Number)
	return appendPacked(append([]byte(epochMagic), epochVersion), append(parts, body)...)
}

func appendPacked(head []byte, parts ...[]byte) ([]byte, error) {
	packer, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	if len(parts) == 1 {
		return packer.EncodeAll(parts[0], head), nil
	}
	packed := bytes.NewBuffer(head)
	packer.ResetContentSize(packed, int64(sum(parts, func(part []byte) int { return len(part) })))
	for _, part := range parts {
		_, _ = packer.Write(part) // Close returns any error.
	}
	err = packer.Close()
	return packed.Bytes(), err
}

// UnmarshalEpoch decodes an epoch, and checks that it is consistent.
func UnmarshalEpoch(data []byte) (*Epoch, error) { return unmarshalEpoch(data, readFacts) }

// UnmarshalWithoutFacts leaves Inventory.Listed nil. A first epoch's facts take longer to read than all the rest.
func UnmarshalWithoutFacts(data []byte) (*Epoch, error) { return unmarshalEpoch(data, skipFacts) }

func unmarshalEpoch(data []byte, listed factsReader) (*Epoch, error) {
	version, err := versionOf(data)
	if err != nil {
		return nil, err
	}
	e, err := decodeEpoch(version, data[len(epochMagic)+1:], listed)
	if err != nil {
		return nil, fmt.Errorf("damaged epoch: %w", err)
	}
	return e, nil
}

// IsWhole reports whether some data is an epoch that UnmarshalEpoch can read by itself.
func IsWhole(data []byte) bool { return bytes.HasPrefix(data, []byte(epochMagic)) }

// versionOf returns the format of an encoded epoch, if this build reads it.
func versionOf(data []byte) (byte, error) {
	data, ok := bytes.CutPrefix(data, []byte(epochMagic))
	if !ok || len(data) == 0 {
		return 0, errors.New("not an encoded epoch")
	}
	if data[0] < firstVersion || data[0] > epochVersion {
		return 0, fmt.Errorf("the epoch has format version %d, and this build reads up to %d", data[0], epochVersion)
	}
	return data[0], nil
}

// openWhole returns an epoch's header and key, and the decoder of what follows.
func openWhole(packed []byte) (*Epoch, *varints.Reader, error) {
	var frame zstd.Header
	if err := frame.Decode(packed); err != nil {
		return nil, nil, err
	}
	// It is read as a stream, since the whole body is as large as the epoch itself. With no goroutines, it needs no closing.
	unpacker, err := zstd.NewReader(bytes.NewReader(packed), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, nil, err
	}
	const unstated = 256 // A frame need not state a size under this.
	d, e := varints.NewReader(bufio.NewReaderSize(unpacker, 64<<10), int(min(max(frame.FrameContentSize, unstated), math.MaxUint32))), &Epoch{}
	if err := json.Unmarshal(d.Take(d.Count()), e); err != nil {
		return nil, nil, err
	}
	d.Fill(e.key[:])
	return e, d, nil
}

func decodeEpoch(version byte, packed []byte, listed factsReader) (*Epoch, error) {
	e, d, err := openWhole(packed)
	if err != nil {
		return nil, err
	}
	v := topology.ReadLines(d)
	homeOf := paged.Filled(v.Len(), func(homes []uint32) { d.Numbers(homes, len(e.Committees)) })
	homes := func(yield func(paged.Run, uint32) bool) {
		homeOf.Runs(func(run paged.Run, home uint32) bool { return yield(run, home-1) })
	}
	active := lineset.NewBitmap(v.Len())
	for run, home := range homes {
		if home != nowhere {
			active.AddRange(run.From, run.To)
		}
	}
	v.Activate(active)
	if v.Listed, err = listed(d, version, v.Inventory); err != nil {
		return nil, err
	}
	if version >= livesVersion {
		v.ReadLives(d)
	}
	if err := d.End(); err != nil {
		return nil, err
	}
	e.Inventory = v.DoneIn(e.Number)
	e.setLinesByRuns(homes)
	e.linesOnce.Do(func() { e.homeOf = homeOf }) // Finding them again would outlast the first question for evidence.
	return e, e.check()
}

func (e *Epoch) checkRule() error {
	if e.Rule.Lines != e.Inventory.Count() {
		return fmt.Errorf("the rule is for %d lines, and the inventory has %d", e.Rule.Lines, e.Inventory.Count())
	}
	return nil
}

// check verifies what the rest of the program assumes about an epoch.
func (e *Epoch) check() error {
	if err := e.checkRule(); err != nil {
		return err
	}
	seated := make([]bool, len(e.Collectors))
	for c, committee := range e.Committees {
		if len(committee.Members) != e.Rule.PerLine || e.Rule.PerLine > MaxPerLine {
			return fmt.Errorf("committee %d has %d seats", c, len(committee.Members))
		}
		machines := map[string]bool{}
		for _, id := range committee.Members {
			if int(id) >= len(seated) || seated[id] && !e.Collectors[id].Retired {
				return fmt.Errorf("committee %d has an unknown or repeated member", c)
			}
			seated[id] = true
			if member := e.Collectors[id]; !member.Retired {
				if machines[member.machine()] {
					return fmt.Errorf("committee %d has two members on host %q", c, member.Host)
				}
				machines[member.machine()] = true
			}
		}
	}
	return nil
}
