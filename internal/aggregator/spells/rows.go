package spells

import (
	"cmp"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/paged"
)

// A column has a number for each row. It takes 4 bytes a row while those are under 24 days, and nothing where a page of them is zero.
type column struct{ low, high paged.List[uint32] }

func (c *column) at(row uint32) int64 {
	folded := uint64(c.high.At(row))<<32 | uint64(c.low.At(row)) // The sign is in the lowest bit.
	return int64(folded>>1) ^ -int64(folded&1)
}

func (c *column) add(row uint32, more int64) {
	if more == 0 {
		return
	}
	sum := c.at(row) + more
	folded := uint64(sum<<1 ^ sum>>63)
	c.low.Set(row, uint32(folded))
	if folded>>32 != 0 || c.high.Len() > 0 {
		c.high.Set(row, uint32(folded>>32))
	}
}

// A placeColumn has a place for each line. It takes nothing where a page of lines are at their present ones.
type placeColumn struct {
	now     *topology.Inventory
	departs paged.List[uint32]
}

func (c *placeColumn) at(line uint32) uint32  { return c.departs.At(line) ^ c.now.PlaceIndex(line) }
func (c *placeColumn) set(line, place uint32) { c.departs.Set(line, place^c.now.PlaceIndex(line)) }

// lineRows are those of a report by line: one for each place at which some of a line's time is wanted.
// They keep only how a line differs from one that nothing happened to, so most columns stay empty.
//
// A line's first row has the number of its id. Further rows come after all of those.
type lineRows struct {
	lines      uint32
	hasRow     lineset.Bitmap
	firstPlace placeColumn
	further    paged.List[lineAt]
	// next chains a line's rows. It is 0 at the last.
	next paged.List[uint32]

	// The rest of the total is healthy.
	total, faulty, unmeasured, silenced, off column
	// usual is the period of a line with no spell, silence or move. It counts once more for the first rows in hasUsual.
	usual    Times
	hasUsual lineset.Bitmap
}

type lineAt struct{ line, place uint32 }

func newLineRows(names *topology.Inventory) *lineRows {
	lines := names.Len()
	return &lineRows{lines: uint32(lines), hasRow: lineset.NewBitmap(lines), hasUsual: lineset.NewBitmap(lines), firstPlace: placeColumn{now: names}}
}

func (r *lineRows) subject(row uint32) lineAt {
	if row < r.lines {
		return lineAt{row, r.firstPlace.at(row)}
	}
	return r.further.At(row - r.lines)
}

// appendOf appends a line's rows.
func (r *lineRows) appendOf(rows []uint32, line uint32) []uint32 {
	for row, more := line, r.hasRow.Has(line); more; more = row != 0 {
		rows, row = append(rows, row), r.next.At(row)
	}
	return rows
}

// find makes the row if there is none.
func (r *lineRows) find(wanted lineAt) uint32 {
	row := wanted.line
	if !r.hasRow.Has(row) {
		r.hasRow.Add(row)
		r.firstPlace.set(row, wanted.place)
		return row
	}
	for ; r.subject(row) != wanted; row = r.next.At(row) {
		if r.next.At(row) == 0 {
			r.next.Set(row, r.lines+r.further.Add(wanted))
		}
	}
	return row
}

func (r *lineRows) add(row uint32, t Times) {
	r.total.add(row, t.total())
	r.faulty.add(row, t.Faulty)
	r.unmeasured.add(row, t.Unmeasured)
	r.silenced.add(row, t.Silenced)
	r.off.add(row, t.Off)
}

func (r *lineRows) addUsual(row uint32) {
	if row < r.lines {
		r.hasUsual.Add(row)
	} else {
		r.add(row, r.usual)
	}
}

func (r *lineRows) faultyIn(row uint32) int64 { return r.faulty.at(row) }

func (r *lineRows) unmeasuredIn(row uint32) int64 {
	if r.hasUsual.Has(row) {
		return r.unmeasured.at(row) + r.usual.Unmeasured
	}
	return r.unmeasured.at(row)
}

func (r *lineRows) times(row uint32) Times {
	t := Times{Faulty: r.faulty.at(row), Unmeasured: r.unmeasured.at(row), Silenced: r.silenced.at(row), Off: r.off.at(row)}
	t.Healthy = r.total.at(row) - t.total()
	if r.hasUsual.Has(row) {
		t.add(r.usual)
	}
	return t
}

// bequeath moves the time of one id to another.
func (r *lineRows) bequeath(former, heir uint32) {
	for _, row := range r.appendOf(nil, former) {
		t := r.times(row)
		r.add(row, Times{-t.Healthy, -t.Faulty, -t.Unmeasured, -t.Silenced, -t.Off})
		r.add(r.find(lineAt{heir, r.subject(row).place}), t)
	}
}

// inOrder lists the rows that have any time, by line and then by place.
func (r *lineRows) inOrder() []uint32 {
	rows := make([]uint32, 0, r.hasRow.Positions().Len()+r.further.Len())
	for line := range r.lines {
		from := len(rows)
		if rows = r.appendOf(rows, line); len(rows) > from+1 {
			slices.SortFunc(rows[from:], func(a, b uint32) int { return cmp.Compare(r.subject(a).place, r.subject(b).place) })
		}
	}
	return slices.DeleteFunc(rows, func(row uint32) bool { return !r.hasUsual.Has(row) && r.times(row) == Times{} })
}

// sortDescending orders rows by a key that is never negative, and keeps the order of those with the same.
// It goes by digits, since comparing would look up each key twenty times.
func sortDescending(rows, spare []uint32, key func(row uint32) int64) (sorted, left []uint32) {
	const digitBits, digits = 11, 1 << 11
	var some, all int64 = 0, -1
	for _, row := range rows {
		k := key(row)
		some, all = some|k, all&k
	}
	for shift := 0; shift < 63; shift += digitBits {
		if (some&^all)>>shift&(digits-1) == 0 {
			continue
		}
		var starts [digits]int
		for _, row := range rows {
			starts[key(row)>>shift&(digits-1)]++
		}
		for digit, at := digits-1, 0; digit >= 0; digit-- {
			starts[digit], at = at, at+starts[digit]
		}
		spare = slices.Grow(spare[:0], len(rows))[:len(rows)]
		for _, row := range rows {
			at := &starts[key(row)>>shift&(digits-1)]
			spare[*at] = row
			*at++
		}
		rows, spare = spare, rows
	}
	return rows, spare
}
