package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// A PutList holds the rows of an edit as they are sent. For millions of rows, that is far smaller and quicker than LinePuts.
// The zero value is empty.
type PutList struct {
	// parts and then text are the start of the request's body. One buffer would be copied again and again as it grew.
	parts [][]byte
	text  bytes.Buffer
	rows  int
	first string
}

// Add appends a row, and keeps nothing that it points to. After an error the list must not be used.
func (l *PutList) Add(row *LinePut) error {
	const partSize = 1 << 20
	if l.text.Len() > partSize {
		l.parts = append(l.parts, bytes.Clone(l.text.Bytes()))
		l.text.Reset()
	}
	if l.rows == 0 {
		l.text.WriteString(`{"put":[`)
	} else {
		l.text.WriteByte(',')
	}
	l.rows, l.first = l.rows+1, cmp.Or(l.first, row.Line)
	if row.PingLimit != nil || len(row.Labels) > 1 {
		return jsonv2.MarshalWrite(&l.text, row, jsonv1.DefaultOptionsV1())
	}
	l.text.Write(row.appendPlain(l.text.AvailableBuffer()))
	return nil
}

// appendPlain encodes a row that has no number and at most one label, several times quicker.
func (p *LinePut) appendPlain(text []byte) []byte {
	member := func(name string, value *string) {
		if value != nil {
			text, _ = jsontext.AppendQuote(append(text, name...), *value) // It replaces what is not UTF-8, as Marshal does.
		}
	}
	member(`{"line":`, &p.Line)
	member(`,"region":`, p.Region)
	member(`,"node":`, p.Node)
	member(`,"port":`, p.Port)
	member(`,"address":`, p.Address)
	if p.AddressSince != "" {
		member(`,"address_since":`, &p.AddressSince)
	}
	for name, value := range p.Labels {
		member(`,"labels":{`, &name)
		member(":", &value)
		text = append(text, '}')
	}
	if p.ExportStamp != "" {
		member(`,"export_stamp":`, &p.ExportStamp)
	}
	return append(text, '}')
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
		body = bytes.Join(append(list.parts, list.text.Bytes()), nil)
		list.parts = nil
	}
	return c.sendEdit(ctx, body, list.rows >= manyPuts && !edit.DryRun, list.first)
}
