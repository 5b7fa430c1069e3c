package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"

	jsonv2 "github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// A PutList holds the rows of an edit as they are sent. For millions of rows, that is far smaller and quicker than LinePuts.
// The zero value is empty.
type PutList struct {
	// text is the start of the request's body.
	text  bytes.Buffer
	rows  int
	first string
}

// Add appends a row, and keeps nothing that it points to. After an error the list must not be used.
func (l *PutList) Add(row *LinePut) error {
	if l.rows == 0 {
		l.text.WriteString(`{"put":[`)
	} else {
		l.text.WriteByte(',')
	}
	l.rows, l.first = l.rows+1, cmp.Or(l.first, row.Line)
	return jsonv2.MarshalWrite(&l.text, row, jsonv1.DefaultOptionsV1())
}

// EditInventoryWith is EditInventory, with the rows of a list in place of the edit's own. It empties the list.
func (c *Client) EditInventoryWith(ctx context.Context, edit InventoryEdit, rows *PutList) (InventoryResult, error) {
	if len(edit.Put) > 0 {
		return InventoryResult{}, errors.New("the edit has rows of its own")
	}
	list := *rows
	*rows = PutList{}
	body, err := json.Marshal(edit)
	if err != nil {
		return InventoryResult{}, err
	}
	if list.rows > 0 {
		if members := body[1:]; len(members) > 1 {
			list.text.Write(slices.Concat([]byte("],"), members))
		} else {
			list.text.WriteString("]}")
		}
		body = list.text.Bytes()
	}
	return c.sendEdit(ctx, body, list.rows >= manyPuts && !edit.DryRun, list.first)
}
