package placement

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/support/paged"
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
	body := append(appendText(nil, string(header)), e.key[:]...)
	body = binary.AppendUvarint(v.appendPlaces(body, was.places.Len()), uint64(v.Len()-was.Len()))
	for id := was.Len(); id < v.Len(); id++ {
		body = appendText(body, v.Name(uint32(id)))
	}
	changed, homes := e.changedSince(base), e.homeIndex()
	body = binary.AppendUvarint(body, uint64(len(changed)))
	var lastLine, lastPlace uint32
	for _, line := range changed {
		place := v.placeOf.At(line)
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

// changedSince lists the lines whose committee or place differs from an earlier epoch's.
func (e *Epoch) changedSince(base *Epoch) []uint32 {
	changed := lineset.NewBitmap(e.Inventory.Len())
	for line := range e.homeIndex().Unlike(base.homeIndex()) {
		changed.Add(line)
	}
	for line := range e.Inventory.placeOf.Unlike(&base.Inventory.placeOf) {
		changed.Add(line)
	}
	return changed.IDs()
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
func openDifference(data []byte) (header differenceHeader, _ *decoder, _ error) {
	_, packed, err := splitDifference(data)
	if err != nil {
		return header, nil, err
	}
	body, err := differenceUnpacker.DecodeAll(packed, nil)
	if err != nil {
		return header, nil, err
	}
	d := &decoder{body: bufio.NewReader(bytes.NewReader(body)), size: len(body)}
	if err = json.Unmarshal(d.take(d.count()), &header); err == nil && header.Epoch == nil {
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
	r := &replay{
		heading: e, collectors: e.Collectors, committees: slices.Clone(e.Committees),
		inventory: e.Inventory.amend(), homes: e.homeIndex().Fork(), traffic: map[uint32][]uint32{},
	}
	for _, data := range differences {
		if err := r.take(data); err != nil {
			return nil, fmt.Errorf("damaged difference from epoch %d: %w", r.heading.Number, err)
		}
	}
	next := r.finish()
	if !r.linesChanged {
		next.Inventory = e.Inventory
	}
	if r.seatsChanged {
		return next, next.check()
	}
	next.shareSeats(e)
	return next, next.checkRule()
}

// A replay takes in differences one after another. It puts the committees' lists in order once, at the end.
type replay struct {
	heading    *Epoch // of the last difference
	collectors []Collector
	committees []Committee
	inventory  *amendment
	homes      paged.List[uint32]
	// traffic has, by committee, the lines that have come or gone.
	traffic                    map[uint32][]uint32
	seatsChanged, linesChanged bool
}

func (r *replay) take(data []byte) error {
	header, d, err := openDifference(data)
	switch {
	case err != nil:
		return err
	case BaseOf(data) != r.heading.Number || header.Epoch.Number <= r.heading.Number:
		return fmt.Errorf("it leads from epoch %d to %d", BaseOf(data), header.Epoch.Number)
	case !header.Collectors.fits(len(r.collectors)) || !header.Committees.fits(len(r.committees)):
		return errors.New("it drops a collector or a committee")
	}
	before := r.heading
	r.heading = header.Epoch
	r.takeSeats(header)
	if !r.heading.IsEdit() {
		forgetEdits(r.committees)
	} else if r.heading.Rule.Cut() != before.Rule.Cut() { // Every collector must be told.
		for c := range r.committees {
			r.revise(uint32(c))
		}
	}
	d.fill(r.heading.key[:])
	d.places(r.inventory)
	issued := uint32(r.inventory.Len())
	for range d.count() {
		r.inventory.issue(string(d.take(d.number(MaxNameLength))))
		r.linesChanged = true
	}
	var line, place uint32
	for range d.count() {
		line += uint32(d.number(MaxLines))
		home := uint32(d.number(len(r.committees))) - 1
		place = d.step(place, r.inventory.places.Len())
		if d.failed = d.failed || int(line) >= r.inventory.Len() || line < issued && !r.inventory.Active(line); d.failed {
			break
		}
		r.takeLine(line, home, place)
	}
	return d.end()
}

func (r *replay) takeSeats(header differenceHeader) {
	if len(header.Collectors.Items)+len(header.Committees.Items) == 0 {
		return
	}
	if !r.seatsChanged {
		r.collectors, r.seatsChanged = slices.Clone(r.collectors), true
	}
	r.collectors = append(r.collectors, make([]Collector, header.Collectors.Length-len(r.collectors))...)
	for id, collector := range header.Collectors.Items {
		r.collectors[id] = collector
	}
	r.committees = append(r.committees, make([]Committee, header.Committees.Length-len(r.committees))...)
	for c, committee := range header.Committees.Items {
		committee.Lines = r.committees[c].Lines
		r.committees[c] = committee
	}
}

func (r *replay) takeLine(line, home, place uint32) {
	v, was, edit := r.inventory, r.homes.At(line)-1, r.heading.IsEdit()
	r.linesChanged = r.linesChanged || home == nowhere || place != v.placeOf.At(line)
	life, now := v.lives.At(line), cmp.Or(r.heading.Edit.Epoch, r.heading.Number)
	if v.put(line, place); home == nowhere {
		v.retire(line)
		life.until = now
	}
	if was == nowhere {
		life.from = now
	}
	v.lives.Set(line, life)
	r.homes.Set(line, home+1)
	for _, c := range [2]uint32{was, home} {
		if c == nowhere {
			continue
		}
		if was != home {
			r.traffic[c] = append(r.traffic[c], line)
		}
		if edit {
			r.revise(c).note(line, was == nowhere, home == nowhere)
		}
	}
}

func (r *replay) revise(c uint32) *ListEdit { return r.committees[c].revise(r.heading) }

func (r *replay) finish() *Epoch {
	for c, lines := range r.traffic {
		slices.Sort(lines)
		committee := &r.committees[c]
		committee.Lines = lineset.Xor(committee.Lines, slices.DeleteFunc(slices.Compact(lines), func(line uint32) bool {
			_, had := slices.BinarySearch(committee.Lines, line)
			return had == (r.homes.At(line) == c+1)
		}))
	}
	e := r.heading
	e.Inventory, e.Collectors, e.Committees = r.inventory.done(), r.collectors, r.committees
	e.linesOnce.Do(func() { e.homeOf = r.homes })
	return e
}
