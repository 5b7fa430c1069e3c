package profile

import (
	"hash/crc32"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// These words mean the same for any state, whatever its profile lists. So does any word that ends in "down". O1 to O7 are a GPON terminal's.
var (
	goodWords = strings.Fields("up online connected operational working showtime synchronized established registered locked running normal inservice active ok true o5")
	badWords  = strings.Fields("offline disconnected testing unknown dormant notpresent nocarrier outofservice failed false o1 o2 o3 o4 o6 o7")
)

// Unhealthy is the code of a word that is not healthy, and has none of its own.
const Unhealthy = -1

const otherUnhealthy = -4

// CodeOf returns the code of a state that comes as text: a word, a number, or both as in "down(2)".
// A word that is not known is not healthy. Where the healthy code is not known either, each word gets a code of its own.
func (m Meaning) CodeOf(text string) (code float64, known bool) {
	code, numbered := numberIn(text)
	word := wordIn(text)
	if numbered && !m.outranks(word, code) {
		return code, true
	}
	for listed, code := range m.States {
		if Fold(listed) == word {
			return code, true
		}
	}
	switch {
	case IsHealthyWord(text) && len(m.Healthy) > 0:
		return m.Healthy[0], true
	case IsHealthyWord(text):
		return 1, true
	case slices.Contains(powerWords, word):
		return powerWord, true
	case slices.Contains(signalWords, word):
		return signalWord, true
	case isBadWord(word):
		return m.unhealthy(), true
	case m.Measures == Code:
		return float64(1<<16 + crc32.ChecksumIEEE([]byte(word))>>12), false
	}
	return m.unhealthy(), numbered
}

// unhealthy returns Unhealthy, unless a state's device uses that code for a failed query.
func (m Meaning) unhealthy() float64 {
	if m.Measures == State && slices.Contains(m.NoReading, Unhealthy) {
		return otherUnhealthy
	}
	return Unhealthy
}

// numberIn returns the number that some text is, or has in brackets.
func numberIn(text string) (code float64, found bool) {
	number := strings.TrimSpace(text)
	if _, inBrackets, found := strings.Cut(number, "("); found {
		number = strings.TrimSuffix(inBrackets, ")")
	}
	code, err := strconv.ParseFloat(number, 64)
	return code, err == nil && math.Abs(code) <= MaxValue
}

// outranks reports whether a word says more than the number that comes with it, since nobody has declared what that means.
func (m Meaning) outranks(word string, number float64) bool {
	declared := m.Profile != "" || m.Stated.Healthy != nil
	switch {
	case declared && slices.Contains(m.Healthy, number), m.Causes.has(number):
		return false
	case slices.Contains(powerWords, word), slices.Contains(signalWords, word):
		return true
	case declared:
		return false
	case slices.Contains(goodWords, word):
		return true
	case m.Measures == Code:
		return isBadWord(word)
	}
	isWord := strings.ContainsFunc(word, unicode.IsLetter)
	return slices.Contains(m.Healthy, number) && (isBadWord(word) || isWord && m.healthyByWord)
}

func isBadWord(word string) bool {
	return strings.HasSuffix(word, "down") || slices.Contains(badWords, word)
}

// wordIn leaves out the name of a module, which YANG puts before a word, and the number that Net-SNMP puts after it.
func wordIn(text string) string {
	if word, _, bracketed := strings.Cut(text, "("); bracketed {
		if _, numbered := numberIn(text); numbered {
			text = word
		}
	}
	return Fold(text[strings.LastIndexByte(text, ':')+1:])
}

// IsHealthyWord reports whether text says by itself that a line works.
func IsHealthyWord(text string) bool { return slices.Contains(goodWords, wordIn(text)) }

// TakesText reports whether some text is a sample of the metric. An undeclared status may be a message, which changes at any time.
func (m Meaning) TakesText(text string) bool {
	_, known := m.CodeOf(text)
	return m.Measures == State || m.Measures == Cause || m.Measures == Code && (known || len(text) <= 32 && !strings.ContainsAny(text, "0123456789"))
}

// Revised returns the meaning of a metric whose samples have settled what its name left open:
// a loss of over 1 is a percentage, a code that comes as "up" is a state, and a state that comes by gNMI may be sent on change.
func (m Meaning) Revised() Meaning {
	switch m.Measures {
	case Loss:
		m.Scale = 0.01
	case State:
		m.OnChange = true
	case Code:
		m.Measures, m.healthyByWord = State, true
		m.complete()
	}
	return m
}
