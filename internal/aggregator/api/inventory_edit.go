package api

import (
	"bytes"
	"context"
	"errors"

	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/admin"
)

func (s *server) editInventory(c *call) (any, error) {
	var edit struct {
		client.InventoryEdit
		Put putList `json:"put"`
	}
	if c.decode(&edit); c.invalid != nil {
		return nil, c.invalid
	}
	rows := readOnce(c.content[edit.Put.from:edit.Put.to])
	if c.Header.Get(client.PositionHeader) != "" { // Only a change without one may be run again.
		c.content = nil
	}
	ctx, cancel := context.WithTimeout(c.Context(), adminTimeout)
	defer cancel()
	result, err := s.Admin.Edit(ctx, edit.InventoryEdit, rows, s.mark(c, ""))
	return result, outcome(err)
}

// putList is where an edit's rows are in its body. Decoded, they would take ten times the room.
type putList struct{ from, to int64 }

func (l *putList) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	list, err := in.ReadValue()
	if err != nil || list.Kind() == 'n' {
		return err
	}
	if list.Kind() != '[' {
		return errors.New("put must be a list")
	}
	*l = putList{in.InputOffset() - int64(len(list)), in.InputOffset()}
	return nil
}

// readOnce yields the rows of a JSON list, and then lets go of it.
func readOnce(list []byte) admin.Puts {
	return func(yield func(client.LinePut, error) bool) {
		in := jsontext.NewDecoder(bytes.NewBuffer(list), jsonv1.DefaultOptionsV1())
		list = nil
		for _, err := in.ReadToken(); err == nil && in.PeekKind() != ']'; {
			var row client.LinePut
			var text jsontext.Value
			if text, err = in.ReadValue(); err == nil {
				err = row.UnmarshalJSON(text)
			}
			if !yield(row, err) {
				return
			}
		}
	}
}
