package collector

import (
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// copyOf returns a data folder as a power cut would now leave it.
func copyOf(t *testing.T, data string) string {
	left := t.TempDir()
	must.Do(os.CopyFS(left, os.DirFS(data)))
	return left
}

// ping probes L2 and L3 for some windows, and returns their reports. L3 loses a share of its probes.
func (b *bench) ping(windows int, loss float64) []wire.Report {
	from := len(b.sent())
	for range windows * int(window/b.every) {
		b.write("probe,line=L2 success=1")
		if b.random.Float64() < loss {
			b.write("probe,line=L3 success=0")
		} else {
			b.write("probe,line=L3 success=1\nprobe,line=L3 duration_seconds=0.02")
		}
		time.Sleep(b.every)
	}
	return b.sent()[from:]
}

// story has a letter for what each report says of a line: A for a clear fault, ? for no verdict, and a dot for any other.
func story(reports []wire.Report, line uint32) (letters string) {
	for _, r := range reports {
		switch i := slices.Index(r.Lines, line); {
		case i >= 0 && r.P[i] >= fdr.Strong:
			letters += "A"
		case slices.Contains(r.NoData, line):
			letters += "?"
		default:
			letters += "."
		}
	}
	return letters
}

func wantStory(t *testing.T, reports []wire.Report, line uint32, pattern string) {
	t.Helper()
	wantLetters(t, story(reports, line), pattern)
}

func wantLetters(t *testing.T, got, pattern string) {
	t.Helper()
	if !regexp.MustCompile("^" + pattern + "$").MatchString(got) {
		t.Errorf("the line reads %s, want %s", got, pattern)
	}
}

// restartBeforeAFault starts a collector on what it had saved ten windows before. The cluster has found L3 faulty since.
func restartBeforeAFault(t *testing.T, seed uint64) (_ *bench, data string) {
	data = t.TempDir()
	b := newBench(t, data, assignment(0, names(0, 4)))
	b.ping(40, 0)
	b.stop()
	time.Sleep(10 * window)
	b = newBench(t, data, assignment(0, names(0, 4)))
	b.random = rand.New(rand.NewPCG(seed, 0))
	b.tell(troubleOf(l3, nil))
	return b, data
}

func TestAFaultThatBeganAfterTheLastSaveIsBlindUntilItIsFoundAgain(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, loss := range []float64{1, 0.3, 0.15} {
		for seed := range uint64(5) {
			synctest.Test(t, func(t *testing.T) {
				b, _ := restartBeforeAFault(t, seed)
				reports := b.ping(45, loss)
				wantStory(t, reports, 3, `\?*A.*`)
				wantStory(t, reports, 2, `\.+`)
			})
		}
	}
}

func TestASecondRestartDoesNotEndARecheck(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, data := restartBeforeAFault(t, 1)
		b.ping(2, 0)
		b.stop()
		b = newBench(t, data, assignment(0, names(0, 4)))
		b.tell(troubleOf(l3, nil))
		wantStory(t, b.ping(45, 0.15), 3, `\?+A.*`)
	})
}

func TestALineThatWasRepairedDuringACrashIsSoonHealthy(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, _ := restartBeforeAFault(t, 1)
		wantStory(t, b.ping(10, 0), 3, `\?{5,6}\.+`)
	})
}

// Nor is it on a line that was silent before the save.
func TestAFaultIsNotTakenForDriftSinceTheLastSave(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, c := range map[string]struct {
		gap  time.Duration
		news wire.ActiveFaults
		want string
	}{
		"the cluster knows it":     {24 * time.Hour, troubleOf(l3, nil), `\?*A+`},
		"it began with the outage": {30 * window, troubleOf(nil, nil), `.?A+`},
	} {
		t.Run(name, func(t *testing.T) {
			data := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				a := assignment(0, names(0, 20))
				b := newBench(t, data, a)
				b.poll(warmUp)
				b.polled = names(0, 19) // The last is switched off.
				b.poll(5 * window)
				b.stop()
				time.Sleep(c.gap)

				b = newBench(t, data, a)
				b.tell(c.news)
				b.shift = map[string]float64{"L3": -3.5, "L19": -3.5}
				b.poll(warmUp)
				wantStory(t, b.sent(), 3, c.want)
				b.wantLast([]uint32{3, 19}, nil)
			})
		})
	}
}

// The collector is still learning its lines, and the last regular save is from before the fault.
func TestAPowerCutDoesNotBlindALineThatWasRepairedDuringItsWarmUp(t *testing.T) {
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		a := assignment(0, names(0, 4))
		b := newBench(t, data, a)
		b.tell(troubleOf(nil, nil))
		b.ping(16, 0)
		b.ping(2, 1)
		b.tell(troubleOf(l3, nil))
		b.ping(2, 1)
		left := copyOf(t, data)
		b.stop()

		b = newBench(t, left, a)
		b.tell(troubleOf(l3, nil))
		wantStory(t, b.ping(10, 0), 3, `\?*\.+`)
	})
}

func TestALineThatWasDeadWhenItWasMetIsHealthyOnceItAnswers(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		data, a := t.TempDir(), assignment(0, names(0, 4))
		b, dead := newBench(t, data, a), marked(worked("probe_success"), anchor.Distrusted)
		b.tell(troubleOf(l3, l3))
		b.answering(dead)
		wantStory(t, b.ping(50, 1), 3, `\?+`)
		b.ping(3, 0)
		b.stop()
		b = newBench(t, data, a)
		b.tell(troubleOf(l3, l3))
		b.answering(dead)
		wantStory(t, b.ping(10, 0), 3, `\?+\.+`)
	})
}

// loseAfterAWipe starts a collector with no baselines on a line whose probes show its fault.
func loseAfterAWipe(t *testing.T, data string) *bench {
	b := newBench(t, data, assignment(0, names(0, 4)))
	b.tell(troubleOf(l3, l3))
	b.answering(blamed(worked("probe_success"), 0))
	b.ping(1, 0)
	return b
}

func TestLossIsBlindAfterAWipeUntilItIsClear(t *testing.T) {
	for every, windows := range map[time.Duration]int{time.Second: 30, 10 * time.Second: 200} {
		synctest.Test(t, func(t *testing.T) {
			b := loseAfterAWipe(t, "")
			b.every = every
			wantStory(t, b.ping(windows, 0.25), 3, `\?+A.*`)
		})
	}
}

// The cluster has dropped the line's baselines, and cannot see it well while this collector abstains.
func TestAFaultThatEndedAfterTheLastSaveLeavesNoDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data := t.TempDir()
		b := loseAfterAWipe(t, data)
		b.ping(3, 1)
		b.stop()
		b = newBench(t, data, assignment(0, names(0, 4)))
		b.tell(troubleOf(nil, l3))
		wantStory(t, b.ping(5, 0), 3, `.*\.`)
	})
}

// The line had alerted once by chance, so the cluster has an active fault for it.
func TestALevelAtItsBaselineIsHealthyAtOnceAfterARestart(t *testing.T) {
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b, healthy := newBenchOn(t, data, nil), levels{"snr_margin_db": 20.5, "link_up": 1}
		b.feedLevels(60, healthy, healthy)
		b.stop()
		time.Sleep(120 * window)
		b = newBenchOn(t, data, nil)
		b.tell(troubleOf(l3, l3))
		wantStory(t, b.feedLevels(10, healthy, healthy), 3, `\.+`)
	})
}

func TestAFaultyLineIsBlindAfterACrashUntilEachMetricIsPolled(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b, fast, both := newBenchOn(t, data, nil), levels{"temperature": 40.5}, levels{"temperature": 40.5, "ifOperStatus": 1}
		for range 4 {
			b.feedLevels(1, both, both)
			b.feedLevels(29, fast, fast)
		}
		b.stop()
		time.Sleep(5 * window)
		b = newBenchOn(t, data, nil)
		b.tell(troubleOf(l3, nil))
		wantStory(t, b.feedLevels(300, fast, fast), 3, `\?+`)
		b.stop()
		b = newBenchOn(t, data, nil)
		b.tell(troubleOf(l3, nil))
		wantStory(t, b.feedLevels(10, fast, fast), 3, `\?+`)
		wantStory(t, b.feedLevels(1, both, levels{"temperature": 40.5, "ifOperStatus": 2}), 3, `A`)
	})
}

// The link's poller was down at the last save. It may have come back, and found the fault, before the crash.
func TestAMetricThatHadStoppedAtTheLastSaveIsAwaited(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, c := range map[string]struct {
		link anchor.Anchor
		want string
	}{
		"the fault is in it":     {blamed(worked("ifOperStatus"), 0), `\?+`},
		"nobody says that it is": {marked(worked("ifOperStatus"), anchor.Stopped), `\?{80,100}\.+`},
	} {
		t.Run(name, func(t *testing.T) {
			data := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				b, fast, both := newBenchOn(t, data, nil), levels{"probe_success": 1}, levels{"probe_success": 1, "ifOperStatus": 1}
				for range 4 {
					b.feedLevels(1, both, both)
					b.feedLevels(19, fast, fast)
				}
				b.feedLevels(60, fast, fast)
				b.stop()
				time.Sleep(5 * window)
				b = newBenchOn(t, data, nil)
				b.tell(troubleOf(l3, nil))
				b.answering(worked("probe_success"), c.link)
				wantStory(t, b.feedLevels(200, fast, fast), 3, c.want)
				wantStory(t, b.feedLevels(1, both, levels{"probe_success": 1, "ifOperStatus": 2}), 3, `A`)
			})
		})
	}
}

// The window in which the loss alerted is decided only after the collector has started again.
func TestLateNewsOfAFaultFromBeforeACrashBeginsItsRecheck(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, _ := restartBeforeAFault(t, 3)
		b.answering(worked("probe_success"))
		b.mu.Lock()
		b.faults = func() (wire.ActiveFaults, int64) { return troubleOf(nil, l3), 0 }
		b.mu.Unlock()
		b.ping(3, 0.15)
		b.tell(troubleOf(l3, nil))
		wantStory(t, b.ping(45, 0.15), 3, `\?+A.*`)
	})
}

func TestALinkThatWasRepairedDuringAStopIsSoonHealthyBesideItsErrors(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for rate, want := range map[float64]string{0: `\?{0,6}\.+`, 500: `\?*A+`} {
		synctest.Test(t, func(t *testing.T) {
			data := t.TempDir()
			b, well := newBenchOn(t, data, nil), levels{"ifInErrors": 0, "ifOperStatus": 1}
			b.feedLevels(60, well, well)
			b.feedLevels(5, well, levels{"ifInErrors": 0, "ifOperStatus": 2})
			b.stop()
			time.Sleep(30 * window)
			b = newBenchOn(t, data, nil)
			b.tell(troubleOf(l3, l3))
			b.answering(blamed(worked("ifOperStatus"), 0), counter("ifInErrors", 0, 0))
			for i := range 20 {
				b.feedLevels(1, well, levels{"ifInErrors": rate * float64(i), "ifOperStatus": 1})
			}
			wantStory(t, b.sent(), 3, want)
		})
	}
}

// The others may see the line well only because their poller of the series has stopped.
func TestOthersWhoLackASeriesExcuseNoWorseLevelOfIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBenchKeeping(t, "", marked(gauge("snr_margin_db", 20.5, 0.02), anchor.Stopped))
		b.tell(troubleOf(nil, nil))
		wantStory(t, b.feedLevels(200, levels{"snr_margin_db": 20.5}, levels{"snr_margin_db": 8.5}), 3, `[?A]+`)
	})
}
