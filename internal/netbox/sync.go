// Package netbox works out the edit that makes the inventory agree with a list in NetBox's REST API.
package netbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// The labels that a sync gives its lines.
const (
	SourceLabel = facts.SourceLabel
	// ObjectLabel has the path of the line's object, such as dcim/devices/7, which outlasts a change of its name.
	ObjectLabel = "synced_object"
)

// A Sync makes a line of each object in a list.
type Sync struct {
	// URL is the list's, with any filters.
	URL, Token string
	// Columns gives the path of the field that fills each column, beyond or in place of those for devices. An empty path leaves a column alone.
	Columns map[string]string
	// Source is its lines' SourceLabel.
	Source string
	// AcceptRisks says that the edit will accept them.
	AcceptRisks bool
	// Faulty, unless it is nil, yields the lines that a pass must not retire. Each pass reads it anew, after all else.
	Faulty iter.Seq2[client.Line, error]
}

// An entry is what NetBox says of one object.
type entry struct {
	id  int64
	row topology.Row
	// err says why it cannot be a line.
	err error
	// found says that its line is in the inventory, and agrees that it needs no put.
	found, agrees bool
	// awaitsName says that the line of its name stays with another object for now.
	awaitsName bool
}

// A listing has the entries in NetBox's order.
type listing struct {
	entries          []*entry
	byName, byObject map[string]*entry
}

// objectOf returns the object from which a line was synced, or nil.
func (l listing) objectOf(line client.Line) *entry { return l.byObject[line.Labels[ObjectLabel]] }

// read leaves alone a column whose field an object lacks, as with a key of config_context. A field that no object fills is misspelt.
func (s Sync) read(ctx context.Context) (listing, error) {
	l := listing{byName: map[string]*entry{}, byObject: map[string]*entry{}}
	paths, err := s.paths()
	if err != nil {
		return l, err
	}
	r, err := newReading(s.URL, s.Token)
	if err != nil {
		return l, err
	}
	_, list, _ := strings.Cut(r.list.Path, "/api/")
	lacked, filled := map[string]error{}, map[string]bool{}
	err = r.each(ctx, func(id int64, o object) error {
		cells := map[string]string{SourceLabel: s.Source, ObjectLabel: fmt.Sprint(list, id)}
		for column, path := range paths {
			switch cell, err := r.field(ctx, o, path); {
			case errors.Is(err, errNoField):
				lacked[column] = err
			case err != nil:
				return err
			case column != "line" && column != "address" && topology.IsSpreadsheetError(cell): // It was imported in place of a value.
			default:
				cells[column], filled[column] = cell, filled[column] || cell != ""
			}
		}
		l.add(id, cells)
		return nil
	})
	for column, lack := range lacked {
		if err == nil && !filled[column] {
			err = lack
		}
	}
	return l, err
}

func (s Sync) paths() (map[string]string, error) {
	if mark, err := topology.NewRow("any", map[string]string{SourceLabel: s.Source}); err != nil || s.Source == "" || mark.Labels[0].Value != s.Source {
		return nil, fmt.Errorf("%q cannot name a source: use a plain word", s.Source)
	}
	paths := map[string]string{"line": "name", "address": "primary_ip.address"}
	for spelt, path := range s.Columns {
		column, err := topology.ColumnName(spelt)
		if err != nil {
			return nil, err
		}
		if paths[column] = path; path == "" && column != "line" {
			delete(paths, column)
		}
	}
	return paths, nil
}

func (l *listing) add(id int64, cells map[string]string) {
	name := cells["line"]
	delete(cells, "line")
	if address, _, masked := strings.Cut(cells["address"], "/"); masked {
		cells["address"] = address
	}
	e := &entry{id: id}
	e.row, e.err = topology.NewRow(name, cells)
	if other, twice := l.byName[e.row.Line]; twice {
		repeated := fmt.Errorf("the name is %w", topology.ErrDuplicate)
		e.err, other.err = cmp.Or(e.err, repeated), cmp.Or(other.err, repeated)
	}
	l.entries, l.byName[e.row.Line], l.byObject[cells[ObjectLabel]] = append(l.entries, e), e, e
}
