package notify_test

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// An acknowledged port is down (x) or well (.) in the windows before, in and after an outage of the cluster. Then it is down.
func TestASecondFailureInAShortOutageOfTheClusterPagesAgain(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, story := range map[string]struct {
		before, missed, after string
		lines                 int // that are repaired
		complete              bool
		slow                  int // windows until the backlog comes
		pagesWithin           int // windows, or 0 for never
	}{
		"it fails again in the outage":      {missed: "xx......xxxxxxx", lines: 48, complete: true, pagesWithin: 7},
		"it fails again just after":         {missed: "xxxx...", after: "...", lines: 48, complete: true, pagesWithin: 7},
		"it was repaired just before":       {before: "....", missed: "..xx", lines: 48, complete: true, pagesWithin: 7},
		"part of the port":                  {missed: "xx......xx", lines: 10, complete: true, pagesWithin: 7},
		"a committee elsewhere is dead":     {missed: "..........xxxxx", lines: 48, pagesWithin: 31},
		"the backlog is slow":               {missed: "xx......xx", lines: 48, complete: true, slow: 20, pagesWithin: 31},
		"it stays down":                     {missed: strings.Repeat("x", 17), lines: 48, complete: true},
		"it stays down, with a slow list":   {missed: strings.Repeat("x", 17), lines: 48, slow: 20},
		"it is well too briefly":            {missed: "xx.....x.....xx", lines: 48, complete: true},
		"nine lines are repaired":           {missed: "xx......xx", lines: 9, complete: true},
		"its collectors were away with all": {missed: "..........", lines: 48},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := onDuty(t)
				m := c.pager
				down := func(mark rune) []uint32 {
					if mark == '.' {
						return port[story.lines:]
					}
					return port
				}
				c.Play(8, port...)
				c.Must(t, acknowledgement(1))
				for _, mark := range story.before {
					c.Play(1, down(mark)...)
				}
				missed := miss(t, c.site, int64(len(story.missed)))
				later := story.after + strings.Repeat("x", 45)
				for n, mark := range later {
					if n == story.slow {
						for at, window := range missed {
							c.Late(window, down(rune(story.missed[at]))...)
							c.Must(t, state.NewLate(window, nil, true, story.complete))
						}
					}
					if n == 2 {
						c.elect(0)
					}
					c.Play(1, down(mark)...)
					if n+1 == story.pagesWithin {
						m.with(func() {
							if !slices.Contains(m.pages, secondPage) {
								t.Errorf("after %d windows the pages are %q", n+1, m.pages)
							}
						})
						c.Must(t, acknowledgement(1))
					}
				}
				want := []string{critical}
				if story.pagesWithin > 0 {
					want = append(want, secondPage)
				}
				m.with(func() {
					if pages := of("QuorvetFault critical", m.pages); !slices.Equal(pages, want) {
						t.Errorf("the pages are %q, and not %q", pages, want)
					}
				})
			})
		})
	}
}
