package collector

import (
	"fmt"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"strings"
	"testing"
	"testing/synctest"
)

func TestAStateThatIsSentOnChangeOutlastsAChangeOfItsLabels(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const path = "path=/interfaces/interface/state"
	for name, c := range map[string]struct {
		before, after string
		alone         bool // its counters keep theirs
	}{
		"a subscription's name": {"subscription_name=a", "subscription_name=b", true},
		"one more tag":          {path, path + ",site=x", true},
		"a tag's value":         {path + ",site=x", path + ",site=y", false},
		"one more, not by gNMI": {"job=a", "job=a,site=y", false},
	} {
		for _, states := range [][]string{{"UP", "DOWN", "UP"}, {"DOWN", "UP", "DOWN"}, {"DOWN", "DOWN", "DOWN"}, {"UP", "UP", "DOWN"}} {
			t.Run(fmt.Sprint(name, states), func(t *testing.T) {
				data := t.TempDir()
				synctest.Test(t, func(t *testing.T) {
					b := newBench(t, data, assignment(0, names(0, 1)))
					play := func(labels, state string) {
						t.Helper()
						b.write("interface,line=L0,%s oper_status=%q", labels, state)
						counters := "interface," + pick(c.alone, c.before, labels) + " in_errors=7"
						for range 2 {
							b.send(2, always(counters))
							b.wantRows(3, pick(state == "DOWN", 3, 0), 0, counters)
							b.stop()
							b = newBench(t, data, assignment(0, names(0, 1)))
						}
					}
					play(c.before, "UP")
					play(c.before, states[0])
					play(c.after, states[1])
					play(c.before, states[2])
				})
			})
		}
	}
}

func TestStatesThatDifferInAKeyStayApart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.write("interface,line=L0,subscription_name=a,unit=2 oper_status=%q", "DOWN") // A subscription begins with all its states.
		for _, change := range []struct {
			index    int
			state    string
			alerting int
		}{{1, "UP", 0}, {1, "DOWN", 3}, {2, "UP", 3}, {1, "UP", 0}, {3, "DOWN", 0}, {2, "DOWN", 3}} {
			b.write("interface,line=L0,subscription_name=a,unit=%d oper_status=%q", change.index, change.state)
			b.send(2, always("interface,subscription_name=a in_errors=7"))
			b.wantRows(3, change.alerting, 0, "interface,subscription_name=a in_errors=7")
		}
	})
}

// Its link may have failed just then, or a second port may have been added that is not in use.
func TestAStateThatAloneChangesALabelsValueIsNotHeldUnderTheOld(t *testing.T) {
	lengthy.Test(t)
	const row, counters = "interface,line=L0,subscription_name=a,site=%s oper_status=%q", "interface,subscription_name=a in_errors=7"
	eachCase(t, map[string]func(*bench){
		"it is repaired":      func(b *bench) { b.write(row, "y", "UP") },
		"the old one is sent": func(b *bench) { b.write(row, "x", "UP") },
		"it is accepted":      func(b *bench) { b.acceptNow(0) },
	}, func(t *testing.T, data string, settle func(*bench)) {
		b := newBench(t, data, assignment(0, names(0, 1)))
		b.write(row, "x", "UP")
		b.send(5, always(counters))
		b.write(row, "y", "DOWN")
		b.wantRows(10, 0, 10, counters)
		b.stop()
		b = newBench(t, data, assignment(0, names(0, 1)))
		b.wantRows(10, 0, 10, counters)
		settle(b)
		b.wantRows(10, 0, 0, counters)
	})
}

func TestAStateThatAloneChangesItsLabelsAtAnyTimeIsNotHeldUnderTheOld(t *testing.T) {
	t.Parallel()
	for states, want := range map[string]string{
		"x UP, y UP, z DOWN": `\?+`, "x UP, y DOWN, z DOWN": `\?+`, "x UP, y DOWN, z UP": `\.+`, "x UP, y DOWN, x DOWN": `A+`,
		"x UP, x DOWN, y DOWN": `A+`, "x UP, x DOWN, y DOWN, x UP": `\.+`,
		"x UP, y UP, y DOWN, z DOWN": `A+`, "x UP, x DOWN, y UP, z DOWN": `A+`, "x UP, x DOWN, y DOWN, z DOWN": `A+`,
	} {
		t.Run(states, func(t *testing.T) {
			wantAfterStates(t, states, func(b *bench, got string) { wantLetters(b.t, got, want) })
		})
	}
}

func TestAnUnusedPortStaysAcceptedWhenItsStateIsSentAgain(t *testing.T) {
	wantAfterStates(t, "x UP, y DOWN", func(b *bench, _ string) {
		b.acceptNow(0)
		b.wantRows(5, 0, 0, siteCounters)
		b.write(siteState, "y", "DOWN")
		b.wantRows(5, 0, 0, siteCounters)
	})
}

// The link may have been repaired under its new labels. Or it is still down, and a backup has come up.
func TestALinkThatMayHaveBeenRepairedUnderNewLabelsIsBlind(t *testing.T) {
	t.Parallel()
	settlements := map[string]struct {
		settle   func(*bench)
		alerting int
	}{
		"the old one is sent as down": {func(b *bench) { b.write(siteState, "x", "DOWN") }, 5},
		"the old one is sent as up":   {func(b *bench) { b.write(siteState, "x", "UP") }, 0},
		"the new one fails":           {func(b *bench) { b.write(siteState, "y", "DOWN") }, 5},
		"it is accepted":              {func(b *bench) { b.acceptNow(0) }, 0},
	}
	for _, states := range []string{"x UP, x DOWN, y UP", "x UP, x DOWN, y DOWN, y UP"} {
		for name, c := range settlements {
			t.Run(states+": "+name, func(t *testing.T) {
				wantAfterStates(t, states, func(b *bench, got string) {
					wantLetters(b.t, got, `\?+`)
					b.wantExplained("L0", "under other labels")
					c.settle(b)
					b.wantRows(5, c.alerting, 0, siteCounters)
				})
			})
		}
	}
}

const siteState, siteCounters = "interface,line=L0,subscription_name=a,site=%s oper_status=%q", "interface,subscription_name=a in_errors=7"

// wantAfterStates sends some sites' states in turn, and checks the story that follows.
func wantAfterStates(t *testing.T, states string, check func(b *bench, got string)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		for one := range strings.SplitSeq(states, ", ") {
			site, state, _ := strings.Cut(one, " ")
			b.write(siteState, site, state)
			b.send(5, always(siteCounters))
		}
		before := len(b.sent())
		b.send(10, always(siteCounters))
		check(b, story(b.sent()[before:], 0))
	})
}
