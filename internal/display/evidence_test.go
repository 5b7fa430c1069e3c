package display

import (
	"strings"
	"testing"
	"time"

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

func TestASilenceIsListedTruly(t *testing.T) {
	from := time.Date(2027, 1, 5, 22, 0, 0, 0, time.UTC)
	s := client.Silence{Place: client.Place{Port: "1"}, From: from, Until: from.Add(time.Hour), Lifted: &client.Stamp{At: from.Add(-time.Hour)}, Reason: "+4930123456"}
	var out strings.Builder
	want := "0,,port 1,2027-01-05T22:00:00Z,2027-01-05T22:00:00Z,,'+4930123456\n"
	if err := Silences.Print(&out, CSV, Each([]client.Silence{s})); err != nil || !strings.HasSuffix(out.String(), want) {
		t.Errorf("got %q and %v", out.String(), err)
	}
}

func TestACertainCaptureIsAHundredPercent(t *testing.T) {
	if got := chance(1) + " " + chance(0.996) + " " + chance(0.00075); got != "100% 100% 0.075%" {
		t.Error(got)
	}
}
