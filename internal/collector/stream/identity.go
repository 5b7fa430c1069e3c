package stream

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quorvet/quorvet/internal/collector/profile"
)

// An Identity is a stream's labels, sorted by what they say.
type Identity struct {
	// Part has those that the profile names. Streams that differ in it never share a series.
	Part Labels
	// Rest has those of which nothing is declared. They may change, as an address does. They part two streams only if those run side by side.
	Rest Labels
	// Poller fingerprints those that say who measures. Streams that differ only in it are replicas.
	Poller uint32
}

// Identify sorts the labels of a stream of some metric.
func Identify(ls Labels, config profile.Config, m profile.Meaning) (id Identity) {
	if ls == "" {
		return id
	}
	spelt := map[string]string{} // by the folded name
	for name := range ls.All() {
		spelt[profile.Fold(name)] = name
	}
	var identifying, part, rest, poller []string
	for _, entry := range config.Identifying(m) {
		if at := slices.IndexFunc(entry, func(name string) bool { return spelt[profile.Fold(name)] != "" }); at >= 0 {
			identifying = append(identifying, spelt[profile.Fold(entry[at])])
		}
	}
	for name, value := range ls.All() {
		switch pair := name + "=" + value; {
		case slices.Contains(identifying, name):
			part = append(part, pair)
		case config.NamesPoller(name):
			poller = append(poller, pair)
		case !m.GivesResult(name):
			rest = append(rest, pair)
		}
	}
	if id = (Identity{Part: Join(part), Rest: Join(rest)}); poller != nil {
		id.Poller = uint32(xxhash.Sum64String(string(Join(poller))))
	}
	return id
}

// Selector returns what follows the metric's name in a series' key, such as "{ifName=dsl0}", or nothing.
// It has the declared labels, and those others that tell the series from one with the same.
func (id Identity) Selector(telling []string) string {
	var pairs []string
	for name, value := range id.Part.All() {
		pairs = append(pairs, name+"="+value)
	}
	for _, name := range telling {
		pairs = append(pairs, name+"="+id.Rest.Get(name))
	}
	if pairs == nil {
		return ""
	}
	return "{" + string(Join(pairs)) + "}"
}
