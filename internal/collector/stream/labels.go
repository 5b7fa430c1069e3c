// Package stream decides which series a sample belongs to.
//
// A stream is one set of labels, as a poller sends it. A series is what the test keeps a baseline for. It is known by its line,
// its metric and the labels that its profile names, and never by its values or by the order in which streams come.
// labels.go and identity.go sort a stream's labels, source.go says which stream feeds a series, and state.go reads a state from a label.
package stream

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// Labels are sorted pairs, such as "port=7,way=up". Collectors store and exchange them.
type Labels string

// Pair returns one label, for Join.
func Pair(name, value []byte) string { return plain(name) + "=" + plain(value) }

// Join sorts pairs into Labels.
func Join(pairs []string) Labels {
	slices.Sort(pairs)
	return Labels(strings.Join(pairs, ","))
}

// longestPlain is the most bytes of a label's name or value that are kept as they are.
const longestPlain = 40

// plain returns text, or its hash if it is long or would spoil a list of pairs.
func plain(text []byte) string {
	if len(text) > longestPlain || bytes.ContainsFunc(text, func(r rune) bool { return r < ' ' || r > '~' || strings.ContainsRune(",={}", r) }) {
		return fmt.Sprintf("#%08x", uint32(xxhash.Sum64(text)))
	}
	return string(text)
}

// All yields each name with its value.
func (ls Labels) All() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for pair := range strings.SplitSeq(string(ls), ",") {
			if name, value, ok := strings.Cut(pair, "="); ok && !yield(name, value) {
				return
			}
		}
	}
}

// Get returns a label's value, which is empty if there is no such label.
func (ls Labels) Get(name string) string {
	for own, value := range ls.All() {
		if own == name {
			return value
		}
	}
	return ""
}

// Without returns the labels less one.
func (ls Labels) Without(name string) Labels {
	return Join(slices.DeleteFunc(strings.Split(string(ls), ","), func(pair string) bool { return strings.HasPrefix(pair, name+"=") }))
}

// Fit reports whether the labels have every value of a selector, such as "{way=up}".
func (ls Labels) Fit(selector string) bool {
	for name, value := range Labels(strings.Trim(selector, "{}")).All() {
		if ls.Get(name) != value {
			return false
		}
	}
	return true
}

// Differing returns the names of the labels in which some of the sets differ.
func Differing(sets []Labels) (names []string) {
	for _, set := range sets[min(1, len(sets)):] {
		for _, pair := range [][2]Labels{{set, sets[0]}, {sets[0], set}} {
			for name, value := range pair[0].All() {
				if !slices.Contains(names, name) && pair[1].Get(name) != value {
					names = append(names, name)
				}
			}
		}
	}
	return names
}
