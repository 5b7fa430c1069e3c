package placement

// A column holds one value for each line. It stops short if the last lines have
// none, so a column that nobody uses costs nothing.
type column[T comparable] []T

func (c column[T]) at(id uint32) (value T) {
	if int(id) < len(c) {
		value = c[id]
	}
	return value
}

func (c *column[T]) set(id uint32, value T) {
	if value == c.at(id) {
		return
	}
	if short := int(id) + 1 - len(*c); short > 0 {
		*c = append(*c, make([]T, short)...)
	}
	(*c)[id] = value
}

// gather returns the values of some lines, or nil if none of them has one.
func gather[T comparable](ids []uint32, value func(id uint32) T) (all []T) {
	var none T
	for i, id := range ids {
		if v := value(id); v != none {
			if all == nil {
				all = make([]T, len(ids))
			}
			all[i] = v
		}
	}
	return all
}
