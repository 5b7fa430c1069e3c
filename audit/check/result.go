package check

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/audit/record"
)

// Result is what was checked, and what was wrong.
type Result struct {
	Violations []Violation

	Windows, Deferred, Epochs int
	Reports, Reads, Events    int
	// OldEpoch counts the windows that some honest collector reported under an
	// epoch that was over, having been cut off since before it could hear of that.
	OldEpoch int
	// Abandoned windows were beyond an outage's horizon, and Lost ones between a backup and its restore.
	Abandoned, Lost int
	// Confirmed counts the operators' changes, and Looks the answers that were held against them.
	// Excluded counts the reports that had to count as missing.
	Confirmed       map[record.Kind]int
	Looks, Excluded int
	// Edits were confirmed, and UnansweredEdits may have been made. Addresses counts those that had to reach a collector in time.
	Edits, UnansweredEdits, Exports, Addresses int
	// ClearFaults and BlindLines count, once for each line and window, those that had to be shown.
	Alerts, ClearFaults, BlindLines int
	// OffLines counts those that were listed as off.
	OffLines int
	// PlaceAlerts counts those on ports and nodes, FalsePlaces the false ones among them, and ClearPlaces those that had to be made.
	PlaceAlerts, FalsePlaces, ClearPlaces int
	// WeakFaults counts likewise those that had to alert and were not clear. MissedWeakFaults of them were owed as late alerts.
	WeakFaults, MissedWeakFaults int
	// Undecided and LateAlerts count lines likewise. Late alerts are among the Alerts too.
	Undecided, LateAlerts int
	SumFDP                float64
	// Excused counts the windows that needed each excuse.
	Excused map[Excuse]int
	// Faults counts them by name. LeaderInFlight counts those that took the
	// leader between a window's close and its commit.
	Faults         map[string]int
	LeaderInFlight int
	// Latencies run from the close to the first read, of the windows that had a majority throughout.
	Latencies []time.Duration
	// PageDelays run from the start of an outage until the recorder saw it in Alertmanager, likewise.
	PageDelays []time.Duration
}

// MeanFDP returns the false discovery proportion, averaged over the windows.
func (r Result) MeanFDP() float64 { return r.SumFDP / float64(max(1, r.Windows)) }

// TotalFaults returns how many faults were injected.
func (r Result) TotalFaults() (total int) {
	for _, count := range r.Faults {
		total += count
	}
	return total
}

// Broke reports whether any of the rules was broken.
func (r Result) Broke(rules ...Rule) bool {
	return slices.ContainsFunc(r.Violations, func(v Violation) bool { return slices.Contains(rules, v.Rule) })
}

// Broken counts the violations of each rule, in words.
func (r Result) Broken() string {
	counts := map[Rule]int{}
	for _, v := range r.Violations {
		counts["["+v.Rule+"]"]++
	}
	return strings.TrimSpace(list(counts))
}

// Add takes in the result of another run, whose violations are marked with its name.
func (r *Result) Add(name string, other Result) {
	for _, v := range other.Violations {
		v.Detail = name + ": " + v.Detail
		r.Violations = append(r.Violations, v)
	}
	r.Windows += other.Windows
	r.Deferred += other.Deferred
	r.OldEpoch += other.OldEpoch
	r.Epochs += other.Epochs
	r.Reports += other.Reports
	r.Reads += other.Reads
	r.Events += other.Events
	r.Alerts += other.Alerts
	r.ClearFaults += other.ClearFaults
	r.WeakFaults += other.WeakFaults
	r.MissedWeakFaults += other.MissedWeakFaults
	r.BlindLines += other.BlindLines
	r.OffLines += other.OffLines
	r.PlaceAlerts += other.PlaceAlerts
	r.FalsePlaces += other.FalsePlaces
	r.ClearPlaces += other.ClearPlaces
	r.Undecided += other.Undecided
	r.LateAlerts += other.LateAlerts
	r.SumFDP += other.SumFDP
	r.LeaderInFlight += other.LeaderInFlight
	r.Latencies = append(r.Latencies, other.Latencies...)
	r.PageDelays = append(r.PageDelays, other.PageDelays...)
	r.Abandoned += other.Abandoned
	r.Lost += other.Lost
	r.Edits += other.Edits
	r.UnansweredEdits += other.UnansweredEdits
	r.Exports += other.Exports
	r.Addresses += other.Addresses
	r.Looks += other.Looks
	r.Excluded += other.Excluded
	r.Faults, r.Confirmed, r.Excused = sum(r.Faults, other.Faults), sum(r.Confirmed, other.Confirmed), sum(r.Excused, other.Excused)
}

func sum[K comparable](a, b map[K]int) map[K]int {
	total := map[K]int{}
	maps.Copy(total, a)
	for key, count := range b {
		total[key] += count
	}
	return total
}

func list[K ~string](counts map[K]int) (text string) {
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		text += fmt.Sprintf(" %s:%d", key, counts[key])
	}
	return text
}

// Print writes a summary, with at most so many violations of each rule.
func (r Result) Print(w io.Writer, most int) {
	fmt.Fprintf(w, "faults    %d, of which %d took the leader between a close and its commit\n         %s\n", r.TotalFaults(), r.LeaderInFlight, list(r.Faults))
	fmt.Fprintf(w, "record    %d reports, %d reads, %d epochs, %d events of incidents\n", r.Reports, r.Reads, r.Epochs, r.Events)
	fmt.Fprintf(w, "windows   %d, of which %d deferred, %d beyond the horizon, and %d reported under an old epoch; %d lost in restores\n",
		r.Windows, r.Deferred, r.Abandoned, r.OldEpoch, r.Lost)
	if len(r.Confirmed) > 0 {
		fmt.Fprintf(w, "changes  %s; %d looks at them, %d reports excluded\n", list(r.Confirmed), r.Looks, r.Excluded)
	}
	if r.Edits > 0 {
		fmt.Fprintf(w, "edits     %d confirmed, %d with no answer; %d exports, %d addresses due at collectors\n", r.Edits, r.UnansweredEdits, r.Exports, r.Addresses)
	}
	fmt.Fprintf(w, "lines     %d alerts (%d late), %d clear faults, %d blind, %d off, %d undecided; mean FDP %.3f%%\n", r.Alerts, r.LateAlerts, r.ClearFaults, r.BlindLines, r.OffLines, r.Undecided, 100*r.MeanFDP())
	fmt.Fprintf(w, "          %d weak faults that had to alert, %d of them as late alerts\n", r.WeakFaults, r.MissedWeakFaults)
	if r.PlaceAlerts+r.ClearPlaces > 0 {
		fmt.Fprintf(w, "places    %d alerts (%d false), %d that had to alert\n", r.PlaceAlerts, r.FalsePlaces, r.ClearPlaces)
	}
	if len(r.Excused) > 0 {
		fmt.Fprintf(w, "excused  %s\n", list(r.Excused))
	}
	printSpread(w, "latency", "windows", r.Latencies)
	printSpread(w, "pages", "outages", r.PageDelays)
	counts := map[Rule]int{}
	for _, v := range r.Violations {
		if counts[v.Rule]++; counts[v.Rule] <= most {
			fmt.Fprintf(w, "BROKEN    [%s] %s\n", v.Rule, v.Detail)
		}
	}
	for _, rule := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(w, "broken    [%s] %d times\n", rule, counts[rule])
	}
}

func printSpread(w io.Writer, label, counted string, times []time.Duration) {
	if sorted := slices.Sorted(slices.Values(times)); len(sorted) > 0 {
		fmt.Fprintf(w, "%-9s median %v, longest %v, over %d %s that had a majority throughout\n",
			label, sorted[len(sorted)/2].Round(time.Millisecond), sorted[len(sorted)-1].Round(time.Millisecond), len(sorted), counted)
	}
}
