package placement

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/support/paged"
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
	body := appendText(make([]byte, 0, len(header)+2*v.Len()), string(header))
	body = v.appendPlaces(append(body, e.key[:]...), 0)
	body = binary.AppendUvarint(body, uint64(v.Len()))
	for id := range uint32(v.Len()) {
		body = append(body, byte(len(v.Name(id))))
	}
	parts := [][]byte{body} // The names are most of it, and need no copy.
	for _, page := range v.names.pages {
		parts = append(parts, page.text)
	}
	body = make([]byte, 0, 4*v.Len())
	var previous int64
	for _, place := range v.placeOf.All {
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
	body = v.appendLives(body, e.Number)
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

// appendPlaces encodes all places but the first so many.
func (v *Inventory) appendPlaces(body []byte, known int) []byte {
	body = binary.AppendUvarint(body, uint64(v.places.Len()-known))
	for id := known; id < v.places.Len(); id++ {
		place := v.places.At(uint32(id))
		body = appendText(appendText(appendText(body, place.Region), place.Node), place.Port)
	}
	return body
}

func (v *Inventory) appendLives(body []byte, epoch uint64) []byte {
	var lives []byte
	var count, last uint32
	for line, l := range v.lives.All {
		if l != (life{}) {
			lives = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(lives, uint64(line-last)), l.from), l.until)
			count, last = count+1, line
		}
	}
	return append(binary.AppendUvarint(binary.AppendUvarint(body, cmp.Or(v.livesFrom, epoch)), uint64(count)), lives...)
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
func openWhole(packed []byte) (*Epoch, *decoder, error) {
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
	d, e := &decoder{body: bufio.NewReaderSize(unpacker, 64<<10), size: int(min(max(frame.FrameContentSize, unstated), math.MaxUint32))}, &Epoch{}
	if err := json.Unmarshal(d.take(d.count()), e); err != nil {
		return nil, nil, err
	}
	d.fill(e.key[:])
	return e, d, nil
}

func decodeEpoch(version byte, packed []byte) (*Epoch, error) {
	e, d, err := openWhole(packed)
	if err != nil {
		return nil, err
	}
	v := new(Inventory).amend()
	d.places(v)
	d.names(v)
	homes := d.placesAndHomes(v, len(e.Committees))
	if v.Listed, err = d.facts(version, v.Inventory); err != nil {
		return nil, err
	}
	if version >= livesVersion {
		d.lives(v)
	}
	if err := d.end(); err != nil {
		return nil, err
	}
	v.livesFrom = cmp.Or(v.livesFrom, e.Number)
	e.Inventory = v.done()
	e.setLines(homes)
	for id := range homes {
		homes[id]++
	}
	e.linesOnce.Do(func() { e.homeOf = paged.Of(homes) }) // Finding them again would outlast the first question for evidence.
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

// decoder reads a body. After a failure it returns zeros.
type decoder struct {
	body *bufio.Reader
	// size is at least the body's.
	size   int
	failed bool
}

// number reads a value from 0 to limit.
func (d *decoder) number(limit int) int {
	value, err := d.uvarint()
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

// end fails unless all was well, and all has been read.
func (d *decoder) end() error {
	if _, end := d.body.ReadByte(); d.failed || !errors.Is(end, io.EOF) {
		return errors.New("the inventory is malformed")
	}
	return nil
}

func (d *decoder) places(into *amendment) {
	for left := d.count(); left > 0 && !d.failed; left-- {
		into.addPlace(Place{Region: d.text(), Node: d.text(), Port: d.text()})
	}
}

// names reads all of a new inventory's, a page at a time.
func (d *decoder) names(into *amendment) {
	for lengths := range slices.Chunk(d.take(d.count()), namesPerPage) {
		page := nameList{text: d.take(sum(lengths, func(length byte) int { return int(length) })), ends: make([]uint16, 0, namesPerPage)}
		if d.failed {
			return
		}
		end := 0
		for _, length := range lengths {
			page.mark(end, end+int(length))
			end += int(length)
		}
		into.names.pages, into.names.count = append(into.names.pages, page), into.names.count+uint32(len(lengths))
	}
}

// placesAndHomes puts all of a new inventory's lines, and returns their committees.
func (d *decoder) placesAndHomes(into *amendment, committees int) (homes []uint32) {
	places, homes := make([]uint32, into.Len()), make([]uint32, into.Len())
	var place uint32
	for id := range places {
		place = d.step(place, into.places.Len())
		places[id] = place
	}
	into.placeOf, into.active = paged.Of(places), lineset.NewBitmap(len(places))
	sizes := make([]int32, into.places.Len())
	for id := range homes {
		if homes[id] = uint32(d.number(committees)) - 1; homes[id] != nowhere {
			into.active.Add(uint32(id))
			sizes[places[id]]++
		}
	}
	for place, size := range sizes {
		into.resize(uint32(place), size)
	}
	return homes
}

// uvarint is quick for the numbers of one byte, which most are.
func (d *decoder) uvarint() (uint64, error) {
	if first, err := d.body.ReadByte(); first < 0x80 {
		return uint64(first), err
	}
	_ = d.body.UnreadByte() // It has just been read.
	return binary.ReadUvarint(d.body)
}

// step reads a value below limit, which is stored as a step from the last.
func (d *decoder) step(last uint32, limit int) uint32 {
	folded, err := d.uvarint() // The sign is in the lowest bit.
	value := int64(last) + (int64(folded>>1) ^ -int64(folded&1))
	if d.failed = d.failed || err != nil || value < 0 || value >= int64(limit); d.failed {
		return 0
	}
	return uint32(value)
}

func (d *decoder) lives(into *amendment) {
	epoch := func() uint64 { return uint64(d.number(math.MaxInt)) }
	into.livesFrom = epoch()
	line := 0
	for range d.number(into.Len()) {
		line += d.number(into.Len() - 1 - line)
		into.lives.Set(uint32(line), life{from: epoch(), until: epoch()})
	}
}
