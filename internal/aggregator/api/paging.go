package api

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"sort"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/must"
)

// page cuts a list that was read with one item to spare, and gives the cursor after its last item.
func page[T any](items []T, limit int, cursor func(last T) int64) client.Page[T] {
	if len(items) <= limit {
		return client.Page[T]{Items: append([]T{}, items...)}
	}
	return client.Page[T]{Items: items[:limit], Next: fmt.Sprint(cursor(items[limit-1]))}
}

// pageAt serves one page of a list that never changes. Its cursor is a position in the list.
func pageAt[T, U any](c *call, all []T, public func(T) U) (any, error) {
	from, limit := int(min(c.number("cursor", 0), int64(len(all)))), c.limit()
	items := convert(all[from:min(len(all), from+limit+1)], public)
	return page(items, limit, func(U) int64 { return int64(from + limit) }), c.invalid
}

// pageUp serves one page of a list of ascending keys.
func pageUp[K int | uint32, U any](c *call, keys []K, public func(K) U) (any, error) {
	after, limit := c.number("cursor", -1), c.limit()
	from := sort.Search(len(keys), func(i int) bool { return int64(keys[i]) > after })
	cut := page(keys[from:], limit, func(last K) int64 { return int64(last) })
	return client.Page[U]{Items: convert(cut.Items, public), Next: cut.Next}, c.invalid
}

// encodeCursor makes a cursor that holds more than a number.
func encodeCursor(value any) string {
	return base64.RawURLEncoding.EncodeToString(must.Get(json.Marshal(value)))
}

// cursor reads what encodeCursor made, and reports whether the request has one.
func (c *call) cursor(value any) (continued bool) {
	text := c.query.Get("cursor")
	if text == "" {
		return false
	}
	if raw, err := base64.RawURLEncoding.DecodeString(text); err != nil || json.Unmarshal(raw, value) != nil {
		c.reject("cursor must be the next of the page before, not %.40q", text)
	}
	return true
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
