package display

import (
	"strings"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAChangeThatNamesManyLinesIsShortOnlyAsText(t *testing.T) {
	text := "edited lines (5000 added): added " + strings.Repeat("line-1234, ", 350) + "last"
	for format, whole := range map[Format]bool{Text: false, JSON: true, CSV: true} {
		var out strings.Builder
		must.Do(Events.Print(&out, format, Each([]client.Event{{Type: "changed", Text: text}})))
		if got := out.String(); strings.Contains(got, text) != whole || !strings.Contains(got, "5000 added") || !whole && len(got) > 500 {
			t.Errorf("format %d gives %s", format, got)
		}
	}
}
