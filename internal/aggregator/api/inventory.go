package api

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/placement"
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
	if asCSV {
		return found, nil
	}
	if found.to-found.from <= maxPage {
		return found.page(limit), nil
	}
	return readingHistory(c.Context(), s, func() (any, error) { return found.page(limit), nil })
}

// A selection is the active lines with ids in [from, to) that pass some tests.
type selection struct {
	lines    *placement.Inventory
	facts    *facts.Table
	from, to uint32
	tests    []func(line uint32) bool
}

func selectLines(c *call, lines *placement.Inventory, known *facts.Table) selection {
	s := selection{lines: lines, facts: known, to: uint32(lines.Len()), tests: []func(uint32) bool{lines.Active}}
	if name := c.query.Get("line"); name != "" {
		s.to = 0
		if id, ok := findLine(lines, name); ok {
			s.from, s.to = id, id+1
		}
	}
	s.from = max(s.from, uint32(min(c.number("cursor", 0), int64(s.to))))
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
	if text := strings.ToLower(strings.TrimSpace(c.query.Get("search"))); text != "" {
		s.tests = append(s.tests, lineSearch(lines, known, text))
	}
	return s
}

// lineSearch returns a test for whether a line's name, place, address or labels have some text, which is in lower case.
func lineSearch(lines *placement.Inventory, known *facts.Table, text string) func(line uint32) bool {
	has, mayBeAddress, mayBePath := containsLowered([]byte(text)), strings.ContainsAny(text, ".:"), strings.Contains(text, "/")
	var place placement.Place
	var inPlace bool
	return func(line uint32) bool {
		if next := lines.Place(line); next != place { // Neighbours mostly share one.
			place, inPlace = next, has(next.Region) || has(next.Node) || has(next.Port) ||
				mayBePath && incident.Place{Region: next.Region, Node: next.Node, Port: next.Port}.PathHas(text)
		}
		return inPlace || has(lines.Name(line)) || known.AnyLabel(line, has) || mayBeAddress && has(known.Address(line).String())
	}
}

// containsLowered returns a test for whether a value has some text once it is in lower case. It makes no garbage.
func containsLowered(text []byte) func(string) bool {
	var lower []byte
	return func(value string) bool {
		lower = lower[:0]
		for _, r := range value {
			lower = utf8.AppendRune(lower, unicode.ToLower(r))
		}
		return bytes.Contains(lower, text)
	}
}

func (s selection) has(line uint32) bool {
	return !slices.ContainsFunc(s.tests, func(passes func(uint32) bool) bool { return !passes(line) })
}

// page may be short, or even empty, before the last: it searches only for so long.
func (s selection) page(limit int) client.Page[client.Line] {
	page, deadline := client.Page[client.Line]{Items: []client.Line{}}, time.Now().Add(historyBudget)
	for line := s.from; line < s.to; line++ {
		has := s.has(line)
		if has && len(page.Items) == limit || (line-s.from+1)%(2*maxPage) == 0 && time.Now().After(deadline) {
			page.Next = fmt.Sprint(line)
			break
		}
		if has {
			page.Items = append(page.Items, s.public(line))
		}
	}
	return page
}

func (s selection) public(line uint32) client.Line {
	place, known := s.lines.Place(line), s.facts.Of(line)
	public := client.Line{
		Line: s.lines.Name(line), Region: place.Region, Node: place.Node, Port: place.Port,
		Address: known.Address.String(), PingLimit: known.PingLimit.PerSecond(), Labels: publicLabels(known),
		AddressShared: s.facts.Target(line).Shared,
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

func (s selection) send(w http.ResponseWriter) {
	sendCSV(w, func(out io.Writer) error {
		return placement.WriteInventory(out, s.lines, s.facts, func(yield func(uint32) bool) {
			for line := s.from; line < s.to && (!s.has(line) || yield(line)); line++ {
			}
		})
	})
}
