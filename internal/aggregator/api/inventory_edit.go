package api

import (
	"context"
	"io"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/admin"
)

func (s *server) editInventory(c *call) (any, error) {
	edit, rows := c.decodeEdit()
	if c.invalid != nil {
		return nil, c.invalid
	}
	if c.Header.Get(client.PositionHeader) != "" { // Only a change without one may be run again.
		c.content, c.packed = nil, nil
	}
	if head := s.Store.Head(); head.Current != nil { // After a restart, a feed's edits would otherwise build it ahead of the first set.
		if err := head.Current.Inventory.IndexNames(func() error { return s.Yield(c.Context()) }); err != nil {
			return nil, outcome(err)
		}
	}
	ctx, cancel := context.WithTimeout(c.Context(), adminTimeout)
	defer cancel()
	result, err := s.Admin.Edit(ctx, edit, rows, s.mark(c, ""))
	return result, outcome(err)
}

// decodeEdit leaves the rows in the body. Decoded, they would take ten times the room.
func (c *call) decodeEdit() (edit client.InventoryEdit, _ admin.Puts) {
	var put member
	err := eachMember(c.text(0), func(m member) {
		if strings.EqualFold(m.name, "put") {
			put = m
		}
	})
	rest, list := c.text(0), io.Reader(strings.NewReader("[]"))
	if put.kind == '[' {
		rest, list = io.MultiReader(io.LimitReader(rest, put.from), strings.NewReader("[]"), c.text(put.to)), c.text(put.from)
	}
	var others []byte
	if err == nil {
		others, err = io.ReadAll(rest)
	}
	c.decodeText(others, &edit, err)
	return edit, readOnce(list)
}

// readOnce yields the rows of the JSON list with which some text begins, and then lets go of it.
func readOnce(list io.Reader) admin.Puts {
	return func(yield func(client.LinePut, error) bool) {
		in := jsontext.NewDecoder(list, jsonv1.DefaultOptionsV1())
		list = nil
		for _, err := in.ReadToken(); err == nil && in.PeekKind() != ']'; {
			var row client.LinePut
			if err = row.UnmarshalJSONFrom(in); !yield(row, err) {
				return
			}
		}
	}
}
