package profile

import (
	"cmp"
	"embed"
	"fmt"
	"io/fs"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
)

//go:embed shipped/*.yaml
var files embed.FS

// Names lists the shipped profiles.
func Names() (names []string) {
	entries, _ := fs.ReadDir(files, "shipped") // It is embedded.
	for _, e := range entries {
		names = append(names, strings.TrimSuffix(e.Name(), ".yaml"))
	}
	return names
}

// Text returns a shipped profile's YAML.
func Text(name string) ([]byte, error) {
	if !slices.Contains(Names(), name) {
		return nil, fmt.Errorf("there is no profile %q: use one of %s", name, strings.Join(Names(), ", "))
	}
	return files.ReadFile("shipped/" + name + ".yaml")
}

// A declaration is one entry of a shipped profile.
type declaration struct {
	*Metric // shared by the many names that one key stands for
	profile string
	name    string // folded; empty for a pattern
	pattern
}

// An index holds all the shipped profiles.
type index struct {
	byName           map[string]declaration // by the folded name
	patterns         []declaration          // longest first
	numbered         map[string]declaration // by the folded name, less the numbers of instances
	endings          map[string]declaration // by the folded words that end a name
	labels, replicas []string
}

var shipped = sync.OnceValue(func() *index {
	all := &index{byName: map[string]declaration{}, numbered: map[string]declaration{}, endings: map[string]declaration{}}
	for _, name := range Names() {
		if err := all.load(name); err != nil {
			panic(fmt.Errorf("the shipped profile %s: %w", name, err))
		}
	}
	slices.SortFunc(all.patterns, func(a, b declaration) int {
		return cmp.Or(len(b.folded)-len(a.folded), strings.Compare(a.folded, b.folded))
	})
	return all
})

func (all *index) load(profile string) error {
	text, _ := Text(profile)
	config, err := parse(text, func(Config, string) Direction { return "" })
	all.labels, all.replicas = append(all.labels, config.Labels...), append(all.replicas, config.Replicas...)
	var distinct []*Metric
	for name, metric := range config.Metrics {
		at := slices.IndexFunc(distinct, func(other *Metric) bool {
			return other.Measures == metric.Measures && reflect.DeepEqual(other, &metric)
		})
		if at < 0 {
			at, distinct = len(distinct), append(distinct, new(metric))
		}
		d := declaration{Metric: distinct[at], profile: profile}
		if strings.HasSuffix(name, "*") {
			d.pattern = patternOf(name)
			all.patterns = append(all.patterns, d)
			continue
		}
		names := all.byName
		if strings.HasPrefix(name, "*_") {
			names = all.endings
		} else if d.name = Fold(name); strings.Contains(name, "#") {
			names = all.numbered
		}
		if other := names[Fold(name)].profile; other != "" {
			return fmt.Errorf("%s is in %s too", name, other)
		}
		names[Fold(name)] = d
	}
	return err
}

// longestName bounds the work of a look-up.
const longestName = 256

// find returns the declaration of a metric. Pollers spell a name in their own ways, so case and punctuation do not count,
// any words may come before it, and a unit or a label after it. The longest name that fits wins.
// A declared name with an unknown word after it may measure something else, so it is left to the guess.
func (all *index) find(name string, ofLabels int) (best declaration, found bool) {
	if len(name) > longestName {
		return best, false
	}
	own := name[:len(name)-min(ofLabels, len(name))]
	if at := strings.IndexAny(own, "[{"); at > 0 { // Zabbix puts an item's parameters in brackets.
		own = own[:at]
	}
	words, ownWords, longest, known := wordsOf(name), len(wordsOf(own)), 0, false
	for from := range words {
		run, unnumbered := "", ""
		for to := from; to < len(words); to++ {
			run += words[to]
			d, declared := all.byName[run]
			if strings.Trim(words[to], "0123456789") != "" {
				unnumbered += words[to]
				if instance, has := all.numbered[unnumbered]; has {
					d, declared = instance, true
				}
			}
			if known = known || declared && !d.Ignore; !declared || len(run) <= longest {
				continue
			}
			if after := words[min(to+1, ownWords):ownWords]; d.mayEndIn(after) {
				d.Metric = new(d.rescaled(unitOf(after, d.Measures)))
				best, found, longest = d, true, len(run)
			}
		}
	}
	if known || found {
		return best, found
	}
	spelt, ownBytes := spellingOf(words), len(strings.Join(words[:ownWords], ""))
	for i := range all.patterns {
		if all.patterns[i].matches(spelt, ownBytes) {
			return all.patterns[i], true
		}
	}
	return all.findEnding(own)
}

// hump is where a word begins in a name such as phyCellId.
var hump = regexp.MustCompile(`([a-z])([A-Z])`)

// counting is of the words which show that a name's end only says what is counted, as in errors_by_vlan.
var counting = regexp.MustCompile(`^(by|per|bad|wrong|invalid|unknown|duplicate|errors|drops|dropped|discards|bytes|octets|packets|pkts)$`)

// findEnding returns the declaration of a name's last words. The longest run of them wins.
func (all *index) findEnding(name string) (declaration, bool) {
	words := wordsOf(hump.ReplaceAllString(name, "${1}_$2"))
	if slices.ContainsFunc(words, counting.MatchString) {
		return declaration{}, false
	}
	if last := len(words) - 1; last > 0 && slices.Contains(fieldWords, words[last]) {
		words = words[:last]
	}
	for from := range words {
		if d, declared := all.endings[strings.Join(words[from:], "")]; declared {
			return d, !d.Ignore || !endsAsAReading(strings.Join(words[:from], "_"))
		}
	}
	return declaration{}, false
}

// endsAsAReading reports whether a name ends in an outcome or a unit. A word after that says where it was measured, as in link_up_vlan.
func endsAsAReading(name string) bool {
	return outcomeOf(name, Metric{}) != "" || decibelName.MatchString(name) || timeName.MatchString(name)
}

// fieldWords are what pollers call a metric's only field.
var fieldWords = []string{"value", "gauge", "untyped"}

// mayEndIn reports whether some words after a declared name leave its meaning as it is.
func (d declaration) mayEndIn(words []string) bool {
	for _, word := range words {
		_, isUnit := units[d.Measures][word]
		switch {
		case isUnit, slices.Contains(fieldWords, word), labelLike.MatchString("_"+word) && !strings.HasPrefix(word, "rate"):
		case d.Ignore && derived.MatchString(word):
		case d.Kind == Counter && slices.Contains([]string{"total", "counter", "count"}, word):
		case d.Measures == State && word == "info":
		case d.Kind != Counter && d.Measures != State && slices.Contains([]string{"avg", "mean", "instant", "bps", "kbps", "mbps"}, word):
		default:
			return false
		}
	}
	return true
}

// derived is of units, and of what is worked out from a metric. A metric that says nothing of a line says no more in them.
var derived = regexp.MustCompile(`^([mn]?s|[mun]?sec|(milli|micro|nano)?seconds?|minutes?|[kmg]?hz|db|dbmv?|bits|bytes|[kmg]?[bp]ps|ratio|percent|pct|per|info|` +
	`total|count|counter|sum|bucket|min|max|median|delta|diff|derivative|(i?rate|increase)([0-9]+[smh])?|[0-9]+[smh]|created)$`)

// units gives the scale that a word at the end of a name stands for.
var units = map[Measure]map[string]float64{
	Delay:    {"s": 1, "sec": 1, "seconds": 1, "ms": 1e-3, "milliseconds": 1e-3, "usec": 1e-6, "microseconds": 1e-6},
	Decibels: {"db": 1, "dbm": 1, "dbmv": 1},
	Loss:     {"ratio": 1, "percent": 0.01, "pct": 0.01},
}

// unitOf returns the scale of the last unit among some words, or 0.
func unitOf(words []string, of Measure) (scale float64) {
	for _, word := range words {
		scale = cmp.Or(units[of][word], scale)
	}
	return scale
}

func wordsOf(name string) []string {
	return strings.FieldsFunc(strings.ToLower(name), func(r rune) bool { return (r < 'a' || r > 'z') && (r < '0' || r > '9') && r < 0x80 })
}

// Fold returns a name in lower case, without its punctuation.
func Fold(name string) string { return strings.Join(wordsOf(name), "") }
