package api

import (
	"bytes"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// lineSearch finds the lines whose name, place, address or labels have some text. It is for one goroutine.
type lineSearch struct {
	lines                   *topology.Inventory
	known                   *facts.Table
	term                    facts.Term
	has                     func(string) bool
	mayBeAddress, mayBePath bool
	// place is the last that was tried, since neighbours mostly share one.
	place   uint32
	inPlace bool
	// The lines in [from, to) have been sieved, and their names or labels may have the text.
	sieve             *facts.Sieve
	from, to          uint32
	inNames, inLabels bool
}

func newLineSearch(lines *topology.Inventory, known *facts.Table, text string) *lineSearch {
	term := known.Term(text)
	return &lineSearch{
		place: ^uint32(0), sieve: facts.NewSieve(term.Text),
		lines: lines, known: known, term: term, has: containsLowered([]byte(term.Text)),
		mayBeAddress: strings.ContainsAny(text, ".:"), mayBePath: strings.Contains(text, "/"),
	}
}

func (s *lineSearch) matches(line uint32) bool {
	if place := s.lines.PlaceIndex(line); place != s.place {
		at := s.lines.PlaceAt(place)
		inPath := s.mayBePath && incident.Place{Region: at.Region, Node: at.Node, Port: at.Port}.PathHas(s.term.Text)
		s.place, s.inPlace = place, inPath || s.has(at.Region) || s.has(at.Node) || s.has(at.Port)
	}
	s.sift(line)
	if s.inPlace || s.inNames && s.has(s.lines.Name(line)) || s.inLabels && s.known.AnyLabel(line, s.has) {
		return true
	}
	return s.term.Names(line) || s.mayBeAddress && s.has(s.known.Address(line).String())
}

func (s *lineSearch) sift(line uint32) {
	if line < s.from || line >= s.to {
		s.from, s.to = line, line|63+1
		s.inNames, s.inLabels = s.sieve.Passes(s.lines.NamesAround(line)), s.sieve.Passes(s.known.LabelsAround(line))
	}
}

// exact reports whether the text is the whole of a line's name, its address or one of its labels.
func (s *lineSearch) exact(line uint32) bool {
	same := func(value string) bool { return strings.EqualFold(value, s.term.Text) }
	s.sift(line)
	return s.inNames && same(s.lines.Name(line)) || s.inLabels && s.known.AnyLabel(line, same) || s.term.Names(line)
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
