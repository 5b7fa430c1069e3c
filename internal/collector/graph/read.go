package graph

import (
	"encoding/binary"
	"iter"
	"os"
	"slices"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// Read returns what the folder has of a line, which need no longer be the collector's. What cannot be read is a gap.
func (f Folder) Read(line string, query wire.GraphQuery) wire.Graph {
	drawing := wire.NewDrawing(query)
	for _, first := range f.files() {
		var own []string // the line's series, which have the last of the pens
		var pens []pen
		for minute, block := range f.blocks(first, shelfOf(line)) {
			names, points := cutSized(block)
			if len(names) > 0 {
				var before int
				before, own = find(names, line)
				pens = make([]pen, before+len(own))
			}
			r := bitReader{data: points}
			for i := range pens {
				pens[i].take(&r)
			}
			for i, name := range own {
				drawing.Add(name, minute, pens[len(pens)-len(own)+i].Point)
			}
		}
	}
	return drawing.Graph()
}

// blocks yields a shelf's blocks in one file, less their checksums, up to the first that is torn or damaged.
func (f Folder) blocks(first wire.Minute, shelf uint8) iter.Seq2[wire.Minute, []byte] {
	return func(yield func(wire.Minute, []byte) bool) {
		file, err := os.Open(f.path(first))
		if err != nil {
			return
		}
		defer file.Close()
		info, err := file.Stat()
		if err != nil {
			return
		}
		var block []byte
		header := make([]byte, headerSize)
		field := func(i int) int64 { return int64(binary.BigEndian.Uint32(header[4*i:])) }
		for row := int64(0); ; row += headerSize + field(shelves) {
			_, err := file.ReadAt(header, row)
			minute, start, end := wire.Minute(field(0)), field(int(shelf)), field(int(shelf)+1)
			if shelf == 0 {
				start = 0
			}
			if err != nil || end <= start+4 || row+headerSize+end > info.Size() {
				return
			}
			block = slices.Grow(block[:0], int(end-start))[:end-start]
			_, err = file.ReadAt(block, row+headerSize+start)
			if err != nil || binary.BigEndian.Uint32(block) != checksum(minute, block[4:]) || !yield(minute, block[4:]) {
				return
			}
		}
	}
}

// cutSized undoes appendSized. Of malformed data it returns nothing.
func cutSized(data []byte) (field, rest []byte) {
	size, n := binary.Uvarint(data)
	if n <= 0 || size > uint64(len(data)-n) {
		return nil, nil
	}
	return data[n:][:size], data[n:][size:]
}

// find returns a line's series in a block's names, and how many of other lines come before them.
func find(names []byte, line string) (before int, own []string) {
	var listed [][]byte
	var name, places []byte
	list, lines := cutSized(names)
	for len(list) > 0 {
		name, list = cutSized(list)
		listed = append(listed, name)
	}
	for len(lines) > 0 {
		name, lines = cutSized(lines)
		places, lines = cutSized(lines)
		for len(places) > 0 {
			place, n := binary.Uvarint(places)
			if n <= 0 || place >= uint64(len(listed)) {
				return 0, nil
			}
			if places = places[n:]; string(name) == line {
				own = append(own, string(listed[place]))
			} else {
				before++
			}
		}
		if own != nil {
			return before, own
		}
	}
	return 0, nil
}
