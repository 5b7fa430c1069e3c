package replay

import (
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/quorvet/quorvet/internal/collector/profile"
	"github.com/quorvet/quorvet/internal/support/table"
)

// unknown is how C prints a calculation that failed, and how RRDtool writes a missing value.
var unknown = regexp.MustCompile(`^((?i)[+-]?nan(\(\w*\))?|U)$`)

// truths has the ways of writing true and false. PostgreSQL has the shortest.
var truths = map[string]bool{"true": true, "t": true, "yes": true, "false": false, "f": false, "no": false}

// valueOf reads a metric's value: a number, a truth, or a state's word. The ways of writing "no reading" give NaN.
func (r *Recording) valueOf(rows *table.Reader, m *metric, text string) (float64, error) {
	if table.Missing(text) {
		return math.NaN(), nil
	}
	value, err := rows.Float(text)
	if err == nil {
		return value, nil
	}
	if unknown.MatchString(text) {
		return math.NaN(), nil
	}
	if truth, isTruth := truths[strings.ToLower(text)]; isTruth && m.mayBeTruth() {
		return r.truthOf(m, truth), nil
	}
	if first, _ := utf8.DecodeRuneInString(text); unicode.IsLetter(first) { // A garbled number is no word.
		if code, isState := r.detector.CodeOf(m.name, text); isState {
			return code, nil
		}
	}
	return 0, err
}

// mayBeTruth is false for a known measurement, where such a word is a slip and no 0.
func (m *metric) mayBeTruth() bool {
	return !m.meaning.Physical && !slices.Contains([]profile.Measure{profile.Decibels, profile.Power, profile.Delay}, m.meaning.Measures)
}

// truthOf returns 1 or 0, as a collector's feed does. A state has codes for the words, unless it is an alarm, which is healthy at 0.
func (r *Recording) truthOf(m *metric, truth bool) float64 {
	word, number := "false", 0.0
	if truth {
		word, number = "true", 1
	}
	if code, isState := r.detector.CodeOf(m.name, word); isState && !slices.Contains(m.meaning.Healthy, 0) {
		return code
	}
	return number
}
