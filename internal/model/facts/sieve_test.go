package facts

import (
	"strings"
	"testing"
	"unicode"
)

func TestASievePassesEveryLetterThatASearchTakesForAnother(t *testing.T) {
	t.Parallel()
	for r := range rune(0x2200) {
		for _, typed := range []rune{r, unicode.SimpleFold(r), unicode.SimpleFold(unicode.SimpleFold(r))} {
			if text := strings.ToLower("a" + string(typed) + "-1"); !NewSieve(text).Passes("\xff\x03A" + string(r) + "-1 and more") {
				t.Errorf("%q rules out %q", text, r)
			}
		}
	}
	if NewSieve("line-7").Passes("LINE-6line-8") {
		t.Error("it rules out nothing")
	}
}
