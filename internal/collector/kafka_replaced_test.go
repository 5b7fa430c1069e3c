package collector

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

const modemConfig = "metrics: {onu_state: {measures: state, on_change: true}}"

const counted = "counted"

// inModemPlant has L1's states and counters labelled with its modem's serial number. Each step gives a serial and a state.
// A new collector then reads the states back. play polls some serials, and returns L1's story.
// A step whose state is counted gives a poll of that serial's counters.
func inModemPlant(t *testing.T, away time.Duration, steps [][2]string, test func(p *plant, set func(serial, state string), play func(serials ...string) string)) {
	inPlant(t, func(p *plant) { p.nodes, p.partitions = 0, 1 }, func(p *plant) {
		set := func(serial, state string) {
			field := fmt.Sprintf("state=%q", state)
			if state == counted {
				field = "in_errors=7"
			}
			p.say(0, "onu,line=L1,serial=%s %s %d", serial, field, time.Now().UnixNano())
			p.stream(time.Second)
		}
		p.stop()
		for _, step := range steps {
			set(step[0], step[1])
			time.Sleep(2 * window)
		}
		time.Sleep(away)
		p.data = p.t.TempDir()
		p.restartAfter(0)
		p.takeMetricConfig(modemConfig)
		test(p, set, func(serials ...string) string {
			before := len(p.sent())
			for range 16 {
				for _, serial := range serials {
					p.say(0, "onu,line=L1,serial=%s in_errors=7", serial)
				}
				p.stream(window / 2)
			}
			return story(p.sent()[before:], 1)
		})
	})
}

func TestAReplacedModemsStateThatIsReadBackHidesNoCutAndRaisesNoAlert(t *testing.T) {
	t.Parallel()
	for _, last := range []string{"dying-gasp", "los"} {
		for _, away := range []time.Duration{time.Minute, time.Hour} {
			for _, between := range [][][2]string{nil, {{"B", "up"}, {"B", counted}, {"B", last}}} {
				t.Run(fmt.Sprint(last, away, between), func(t *testing.T) {
					steps := append(append([][2]string{{"A", "up"}, {"A", counted}, {"A", last}}, between...), [2]string{"C", "up"})
					inModemPlant(t, away, steps, func(p *plant, set func(_, _ string), play func(...string) string) {
						wantLetters(p.t, play("C"), `\?*\.+`)
						set("C", "los")
						wantLetters(p.t, play("C"), `A+`)
						set("C", "up")
						wantLetters(p.t, play("C"), `\.+`)
					})
				})
			}
		}
	}
}

func TestALinkThatIsReadBackBesideAnotherIsNotTakenForReplaced(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		steps  [][2]string
		polled []string
	}{
		"both are polled":         {[][2]string{{"A", "up"}, {"B", "up"}, {"A", "los"}, {"B", "up"}}, []string{"A", "B"}},
		"it has no more counters": {[][2]string{{"A", "up"}, {"B", "up"}, {"A", "los"}}, []string{"B"}},
		"the other has flapped":   {[][2]string{{"A", "up"}, {"B", "up"}, {"A", "los"}, {"B", "los"}, {"B", "up"}}, []string{"B"}},
	} {
		t.Run(name, func(t *testing.T) {
			inModemPlant(t, time.Hour, c.steps, func(p *plant, _ func(_, _ string), play func(...string) string) {
				wantLetters(p.t, play(c.polled...), `\?*A+`)
			})
		})
	}
}

func TestAReplacedModemsLastWordMayFollowTheNewOnesFirst(t *testing.T) {
	t.Parallel()
	for _, last := range []string{"dying-gasp", "los"} {
		t.Run(last, func(t *testing.T) {
			inModemPlant(t, 0, nil, func(p *plant, set func(_, _ string), play func(...string) string) {
				p.stop()
				set("A", "up")
				set("A", counted)
				time.Sleep(time.Minute)
				set("B", "up")
				set("A", last)
				time.Sleep(time.Hour)
				p.data = p.t.TempDir()
				p.restartAfter(0)
				p.takeMetricConfig(modemConfig)
				wantLetters(p.t, play("B"), `\?*\.+`)
			})
		})
	}
}

func TestAPowerCutAfterAModemWasReplacedEndsLikeAnyOther(t *testing.T) {
	inModemPlant(t, time.Minute, nil, func(p *plant, set func(_, _ string), play func(...string) string) {
		set("A", "up")
		play("A")
		for _, serial := range [][2]string{{"A", "B"}, {"B", "B"}} {
			set(serial[0], "dying-gasp")
			play(serial[0])
			set(serial[1], "up")
			play(serial[1])
			wantLetters(p.t, play(serial[1]), `\.+`)
		}
	})
}

func TestALinkWithNoCountersIsNotTakenForReplacedByOneThatHasThem(t *testing.T) {
	t.Parallel()
	for name, steps := range map[string][][2]string{"read back": {{"A", "up"}, {"B", "up"}}, "watched": nil} {
		t.Run(name, func(t *testing.T) {
			inModemPlant(t, time.Hour, steps, func(p *plant, set func(_, _ string), play func(...string) string) {
				if steps == nil {
					set("A", "up")
					set("B", "up")
				}
				wantLetters(p.t, play("B"), `\?*\.+`)
				set("A", "los")
				wantLetters(p.t, play("B"), `A+`)
				set("C", "up")
				wantLetters(p.t, play("B", "C"), `[A?]+`)
			})
		})
	}
}

func TestADeadLinkThatIsReadBackIsReplacedOnlyIfItsPollsWere(t *testing.T) {
	t.Parallel()
	for name, steps := range map[string][][2]string{
		"it never had counters":    {{"A", "up"}, {"A", "los"}, {"B", "up"}, {"B", counted}},
		"nor has it power":         {{"A", "up"}, {"A", "dying-gasp"}, {"B", "up"}, {"B", counted}},
		"both had them for a time": {{"A", "up"}, {"A", counted}, {"A", "los"}, {"B", "up"}, {"B", counted}, {"A", counted}},
	} {
		for _, away := range []time.Duration{time.Minute, time.Hour} {
			t.Run(fmt.Sprint(name, away), func(t *testing.T) {
				inModemPlant(t, away, steps, func(p *plant, set func(_, _ string), play func(...string) string) {
					wantLetters(p.t, play("B"), `[A?]+`)
					set("B", "los")
					wantLetters(p.t, play("B"), `A+`)
					set("B", "up")
					wantLetters(p.t, play("B"), `[A?]+`)
					set("A", "up")
					wantLetters(p.t, play("B"), `\?*\.+`)
				})
			})
		}
	}
}

func TestADeadLinkThatSeemedReplacedAlertsOnceItIsSentAgain(t *testing.T) {
	inModemPlant(t, time.Hour, [][2]string{{"A", "up"}, {"A", counted}, {"A", "los"}, {"B", "up"}}, func(p *plant, set func(_, _ string), play func(...string) string) {
		play("B")
		set("A", "los")
		set("B", "up")
		wantLetters(p.t, play("B"), `A+`)
	})
}

func TestASecondLinkThatBeginsDuringAFaultDoesNotEndIt(t *testing.T) {
	inModemPlant(t, time.Hour, [][2]string{{"A", "up"}, {"A", "los"}}, func(p *plant, set func(_, _ string), play func(...string) string) {
		wantLetters(p.t, play(), `\?*A+\?*`)
		set("B", "up")
		wantLetters(p.t, play("B"), `[A?]+`)
	})
}

// Its series is dropped a day after it was replaced, and each new line has the past read again.
func TestAReplacedStateIsNotRevivedOnceItHasBeenDropped(t *testing.T) {
	lengthy.Test(t)
	inModemPlant(t, time.Minute, [][2]string{{"A", "up"}, {"A", counted}, {"A", "los"}, {"C", "up"}}, func(p *plant, set func(_, _ string), play func(...string) string) {
		play("C")
		p.stop()
		time.Sleep(25 * time.Hour)
		p.restartAfter(0)
		p.takeMetricConfig(modemConfig)
		play("C")
		p.assign(p.duty(0, 1, 2, 3, 4))
		wantLetters(p.t, play("C"), `\.+`)
		set("C", "los")
		wantLetters(p.t, play("C"), `A+`)
	})
}

func TestARestartTakesNoDeadLinkForReplacedByOneThatRanBesideIt(t *testing.T) {
	data, config := t.TempDir(), rules{"link_up": {OnChange: true}}
	synctest.Test(t, func(t *testing.T) {
		b := newBenchWith(t, data, assignment(0, names(0, 1)), config)
		play := func(windows int, serials ...string) string {
			before := len(b.sent())
			for range windows {
				for _, serial := range serials {
					b.write("link,line=L0,serial=%s in_errors=7i", serial)
				}
				time.Sleep(window)
			}
			return story(b.sent()[before:], 0)
		}
		b.write(`link,line=L0,serial=A up=1`)
		play(30, "A")
		play(25, "A", "B")
		b.write(`link,line=L0,serial=B up=1`)
		time.Sleep(time.Second)
		b.write(`link,line=L0,serial=A up=0`)
		wantLetters(t, play(30, "B"), `A+`)
		b.stop()
		b = newBenchWith(t, data, assignment(0, names(0, 1)), config)
		wantLetters(t, play(10, "B"), `[A?]+`)
	})
}

func TestALinkWhoseCountersHaveMovedAlertsWhenItIsSentAsDown(t *testing.T) {
	inModemPlant(t, 0, nil, func(p *plant, set func(_, _ string), play func(...string) string) {
		set("A", "up")
		set("B", "up")
		play("A")
		play("B")
		set("A", "los")
		wantLetters(p.t, play("B"), `A+`)
	})
}

func TestAnOldPollAfterARestartTakesNoDeadLinkForReplaced(t *testing.T) {
	data, config := t.TempDir(), rules{"link_up": {OnChange: true}}
	synctest.Test(t, func(t *testing.T) {
		b := newBenchWith(t, data, assignment(0, names(0, 1)), config)
		play := func(windows int, job string, uplinks ...string) string {
			before := len(b.sent())
			for range windows {
				for _, uplink := range uplinks {
					b.write("link,line=L0,job=%s,uplink=%s in_errors=7i", job, uplink)
				}
				time.Sleep(window)
			}
			return story(b.sent()[before:], 0)
		}
		b.write(`link,line=L0,job=old,uplink=fibre up=1`)
		play(30, "old", "fibre")
		renamed := b.now()
		b.write(`link,line=L0,job=new,uplink=fibre up=1`)
		play(30, "new", "fibre")
		play(25, "new", "fibre", "lte")
		b.write(`link,line=L0,job=new,uplink=lte up=1`)
		time.Sleep(time.Second)
		b.write(`link,line=L0,job=new,uplink=fibre up=0`)
		wantLetters(t, play(30, "new", "lte"), `A+`)
		b.stop()
		b = newBenchWith(t, data, assignment(0, names(0, 1)), config)
		play(1, "new", "lte")
		// A relay tells of the last poll under the old job in this way.
		b.write("link,line=L0,job=old,uplink=fibre in_errors=7i %d", renamed.Add(-window).UnixMilli())
		wantLetters(t, play(20, "new", "lte"), `A+`)
	})
}

func TestALinkThatDiesJustAfterARenameGoesOnAlerting(t *testing.T) {
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := newBenchWith(t, data, assignment(0, names(0, 1)), rules{"link_up": {OnChange: true}})
		play := func(windows int, job string, uplinks ...string) string {
			before := len(b.sent())
			for range windows {
				for _, uplink := range uplinks {
					b.write("link,line=L0,job=%s,uplink=%s in_errors=7i", job, uplink)
				}
				time.Sleep(window)
			}
			return story(b.sent()[before:], 0)
		}
		b.write("link,line=L0,job=old,uplink=fibre up=1\nlink,line=L0,job=old,uplink=lte up=1")
		play(42, "old", "fibre", "lte")
		b.write("link,line=L0,job=new,uplink=lte up=1\nlink,line=L0,job=new,uplink=fibre up=1")
		play(2, "new", "fibre", "lte")
		b.write("link,line=L0,job=new,uplink=fibre up=0")
		wantLetters(t, play(5, "new", "lte"), `A+`)
		b.write("link,line=L0,job=new,uplink=lte up=1")
		wantLetters(t, play(20, "new", "lte"), `A+`)
	})
}
