package lineset

import "encoding/binary"

// Find looks for an id in one encoded set, without decoding it. It returns the
// id's position or -1, the set's size, and the bytes that follow the set.
func Find(data []byte, id uint32) (position, size int, rest []byte, err error) {
	total, n := binary.Uvarint(data)
	if n <= 0 || total > 1<<32 {
		return 0, 0, nil, ErrMalformed
	}
	data, position = data[n:], -1
	for seen, next := uint64(0), uint64(0); seen < total; {
		head, n := binary.Uvarint(data)
		if n <= 0 {
			return 0, 0, nil, ErrMalformed
		}
		data, next = data[n:], next+head>>1
		run := uint64(1)
		if head&1 == 1 {
			extra, n := binary.Uvarint(data)
			if n <= 0 || extra > total || extra+2 > total-seen {
				return 0, 0, nil, ErrMalformed
			}
			data, run = data[n:], extra+2
		}
		if offset := uint64(id) - next; offset < run {
			position = int(seen + offset)
		}
		seen, next = seen+run, next+run
	}
	return position, int(total), data, nil
}
