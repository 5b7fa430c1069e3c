package placement

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// Sites has each aggregator's site, by id. A site is whatever can fail as one, such as a data centre.
// An aggregator that is not listed shares its site with no other.
type Sites map[uint64]string

// Spread reorders aggregators so that each site has its turn before any has another.
// Otherwise their order stays, and so does the first, which keeps the owners' load as even as without sites.
func (s Sites) Spread(aggregators []uint64) []uint64 {
	if len(s) == 0 {
		return aggregators
	}
	// An aggregator's round is the number of those before it at its site.
	rounds, starts := make([]int, len(aggregators)), make([]int, len(aggregators)+1)
	seen := make(map[string]int, 8)
	for i, id := range aggregators {
		if site := s[id]; site != "" {
			rounds[i] = seen[site]
			seen[site]++
		}
		starts[rounds[i]+1]++
	}
	for round := range aggregators {
		starts[round+1] += starts[round]
	}
	spread := make([]uint64, len(aggregators))
	for i, id := range aggregators {
		spread[starts[rounds[i]]] = id
		starts[rounds[i]]++
	}
	return spread
}

var siteName = regexp.MustCompile(`^[\pL\pN][\pL\pM\pN ._-]*$`)

// Check refuses a name that is unfit, or that is another's but for its spelling. One site would then pass for two.
func (s Sites) Check() error {
	names := slices.Compact(slices.Sorted(maps.Values(s)))
	for i, name := range names {
		if !siteName.MatchString(name) || name != strings.TrimSpace(name) || utf8.RuneCountInString(name) > 64 {
			return fmt.Errorf("a site's name is up to 64 letters, digits, inner spaces and . _ -, not %.80q", name)
		}
		for _, other := range names[:i] {
			if strings.EqualFold(norm.NFC.String(name), norm.NFC.String(other)) {
				return fmt.Errorf("the sites %q and %q differ only in case or Unicode form: spell each site one way", other, name)
			}
		}
	}
	return nil
}
