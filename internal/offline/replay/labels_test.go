package replay

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

// polls returns a file of one line, in which each of some metrics has the value that a function gives for the poll.
func polls(value func(poll, metric int) any, metrics ...string) string {
	text := header
	for poll := range 60 {
		for i, metric := range metrics {
			text += fmt.Sprintf("%d,a,\"%s\",%v\n", 1_800_000_000+10*poll, strings.ReplaceAll(metric, `"`, `""`), value(poll, i))
		}
	}
	return text
}

func TestLabelsInAMetricsNameChangeNoVerdict(t *testing.T) {
	stopping := func(poll, _ int) any { return 500 * min(poll, 40) }
	falling := func(poll, _ int) any { return -20 - 8*(poll/40) }
	for metric, value := range map[string]func(int, int) any{"crc_errors_total": stopping, "rx_power_dbm": falling} {
		want := must.Get(run(t, polls(value, metric)))
		for _, form := range []string{
			`%s{direction="down"}`, `%s{ifName="pon0"}`, `%s{ifName=pon0,job=a}`, `%s{ifAlias="a, \"b\" {c}", job="", }`, `{__name__="%s",job="a"}`, `%s,ifName=pon0`,
		} {
			if got, err := run(t, polls(value, fmt.Sprintf(form, metric))); got != want {
				t.Errorf("%s of %s gives other verdicts: %v", form, metric, err)
			}
		}
	}
}

func TestSeriesWithOtherLabelsHaveTheirOwnBaselines(t *testing.T) {
	value := func(poll, metric int) any { return []int{-25, -10 - 8*(poll/40)}[metric] }
	rows := strings.Fields(must.Get(run(t, polls(value, `rx_power_dbm{ifName="a"}`, `rx_power_dbm{ifName="b"}`))))[1:]
	for window, alerts := range map[int]bool{39: false, 59: true} {
		if p := must.Get(strconv.ParseFloat(strings.Split(rows[window], ",")[2], 64)); (p <= 1e-12) != alerts {
			t.Errorf("window %d: %s", window, rows[window])
		}
	}
}

func TestBadLabelsAreRefusedWithTheirCause(t *testing.T) {
	for cause, metrics := range map[string][]string{
		"malformed label":                  {`snr{way="up}`},
		"no name":                          {`{way="up"}`},
		`two values of "snr{job=a,way=x}"`: {`snr{way="x",job="a"}`, `snr{job="a",way="x"}`},
	} {
		if _, err := run(t, polls(func(_, metric int) any { return metric }, metrics...)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: %v, want %q", metrics, err, cause)
		}
	}
}

func TestOtherProgramsSpellingsOfAValueAreRead(t *testing.T) {
	verdicts := func(metric, early, late string) (string, error) {
		return run(t, polls(func(poll, _ int) any { return []string{early, late}[poll/40] }, metric))
	}
	for _, missing := range []string{"-nan", "-nan(ind)", "U", `\N`} {
		for _, metric := range []string{"snr", "link_up"} {
			if got, err := verdicts(metric, "1", missing); got != must.Get(verdicts(metric, "1", "NaN")) {
				t.Errorf("%s is not read as a missing %s: %v", missing, metric, err)
			}
		}
	}
	for _, truths := range [][2]string{{"true", "false"}, {"TRUE", "FALSE"}, {"t", "f"}} {
		for _, metric := range []string{"probe_success", "link_up", "synced", "mktxp_interface_sfp_rx_loss"} {
			if got, err := verdicts(metric, truths[0], truths[1]); got != must.Get(verdicts(metric, "1", "0")) {
				t.Errorf("%s are not read as 1 and 0 of %s: %v", truths, metric, err)
			}
		}
	}
	if _, err := verdicts("snr", "20", "false"); err == nil || !strings.Contains(err.Error(), "is not a number") {
		t.Errorf("a signal that is false gives %v", err)
	}
}

func TestALightThatLeavesZeroIsBlindWithLabelsOrWithout(t *testing.T) {
	value := func(poll, metric int) any { return []int{1, -8 * (poll / 50)}[metric] }
	for _, light := range []string{"rx_power_dbm", `rx_power_dbm{job="a"}`} {
		rows := strings.Fields(must.Get(run(t, polls(value, "link_up", light))))
		if last := rows[len(rows)-1]; strings.Split(last, ",")[2] != "" {
			t.Errorf("with %s the last verdict is %s", light, last)
		}
	}
}
