package relay

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// The member ignores the gauges, so only its relay can tell it that the link found no room.
func TestALineIsBlindWhileItsRelayHasNoRoomForIt(t *testing.T) {
	lengthy.Test(t)
	synctest.Test(t, func(t *testing.T) {
		tw := newTwins(t, "version: 1\nmetrics: {link_up: {on_change: true}, \"wide_*\": {ignore: true}}\n", "L0", "L1")
		send := func(body string) int {
			answer := httptest.NewRecorder()
			tw.toRelay.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, "/write", strings.NewReader(body)))
			return answer.Code
		}
		var wide strings.Builder
		for i := range mostOfLine - 1 {
			fmt.Fprintf(&wide, "wide,line=L0,channel=%d m%d=0.5\n", i%100, i/100)
		}
		play := func(windows int, more string) (first, second string) {
			for range windows {
				tw.at(5 * time.Second)
				send(samples("ifOperStatus", 1, "L0", "L1") + more)
				_, member := tw.close()
				first, second = first+member[:1], second+member[1:]
			}
			return first, second
		}
		want := func(pattern string, windows int, more string) {
			t.Helper()
			if first, second := play(windows, more); !regexp.MustCompile("^"+pattern+"$").MatchString(first) || strings.Trim(second, ".") != "" {
				t.Errorf("the wide line reads %s, and the other %s", first, second)
			}
		}
		want(`\.+`, 2, "")
		play(12, wide.String())
		if status := send("link,line=L0 up=0"); status != http.StatusBadRequest {
			t.Errorf("a series with no room got %d", status)
		}
		want(`b+`, 6, wide.String())
		tw.stopRelay()
		tw.startRelay()
		want(`b+`, 3, wide.String())
		want(`b+\.+`, int(crowdedFor/twinWindow)+6, "")
	})
}

func TestSeriesWithNoRoomCostOneSearch(t *testing.T) {
	c := newCalendar(t, 1)
	for i := range mostOfLine {
		c.send(fmt.Sprint("m", i/100), fmt.Sprint("channel=", i%100), 1)
	}
	l, now := c.lines[c.names[0]], secondOf(c.now)
	if allocations := testing.AllocsPerRun(100, func() { c.admits(l, now) }); allocations > 0 || c.admits(l, now) {
		t.Errorf("each refusal takes %g allocations", allocations)
	}
}

// A collector takes the two for one series each, so it could test the line.
func TestKnownIssueTwoPollersShareALinesRoomAtARelay(t *testing.T) {
	c, refused := newCalendar(t, 1), 0
	for i := range 2 * 600 {
		if c.send(fmt.Sprint("m", i/100), fmt.Sprintf("channel=%d,replica=%d", i%100/2, i%2), 1) == nil {
			refused++
		}
	}
	knownbug.Shows(t, refused > 0, "of a line's 600 series from two pollers, %d streams are refused", refused)
}
