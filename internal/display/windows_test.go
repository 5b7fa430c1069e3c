package display

import (
	"strings"
	"testing"

	"github.com/quorvet/quorvet/client"
)

func TestOnlyAListWithUndecidedLinesBlamesMissingReports(t *testing.T) {
	for digest, want := range map[string]string{"same": "every line is blind", "another": "reports are missing"} {
		if got := lateHeadline(&client.Late{Previous: "same", Digest: digest}); !strings.HasSuffix(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAWindowInJSONHasTheCountsOfItsRecordEvenAtZero(t *testing.T) {
	for off, want := range []string{`"off_lines":0,"place_alerts":0,"alerts":[`, `"off_lines":1,"place_alerts":0,"alerts":[`} {
		var out strings.Builder
		window := &client.Window{Summary: client.Summary{OffLines: off}, Alerts: []client.Alert{}}
		if err := NewWindowPrinter(&out, &out, JSON).Print(window); err != nil || !strings.Contains(out.String(), want) || strings.Count(out.String(), "off_lines") != 1 {
			t.Errorf("got %s and %v", &out, err)
		}
	}
}
