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
