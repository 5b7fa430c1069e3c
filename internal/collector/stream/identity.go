package stream

import (
	"slices"
	"strings"
	"sync"
	"unicode"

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
	// Host is one of those, if it may name a target instead. It is taken to once two hosts give other values.
	Host Labels
}

// Identify sorts the labels of a stream of some metric. Targeted says that its line is named by the label of its target.
func Identify(ls Labels, targeted bool, config profile.Config, m profile.Meaning) (id Identity) {
	if ls == "" {
		return id
	}
	spelt := map[string]string{} // by the folded name
	for name := range ls.All() {
		spelt[fold(name)], targeted = name, targeted || profile.NamesTarget(name)
	}
	var identifying, part, rest, poller []string
	for _, entry := range config.Identifying(m) {
		if at := slices.IndexFunc(entry, func(name string) bool { return spelt[fold(name)] != "" }); at >= 0 {
			identifying = append(identifying, spelt[fold(entry[at])])
		}
	}
	for name, value := range ls.All() {
		switch pair := name + "=" + value; {
		case slices.Contains(identifying, name):
			part = append(part, pair)
		case config.NamesPoller(name):
			poller = append(poller, pair)
			if (name == "host" || name == "host.name" && id.Host == "") && !targeted && !slices.Contains(config.Replicas, name) {
				id.Host = Labels(pair)
			}
		case !m.GivesResult(name):
			rest = append(rest, pair)
		}
	}
	if id.Part, id.Rest = Join(part), Join(rest); poller != nil {
		id.Poller = fingerprint(poller)
	}
	return id
}

// folded remembers the first names that it is asked for. A large collector makes little room for garbage, so to fold each for every new series took most of its start.
var folded = struct {
	sync.RWMutex
	names map[string]string
}{names: map[string]string{}}

func fold(name string) string {
	const most = 4096
	folded.RLock()
	short, known := folded.names[name]
	folded.RUnlock()
	if known {
		return short
	}
	short = profile.Fold(name)
	folded.Lock()
	defer folded.Unlock()
	if len(folded.names) < most {
		folded.names[strings.Clone(name)] = strings.Clone(short)
	}
	return short
}

// Labels returns all but those of its poller.
func (id Identity) Labels() Labels {
	return Join(strings.FieldsFunc(string(id.Part+","+id.Rest), func(r rune) bool { return r == ',' }))
}

// Under returns the identity with the labels that another config names in its Part. Those of its poller are not kept: see Was.
func (id Identity) Under(config profile.Config, m profile.Meaning) Identity {
	all := id.Labels()
	id.Part, id.Rest = Identify(all, true, config, m).Part, all
	for name := range id.Part.All() {
		id.Rest = id.Rest.Without(name)
	}
	return id
}

// Was reports whether a stream, whose labels give this identity, had another under a config that took more of them for its poller's.
func (id Identity) Was(old Identity, ls Labels, config profile.Config) bool {
	if old.Poller == 0 {
		return false
	}
	for _, kept := range []Labels{old.Part, old.Rest} {
		for name, value := range kept.All() {
			if ls.Get(name) != value {
				return false
			}
			ls = ls.Without(name)
		}
	}
	var poller []string
	for name, value := range ls.All() {
		if id.Part.Get(name) != "" || id.Rest.Get(name) != "" || config.NamesPoller(name) {
			poller = append(poller, name+"="+value)
		}
	}
	return fingerprint(poller) == old.Poller
}

func fingerprint(pairs []string) uint32 { return uint32(xxhash.Sum64String(string(Join(pairs)))) }

// AsTarget returns the identity that a stream has if its host is what is measured.
func (id Identity) AsTarget() Identity {
	pairs := strings.FieldsFunc(string(id.Rest+","+id.Host), func(r rune) bool { return r == ',' })
	id.Rest, id.Host = Join(pairs), ""
	return id
}

// Respells reports whether two pollers' streams are the same but for names that one of them shortens, as Gi0/1 does GigabitEthernet0/1.
func (id Identity) Respells(other Identity) bool {
	if id.Poller == other.Poller || id.Part == other.Part || id.Rest != other.Rest || strings.Count(string(id.Part), "=") != strings.Count(string(other.Part), "=") {
		return false
	}
	cut := func(value string) (word, number string) {
		value = strings.ToLower(value)
		number = strings.TrimLeftFunc(value, unicode.IsLetter)
		return strings.TrimSuffix(value, number), number
	}
	for name, value := range id.Part.All() {
		word, number := cut(value)
		its, itsNumber := cut(other.Part.Get(name))
		if number != itsNumber || !strings.HasPrefix(max(word, its), min(word, its)) || (word == "") != (its == "") {
			return false
		}
	}
	return true
}

// SameLeaf reports whether two streams by gNMI give one value of a device under other labels. Its path fixes which keys it has,
// so a label that only one of them has is none of those. Nor is the subscription's name.
func (id Identity) SameLeaf(other Identity) bool {
	byGNMI := false
	for name, value := range id.Rest.All() {
		its := other.Rest.Get(name)
		if its != "" && its != value && !profile.NamesSubscription(name) {
			return false
		}
		byGNMI = byGNMI || its != "" && profile.ShowsGNMI(name, value)
	}
	return byGNMI && id.Part == other.Part && id.Rest != other.Rest
}

// Numbered reports whether the stream's interface has only a number.
func (id Identity) Numbered() bool { return strings.Contains(string(id.Part), "ifIndex=") }

// Renumbers reports whether two streams differ only in the number of an interface that has no name.
func (id Identity) Renumbers(other Identity) bool {
	return id.Part != other.Part && id.Part.Without("ifIndex") == other.Part.Without("ifIndex") && id.Rest == other.Rest
}

// Retunes reports whether two streams' declared labels differ only in the channel that they name.
func (id Identity) Retunes(other Identity) bool {
	for name := range (id.Part + "," + other.Part).All() {
		if id.Part.Get(name) != other.Part.Get(name) && !profile.NamesChannel(name) {
			return false
		}
	}
	return id.Part != other.Part
}

// Row returns the number of an interface that has a name, or nothing.
func (id Identity) Row() string { return id.Rest.Get("ifIndex") }

// IsAnotherRow reports whether two streams differ only in the number of an interface that has a name, and in how that is described.
func (id Identity) IsAnotherRow(other Identity) bool {
	number, its := id.Row(), other.Row()
	rest := func(ls Labels) Labels { return ls.Without("ifIndex").Without("ifDescr").Without("ifAlias") }
	return number != its && number != "" && its != "" && id.Part == other.Part && id.Poller == other.Poller && rest(id.Rest) == rest(other.Rest)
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
