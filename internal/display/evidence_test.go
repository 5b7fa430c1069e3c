package display

import (
	"strings"
	"testing"

	"github.com/quorvet/quorvet/client"
)

func TestEvidenceGivesItsReasonAsTextInEveryFormat(t *testing.T) {
	evidence := client.Evidence{Line: "L7", Window: 9, Testimonies: []client.Testimony{{Verdict: "normal"}}}
	evidence.Reason = client.Reason{Metric: "=up\x1b", Value: new(0.0), Expected: new(-1.5), Why: "=up\x1b 0, expected -1.5"}
	for format, want := range map[Format]string{
		Text: "\nL7: \"=up\\x1b 0, expected -1.5\"\n",
		JSON: `"verdict":"normal","metric":"=up\u001b","value":0,"expected":-1.5,`,
		CSV:  "collector,metric,value,expected\nL7,9,normal,,,'=up\x1b,0,-1.5\n",
	} {
		var out strings.Builder
		if err := Evidence(&out, format, Each([]client.Evidence{evidence})); err != nil || !strings.Contains(out.String(), want) {
			t.Errorf("got %q and %v, want %q in it", out.String(), err, want)
		}
	}
}
