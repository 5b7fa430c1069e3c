package backtest_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/display"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/offline/backtest"
	"github.com/quorvet/quorvet/internal/offline/replay"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

const window = 10 * time.Second

// history has four ports' lines, over midnight. The second port's signal
// collapses for five minutes, and the fourth stops reporting later.
func history(windows int) string {
	random := rand.New(rand.NewPCG(1, 1))
	start := time.Date(2026, 3, 1, 23, 35, 0, 0, time.UTC)
	text := bytes.NewBufferString("time,line,metric,value\n")
	for tick := range windows * 2 {
		for line := range 4 * 48 {
			value := 30 + random.NormFloat64()
			switch w, port := tick/2, line/48; {
			case port == 1 && w >= 100 && w < 130:
				value -= 28
			case port == 3 && w >= 170:
				continue
			}
			fmt.Fprintf(text, "%d,line-%d,snr,%.2f\n", start.Add(time.Duration(tick)*window/2).Unix(), line, value)
		}
	}
	return text.String()
}

func run(t *testing.T, csv string, inventory *topology.Inventory) (*backtest.Result, error) {
	recording, err := replay.Read(t.Context(), strings.NewReader(csv), replay.Options{Window: window})
	if err != nil {
		t.Fatal(err)
	}
	return backtest.Run(t.Context(), recording, backtest.Options{Inventory: inventory, Window: window, PerLine: 21, Policy: incident.DefaultPolicy()})
}

func TestHistoryBecomesIncidentsAndPages(t *testing.T) {
	result, err := run(t, history(200), topology.SyntheticInventory(960))
	if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	if err := result.Print(&text, display.Text); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{
		"resolved critical 48 false 48 lines faulty in port region-0/node-0/port-1",
		"open critical 48 false 48 lines without data in port region-0/node-0/port-3",
		"2026-03-01 1 1 2026-03-02 1 1",
		"incidents: 2 (",
	} {
		if !strings.Contains(strings.Join(strings.Fields(text.String()), " "), want) {
			t.Errorf("no %q in\n%s", want, &text)
		}
	}
}

func TestUnusableHistoryIsRefused(t *testing.T) {
	for want, c := range map[string]struct {
		windows   int
		inventory *topology.Inventory
	}{
		"there are no samples":     {0, nil},
		"nothing could be tested":  {3, nil},
		`"line-100" has samples, `: {3, topology.SyntheticInventory(100)},
	} {
		if _, err := run(t, history(c.windows), c.inventory); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestTheWarmUpOfSlowPollsIsNoIncident(t *testing.T) {
	csv := "time,line,metric,value\n"
	for sample := range 30 * 12 {
		csv += fmt.Sprintf("%d,line-%d,rx_power_dbm,-19.4\n", 1_772_000_000+sample/12*60, sample%12)
	}
	result, err := run(t, csv, nil)
	if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	if err := result.Print(&text, display.Text); err != nil || !strings.Contains(text.String(), "incidents: 0") {
		t.Errorf("%v\n%s", err, &text)
	}
}

// A link's first poll gives one verdict, and the second shows how long a poll stands. A poller may spread its polls over their interval.
func TestTheFirstRoundsOfSlowPollsAreNoIncident(t *testing.T) {
	lengthy.Test(t)
	const lines = 60
	for _, every := range []int{30, 60, 300, 900} {
		for _, reading := range []string{"ifOperStatus,1", "rx_power_dbm,-19.4"} {
			for _, spread := range []int{0, every} {
				var csv, text strings.Builder
				csv.WriteString("time,line,metric,value\n")
				for sample := range 30 * lines {
					poll, line := sample/lines, sample%lines
					fmt.Fprintf(&csv, "%d,line-%d,%s\n", 1_772_000_000+poll*every+line*spread/lines, line, reading)
				}
				result, err := run(t, csv.String(), nil)
				if err != nil {
					t.Fatal(err)
				}
				if err := result.Print(&text, display.Text); err != nil || !strings.Contains(text.String(), "incidents: 0") {
					t.Errorf("%s every %d s, spread over %d s: %v\n%s", reading, every, spread, err, &text)
				}
			}
		}
	}
}
