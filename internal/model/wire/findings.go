package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"unsafe"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/lineset"
)

// Findings is an encoded fdr.Report, with nothing lost. Aggregators hold reports in this form, and decode them to merge.
//
// Form 1 is for a report with few outliers, no off line and no place:
//
//	a plain set   the positions that have a p-value
//	2 bytes each  those p-values, little-endian
//	a plain set   the positions without data
//
// Form 2 is for any other:
//
//	0x80 0x00     a varint that is too long for its value, so that no plain set begins with it
//	a varint      how many lines have no data, and are not off
//	a packed set  the positions that have a p-value
//	the values    see appendValues
//	a packed set  the positions that have no data, and are not off
//	a packed set  the positions that are off
//	a varint      the number of places, and for each its key in 8 bytes and its p-value in 2, ascending by key
type Findings []byte

var secondForm = []byte{0x80, 0}

const placeSize = 10

// MaxPlaces is the most places that a report on so many lines may list: as many as they can be tested in, and some spare if they are few.
// They fit in the room that its lines leave of MaxReportSize.
func MaxPlaces(lines int) int { return max(lines/fdr.FewestInPlace, 2+lines/8) }

// AppendFindings encodes a report's findings.
func AppendFindings(dst []byte, r *fdr.Report) []byte {
	if len(r.Lines) < fdr.ManyOutliers && len(r.Off) == 0 && len(r.Places) == 0 {
		return lineset.Append(appendExact(lineset.Append(dst, r.Lines), r.P), r.NoData)
	}
	blind := lineset.Without(r.NoData, r.Off)
	dst = binary.AppendUvarint(append(dst, secondForm...), uint64(len(blind)))
	dst = appendValues(lineset.AppendPacked(dst, r.Lines), r.P)
	dst = lineset.AppendPacked(lineset.AppendPacked(dst, blind), r.Off)
	dst = binary.AppendUvarint(dst, uint64(len(r.Places)))
	for _, place := range r.Places {
		dst = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(dst, uint64(place.Key)), uint16(place.P))
	}
	return dst
}

// Decode checks the findings against a committee of so many lines, and fills r, reusing its slices.
func (f Findings) Decode(r *fdr.Report, lines int) error {
	r.Off, r.Places = r.Off[:0], r.Places[:0]
	decode := decodeFirstForm
	body, second := bytes.CutPrefix(f, secondForm)
	if second {
		decode = decodeSecondForm
	}
	rest, err := decode(r, body, lines)
	switch {
	case err != nil:
		return err
	case len(rest) > 0:
		return errors.New("bytes after the end of the report")
	case !lineset.Disjoint(r.Lines, r.NoData):
		return errors.New("a line has both a p-value and no data")
	}
	return nil
}

func decodeFirstForm(r *fdr.Report, data []byte, lines int) (rest []byte, err error) {
	if r.Lines, rest, err = lineset.Decode(r.Lines, data, lines); err != nil {
		return nil, err
	}
	r.P = slices.Grow(r.P[:0], len(r.Lines))[:len(r.Lines)]
	if rest, err = cutExact(r.P, rest); err != nil {
		return nil, err
	}
	r.NoData, rest, err = lineset.Decode(r.NoData, rest, lines)
	return rest, err
}

func decodeSecondForm(r *fdr.Report, data []byte, lines int) (rest []byte, err error) {
	blind, n := binary.Uvarint(data)
	if n <= 0 {
		return nil, errors.New("the report is cut short")
	}
	if r.Lines, rest, err = lineset.DecodePacked(r.Lines, data[n:], lines); err != nil {
		return nil, err
	}
	r.P = slices.Grow(r.P[:0], len(r.Lines))[:len(r.Lines)]
	if rest, err = cutValues(r.P, rest); err != nil {
		return nil, err
	}
	if r.NoData, rest, err = lineset.DecodePacked(r.NoData, rest, lines); err != nil {
		return nil, err
	}
	if r.Off, rest, err = lineset.DecodePacked(r.Off, rest, lines); err != nil {
		return nil, err
	}
	if blind != uint64(len(r.NoData)) || !lineset.Disjoint(r.NoData, r.Off) {
		return nil, errors.New("the lines without data are miscounted")
	}
	r.NoData = lineset.Include(r.NoData, r.Off)
	r.Places, rest, err = cutPlaces(r.Places, rest, MaxPlaces(lines))
	return rest, err
}

func cutPlaces(places []fdr.PlaceP, data []byte, most int) (_ []fdr.PlaceP, rest []byte, _ error) {
	count, n := binary.Uvarint(data)
	if n <= 0 || count > uint64(min(most, (len(data)-n)/placeSize)) {
		return nil, nil, errors.New("too many places, or fewer than stated")
	}
	for rest = data[n:]; len(places) < int(count); rest = rest[placeSize:] {
		place := fdr.PlaceP{Key: fdr.PlaceKey(binary.LittleEndian.Uint64(rest)), P: fdr.P(binary.LittleEndian.Uint16(rest[8:]))}
		if len(places) > 0 && place.Key <= places[len(places)-1].Key { // A repeat would be a second vote.
			return nil, nil, errors.New("the places do not ascend")
		}
		places = append(places, place)
	}
	return places, rest, nil
}

// Blind counts the lines that have no data and are not off. It checks nothing.
func (f Findings) Blind() int {
	if body, second := bytes.CutPrefix(f, secondForm); second {
		blind, _ := binary.Uvarint(body)
		return int(min(blind, 1<<30))
	}
	tested, rest := lineset.Skip(f)
	blind, _ := lineset.Skip(rest[min(2*tested, len(rest)):])
	return blind
}

// Relisted turns findings on one list of line ids into findings on another. The first is ascending.
// A line that only the second has gets no data. Places keep their p-values, as many as there is room for.
func (f Findings) Relisted(from, to []uint32) (Findings, error) {
	if len(from) == len(to) && (unsafe.SliceData(from) == unsafe.SliceData(to) || slices.Equal(from, to)) {
		return f, nil
	}
	var old fdr.Report
	if err := f.Decode(&old, len(from)); err != nil {
		return nil, err
	}
	was := 0
	r := Relist(&old, len(to), func(position int) (uint32, bool) {
		listed := seek(from, &was, to[position])
		return uint32(was), listed
	})
	return AppendFindings(nil, &r), nil
}

// Relist is Relisted for a report that is decoded, and a new list of so many lines. formerly gives a line's position in the old one.
func Relist(old *fdr.Report, lines int, formerly func(position int) (was uint32, listed bool)) (r fdr.Report) {
	tested, lacking, off := 0, 0, 0
	for position := range lines {
		switch was, listed := formerly(position); {
		case !listed || seek(old.NoData, &lacking, was):
			r.NoData = append(r.NoData, uint32(position))
			if listed && seek(old.Off, &off, was) {
				r.Off = append(r.Off, uint32(position))
			}
		case seek(old.Lines, &tested, was):
			r.Lines, r.P = append(r.Lines, uint32(position)), append(r.P, old.P[tested])
		}
	}
	r.Places = old.Places[:min(len(old.Places), MaxPlaces(lines))]
	return r
}

// seek moves an index of an ascending list to a value, and reports whether the list has it.
func seek(list []uint32, at *int, value uint32) bool {
	if *at < len(list) && list[*at] < value {
		*at++
	}
	if *at < len(list) && list[*at] < value || *at > 0 && list[*at-1] >= value { // It is mostly the next.
		*at, _ = slices.BinarySearch(list, value)
	}
	return *at < len(list) && list[*at] == value
}
