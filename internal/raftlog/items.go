package raftlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"
)

// Gap is a range of a stream, from From up to but not including To, whose items cannot be read.
// A backup leaves such items out, and records the gap, which the restored cluster then keeps.
type Gap struct {
	Stream Stream `json:"stream"`
	From   uint64 `json:"from"`
	To     uint64 `json:"to"`
}

// Error makes a Gap the error of a read that meets it.
func (g Gap) Error() string {
	return fmt.Sprintf("%v: a corrupt block had left numbers %d to %d out of the backup", ErrLost, g.From, g.To-1)
}

// Is makes a Gap match ErrLost.
func (Gap) Is(target error) bool { return target == ErrLost }

// bounds is the range of a stream that can be read. A fetch stores items beyond
// it, which stay out of sight until the state that they belong to is installed.
type bounds struct {
	first, next uint64
	// gaps are in order. Only a restore adds any, so all replicas have the same.
	gaps []Gap
}

// encode writes pairs of numbers: first and next, and then the ends of each gap that has not expired.
func (b bounds) encode() []byte {
	data := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, b.first), b.next)
	for _, g := range b.gaps {
		if g.To > b.first {
			data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, g.From), g.To)
		}
	}
	return data
}

// lacking adds those of some gaps that are in a stream.
func (b bounds) lacking(s Stream, gaps []Gap) bounds {
	all := slices.DeleteFunc(slices.Concat(b.gaps, gaps), func(g Gap) bool { return g.Stream != s })
	slices.SortFunc(all, func(x, y Gap) int { return cmp.Compare(x.From, y.From) })
	b.gaps = nil
	for _, g := range all {
		if last := len(b.gaps) - 1; last >= 0 && g.From <= b.gaps[last].To {
			b.gaps[last].To = max(b.gaps[last].To, g.To)
		} else {
			b.gaps = append(b.gaps, g)
		}
	}
	return b
}

func decodeBounds(s Stream, data []byte) (b bounds) {
	for at := 0; at+16 <= len(data); at += 16 {
		from, to := binary.BigEndian.Uint64(data[at:]), binary.BigEndian.Uint64(data[at+8:])
		if at == 0 {
			b.first, b.next = from, to
		} else {
			b.gaps = append(b.gaps, Gap{s, from, to})
		}
	}
	return b
}

func (v *view) bounds(s Stream) (bounds, error) {
	data, err := v.get(boundsKey(s))
	return decodeBounds(s, data), err
}

// streams returns the bounds of every stream that has been appended to.
func (v *view) streams() (map[Stream]bounds, error) {
	all := map[Stream]bounds{}
	from, to := span(spaceBounds)
	return all, v.scan(from, to, false, func(key, value []byte) bool {
		all[Stream(key[1])] = decodeBounds(Stream(key[1]), value)
		return true
	})
}

func (v *view) Trimmed(s Stream) (uint64, error) {
	b, err := v.bounds(s)
	return b.first, err
}

func (v *view) Gaps(s Stream) ([]Gap, error) {
	b, err := v.bounds(s)
	return b.gaps, err
}

// gapIn returns the first gap that a reader would meet in [from, to).
func (v *view) gapIn(b bounds, from, to uint64, reverse bool) (Gap, bool) {
	met := slices.DeleteFunc(b.gaps, func(g Gap) bool { return max(from, g.From) >= min(to, g.To) })
	switch {
	case len(met) == 0 || v.ofMachine:
		return Gap{}, false
	case reverse:
		return met[len(met)-1], true
	}
	return met[0], true
}

func (v *view) Item(s Stream, seq uint64) ([]byte, error) {
	b, err := v.bounds(s)
	if err != nil || seq < b.first || seq >= b.next {
		return nil, err
	}
	if gap, met := v.gapIn(b, seq, seq+1, false); met {
		return nil, gap
	}
	return v.get(itemKey(s, seq))
}

func (v *view) Items(s Stream, from, to uint64, reverse bool, visit func(seq uint64, value []byte) bool) error {
	b, err := v.bounds(s)
	if err != nil {
		return err
	}
	c := cursor{view: v, stream: s, from: max(from, b.first), to: min(to, b.next), reverse: reverse, visit: visit}
	gap, met := v.gapIn(b, c.from, c.to, reverse)
	if met && reverse {
		c.from = gap.To
	} else if met {
		c.to = gap.From
	}
	if err := c.run(); err != nil || !met || c.stopped {
		return v.fail(err)
	}
	return gap
}

// A cursor visits the items in [from, to). That range shrinks as it goes.
type cursor struct {
	view     *view
	stream   Stream
	from, to uint64
	reverse  bool
	visit    func(seq uint64, value []byte) bool
	// stopped says that visit returned false.
	stopped bool
}

// run fails only if the very next item cannot be read.
//
// A scan begins with one block of each level that its range reaches, so a corrupt block
// can fail it long before that block's items. A range that fails is therefore halved.
func (c *cursor) run() error {
	for width := c.to - c.from; c.from < c.to && !c.stopped; {
		left := c.to - c.from
		width = min(width, left)
		switch err := c.scan(width); {
		case err == nil, c.to-c.from < left && errors.Is(err, ErrDamaged):
			width = left
		case width == 1 || !errors.Is(err, ErrDamaged):
			return err
		default:
			width /= 2
		}
	}
	return nil
}

// scan visits the items among the next so many numbers.
func (c *cursor) scan(width uint64) error {
	from, to := c.from, c.from+width
	if c.reverse {
		from, to = c.to-width, c.to
	}
	passed := func(from, to uint64) {
		if c.reverse {
			c.to = from
		} else {
			c.from = to
		}
	}
	// A step back reads the key before too, which may be in the corrupt block.
	err := c.view.iterate(itemKey(c.stream, from), itemKey(c.stream, to), c.reverse && width > 1, func(key, value []byte) bool {
		seq := binary.BigEndian.Uint64(key[2:])
		passed(seq, seq+1)
		c.stopped = !c.visit(seq, value)
		return !c.stopped && c.from < c.to // Looking further could read the next block.
	})
	if err == nil && !c.stopped {
		passed(from, to)
	}
	return err
}

// sweep visits all the items of a range that can be read, and returns the parts of it that corrupt blocks hide.
func (v *view) sweep(want Gap, visit func(seq uint64, value []byte) bool) (hidden []Gap, _ error) {
	c := cursor{view: v, stream: want.Stream, from: want.From, to: want.To, visit: visit}
	for {
		if err := c.run(); !errors.Is(err, ErrDamaged) {
			return hidden, err
		}
		gap := Gap{c.stream, c.from, v.nextReadable(c.stream, c.from, c.to)}
		hidden, c.from = append(hidden, gap), gap.To
	}
}

// nextReadable returns the first number after bad whose read does not fail, or else end.
// A block has a few hundred items, but their numbers may be far apart, so the steps grow slowly.
func (v *view) nextReadable(s Stream, bad, end uint64) uint64 {
	readable := func(seq uint64) bool {
		return seq == end || v.iterate(itemKey(s, seq), itemKey(s, seq+1), false, func(_, _ []byte) bool { return false }) == nil
	}
	for began := bad; ; {
		step := min(1+(bad-began)/256, end-bad)
		if readable(bad + step) {
			return bad + uint64(sort.Search(int(step), func(i int) bool { return i > 0 && readable(bad+uint64(i)) }))
		}
		bad += step
	}
}
