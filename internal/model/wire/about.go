package wire

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"unicode"
)

const (
	// KindWelcome, from an aggregator, comes before a Status once the collector has said Describes. It has the ConfigID
	// that the collector should use, and comes again when that changes. An earlier release sends none, and would hang up on a KindAbout.
	KindWelcome Kind = 41
	// KindAbout, from a collector, has an About. It follows each KindWelcome, and is sent again on the first link when it changes.
	KindAbout Kind = 42
)

// Describes is the flag of a KindPing that says that the collector would send a KindAbout.
const Describes = 4

// The bounds of an About. Those of texts are in bytes.
const (
	MaxBlindReasons = 3
	maxWord         = 40
	maxSentence     = 200
	maxAboutSize    = 1536
)

// What About.Config may be, besides a ConfigID.
const (
	DefaultConfig = "default"
	LocalConfig   = "local"
)

// About is what a collector says of itself. It is only ever shown, since any of it may be a lie.
type About struct {
	Version string
	// Config names the metric config in use. ConfigError says why the cluster's last could not be read or saved.
	Config, ConfigError string
	// Blind has the commonest reasons for which lines have no verdict. Unused places are zero.
	Blind [MaxBlindReasons]BlindReason
	// Kafka says that it reads samples from there.
	Kafka bool
	// Edition orders its Abouts, which reach different aggregators in any order.
	Edition Edition
}

// An Edition numbers the Abouts of one run of a collector's process. The zero value has no place in any order.
type Edition struct{ Run, Number uint32 }

// Compare is positive if e is the later of the two, and negative if it is the earlier. It is 0 if the numbers cannot tell.
func (e Edition) Compare(other Edition) int {
	if e.Run != other.Run {
		return 0
	}
	return cmp.Compare(e.Number, other.Number)
}

// BlindReason says why so many lines have no verdict.
type BlindReason struct {
	Lines uint32
	Why   string
}

// Learning is the Why of a line that needs nothing done. The list of collectors knows it by these words.
const Learning = "the others see it well, and this collector is still learning it"

const readsKafka = "kafka"

// Frame returns a whole KindAbout frame. Its body has one field on each line of text.
func (a About) Frame() []byte {
	body := fmt.Appendf(nil, "%s\n%s\n%s", tame(a.Version, maxWord), tame(a.Config, maxWord), tame(a.ConfigError, maxSentence))
	for _, reason := range a.Blind {
		body = fmt.Appendf(body, "\n%d\n%s", reason.Lines, tame(reason.Why, maxSentence))
	}
	body = append(body, '\n')
	if a.Kafka {
		body = append(body, readsKafka...)
	}
	return Frame(KindAbout, fmt.Appendf(body, "\n%d\n%d", a.Edition.Run, a.Edition.Number))
}

// DecodeAbout takes any bytes, and returns bounded text that is safe to print. Later versions may append fields.
func DecodeAbout(body []byte) (a About) {
	rest := string(body)
	next := func(most int) (field string) {
		field, rest, _ = strings.Cut(rest, "\n")
		return tame(field, most)
	}
	number := func() uint32 {
		n, _ := strconv.ParseUint(next(maxWord), 10, 31) // What is no number counts as 0.
		return uint32(n)
	}
	a.Version, a.Config, a.ConfigError = next(maxWord), next(maxWord), next(maxSentence)
	for i := range a.Blind {
		a.Blind[i] = BlindReason{number(), next(maxSentence)}
	}
	a.Kafka = next(maxWord) == readsKafka
	a.Edition = Edition{number(), number()}
	return a
}

// tame cuts text to a length. It replaces whatever could move a cursor, or turn the direction of writing.
func tame(text string, most int) string {
	return strings.Map(func(r rune) rune {
		if !unicode.IsPrint(r) {
			return '?'
		}
		return r
	}, strings.ToValidUTF8(text[:min(len(text), most)], "?"))
}
