package topology

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/support/paged"
	"github.com/quorvet/quorvet/internal/support/varints"
)

// These write and read the inventory's sections of an encoded epoch. placement/encoding.go has the format.

// AppendPlaces encodes all places but the first so many.
func (v *Inventory) AppendPlaces(body []byte, known int) []byte {
	body = binary.AppendUvarint(body, uint64(v.places.Len()-known))
	for id := known; id < v.places.Len(); id++ {
		place := v.places.At(uint32(id))
		body = varints.AppendText(varints.AppendText(varints.AppendText(body, place.Region), place.Node), place.Port)
	}
	return body
}

// AppendLives encodes the lines' lives, as they are known in an epoch.
func (v *Inventory) AppendLives(body []byte, epoch uint64) []byte {
	var lives []byte
	var count, last uint32
	for line, l := range v.lives.All {
		if l != (Life{}) {
			lives = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(lives, uint64(line-last)), l.From), l.Until)
			count, last = count+1, line
		}
	}
	return append(binary.AppendUvarint(binary.AppendUvarint(body, cmp.Or(v.livesFrom, epoch)), uint64(count)), lives...)
}

// AppendNames encodes all names. Their text, which is most of an epoch, follows in parts that are not copied.
func (v *Inventory) AppendNames(body []byte) (parts [][]byte) {
	body = binary.AppendUvarint(body, uint64(v.Len()))
	for id := range uint32(v.Len()) {
		body = append(body, byte(len(v.Name(id))))
	}
	parts = [][]byte{body}
	for _, page := range v.names.pages {
		parts = append(parts, page.text)
	}
	return parts
}

// ReadPlace reads one of the places that AppendPlaces wrote.
func (a *Amendment) ReadPlace(d *varints.Reader) {
	a.addPlace(Place{Region: a.readPart(d), Node: a.readPart(d), Port: a.readPart(d)})
}

// readPart allocates only for a name that is new.
func (a *Amendment) readPart(d *varints.Reader) string {
	name := d.Borrow(d.Count())
	if kept, known := a.parts[string(name)]; known {
		return kept
	}
	return a.part(string(name))
}

// SkipPlaces passes over what AppendPlaces wrote.
func SkipPlaces(d *varints.Reader) { d.SkipTexts(int(levels) * d.Count()) }

// ReadLines starts an inventory with the places, the names, and each line's place. No line is active until Activate.
func ReadLines(d *varints.Reader) *Amendment {
	a := new(Inventory).Amend()
	for left := d.Count(); left > 0 && !d.Failed(); left-- {
		a.ReadPlace(d)
	}
	a.readNames(d)
	var last uint32
	a.placeOf = paged.Filled(a.Len(), func(places []uint32) {
		d.Steps(places, last, a.places.Len())
		last = places[len(places)-1]
	})
	return a
}

// readNames reads a page at a time.
func (a *Amendment) readNames(d *varints.Reader) {
	for lengths := range slices.Chunk(d.Take(d.Count()), namesPerPage) {
		page, end := nameList{ends: make([]uint16, 0, namesPerPage)}, 0
		for _, length := range lengths {
			page.mark(end, end+int(length))
			end += int(length)
		}
		if page.text = d.Take(end); d.Failed() {
			return
		}
		a.names.pages, a.names.count = append(a.names.pages, page), a.names.count+uint32(len(lengths))
	}
}

// Activate gives the result of ReadLines its active lines, all at once.
func (a *Amendment) Activate(lines lineset.Bitmap) {
	a.active = lines
	sizes := make([]int32, a.places.Len())
	for run, place := range a.placeOf.Runs {
		if active := lines.CountRange(run.From, run.To); active > 0 { // A malformed inventory may have lines and no place.
			sizes[place] += int32(active)
		}
	}
	for place, size := range sizes {
		a.resize(uint32(place), size)
	}
}

// ReadLives reads what AppendLives wrote.
func (a *Amendment) ReadLives(d *varints.Reader) {
	epoch := func() uint64 { return uint64(d.Number(math.MaxInt)) }
	a.livesFrom = epoch()
	line := 0
	for range d.Number(a.Len()) {
		line += d.Number(a.Len() - 1 - line)
		a.lives.Set(uint32(line), Life{From: epoch(), Until: epoch()})
	}
}

// DoneIn is Done for an inventory that was stored with an epoch. If no lives were stored, they are known from that one on.
func (a *Amendment) DoneIn(epoch uint64) *Inventory {
	a.livesFrom = cmp.Or(a.livesFrom, epoch)
	return a.Done()
}
