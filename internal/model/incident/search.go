package incident

import (
	"slices"
	"strconv"
	"strings"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// Search looks for what an operator has typed: an incident's id, a line's whole name, or else part of a text in any case.
// The texts are an incident's title, metric, notes and operators, and the names, places, addresses and labels of its lines.
type Search struct {
	wiring
	facts  *facts.Table
	term   facts.Term
	text   string // in lower case
	named  []uint32
	number bool
	places map[uint32]bool // by position, whether each that was tried has the text
	tried  lineset.Bitmap  // the lines that lack it where they are now, since storms share millions
}

// NewSearch prepares to look for a text that is not empty.
func NewSearch(inventory *topology.Inventory, known *facts.Table, text string) *Search {
	s := &Search{wiring: wiring{inventory}, facts: known, term: known.Term(text), text: strings.ToLower(text)}
	s.places, s.tried = map[uint32]bool{}, lineset.NewBitmap(inventory.Len())
	_, err := strconv.ParseUint(strings.TrimPrefix(text, "#"), 10, 64)
	s.number = err == nil
	if line, ok := inventory.Lookup(text); ok {
		s.named = inventory.Namesakes(line)
	}
	return s
}

func (s *Search) in(text string) bool { return strings.Contains(strings.ToLower(text), s.text) }

func (s *Search) inPlace(p Place) bool { return p.PathHas(s.text) }

var bareSlashes = strings.NewReplacer(" / ", "/", " /", "/", "/ ", "/")

// PathHas reports whether the place's path has some text, which is in lower case. Spaces around a slash, as the console writes them, do not count.
func (p Place) PathHas(text string) bool {
	return strings.Contains(bareSlashes.Replace(strings.ToLower(p.String())), bareSlashes.Replace(text))
}

// Mentions reports whether an incident matches, apart from its lines.
func (s *Search) Mentions(i *Incident) bool {
	texts := []string{i.Reason.Metric}
	if s.named == nil { // Otherwise the title of L70 would do for L7.
		texts = append(texts, i.Headline())
	}
	if i.Acknowledged != nil {
		texts = append(texts, i.Acknowledged.By)
	}
	for _, note := range i.Notes {
		texts = append(texts, note.By, note.Text)
	}
	return strings.TrimPrefix(s.text, "#") == strconv.FormatUint(uint64(i.ID), 10) || slices.ContainsFunc(texts, s.in) ||
		s.named == nil && s.inPlace(i.Scope.Place)
}

// hasNumber reports whether one of a text's words is the number. It is part of too many names and words to look for there.
func (s *Search) hasNumber(text string) bool {
	if !strings.Contains(text, s.text) {
		return false
	}
	return slices.Contains(strings.FieldsFunc(text, func(r rune) bool { return strings.ContainsRune(" ,;+()", r) }), s.text)
}

// Finds reports whether any of an incident's lines matches.
func (s *Search) Finds(lines lineset.Set, where Whereabouts) bool {
	if found := slices.ContainsFunc(s.named, lines.Has); found || s.named != nil && !s.number {
		return found
	}
	in, inPlace := s.in, s.inPlace
	if s.number {
		in, inPlace = s.hasNumber, func(p Place) bool { return s.hasNumber(p.Region) || s.hasNumber(p.Node) || s.hasNumber(p.Port) }
	}
	address := strings.ContainsAny(s.text, ".:")
	placed := func(place uint32) bool {
		found, known := s.places[place]
		if !known {
			at := where.PlaceAt(place)
			found = inPlace(Place{Region: at.Region, Node: at.Node, Port: at.Port})
			s.places[place] = found
		}
		return found
	}
	if slices.ContainsFunc(where.From, placed) {
		return true
	}
	for line := range lines.In(func(at int) uint64 { return ^s.tried.Word(at) }).All() {
		if int(line) >= s.Len() { // It was added since the search began.
			break
		}
		addressed := s.term.Names(line) || address && in(s.facts.Address(line).String())
		if placed(where.PlaceIndex(line)) || in(s.Name(line)) || addressed || s.facts.AnyLabel(line, in) {
			return true
		}
		if !placed(where.Inventory.PlaceIndex(line)) { // Otherwise it was elsewhere for this incident, and may match for the next.
			s.tried.Add(line)
		}
	}
	return false
}
