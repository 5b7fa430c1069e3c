package feed

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// Traits say how a series differs from others of its line and metric.
type Traits struct {
	// Labels are those that may say what is measured, as sorted pairs such as "port=7,way=up". Collectors store and exchange them.
	Labels string `json:"labels,omitempty"`
	// Part fingerprints those that are known to, such as a direction.
	Part uint32 `json:"part,omitempty"`
	// Probe fingerprints every label but those that give a poll's result.
	Probe uint32 `json:"probe,omitempty"`
	// Subject fingerprints Labels, without those.
	Subject uint32 `json:"-"`
}

// isPoller reports whether a label, in lower case, names who measures.
func isPoller(label string) bool {
	switch label {
	case "ha", "host", "hostname", "pod", "agent", "monitor", "collector":
		return true
	}
	return slices.ContainsFunc([]string{"replica", "poller", "scraper", "prometheus", "telegraf", "standby"}, func(word string) bool { return strings.Contains(label, word) })
}

// isPart reports whether a label, in lower case, names a direction or a part of a line.
func isPart(label string) bool {
	switch label {
	case "way", "dir", "direction", "lane", "channel", "band", "phase", "port", "interface", "ifname", "if_name", "ifindex", "if_index", "ifdescr":
		return true
	}
	return false
}

// SetsApart reports whether two values of a label are known to name different parts of a line, or different things that are probed.
func SetsApart(label, a, b string) bool {
	switch label = strings.ToLower(label); label {
	case "target", "server", "url", "address", "destination", "domain", "vlan", hostInterface:
		return a != b
	}
	return isPart(label) && a != b
}

// Lasting returns those of a selector's labels that say which part it is. A device may renumber its interfaces, and an operator describe them anew.
func Lasting(labels []string) []string {
	is := func(names ...string) func(string) bool {
		return func(label string) bool { return slices.Contains(names, strings.ToLower(label)) }
	}
	labels = slices.DeleteFunc(slices.Clone(labels), is("ifindex", "if_index"))
	if slices.ContainsFunc(labels, is(interfaceNames...)) {
		return slices.DeleteFunc(labels, is("ifdescr"))
	}
	return labels
}

// Foreign reports whether two series' labels name different directions or interfaces. A direction may be spelt short.
// Several says that the line has several interfaces. Its only one may have been renamed.
func Foreign(a, b string, several bool) bool {
	valueOf := func(labels string, names ...string) string {
		for pair := range strings.SplitSeq(strings.ToLower(labels), ",") {
			if name, value, _ := strings.Cut(pair, "="); slices.Contains(names, name) {
				return value
			}
		}
		return ""
	}
	first, second := valueOf(a, interfaceNames...), valueOf(b, interfaceNames...)
	if several && first != "" && second != "" && first != second {
		return true
	}
	first, second = valueOf(a, "way", "dir", "direction"), valueOf(b, "way", "dir", "direction")
	return !strings.HasPrefix(first, second) && !strings.HasPrefix(second, first)
}

var interfaceNames = []string{"ifname", "if_name", "interface"}

// hostInterface names an interface in the series of node_exporter, whose names begin with hostNetwork. Elsewhere it may be a line's modem.
const hostInterface, hostNetwork = "device", "node_network_"

// NamesOtherState reports whether a label that is named like the end of a metric's name gives a state other than up.
// Exporters send such a set of series for a link, in which the one for its present state is 1.
func NamesOtherState(metric, labels string) bool {
	for pair := range strings.SplitSeq(labels, ",") {
		if name, value, _ := strings.Cut(pair, "="); namesState(metric, name, value) {
			return !strings.EqualFold(value, "up")
		}
	}
	return false
}

// DifferInState reports whether two series' labels differ only in the state that they give a link.
func DifferInState(metric, a, b string) bool {
	rest := func(labels string) []string {
		return slices.DeleteFunc(strings.Split(labels, ","), func(pair string) bool {
			name, value, _ := strings.Cut(pair, "=")
			return namesState(metric, name, value)
		})
	}
	return a != b && slices.Equal(rest(a), rest(b))
}

// namesState reports whether a label is named like the end of a metric's name, and gives a link's state.
func namesState(metric, name, value string) bool {
	if name = strings.ToLower(name); !strings.HasSuffix(name, "state") && !strings.HasSuffix(name, "status") || !strings.HasSuffix(strings.ToLower(metric), name) {
		return false
	}
	value = strings.NewReplacer("_", "", "-", "", " ", "").Replace(strings.ToLower(value))
	return strings.HasSuffix(value, "down") || slices.Contains([]string{"up", "testing", "unknown", "dormant", "notpresent", "nocarrier", "disconnected"}, value)
}

// isTotal reports whether a name is of series that count each result, and so run side by side.
func isTotal(name []byte) bool {
	switch string(name[bytes.LastIndexByte(name, '_')+1:]) {
	case "total", "count", "sum", "bucket", "counter":
		return true
	}
	return false
}

// MostTelling returns those of some labels that are likeliest to stay as they are, and to be the same on every collector.
func MostTelling(labels []string) []string {
	for _, telling := range []func(string) bool{isPart, func(l string) bool { return l == "job" }, func(l string) bool { return !isResult(l) }} {
		if found := slices.DeleteFunc(slices.Clone(labels), func(l string) bool { return !telling(strings.ToLower(l)) }); len(found) > 0 {
			return found
		}
	}
	return labels
}

// isResult reports whether a label is one in which Telegraf's probes say how a poll went.
func isResult(label string) bool {
	return label == "result" || label == "rcode" || label == "status_code"
}

// traits leaves out the labels that name the series' line and metric.
func (ls labels) traits(naming Naming) Traits {
	var pairs []string
	var parts, steady, subject labels
	metric, total := string(ls.get(NameLabel)), isTotal(ls.get(NameLabel))
	for _, l := range ls {
		name := string(l.name)
		result := isResult(name) && !total
		if !result {
			steady = append(steady, l)
		}
		if len(l.value) == 0 || slices.Contains(naming.Line, name) || slices.Contains(naming.Metric, name) || ls.repeats(name, naming) {
			continue
		}
		name = plain(l.name)
		lower := strings.ToLower(name)
		if !isPoller(lower) {
			pairs = append(pairs, name+"="+plain(l.value))
			if !result {
				subject = append(subject, l)
			}
		}
		if isPart(lower) || lower == hostInterface && strings.HasPrefix(metric, hostNetwork) {
			parts = append(parts, l)
		}
	}
	slices.Sort(pairs)
	return Traits{Labels: strings.Join(pairs, ","), Part: uint32(parts.fingerprint() >> 32), Probe: uint32(steady.fingerprint() >> 32),
		Subject: uint32(subject.fingerprint() >> 32)}
}

// repeats reports whether a label of an Influx point says only what others do.
func (ls labels) repeats(name string, naming Naming) bool {
	if slices.Contains(naming.Metric, NameLabel) {
		return name == MeasurementLabel || name == FieldLabel
	}
	return name == NameLabel && ls.get(FieldLabel) != nil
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
