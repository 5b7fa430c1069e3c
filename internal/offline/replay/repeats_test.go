package replay

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestTwoValuesAtOneTimeAreRefused(t *testing.T) {
	rows := append(recorded(), "1800000500,b,snr,27.5\n")
	for _, memory := range []int{0, 100} {
		_, err := runWith(t, header+strings.Join(rows, ""), Options{Window: 10 * time.Second, Memory: memory})
		if want := `line "b" has two values of "snr" at 2027-01-15T08:08:20Z`; !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestARepeatedHourIsRefused(t *testing.T) {
	back := time.Date(2026, 10, 25, 1, 0, 0, 0, time.UTC)
	for _, c := range []struct {
		every        time.Duration
		layout, want string
		zones        [2]int // hours east, before and after
	}{
		{time.Minute, time.DateTime, "clocks go back", [2]int{2, 1}},
		{61 * time.Second, time.DateTime, "clocks go back", [2]int{2, 1}},
		{301 * time.Second, time.DateTime, "clocks go back", [2]int{1, 0}},
		{time.Minute, time.RFC3339, "<nil>", [2]int{2, 1}},
		{time.Minute, time.DateTime, "<nil>", [2]int{0, 0}},
	} {
		var rows []string
		for at := back.Add(-90 * time.Minute); at.Before(back.Add(2 * time.Hour)); at = at.Add(c.every) {
			zone := time.FixedZone("", 3600*c.zones[min(1, at.Compare(back)+1)])
			rows = append(rows, fmt.Sprintf("%s,a,packets_total,%d\n", at.In(zone).Format(c.layout), at.Unix()))
		}
		slices.Sort(rows)
		if _, err := run(t, header+strings.Join(rows, "")); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestAScrapesOwnSeriesAreIgnored(t *testing.T) {
	recording, err := Read(t.Context(), strings.NewReader(header+"1800000000,a,scrape_response_size_bytes,1\n"), Options{Window: time.Second})
	if err != nil || len(recording.Metrics.Ignored) != 1 || recording.Samples != 0 {
		t.Errorf("got %+v, %v", recording, err)
	}
}
