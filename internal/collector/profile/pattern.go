package profile

import (
	"slices"
	"strings"
)

// A pattern is a shipped profile's key that ends in *. It matches at the start of any word, or after ^ only of the first,
// or after * anywhere. One that ends in _* must be followed by another word.
type pattern struct {
	folded                    string
	first, anywhere, endsWord bool
}

func patternOf(key string) pattern {
	return pattern{Fold(key), key[0] == '^', key[0] == '*', strings.HasSuffix(key, "_*")}
}

// A spelling is a folded name, and where each of its words begins.
type spelling struct {
	folded string
	starts []int
}

func spellingOf(words []string) (s spelling) {
	for _, word := range words {
		s.starts, s.folded = append(s.starts, len(s.folded)), s.folded+word
	}
	return s
}

// matches reports whether the pattern begins within the first bytes of a folded name, which are its own and no label's.
func (p pattern) matches(name spelling, own int) bool {
	if p.anywhere {
		return strings.Contains(name.folded[:own], p.folded)
	}
	return slices.ContainsFunc(name.starts, func(at int) bool {
		return at < own && (at == 0 || !p.first) && strings.HasPrefix(name.folded[at:], p.folded) &&
			(!p.endsWord || slices.Contains(name.starts, at+len(p.folded)))
	})
}
