package topology

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/support/paged"
	"github.com/quorvet/quorvet/internal/support/table"
)

// LineColumns are those that ReadInventory reads.
var LineColumns = []table.Column{
	{Name: "line", Aliases: []string{"line id", "line name"}},
	{Name: "region", Aliases: []string{"region id", "region name"}, Optional: true},
	{Name: "node", Aliases: []string{"node id", "node name"}, Optional: true},
	{Name: "port", Aliases: []string{"port id", "port name"}, Optional: true},
	{Name: "address", Optional: true},
	{Name: "ping_limit", Optional: true},
}

// ReadInventory reads the full list of lines, as CSV with a line column and
// optional region, node, port, address, ping_limit and labels. The result follows previous, which may be nil.
func ReadInventory(r io.Reader, previous *Inventory) (*Inventory, error) {
	return ReadStamped(r, previous, new(paged.List[Stamp]))
}

// ReadStamped is ReadInventory, and also sets each line's stamp, if its row has one.
func ReadStamped(r io.Reader, previous *Inventory, stamps *paged.List[Stamp]) (*Inventory, error) {
	builder, listed := NewBuilder(previous), facts.NewDraft()
	rowOf, named := make([]uint32, builder.next.Len()), mentions{}
	err := EachRow(r, func(row int, line Row) error {
		id, err := builder.Add(line.Line, line.placedIn(builder.previous))
		switch {
		case errors.Is(err, ErrDuplicate):
			return fmt.Errorf("%w, first in row %d", err, rowOf[id])
		case err != nil:
			return err
		case int(id) == len(rowOf):
			rowOf = append(rowOf, 0)
		}
		if rowOf[id] = uint32(row); line.Stamp != 0 {
			stamps.Set(id, line.Stamp)
		}
		named.add(builder.next.placeOf.At(id), row)
		return listed.Put(id, line.Patch)
	})
	if err != nil {
		return nil, err
	}
	inventory := builder.Build()
	if err := named.check(builder.previous, inventory); err != nil {
		return nil, err
	}
	if err := checkRespeltLines(builder.previous, inventory, func(line uint32) string { return fmt.Sprint("row ", rowOf[line]) }); err != nil {
		return nil, err
	}
	inventory.Listed = listed.Table()
	return inventory, nil
}

// placedIn returns a row's place. Where its file has no column for a part, the line keeps the part that it has, or was retired with.
func (r Row) placedIn(previous *Inventory) Place {
	if r.Region == nil || r.Node == nil || r.Port == nil {
		if id, known := previous.Lookup(r.Line); known {
			return r.Placed(previous.Place(id))
		}
	}
	return r.Placed(Place{})
}

// OptionalCell returns a cell that may be left empty, or "" for what exports write in place of that.
func OptionalCell(field string) string {
	if table.Missing(field) || slices.Contains([]string{"\u2013", "\u2014", "NaN", "nan"}, field) {
		return ""
	}
	return field
}

// RegionCell is OptionalCell, except that NA is a common name for North America.
func RegionCell(field string) string {
	if strings.EqualFold(field, "NA") {
		return field
	}
	return OptionalCell(field)
}

// labelValue is RegionCell, except that a label may be a word or a surname that is spelt as no export spells an absent value.
func labelValue(field string) string {
	if field == "none" || field == "Null" {
		return field
	}
	return RegionCell(field)
}

type rowVisitor = func(rows *table.Reader, fields []string) error

// EachListed visits the rows of a list, which must not be empty.
func EachListed(each func(io.Reader, []table.Column, rowVisitor) error, r io.Reader, columns []table.Column, visit rowVisitor) error {
	empty := true
	err := each(r, columns, func(rows *table.Reader, fields []string) error {
		if empty = false; fields[0] == "" {
			return rows.Errorf("the %s column is empty", columns[0].Name)
		}
		if err := visit(rows, fields); err != nil {
			return rows.Errorf("%w", err)
		}
		return nil
	})
	if err == nil && empty {
		return fmt.Errorf("the file has a header and no %ss", columns[0].Name)
	}
	return err
}
