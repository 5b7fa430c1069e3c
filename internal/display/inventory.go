package display

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/quorvet/quorvet/client"
)

// Inventory lists lines with their facts.
var Inventory = Table[client.Line]{
	Columns: []string{"line", "region", "node", "port", "address", "ping_limit", "labels", "note"},
	Row: func(l client.Line) []string {
		var labels []string
		for _, name := range slices.Sorted(maps.Keys(l.Labels)) {
			labels = append(labels, name+"="+l.Labels[name])
		}
		return []string{l.Line, l.Region, l.Node, l.Port, l.Address, onlyIf(l.PingLimit != 0, strconv.FormatFloat(l.PingLimit, 'f', -1, 64)),
			strings.Join(labels, "; "), onlyIf(l.AddressTakenBy != "", "its address was given to "+l.AddressTakenBy) + onlyIf(l.AddressShared, "it shares its address")}
	},
	Empty: "No line matches.",
}

// InventoryResult prints what an edit did, or would do.
func InventoryResult(w io.Writer, r client.InventoryResult, dryRun bool) {
	fmt.Fprintf(w, "%d added, %d changed, %d retired, %d unchanged.\n", r.Added.Count, r.Changed.Count, r.Retired.Count, r.Unchanged)
	if r.Unknown.Count > 0 {
		fmt.Fprintf(w, "Passed over as unknown: %d, such as %s\n", r.Unknown.Count, Plain(r.Unknown.First[0]))
	}
	if r.Returned.Count > 0 {
		fmt.Fprintf(w, "Back from retirement, with any old baselines: %s. If one is another subscriber's now, accept it.\n", firstNames(r.Returned))
	}
	if r.Displaced.Count > 0 {
		fmt.Fprintf(w, "Blind, since other lines have their addresses: %s\n", firstNames(r.Displaced))
	}
	if len(r.NewLabels) > 0 {
		fmt.Fprintf(w, "New labels: %s\n", Plain(strings.Join(r.NewLabels, ", ")))
	}
	for _, risk := range r.Risks {
		fmt.Fprintf(w, "Risk: %s\n", Plain(risk))
	}
	if !dryRun {
		return
	}
	for i, lines := range []client.Names{r.Added, r.Changed, r.Retired} {
		if lines.Count > 0 {
			fmt.Fprintf(w, "It would %s %s\n", [...]string{"add", "change", "retire"}[i], firstNames(lines))
		}
	}
	fmt.Fprintln(w, "This was a dry run, so nothing was changed.")
}

func firstNames(lines client.Names) string {
	shown := lines.First[:min(len(lines.First), 10)]
	return Plain(strings.Join(shown, ", ")) + onlyIf(lines.Count > len(shown), "...")
}
