package display

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/client"
)

// Status prints the cluster's health. In CSV it is the table of aggregators alone.
func Status(w io.Writer, format Format, s client.Status) error {
	if format == JSON {
		return Object(w, s)
	}
	if format == Text {
		overview(w, s)
	}
	sited := format != Text || slices.ContainsFunc(s.Aggregators, func(a client.AggregatorStatus) bool { return a.Site != "" })
	aggregators := Table[client.AggregatorStatus]{
		Columns: []string{"aggregator", "address", "role", "state", "last_window", "collectors", "clock_ms", "waiting_for", "safe_to_stop"},
		Row: func(a client.AggregatorStatus) []string {
			row := slices.Concat([]string{number(a.Index), a.Address, role(a, s.Leader)}, condition(a), []string{"no"})
			if a.SafeToStop {
				row[len(row)-1] = "yes"
			}
			if sited {
				row = append(row, a.Site)
			}
			return row
		},
	}
	if sited {
		aggregators.Columns = append(aggregators.Columns, "site")
	}
	if err := aggregators.Print(w, format, Each(s.Aggregators)); err != nil || format != Text {
		return err
	}
	explainStops(w, s.Aggregators)
	for _, warning := range s.Warnings {
		fmt.Fprintln(w, "warning:", Plain(warning))
	}
	return nil
}

func condition(a client.AggregatorStatus) []string {
	if !a.Reachable {
		return []string{"unreachable", "", "", "", ""}
	}
	return []string{a.Phase, number(a.LastWindow), number(a.Links), number(a.ClockOffsetMS), strings.Trim(fmt.Sprint(a.WaitingFor), "[]")}
}

// explainStops gives each reason against a stop once, with the aggregators that it holds for.
func explainStops(w io.Writer, aggregators []client.AggregatorStatus) {
	indexes := map[string][]string{}
	for _, a := range aggregators {
		if a.UnsafeBecause != "" {
			indexes[a.UnsafeBecause] = append(indexes[a.UnsafeBecause], number(a.Index))
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(indexes)) {
		fmt.Fprintf(w, "Do not stop aggregator %s: %s.\n", strings.Join(indexes[reason], " or "), Plain(reason))
	}
}

func overview(w io.Writer, s client.Status) {
	leader := "none: nothing is being published"
	if s.Leader != client.NoLeader {
		leader = fmt.Sprintf("aggregator %d, term %d", s.Leader, s.Term)
	}
	fmt.Fprintf(w, "cluster      %s, as aggregator %d sees it\nleader       %s\n", s.Cluster, s.Self, leader)
	if s.LastWindow != 0 {
		age := s.Time.Sub(time.UnixMilli((s.LastWindow+1)*s.WindowMS + s.LagMS))
		fmt.Fprintf(w, "last window  %d, which closed %v ago (windows of %v)\n",
			s.LastWindow, age.Round(100*time.Millisecond), time.Duration(s.WindowMS)*time.Millisecond)
	}
	if s.Epoch != 0 {
		fmt.Fprintf(w, "epoch        %d: %s in %s of %d\n", s.Epoch, Count(s.Lines, "line"), Count(s.Committees, "committee"), s.PerLine)
		fmt.Fprintf(w, "collectors   %d of %d heard, %d quarantined\n", s.CollectorsHeard, s.Collectors, s.Quarantined)
		fmt.Fprintf(w, "capture      %s chance that some committee has a lying majority, if %.3g%% lie\n",
			chance(s.CaptureProbability), 100*s.Compromised)
	}
	if len(s.Sources) > 0 {
		fmt.Fprintf(w, "sources      %s\n", Sources(s.Sources))
	}
	fmt.Fprintln(w)
}

// Sources says how many independent ones lines have.
func Sources(counts []client.SourceCount) string {
	var parts []string
	for _, c := range counts {
		parts = append(parts, fmt.Sprintf("%d for %s", c.Sources, Count(c.Lines, "line")))
	}
	return strings.Join(parts, ", ")
}

func role(a client.AggregatorStatus, leader int) string {
	switch {
	case a.Index == leader:
		return "leader"
	case a.Voter:
		return "voter"
	case a.Merger:
		return "merger"
	}
	return "non-voter"
}

var replicaChecks = Table[client.ReplicaCheck]{
	Columns: []string{"replica", "windows", "through", "digest", "error"},
	Row: func(r client.ReplicaCheck) []string {
		return []string{r.Address, number(r.Windows), number(r.Through), r.Digest, r.Error}
	},
}

// Verification prints what verify found.
func Verification(w io.Writer, format Format, v *client.Verification) error {
	if format == JSON {
		return Object(w, struct {
			OK bool `json:"ok"`
			*client.Verification
		}{v.Err() == nil, v})
	}
	if err := replicaChecks.Print(w, format, Each(v.Replicas)); err != nil || format == CSV {
		return err
	}
	for _, address := range v.NotMembers {
		fmt.Fprintf(w, "The aggregator at %s is no member, and was not checked.\n", address)
	}
	for _, p := range v.Problems {
		fmt.Fprintf(w, "window %d on %s: %s\n", p.Window, strings.Join(p.Replicas, ", "), Plain(p.Problem))
	}
	if v.Err() == nil {
		fmt.Fprintf(w, "No difference in %s. The digests of %d were recomputed from their contents.\n", Count(v.Windows, "window"), v.Recomputed)
		fmt.Fprintf(w, "No difference in the undecided lines, or in %s.\n", Count(v.LateLists, "late list"))
		if v.LateThrough < v.Through {
			fmt.Fprintf(w, "Not checked: the undecided lines and late lists from window %d on, whose list is still open.\n", v.LateThrough+1)
		}
		if v.AddendaThrough < v.LateThrough {
			fmt.Fprintf(w, "Not checked: the addenda from window %d on, whose addendum is still open.\n", v.AddendaThrough+1)
		}
	}
	return nil
}

// chance gives a probability as a percentage of two digits, or as 100%.
func chance(p float64) string {
	if p >= 0.995 {
		return "100%"
	}
	return fmt.Sprintf("%.2g%%", 100*p)
}
