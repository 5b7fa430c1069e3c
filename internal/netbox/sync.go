// Package netbox works out the edit that makes the inventory agree with a list in NetBox's REST API.
package netbox

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/placement"
)

// SourceLabel names the label that marks a sync's lines. It retires no others.
const SourceLabel = "synced_from"

// massRetirement is the share of a sync's lines whose retirement suggests a wrong filter, or a token that has lost its rights.
const massRetirement = 0.1

// A Sync makes a line of each object in a list.
type Sync struct {
	// URL is the list's, with any filters.
	URL, Token string
	// Columns gives the path of the field that fills each column, beyond or in place of those for devices. An empty path leaves a column alone.
	Columns map[string]string
	// Source is its lines' SourceLabel.
	Source string
}

// A Plan is what one pass has found.
type Plan struct {
	Put    []placement.Row
	Retire []string
	// Unchanged counts the lines that agree already.
	Unchanged int
	// Skipped says why some objects cannot be lines. Their lines are left as they are, so that one slip holds up no other line's address.
	Skipped []error
	// Risk is set if it retires so many lines that somebody must look first.
	Risk error
}

// Plan reads the whole list, and compares it with the inventory. If any request fails, there is no plan.
func (s Sync) Plan(ctx context.Context, inventory iter.Seq2[client.Line, error]) (Plan, error) {
	listed, err := s.read(ctx)
	if err != nil {
		return Plan{}, err
	}
	plan, own := Plan{Skipped: listed.skipped}, 0
	for line, err := range inventory {
		if err != nil {
			return Plan{}, err
		}
		row, stays := listed.rows[line.Line]
		if row != nil && agree(*row, line) {
			listed.rows[line.Line] = nil
			plan.Unchanged++
		}
		if line.Labels[SourceLabel] == s.Source {
			if own++; !stays {
				plan.Retire = append(plan.Retire, line.Line)
			}
		}
	}
	for _, name := range listed.order {
		if row := listed.rows[name]; row != nil {
			plan.Put = append(plan.Put, *row)
		}
	}
	if n := len(plan.Retire); n > 1 && float64(n) > massRetirement*float64(own) || n > 0 && n == own {
		plan.Risk = fmt.Errorf("NetBox no longer lists %d of its %d lines, such as %q", n, own, plan.Retire[0])
	}
	return plan, nil
}

// A listing is what NetBox says of the lines. One with a nil row needs no put.
type listing struct {
	rows    map[string]*placement.Row
	order   []string
	skipped []error
}

func (s Sync) read(ctx context.Context) (listing, error) {
	l := listing{rows: map[string]*placement.Row{}}
	paths, err := s.paths()
	if err != nil {
		return l, err
	}
	r, err := newReading(s.URL, s.Token)
	if err != nil {
		return l, err
	}
	err = r.each(ctx, func(id int64, o object) (err error) {
		cells := map[string]string{SourceLabel: s.Source}
		for column, path := range paths {
			if cells[column], err = r.field(ctx, o, path); err != nil {
				return err
			}
		}
		l.add(id, cells)
		return nil
	})
	return l, err
}

func (s Sync) paths() (map[string]string, error) {
	if mark, err := placement.NewRow("any", map[string]string{SourceLabel: s.Source}); err != nil || s.Source == "" || mark.Labels[0].Value != s.Source {
		return nil, fmt.Errorf("%q cannot name a source: use a plain word", s.Source)
	}
	paths := map[string]string{"line": "name", "address": "primary_ip.address"}
	for spelt, path := range s.Columns {
		column, err := placement.ColumnName(spelt)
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
	row, err := placement.NewRow(name, cells)
	if _, twice := l.rows[row.Line]; twice && err == nil {
		err = fmt.Errorf("the name is %w", placement.ErrDuplicate)
	}
	if l.rows[row.Line], l.order = &row, append(l.order, row.Line); err != nil {
		l.rows[row.Line], l.skipped = nil, append(l.skipped, fmt.Errorf("NetBox's object %d (line %.200q): %w", id, name, err))
	}
}

func agree(row placement.Row, line client.Line) bool {
	place := placement.Place{Region: line.Region, Node: line.Node, Port: line.Port}
	return row.Placed(place) == place &&
		(row.Address == nil || row.Address.String() == line.Address) &&
		(row.PingLimit == nil || row.PingLimit.PerSecond() == line.PingLimit) &&
		!slices.ContainsFunc(row.Labels, func(l facts.Label) bool { return line.Labels[l.Name] != l.Value })
}
