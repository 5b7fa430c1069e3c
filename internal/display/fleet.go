package display

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/quorvet/quorvet/client"
)

var collectors = Table[client.Collector]{Columns: client.CollectorColumns, Row: client.Collector.Cells, Empty: "No collector matches."}

// MetricConfigs is the table of those that are set.
var MetricConfigs = Table[client.MetricConfig]{
	Columns: []string{"config", "region", "since", "by"},
	Row:     func(c client.MetricConfig) []string { return []string{c.ID, c.Region, when(c.At), c.By} },
	Empty:   "No metric config is set.",
}

// Fleet prints a list of collectors. Text begins with the counts, and CSV has none.
func Fleet(w io.Writer, format Format, fleet client.Fleet) error {
	if format == JSON {
		return Object(w, fleet)
	}
	if format == Text && fleet.Total > 0 {
		versions := slices.SortedFunc(maps.Keys(fleet.Versions), func(a, b string) int {
			return cmp.Or(fleet.Versions[b]-fleet.Versions[a], cmp.Compare(a, b))
		})
		fmt.Fprintf(w, "Collectors: %d\nStates:     %s\nVersions:   %s\n\n", fleet.Total, counted(client.CollectorStates, fleet.States), counted(versions, fleet.Versions))
	}
	err := collectors.Print(w, format, Each(fleet.Items))
	if more := fleet.Total - len(fleet.Items); err == nil && format == Text && more > 0 {
		_, err = fmt.Fprintf(w, "And %d more: list them with --all.\n", more)
	}
	return err
}

func counted(names []string, counts map[string]int) string {
	var parts []string
	for _, name := range names {
		if counts[name] > 0 {
			parts = append(parts, fmt.Sprintf("%s (%d)", Plain(name), counts[name]))
		}
	}
	return strings.Join(parts, ", ")
}
