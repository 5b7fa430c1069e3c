package api

import (
	"fmt"

	"github.com/quorvet/quorvet/client"
)

// page cuts a list that was read with one item to spare, and gives the cursor after its last item.
func page[T any](items []T, limit int, cursor func(last T) int64) client.Page[T] {
	if len(items) <= limit {
		return client.Page[T]{Items: append([]T{}, items...)}
	}
	return client.Page[T]{Items: items[:limit], Next: fmt.Sprint(cursor(items[limit-1]))}
}

// pageAt serves one page of a list that is held whole. Its cursor is a position in the list.
func pageAt[T, U any](c *call, all []T, public func(T) U) (any, error) {
	from, limit := int(min(c.number("cursor", 0), int64(len(all)))), c.limit()
	items := convert(all[from:min(len(all), from+limit+1)], public)
	return page(items, limit, func(U) int64 { return int64(from + limit) }), c.invalid
}

// pageDown serves one page of a list that ascends by a key, newest first.
func pageDown[T, U any](c *call, all []T, key func(T) int64, public func(T) U) (any, error) {
	before, limit := c.number("cursor", maxNumber), c.limit()
	var items []T
	for i := len(all) - 1; i >= 0 && len(items) <= limit; i-- {
		if key(all[i]) < before {
			items = append(items, all[i])
		}
	}
	cut := page(items, limit, key)
	return client.Page[U]{Items: convert(cut.Items, public), Next: cut.Next}, c.invalid
}

// convert never returns nil, which JSON would give as null.
func convert[T, U any](items []T, to func(T) U) []U {
	converted := make([]U, len(items))
	for i, item := range items {
		converted[i] = to(item)
	}
	return converted
}
