package main

import (
	"fmt"
	"math"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/audit/probing/committee"
)

type modems struct {
	Lines int    `default:"40" help:"How many lines have each kind of modem."`
	Seats int    `default:"21" help:"The size of the committee."`
	Seed  uint64 `default:"1"`
}

// The faults begin once every member has had its trains, and the run goes on long after their repair.
const (
	firstTrains = 11 * time.Minute
	faultsBegin = 25 * time.Minute
	faultsEnd   = faultsBegin + 30*time.Minute
	runEnds     = faultsEnd + time.Hour
)

func (m *modems) Run() error {
	kinds := slices.Compact(slices.Clone(access.Modems))
	for _, modem := range kinds {
		fmt.Printf("A new line with the modem %+v gets %.1f probes a second in its first %v\n", modem, m.firstLoad(modem), firstTrains)
	}
	columns := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(columns, "Times are the median and p90, in seconds.")
	fmt.Fprintln(columns, "case\tmodem\tfirst not healthy\tfirst alert\thealthy in the second half\tlast not healthy, after the repair")
	for _, c := range []struct {
		name  string
		fault access.Fault
		liars committee.Liars
	}{
		{name: "30% loss", fault: access.Fault{Loss: 0.3}},
		{name: "30% loss, hidden", fault: access.Fault{Loss: 0.3}, liars: committee.Liars{Hide: true}},
		{name: "80 ms more delay", fault: access.Fault{Delay: 80 * time.Millisecond}},
		{name: "outages of 90 s", fault: access.Fault{Loss: 1, Flap: 90 * time.Second}},
		{name: "well, but framed", liars: committee.Liars{Frame: true}},
	} {
		c.fault.From, c.fault.Until = faultsBegin, faultsEnd
		for _, modem := range kinds {
			fmt.Fprintf(columns, "%s\t%+v\t%s\n", c.name, modem, m.play(modem, c.fault, c.liars))
		}
	}
	return columns.Flush()
}

// start gives every line the same modem and fault.
func (m *modems) start(modem access.Modem, fault access.Fault, liars committee.Liars) *committee.Committee {
	lines := access.New(m.Lines, access.Mix{}, m.Seed)
	for i := range lines {
		lines[i].Modem, lines[i].Fault = modem, fault
	}
	return committee.New(committee.Config{Lines: lines, Seats: m.Seats, Seed: m.Seed, Liars: liars})
}

func (m *modems) firstLoad(modem access.Modem) (load float64) {
	run := m.start(modem, access.Fault{}, committee.Liars{})
	for run.Now < firstTrains {
		run.Next()
	}
	for i := range run.Lines {
		load += float64(run.Lines[i].Pings) / firstTrains.Seconds() / float64(m.Lines)
	}
	return load
}

// play returns the figures of one row.
func (m *modems) play(modem access.Modem, fault access.Fault, liars committee.Liars) string {
	doubted := slices.Repeat(committee.Numbers{math.Inf(1)}, m.Lines)
	alerted, cleared := slices.Clone(doubted), make(committee.Numbers, m.Lines)
	var late, lateHealthy float64
	for run := m.start(modem, fault, liars); run.Now < runEnds; {
		for line, verdict := range run.Next() {
			age := (run.Now - faultsBegin).Seconds()
			if age > 0 && verdict != committee.Healthy {
				doubted[line], cleared[line] = min(doubted[line], age), max(0, (run.Now-faultsEnd).Seconds())
			}
			if age > 0 && verdict == committee.Alert {
				alerted[line] = min(alerted[line], age)
			}
			if run.Now > (faultsBegin+faultsEnd)/2 && run.Now <= faultsEnd {
				if late++; verdict == committee.Healthy {
					lateHealthy++
				}
			}
		}
	}
	return fmt.Sprintf("%s\t%s\t%.1f%%\t%s", medianAndP90(doubted), medianAndP90(alerted), 100*lateHealthy/late, medianAndP90(cleared))
}

func medianAndP90(n committee.Numbers) string {
	slices.Sort(n)
	return fmt.Sprintf("%.0f, %.0f", n.Quantile(0.5), n.Quantile(0.9))
}
