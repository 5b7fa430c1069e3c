package topology

import (
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/support/table"
)

// A Row is what a file or a program says of one line. A nil field was left out.
type Row struct {
	Line               string
	Region, Node, Port *string
	facts.Patch
	Stamp Stamp
}

// Placed returns where the row puts a line that was at a place.
func (r Row) Placed(was Place) Place {
	stated := func(now *string, was string) string {
		if now == nil {
			return was
		}
		return *now
	}
	return Place{Region: stated(r.Region, was.Region), Node: stated(r.Node, was.Node), Port: stated(r.Port, was.Port)}
}

// rowValues is what a Row points to.
type rowValues struct {
	Place
	address facts.Address
	limit   facts.PingLimit
}

// set reads the cell of one of the LineColumns, or of a label.
func (r *Row) set(v *rowValues, column, cell string, float func(string) (float64, error)) (err error) {
	if err := checkCell(column, cell); err != nil {
		return err
	}
	switch column {
	case "region":
		r.Region, v.Region = &v.Region, RegionCell(cell)
	case "node":
		r.Node, v.Node = &v.Node, OptionalCell(cell)
	case "port":
		r.Port, v.Port = &v.Port, OptionalCell(cell)
	case "address":
		r.Address = &v.address
		v.address, err = facts.ParseAddress(OptionalCell(cell))
	case "address_since":
		r.Since, err = facts.ParseSince(OptionalCell(cell), time.Now())
	case "ping_limit":
		r.PingLimit = &v.limit
		v.limit, err = parsePingLimit(OptionalCell(cell), float)
	case StampColumn:
		r.Stamp, err = parseStamp(OptionalCell(cell))
	default:
		label, err := facts.NewLabel(column, labelValue(cell))
		r.Labels = append(r.Labels, label)
		return err
	}
	return err
}

func parsePingLimit(cell string, float func(string) (float64, error)) (facts.PingLimit, error) {
	if cell == "" {
		return 0, nil
	}
	pings, err := float(cell)
	limit, ok := facts.NewPingLimit(pings)
	if err != nil || !ok || strings.HasSuffix(cell, "%") {
		return 0, fmt.Errorf("ping_limit %.60q is not a plain number of pings a second from %v to %d, like 5; leave it empty if it is not known", cell, facts.LeastPings, facts.MostPings)
	}
	return limit, nil
}

// NewRow reads a row that came from no file, by the same rules. So it can be exported, and read again unchanged.
func NewRow(line string, cells map[string]string) (Row, error) {
	var ordered []Cell
	for _, column := range slices.Sorted(maps.Keys(cells)) {
		ordered = append(ordered, Cell{column, cells[column]})
	}
	return RowOf(line, ordered)
}

// A Cell is a row's text in a column, however that is spelt.
type Cell struct{ Column, Text string }

// RowOf is NewRow for cells that are in the order of their columns' names.
func RowOf(line string, cells []Cell) (Row, error) {
	row, values, seen := Row{Line: table.Tidy(line)}, new(rowValues), append(make([]string, 0, 8), "line")
	if err := CheckName(row.Line); err != nil {
		return row, err
	}
	for _, cell := range cells {
		name, err := ColumnName(cell.Column)
		if err == nil && slices.Contains(seen, name) {
			err = fmt.Errorf("%s is given twice", name)
		}
		if seen = append(seen, name); err == nil {
			err = row.set(values, name, table.Tidy(cell.Text), func(text string) (float64, error) { return strconv.ParseFloat(text, 64) })
		}
		if err != nil {
			return row, err
		}
	}
	return row, nil
}

// ColumnName returns the name of one of the LineColumns, or of a label, however it is spelt.
func ColumnName(spelt string) (string, error) {
	if name, known := foldedColumns[table.Fold(spelt)]; known {
		return name, nil
	}
	return facts.LabelName(spelt)
}

var foldedColumns = func() map[string]string {
	names := map[string]string{}
	for _, column := range LineColumns {
		names[table.Fold(column.Name)] = column.Name
	}
	return names
}()

// EachRow visits the lines of a CSV file, with the numbers of their rows. Any column beyond the LineColumns is a label.
// A row that stops short leaves out the remaining columns. What a row points to is reused for the next, but its strings last.
func EachRow(r io.Reader, visit func(number int, row Row) error) error {
	var columns []string // by field, and empty if the file lacks it
	var values rowValues
	var row Row
	return EachListed(table.EachWhole, r, LineColumns, func(rows *table.Reader, fields []string) error {
		for field := len(columns); field < len(fields); field++ {
			spelt, present := rows.Column(field)
			name, err := ColumnName(spelt)
			if err != nil {
				return err
			} else if slices.Contains(columns, name) {
				return fmt.Errorf("the header has two columns for %q", name)
			}
			if columns = append(columns, ""); present {
				columns[field] = name
			}
		}
		row = Row{Line: fields[0], Patch: facts.Patch{Labels: row.Labels[:0]}}
		for field, column := range columns {
			if field > 0 && column != "" && rows.Reaches(field) {
				if err := row.set(&values, column, fields[field], rows.Float); err != nil {
					return err
				}
			}
		}
		return visit(rows.Row(), row)
	})
}

// WriteInventory writes some lines as CSV that ReadInventory reads back unchanged.
func WriteInventory(w io.Writer, v *Inventory, known *facts.Table, lines iter.Seq[uint32]) error {
	var cells []string
	for _, column := range LineColumns {
		cells = append(cells, column.Name)
	}
	out, labels := table.NewWriter(w), known.LabelNames()
	if err := out.Write(append(append(cells, labels...), StampColumn)...); err != nil {
		return err
	}
	for line := range lines {
		place, its, limit := v.Place(line), known.Of(line), ""
		stamp := StampOf(v.Name(line), place, its)
		if its.PingLimit != 0 {
			limit = strconv.FormatFloat(its.PingLimit.PerSecond(), 'f', -1, 64)
		}
		cells = append(cells[:0], v.Name(line), place.Region, place.Node, place.Port, its.Address.String(), limit)
		for _, name := range labels { // Both lists are sorted.
			if cells = append(cells, ""); len(its.Labels) > 0 && its.Labels[0].Name == name {
				cells[len(cells)-1], its.Labels = its.Labels[0].Value, its.Labels[1:]
			}
		}
		cells = append(cells, stamp.String())
		if err := out.Write(cells...); err != nil {
			return err
		}
	}
	return out.Flush()
}
