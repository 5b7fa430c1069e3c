package routes_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/notify/routes"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The spelling is that of Alertmanager 0.25's status.
const config = `
route:
  receiver: tickets
  group_interval: 1m30s
  routes:
  - matchers: ['region="both"']
    continue: true
  - matchers:
    - incident!~"1|2"
    - node!="a b"
    - page=""
    - region=~"no.*\\d|both"
    - severity="critical"
    mute_time_intervals: [nights]
    routes:
    - match: {node: x}
      match_re: {region: north1|south}
      active_time_intervals: [month-end]
      group_interval: 10s
mute_time_intervals:
- name: month-end
  time_intervals:
  - {days_of_month: ['-3:-1'], months: ["1:3", "12"], years: ['2000:2200']}
time_intervals:
- name: nights
  time_intervals:
  - times: [{start_time: "22:00", end_time: "24:00"}]
    weekdays: ['monday:friday', sunday]
    location: Europe/Berlin
`

func TestAnAlertIsMutedWhileAllItsRoutesAre(t *testing.T) {
	tree := must.Get(routes.Parse(config, ""))
	const night = "2027-01-11 21:00:00" // on a Monday, and 22:00 in Berlin
	for _, test := range []struct {
		label, value, at string
		now, soon        bool
	}{
		{"", "", night, true, true},
		{"", "", "2027-01-11 20:58:29", false, false},
		{"", "", "2027-01-11 20:58:30", false, true},
		{"", "", "2027-01-11 22:59:59", true, false},
		{"", "", "2027-01-09 21:00:00", false, false},
		{"", "", "2027-07-12 20:00:00", true, true},
		{"incident", "2", night, false, false},
		{"incident", "12", night, true, true},
		{"node", "a b", night, false, false},
		{"page", "2", night, false, false},
		{"region", "north", night, false, false},
		{"region", "both", night, false, false},
		{"severity", "warning", night, false, false},
		{"node", "x", "2027-02-25 23:59:49", true, true},
		{"node", "x", "2027-02-26 21:00:00", false, false},
		{"node", "x", "2027-04-30 12:00:00", true, true},
	} {
		labels := map[string]string{"severity": "critical", "region": "north1", "incident": "3"}
		labels[test.label] = test.value
		if now, soon := tree.Muted(labels, must.Get(time.Parse(time.DateTime, test.at))); now != test.now || soon != test.soon {
			t.Errorf("%+v: muted now %t, and soon %t", test, now, soon)
		}
	}
}

func TestAConfigThatCannotBeReadMutesNothing(t *testing.T) {
	const hours = "time_intervals: [{name: a, time_intervals: [{}]}]\n"
	for text, fails := range map[string]bool{
		"": false, "route: {mute_time_intervals: [a]}": false, hours: false, hours + "route: {routes: [null]}": false, "\t[": true,
		hours + `route: {routes: [{matchers: ['a=~"("']}]}`: true, hours + "route: {routes: [{matchers: [a]}]}": true,
		"time_intervals: [{time_intervals: [{location: Nowhere}]}]": true, "time_intervals: [{time_intervals: [{years: [soon]}]}]": true,
	} {
		tree, err := routes.Parse(text, "")
		if muted, _ := tree.Muted(nil, time.Now()); muted || (err != nil) != fails {
			t.Errorf("%q: muted %t, %v", text, muted, err)
		}
	}
}

func TestOnlyARouteThatWantsEndsIsOwedOne(t *testing.T) {
	tree := must.Get(routes.Parse(`
route:
  receiver: pager
  routes:
  - {receiver: mail, continue: true, matchers: ['severity="critical"']}
  - {mute_time_intervals: [sundays]}
receivers:
- {name: pager, pagerduty_configs: [{send_resolved: true}]}
- {name: mail, email_configs: [{send_resolved: false}]}
time_intervals: [{name: sundays, time_intervals: [{weekdays: [sunday]}]}]
`, ""))
	page, saturday := map[string]string{"severity": "critical"}, time.Date(2027, 1, 9, 23, 58, 0, 0, time.UTC)
	got := [...]routes.Set{
		tree.Hearing(page, saturday), tree.Hearing(page, saturday.Add(time.Hour)), tree.Hearing(nil, saturday),
		tree.Dropping(page, saturday), tree.Dropping(page, saturday.Add(-time.Hour)),
	}
	if want := [...]routes.Set{0b10, 0, 0, 0b10, 0}; got != want {
		t.Errorf("got %b, want %b", got, want)
	}
}

func muting(interval, started string) *routes.Tree {
	const config = "route: {mute_time_intervals: [a]}\ntime_intervals: [{name: a, time_intervals: [{%s}]}]"
	return must.Get(routes.Parse(fmt.Sprintf(config, interval), started))
}

func TestAnyRangeOfWeekdaysOrMonthsRunsOnFromItsFirstToItsLast(t *testing.T) {
	sunday := time.Date(2027, 1, 10, 12, 0, 0, 0, time.UTC)
	for key, cycle := range map[string]struct {
		length int
		name   func(n int) string
		at     func(n int) time.Time
	}{
		"weekdays": {7, func(n int) string { return time.Weekday(n).String() }, func(n int) time.Time { return sunday.AddDate(0, 0, n) }},
		"months":   {12, func(n int) string { return fmt.Sprint(n + 1) }, func(n int) time.Time { return sunday.AddDate(0, n, 0) }},
	} {
		for first := range cycle.length {
			for more := range cycle.length {
				interval := fmt.Sprintf("%s: ['%s:%s']", key, cycle.name(first), cycle.name((first+more)%cycle.length))
				tree := muting(interval, "")
				for later := range cycle.length {
					if muted, _ := tree.Muted(nil, cycle.at(first+later)); muted != (later <= more) {
						t.Errorf("with %s, muted is %t at %v", interval, muted, cycle.at(first+later))
					}
				}
			}
		}
	}
}

const localNights = `location: Local, times: [{start_time: "22:00", end_time: "23:00"}]`

func TestLocalHoursAreThoseOfAlertmanagersMachine(t *testing.T) {
	for _, offset := range []string{"Z", "+09:00", "-03:30"} {
		tree := muting(localNights, "2027-01-10T08:00:00.000"+offset)
		for clock, want := range map[string]bool{"21:59": false, "22:00": true, "22:59": true, "23:00": false} {
			if muted, _ := tree.Muted(nil, must.Get(time.Parse(time.RFC3339, "2027-01-11T"+clock+":00"+offset))); muted != want {
				t.Errorf("at %s%s, muted is %t", clock, offset, muted)
			}
		}
	}
}

// Alertmanager is in Pacific/Chatham, and started in that zone's summer.
func TestKnownIssueLocalHoursInAnotherZoneMissAChangeOfSummerTime(t *testing.T) {
	muted, _ := muting(localNights, "2027-01-10T08:00:00.000+13:45").Muted(nil, must.Get(time.Parse(time.RFC3339, "2027-07-11T22:30:00+12:45")))
	knownbug.Shows(t, !muted, "at half past ten on a winter's night, muted is %t", muted)
}
