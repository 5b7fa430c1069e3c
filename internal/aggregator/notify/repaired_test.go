package notify_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
)

// Each character is a window: the port is faulty at an x, one of its lines at a 1, and one is blind at a b. It is all blind at a B.
// The silence ends at the bar, halfway between two windows. The page is due at the !, and not before. At a t, a ticket is, and no page.
func TestOnlyWorkThatIsSeenFinishedOutlastsItsSilenceWithoutAPage(t *testing.T) {
	for name, story := range map[string]string{
		"repaired 40 s before": "xxxxxxxx....|..........................",
		"repaired just before": "xxxxxxxxxxx.|..........................",
		"repaired just after":  "xxxxxxxxxxxx|xxxxx.....................",
		"not repaired":         "xxxxxxxxxxxx|xxxxxx!",
		"one line is left":     "xxxxxxxx1111|111111t",
		"one is left late":     "xxxxxxxxxxxx|xxxx11t",
		"one line is blind":    "xxxxxxxxbbbb|bbbbbbt",
		"all are blind":        "xxxxxxxxBBBB|BBBBBB!",
		"it comes and goes":    "xxxxx..xxx..|.x..xx!",
		"one line does":        "xxxxxxxx.1..|.1..11t",
		"the work bounced it":  "xxxxx..xxx..|..........................",
		"it bounced twice":     "xxx.xxx.xx..|..........................",
		"it keeps bouncing":    "x.x.x.x.xx..|x.x.x.x!",
		"it bounced often":     "x.x.x.x.....|..........................",
		"it bounced till late": "x.x.x.x.x.x.|..........................",
		"it bounces later":     "x.x.x.x.xx..|.........x!",
		"it relapses":          "xxxxxxxxxx..|..xxxx!",
		"one line relapses":    "xxxxxxxxxx..|111111t",
		"it goes blind":        "xxxxxxxxxx..|.BBBBB!",
		"it relapses later":    "xxxxxxxxxx..|.......x!",
		"it fails anew":        "xxxx........|x!",
		"one line fails anew":  "xxxx........|1t",
	} {
		t.Run(name, func(t *testing.T) {
			delivering(t, func(t *testing.T, c *site, m *manager) {
				c.Must(t, silence(125*time.Second, incident.Place{Node: "node-0"}))
				var want, tickets []string
				for at, step := range story {
					switch step {
					case 'x':
						c.Play(1, port...)
					case '1':
						c.Play(1, port[0])
					case 'b':
						c.Decide(nil, port[:1], nil)
					case 'B':
						c.Decide(nil, port, nil)
					case 't':
						tickets = []string{"QuorvetFault warning 2"}
						m.expectTickets(t, tickets, tickets...)
					case '.':
						c.Play(1)
					case '|':
						time.Sleep(5 * time.Second)
						synctest.Wait()
					case '!':
						want, tickets = []string{critical}, []string{"QuorvetFault warning 1"}
					}
					if at+1 == len(story) || at > 11 && story[at+1] != '!' {
						m.expect(t, want, want...)
					}
				}
				c.Play(40)
				m.expect(t, nil, want...)
				m.expectTickets(t, nil, tickets...)
			})
		})
	}
}

func TestASilenceThatEndsWhileNoWindowIsDecidedPagesForTheOutageAndThenForAFault(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.watch()
		c.Must(t, silence(125*time.Second, incident.Place{Node: "node-0"}))
		c.Play(10, port...)
		c.Play(2)
		time.Sleep(45 * time.Second)
		m.with(func() {
			if len(m.pages) != 1 || len(of("QuorvetCannotPublish", m.pages)) != 1 {
				t.Errorf("the pages are %q", m.pages)
			}
		})
		c.Play(6, port...)
		m.with(func() {
			if !slices.Contains(m.pages, critical) {
				t.Errorf("the pages are %q", m.pages)
			}
		})
	})
}

// The fault's page stands for the port's blind lines too.
func TestARepairThatLeavesTheRestOfItsPlaceBlindPages(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Must(t, silence(125*time.Second, incident.Place{Node: "node-0"}))
		c.Play(2)
		for range 8 {
			c.Decide(port[:24], port[24:], nil)
		}
		for range 8 {
			c.Decide(nil, port[24:], nil)
		}
		const blind = "QuorvetBlind critical 2"
		m.expect(t, []string{blind}, blind)
	})
}

func TestOneLineThatIsDownJustAfterSilencedWorkGetsATicketAndNoPage(t *testing.T) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		c.Must(t, silence(125*time.Second, incident.Place{Node: "node-0"}))
		c.Play(9, port...)
		c.Play(40, port[0])
		m.expect(t, nil)
		m.expectOpen(t, "QuorvetFault warning 2")
	})
}
