package placement

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"math"
	"reflect"

	"github.com/klauspost/compress/zstd"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/support/varints"
)

// An epoch is mostly stored as its difference from an earlier one, its base. That is
// differenceMagic, a version byte, the base's number and one zstd frame of:
//
//	header  a length, then a differenceHeader as JSON
//	key     the placement key
//	places  a count, then each new place's region, node and port, each after its length
//	names   a count, then each new line's name after its length
//	lines   a count, then for each line that changes: the step from the id before, its
//	        committee plus one or 0 if it is retired, and the signed step from the place before
//
// Numbers are varints.
const (
	differenceMagic   = "QVED"
	differenceVersion = 1
)

type differenceHeader struct {
	// Epoch has no collectors and no committees.
	Epoch      *Epoch                `json:"epoch"`
	Collectors listChange[Collector] `json:"collectors"`
	Committees listChange[Committee] `json:"committees"`
}

// A listChange has a list's new length, and the items that differ.
type listChange[T any] struct {
	Length int       `json:"length"`
	Items  map[int]T `json:"items,omitempty"`
}

func changeOf[T any](before, after []T, same func(a, b T) bool) listChange[T] {
	change := listChange[T]{Length: len(after), Items: map[int]T{}}
	for i, item := range after {
		if i >= len(before) || !same(before[i], item) {
			change.Items[i] = item
		}
	}
	return change
}

// fits reports whether it can be made to a list of some length.
func (c listChange[T]) fits(length int) bool {
	for i := range c.Items {
		if i < 0 || i >= c.Length {
			return false
		}
	}
	return length <= c.Length && c.Length <= length+len(c.Items)
}

// The constructor fails only on a bad option.
var differenceUnpacker, _ = zstd.NewReader(nil, zstd.WithDecoderLowmem(true), zstd.WithDecoderMaxMemory(4<<30))

// MarshalAfter encodes the epoch as its difference from one that it was derived from.
func (e *Epoch) MarshalAfter(base *Epoch) ([]byte, error) {
	bare := e.derive()
	bare.Number, bare.Edit, bare.Collectors, bare.Committees = e.Number, e.Edit, nil, nil
	header, err := json.Marshal(differenceHeader{
		Epoch:      bare,
		Collectors: changeOf(base.Collectors, e.Collectors, func(a, b Collector) bool { return a == b }),
		Committees: changeOf(base.Committees, e.Committees, func(a, b Committee) bool { return reflect.DeepEqual(a.seating(), b.seating()) }),
	})
	if err != nil {
		return nil, err
	}
	was, v := base.Inventory, e.Inventory
	body := append(varints.AppendText(nil, string(header)), e.key[:]...)
	body = binary.AppendUvarint(v.AppendPlaces(body, was.PlaceCount()), uint64(v.Len()-was.Len()))
	for id := was.Len(); id < v.Len(); id++ {
		body = varints.AppendText(body, v.Name(uint32(id)))
	}
	changed, homes := e.changedSince(base).IDs(), e.homeIndex()
	body = binary.AppendUvarint(body, uint64(len(changed)))
	var lastLine, lastPlace uint32
	for _, line := range changed {
		place := v.PlaceIndex(line)
		body = binary.AppendUvarint(binary.AppendUvarint(body, uint64(line-lastLine)), uint64(homes.At(line)))
		body = binary.AppendVarint(body, int64(place)-int64(lastPlace))
		lastLine, lastPlace = line, place
	}
	return appendPacked(binary.AppendUvarint(append([]byte(differenceMagic), differenceVersion), base.Number), body)
}

// seating returns the committee without its lines.
func (c Committee) seating() Committee {
	c.Lines, c.Revision, c.Edits = nil, 0, nil
	return c
}

// LinesUnlike counts the lines of its difference from an earlier epoch.
func (e *Epoch) LinesUnlike(base *Epoch) int { return e.changedSince(base).Positions().Len() }

// changedSince returns the lines whose committee or place differs from an earlier epoch's.
func (e *Epoch) changedSince(base *Epoch) lineset.Bitmap {
	changed := lineset.NewBitmap(e.Inventory.Len())
	for line := range e.homeIndex().Unlike(base.homeIndex()) {
		changed.Add(line)
	}
	for line := range e.Inventory.PlacedUnlike(base.Inventory) {
		changed.Add(line)
	}
	return changed
}

// BaseOf returns the number of the epoch that an encoded one is a difference from, or 0 if it is whole.
func BaseOf(data []byte) uint64 {
	base, _, _ := splitDifference(data)
	return base
}

func splitDifference(data []byte) (base uint64, packed []byte, _ error) {
	data, ok := bytes.CutPrefix(data, append([]byte(differenceMagic), differenceVersion))
	base, n := binary.Uvarint(data)
	if !ok || n <= 0 {
		return 0, nil, errors.New("it is no difference of a format that this build reads")
	}
	return base, data[n:], nil
}

// openDifference returns a difference's header, and the decoder of what follows.
func openDifference(data []byte) (header differenceHeader, _ *varints.Reader, _ error) {
	_, packed, err := splitDifference(data)
	if err != nil {
		return header, nil, err
	}
	body, err := differenceUnpacker.DecodeAll(packed, nil)
	if err != nil {
		return header, nil, err
	}
	d := varints.NewReader(bufio.NewReader(bytes.NewReader(body)), len(body))
	if err = json.Unmarshal(d.Take(d.Count()), &header); err == nil && header.Epoch == nil {
		err = errors.New("its header is empty")
	}
	return header, d, err
}

// ReadHeading reads an encoded epoch's number, rule and reason, whether it is whole or a difference. It reads no line.
func ReadHeading(data []byte) (*Epoch, error) {
	if BaseOf(data) == 0 {
		return ReadSeating(bytes.NewReader(data))
	}
	header, _, err := openDifference(data)
	return header.Epoch, err
}

// After returns the epoch that some differences lead to. The first is from e, and each other from the one before.
// It costs what they change, and shares the rest with e.
func (e *Epoch) After(differences ...[]byte) (*Epoch, error) {
	if len(differences) == 0 {
		return e, nil
	}
	return e.Replay(differences...).Advance(math.MaxInt)
}
