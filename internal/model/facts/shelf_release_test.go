package facts

import (
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

// Line 0 is retired before sharing is marked, as by 0.5.0. It returns as line 2, from a file that states its old address.
func TestALineThatWasRetiredUnmarkedReturnsAsItWouldNow(t *testing.T) {
	t.Parallel()
	put := func(line uint32, address string) Edit { return Edit{Line: line, Patch: at("192.0.2." + address)} }
	retire := []Edit{{Line: 0, Retire: true}}
	for name, changes := range map[string][][]Edit{
		"shared":         {{put(0, "1"), put(1, "1")}, retire},
		"with a port":    {{put(0, "1"), put(1, "1:80")}, retire},
		"by port":        {{put(0, "1:80")}, {put(1, "1:81")}, retire},
		"given on since": {{put(0, "1")}, retire, {put(1, "1")}},
	} {
		targets := func(markAfter int) [2]Target {
			index, table := NewIndex(nil), NewDraft().Table()
			for i := range len(changes) + 1 {
				if i == markAfter {
					table = table.MarkSharing(index, uint64(2*i+1)).Table
				}
				edits := []Edit{{Line: 2, Returns: new(uint32(0)), Patch: changes[0][0].Patch}}
				if i < len(changes) {
					edits = changes[i]
				}
				table = must.Get(table.Amend(index, uint64(2*i+2), encoded(edits...).All)).Table
			}
			return [2]Target{table.Target(1), table.Target(2)}
		}
		if got, want := targets(len(changes)), targets(0); got != want {
			t.Errorf("%s: got %+v, want %+v", name, got, want)
		}
	}
}
