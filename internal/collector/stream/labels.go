// Package stream decides which series a sample belongs to.
//
// A stream is one set of labels, as a poller sends it. A series is what the test keeps a baseline for. It is known by its line,
// its metric and the labels that its profile names, and never by its values or by the order in which streams come.
// labels.go and identity.go sort a stream's labels, source.go says which stream feeds a series, and state.go reads a state from a label.
//
// Two values of host become two series once they keep giving different values, unless host is listed under replicas, or another
// label names the target: server, url, target, agent_host, source or hostname. Streams that never come in the
// same poll are one series, if they are of a link or a probe, or their values agree: the label gives a result or a state.
//
// Any new series of the metric takes the place of a healthy one that stops. That of a faulty one must show the same fault, or
// be the line's only one. A level keeps its baseline when its ifIndex changes, if the new series has the same level or is
// the only new one. A link's state and its errors stay with their ifIndex.
package stream

import (
	"bytes"
	"cmp"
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
	if !strings.Contains(string(ls), name) {
		return ls
	}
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

// Pass reports whether none of some labels is among these with another value.
func (ls Labels) Pass(only map[string]string) bool {
	for name, value := range only {
		if own := ls.Get(name); own != "" && own != value {
			return false
		}
	}
	return true
}

// Telling returns the names of a few labels that tell all the sets apart. It depends only on the sets, and not on their order.
// Fewer are likelier to be the same on every collector, and to stay so: an instance is often the address of the poller or the line.
func Telling(sets []Labels) (telling []string) {
	var names []string
	for _, set := range sets {
		for name := range set.All() {
			names = append(names, name)
		}
	}
	rank := map[string]int{"job": -1, "instance": 1}
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(rank[a]-rank[b], strings.Compare(a, b)) })
	keys, apart := make([]string, len(sets)), 1
	for _, name := range slices.Compact(names) {
		if apart >= len(sets) {
			break
		}
		longer := slices.Clone(keys)
		for i, set := range sets {
			longer[i] += "," + set.Get(name)
		}
		if distinct := len(slices.Compact(slices.Sorted(slices.Values(longer)))); distinct > apart {
			keys, apart, telling = longer, distinct, append(telling, name)
		}
	}
	return telling
}
