package placement

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/klauspost/compress/zstd"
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
//
// Numbers are varints. Formats 1 and 2 end after the homes. In place of the facts, format 3 has a count and
// then 18 bytes of address for each line. Format 4 adds two lists to that: ping limits, and pairs of numbers.
const (
	epochMagic     = "QVEP"
	firstVersion   = 1
	addressVersion = 3
	limitsVersion  = 4
	epochVersion   = 5
)

// MarshalBinary encodes the epoch with its whole inventory.
func (e *Epoch) MarshalBinary() ([]byte, error) {
	header, err := json.Marshal(e)
	if err != nil {
		return nil, err
	}
	v := e.Inventory
	body := appendText(make([]byte, 0, len(header)+len(v.names.text)+6*v.Len()), string(header))
	body = binary.AppendUvarint(append(body, e.key[:]...), uint64(len(v.places)))
	for _, place := range v.places {
		body = appendText(appendText(appendText(body, place.Region), place.Node), place.Port)
	}
	body = binary.AppendUvarint(body, uint64(v.Len()))
	for id := range uint32(v.Len()) {
		body = append(body, byte(len(v.Name(id))))
	}
	body = append(body, v.names.text...)
	var previous int64
	for _, place := range v.placeOf {
		body = binary.AppendVarint(body, int64(place)-previous)
		previous = int64(place)
	}
	for _, home := range e.homes() {
		body = binary.AppendUvarint(body, uint64(home+1))
	}
	var listed []byte
	if v.Listed != nil {
		if listed, err = v.Listed.AppendBinary(nil); err != nil {
			return nil, err
		}
	}
	body = append(binary.AppendUvarint(body, uint64(len(listed))), listed...)

	packer, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	return packer.EncodeAll(body, append([]byte(epochMagic), epochVersion)), nil
}

func appendText(b []byte, text string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}

// UnmarshalEpoch decodes an epoch, and checks that it is consistent.
func UnmarshalEpoch(data []byte) (*Epoch, error) {
	version, err := versionOf(data)
	if err != nil {
		return nil, err
	}
	e, err := decodeEpoch(version, data[len(epochMagic)+1:])
	if err != nil {
		return nil, fmt.Errorf("damaged epoch: %w", err)
	}
	return e, nil
}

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

func decodeEpoch(version byte, packed []byte) (*Epoch, error) {
	var frame zstd.Header
	if err := frame.Decode(packed); err != nil {
		return nil, err
	}
	// It is read as a stream, since the whole body is as large as the epoch itself.
	unpacker, err := zstd.NewReader(bytes.NewReader(packed), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer unpacker.Close()
	const unstated = 256 // A frame need not state a size under this.
	d, e := &decoder{body: bufio.NewReaderSize(unpacker, 64<<10), size: int(min(max(frame.FrameContentSize, unstated), math.MaxUint32))}, &Epoch{}
	if err := json.Unmarshal(d.take(d.count()), e); err != nil {
		return nil, err
	}
	d.fill(e.key[:])
	v := &Inventory{places: make([]Place, d.count())}
	for i := range v.places {
		v.places[i] = Place{Region: d.text(), Node: d.text(), Port: d.text()}
	}
	v.names = d.names()
	v.placeOf = d.steps(v.Len(), len(v.places))
	v.active = make([]bool, v.Len())
	homes := make([]uint32, v.Len())
	homeOf := make([]uint16, v.Len())
	for id := range homes {
		homes[id] = uint32(d.number(len(e.Committees))) - 1
		v.active[id], homeOf[id] = homes[id] != nowhere, uint16(homes[id])
	}
	if v.Listed, err = d.facts(version, v); err != nil {
		return nil, err
	}
	if _, end := d.body.ReadByte(); d.failed || !errors.Is(end, io.EOF) {
		return nil, errors.New("the inventory is malformed")
	}
	v.summarise()
	e.Inventory = v
	e.setLines(homes)
	e.linesOnce.Do(func() { e.homeOf = homeOf }) // Finding them again would outlast the first question for evidence.
	return e, e.check()
}

// check verifies what the rest of the program assumes about an epoch.
func (e *Epoch) check() error {
	if e.Rule.Lines != e.Inventory.Count() {
		return fmt.Errorf("the rule is for %d lines, and the inventory has %d", e.Rule.Lines, e.Inventory.Count())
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

// decoder reads a body. After a failure it returns zeros.
type decoder struct {
	body *bufio.Reader
	// size is at least the body's.
	size   int
	failed bool
}

// number reads a value from 0 to limit.
func (d *decoder) number(limit int) int {
	value, err := binary.ReadUvarint(d.body)
	if d.failed = d.failed || err != nil || value > uint64(limit); d.failed {
		return 0
	}
	return int(value)
}

// count reads a number of items, each of which takes at least a byte.
func (d *decoder) count() int { return d.number(d.size) }

func (d *decoder) fill(into []byte) {
	_, err := io.ReadFull(d.body, into)
	d.failed = d.failed || err != nil
}

func (d *decoder) take(n int) []byte {
	if d.failed = d.failed || n > d.size; d.failed {
		return nil
	}
	taken := make([]byte, n)
	d.fill(taken)
	return taken
}

func (d *decoder) text() string { return string(d.take(d.count())) }

func (d *decoder) names() nameList {
	lengths := d.take(d.count())
	list, end := nameList{ends: make([]uint16, 0, len(lengths))}, 0
	for _, length := range lengths {
		list.mark(end, end+int(length))
		end += int(length)
	}
	list.text = d.take(end)
	return list
}

// steps reads n values below limit, each stored as a step from the last.
func (d *decoder) steps(n, limit int) []uint32 {
	values := make([]uint32, n)
	var value int64
	for i := range values {
		step, err := binary.ReadVarint(d.body)
		if value += step; err != nil || value < 0 || value >= int64(limit) {
			d.failed = true
			break
		}
		values[i] = uint32(value)
	}
	return values
}
