package api

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/topology"
)

const inventoryPath = "/v1/inventory"

// inventory lists the lines a page at a time, or sends them all as CSV.
func (s *server) inventory(c *call) (any, error) {
	head := s.Store.Head()
	found := selectLines(c, head.Newest().Inventory, head.Facts.Scanning())
	if c.flag("faulty") {
		found.tests = append(found.tests, head.Faults.Has)
	}
	asCSV, limit := c.wantsCSV(), c.limit()
	if c.invalid != nil {
		return nil, c.invalid
	}
	if asCSV && c.flag("retired") { // Whoever applied the file would bring them back.
		return nil, refuse(http.StatusBadRequest, "retired lines are not given as CSV")
	}
	if asCSV {
		found.from = max(found.from, uint32(min(c.number("cursor", 0), int64(found.to))))
		return export{s, c.Context(), &found}, c.invalid
	}
	if found.search != nil {
		found.pass = exactMatches
	}
	cursor := c.number("cursor", 0)
	if cursor >= secondPass && found.search != nil {
		found.pass, cursor = partialMatches, cursor-secondPass
	}
	found.next = max(found.from, uint32(min(cursor, int64(found.to))))
	if c.invalid != nil {
		return nil, c.invalid
	}
	if found.to-found.from <= 1 {
		return found.page(limit), nil
	}
	// It is encoded in its turn too, since a page takes memory before it can ask for room.
	return readingHistory(c.Context(), s, func() (any, error) { return encodeAnswer(found.page(limit)), nil })
}

// A selection is the active lines with ids in [from, to) that pass some tests.
type selection struct {
	lines    *topology.Inventory
	facts    *facts.Table
	from, to uint32
	tests    []func(line uint32) bool
	search   *lineSearch // nil without one
	// A page begins with the line next, in a pass.
	next uint32
	pass pass
}

// A search goes through the lines twice, so that those which match exactly come first.
type pass int

const (
	onlyPass pass = iota
	exactMatches
	partialMatches
)

// secondPass is added to the line's id in a cursor of partialMatches.
const secondPass = 1 << 32

func selectLines(c *call, lines *topology.Inventory, known *facts.Table) selection {
	s := selection{lines: lines, facts: known, to: uint32(lines.Len()), tests: []func(uint32) bool{lines.Active}}
	if c.flag("retired") {
		s.tests[0] = func(line uint32) bool { return lines.Active(line) || isNewest(lines, line) }
	}
	if name := c.query.Get("line"); name != "" {
		s.to = 0
		if id, ok := findLine(lines, name); ok {
			s.from, s.to = id, id+1
		}
	}
	if wanted := (incident.Place{Region: c.query.Get("region"), Node: c.query.Get("node"), Port: c.query.Get("port")}); wanted != (incident.Place{}) {
		s.tests = append(s.tests, func(line uint32) bool {
			p := lines.Place(line)
			return wanted.Holds(incident.Place{Region: p.Region, Node: p.Node, Port: p.Port})
		})
	}
	if text := c.query.Get("address"); text != "" {
		address, err := facts.ParseAddress(text)
		if err != nil {
			c.reject("address must be one host's IP or IP:PORT, not %.60q", text)
		}
		s.tests = append(s.tests, func(line uint32) bool { return address.Covers(known.Address(line)) })
	}
	for _, label := range c.query["label"] {
		spelt, value, both := strings.Cut(label, "=")
		name, err := facts.LabelName(spelt)
		if err != nil || !both {
			c.reject("label must be NAME=VALUE, not %.60q", label)
		}
		s.tests = append(s.tests, func(line uint32) bool { return strings.EqualFold(known.Label(line, name), value) })
	}
	if text := strings.TrimSpace(c.query.Get("search")); text != "" {
		s.search = newLineSearch(lines, known, text)
	}
	return s
}

// isNewest reports whether no later id has a line's name.
func isNewest(lines *topology.Inventory, line uint32) bool {
	newest, _ := lines.Lookup(lines.Name(line))
	return newest == line
}

func (s *selection) has(line uint32) bool {
	switch {
	case slices.ContainsFunc(s.tests, func(passes func(uint32) bool) bool { return !passes(line) }):
		return false
	case s.pass == exactMatches:
		return s.search.exact(line)
	case s.pass == partialMatches:
		return s.search.matches(line) && !s.search.exact(line)
	}
	return s.search == nil || s.search.matches(line)
}

// page may be short, or even empty, before the last: it searches only for so long, and holds only so much text.
func (s *selection) page(limit int) client.Page[client.Line] {
	page, deadline := client.Page[client.Line]{Items: []client.Line{}}, time.Now().Add(historyBudget)
	text := 0
	for {
		for line := s.next; line < s.to; line++ {
			has, full := s.has(line), len(page.Items) == limit || text >= pageText
			if has && full || (line-s.next+1)%(2*maxPage) == 0 && time.Now().After(deadline) {
				page.Next = s.cursor(line)
				return page
			}
			if has {
				public := s.public(line)
				page.Items = append(page.Items, public)
				for name, value := range public.Labels {
					text += len(name) + len(value)
				}
			}
		}
		if s.pass != exactMatches {
			return page
		}
		s.pass, s.next = partialMatches, s.from
	}
}

func (s *selection) cursor(line uint32) string {
	if s.pass == partialMatches {
		return fmt.Sprint(secondPass + int64(line))
	}
	return fmt.Sprint(line)
}

func (s *selection) public(line uint32) client.Line {
	place, known := s.lines.Place(line), s.facts.Of(line)
	known.Labels = append(known.Labels, s.facts.Shelved(line)...)
	public := client.Line{
		Line: s.lines.Name(line), Region: place.Region, Node: place.Node, Port: place.Port,
		Address: known.Address.String(), PingLimit: known.PingLimit.PerSecond(), Labels: publicLabels(known),
		AddressShared: s.facts.Target(line).Shared, Retired: !s.lines.Active(line), Exact: s.pass == exactMatches,
	}
	if owner, displaced := s.facts.TakenBy(line); displaced {
		public.AddressTakenBy = s.lines.Name(owner)
	}
	return public
}

func publicLabels(known facts.Line) map[string]string {
	labels := map[string]string{}
	for _, label := range known.Labels {
		labels[label.Name] = label.Value
	}
	return labels
}
