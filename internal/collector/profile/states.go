package profile

import (
	"slices"
	"strconv"
	"strings"
)

// These words mean the same for any state, whatever its profile lists. So does any word that ends in "down".
var (
	goodWords = []string{"up", "online", "connected", "operational", "working", "showtime", "inservice", "active", "ok", "true"}
	badWords  = []string{"offline", "disconnected", "testing", "unknown", "dormant", "notpresent", "nocarrier", "los", "lof", "dyinggasp", "outofservice", "false"}
)

// unlisted is the code of a word that is not healthy, and has none of its own.
const unlisted = -1

// CodeOf returns the code of a state that comes as text: a word, a number, or both as in "down(2)".
// A word that is not known is not healthy.
func (m Meaning) CodeOf(text string) (code float64, known bool) {
	number := strings.TrimSpace(text)
	if _, inBrackets, found := strings.Cut(number, "("); found {
		number = strings.TrimSuffix(inBrackets, ")")
	}
	if code, err := strconv.Atoi(number); err == nil {
		return float64(code), true
	}
	word := Fold(text[strings.LastIndexByte(text, ':')+1:]) // YANG puts a module's name before it.
	for listed, code := range m.States {
		if Fold(listed) == word {
			return code, true
		}
	}
	switch {
	case !slices.Contains(goodWords, word):
		return unlisted, strings.HasSuffix(word, "down") || slices.Contains(badWords, word)
	case len(m.Healthy) == 0:
		return 1, true
	}
	return m.Healthy[0], true
}

// IsStateWord reports whether text is a word that says by itself if a line works.
func IsStateWord(text string) bool {
	_, known := Meaning{}.CodeOf(text)
	return known && !strings.ContainsAny(text, "0123456789")
}

// Revised returns the meaning of a metric whose samples have settled what its name left open:
// a loss of over 1 is a percentage, and a code that comes as "up" or "down" is a state.
func (m Meaning) Revised() Meaning {
	switch m.Measures {
	case Loss:
		m.Scale = 0.01
	case Code:
		m.Measures = State
		m.complete()
	}
	return m
}
