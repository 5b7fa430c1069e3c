package uplink

import (
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// afterARun returns the scene of a start in an outage, with the disk that an earlier run has left.
func afterARun(t *testing.T, play func(*testing.T, *cluster)) func(*cluster) {
	spool, file := t.TempDir(), filepath.Join(t.TempDir(), "assignment")
	scenario(t, func(c *cluster) { c.spool, c.assignmentFile = spool, file }, play)
	return func(c *cluster) {
		c.spool, c.assignmentFile = spool, file
		c.kill(order...)
	}
}

// Each run's clock starts at the same time. The first reports on one window. The second starts 1,000 s later, whatever its clock says.
func TestReportsAfterARestartInAnOutageAreDatedByTheClustersTime(t *testing.T) {
	const later = 1000 * time.Second
	for _, clockShows := range []time.Duration{later, later + 2*time.Second, 0, later - time.Minute, later + 20*time.Second, later + 9*time.Hour} {
		var first int64
		scene := afterARun(t, func(_ *testing.T, c *cluster) {
			c.kill(order...)
			first = c.uplink.Assignment().Schedule().LastClosed(time.Now())
			c.send(first)
		})
		scenario(t, func(c *cluster) { scene(c); time.Sleep(clockShows) }, func(t *testing.T, c *cluster) {
			for range 2 {
				c.send(c.uplink.Assignment().Schedule().LastClosed(c.uplink.Now().Add(time.Second)))
				time.Sleep(10 * time.Second)
			}
			c.locked(func() { c.nodes["a"].down, c.nodes["a"].ahead = false, later-clockShows })
			time.Sleep(10 * time.Second)
			c.locked(func() { c.nodes["a"].windows = nil })
			for window := range int64(110) {
				c.tell("a", wire.WindowFrame(wire.KindPull, first+window))
			}
			c.wantWindows("a", first, first+100, first+101)
			if wrong := (later - clockShows).Abs() > 5*time.Second; c.uplink.Misdated() != wrong || c.uplink.Pending() != 3 || c.fetches != 1 {
				t.Errorf("a clock at %v leaves %d reports, after %d fetches", clockShows, c.uplink.Pending(), c.fetches)
			}
		})
	}
}

// Packets may be lost for a while, or the path may stay slow. On the latter, only a right clock can be confirmed.
func TestALateStatusMovesNoReportToAWrongWindow(t *testing.T) {
	lengthy.Test(t)
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 1))
		transit := 5*time.Second + time.Duration(1+random.IntN(14_000))*time.Millisecond
		staysSlow, wrongBy := seed%3 == 0, int64(0)
		if seed%3 == 1 {
			wrongBy = (3 + random.Int64N(50)) * (1 - 2*random.Int64N(2))
		}
		if moved := movedByALateStatus(t, wrongBy, transit, staysSlow); moved != wrongBy {
			t.Errorf("seed %d: a Status of %v ago moved a report by %d windows, want %d", seed, transit, moved, wrongBy)
		}
	}
}

// The Status is about as late as the clock is slow.
func TestALateStatusConfirmsNoSlowClock(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 8 {
		transit := 5*time.Second + time.Duration(1+random.IntN(14_000))*time.Millisecond
		wrongBy := int64((transit + 5*time.Second) / (10 * time.Second))
		if moved := movedByALateStatus(t, wrongBy, transit, false); moved != wrongBy {
			t.Errorf("a Status of %v ago moved a report by %d windows, want %d", transit, moved, wrongBy)
		}
	}
}

// movedByALateStatus returns by how many windows a report of an outage is moved, if the clock was wrongBy windows behind.
func movedByALateStatus(t *testing.T, wrongBy int64, transit time.Duration, staysSlow bool) (moved int64) {
	scenario(t, afterARun(t, func(*testing.T, *cluster) {}), func(t *testing.T, c *cluster) {
		window := c.uplink.Assignment().Schedule().LastClosed(c.uplink.Now())
		c.send(window)
		ahead := time.Until(c.uplink.Now()) + time.Duration(wrongBy)*10*time.Second
		answerIn := func(transit time.Duration) {
			for _, n := range c.nodes {
				c.locked(func() { n.down, n.ahead, n.transit = false, ahead, transit })
			}
		}
		answerIn(transit)
		if time.Sleep(5 * time.Second); !staysSlow {
			answerIn(0)
		}
		time.Sleep(2 * time.Minute)
		c.uplink.mu.Lock()
		defer c.uplink.mu.Unlock()
		if moved = c.uplink.pending[0].window - window; !c.uplink.clock.set {
			t.Errorf("it is still guessing after a Status of %v ago", transit)
		}
	})
	return moved
}

// Its poller's clock may have been right, and then the report was made of an earlier window's samples.
func TestAReportThatIsMovedToAnotherWindowPassesNoLine(t *testing.T) {
	duty := &wire.Duty{Epoch: 2, FirstWindow: 1, Aggregators: order, Lines: []string{"well", "dead"}}
	scene := afterARun(t, func(_ *testing.T, c *cluster) {
		c.locked(func() { c.next, c.revision = duty, 2 })
		time.Sleep(time.Minute)
	})
	scenario(t, func(c *cluster) { scene(c); c.next = duty }, func(t *testing.T, c *cluster) {
		window, ahead := c.uplink.Assignment().Schedule().LastClosed(c.uplink.Now()), time.Until(c.uplink.Now())+30*time.Second
		c.uplink.Send(wire.Report{Epoch: 2, Window: window, Report: fdr.Report{Lines: []uint32{1}, P: []fdr.P{fdr.Strong}}})
		c.locked(func() { c.nodes["a"].down, c.nodes["a"].ahead = false, ahead })
		time.Sleep(10 * time.Second)
		c.tell("a", wire.WindowFrame(wire.KindPull, window+3))
		time.Sleep(time.Second)
		var got fdr.Report
		c.locked(func() { must.Do(c.nodes["a"].pulled.Decode(&got, 2)) })
		if !slices.Equal(got.Lines, []uint32{1}) || !slices.Equal(got.NoData, []uint32{0}) {
			t.Errorf("it reported %+v", got)
		}
	})
}

func TestARevokedCollectorForgetsItsAssignment(t *testing.T) {
	refusal := wire.Frame(wire.KindRefusal, wire.Refuse(0, http.StatusForbidden, "revoked").Encode())
	for refusers, kept := range map[string]bool{"a": true, "abc": false} {
		scene := afterARun(t, func(t *testing.T, c *cluster) {
			if mode := must.Get(os.Stat(c.assignmentFile)).Mode(); mode&0o077 != 0 {
				t.Errorf("the file has mode %v", mode)
			}
			c.locked(func() {
				for _, n := range c.nodes {
					n.down = true
				}
			})
			for _, name := range refusers {
				c.tell(string(name), refusal)
				time.Sleep(time.Millisecond)
			}
		})
		scenario(t, scene, func(t *testing.T, c *cluster) {
			if recalled := c.uplink.Assignment() != nil; recalled != kept {
				t.Errorf("refused by %s, and recalled: %v", refusers, recalled)
			}
		})
	}
}

func TestADamagedAssignmentIsNotRecalled(t *testing.T) {
	scene := afterARun(t, func(*testing.T, *cluster) {})
	scenario(t, func(c *cluster) { scene(c); must.Do(os.Truncate(c.assignmentFile, 40)) }, func(t *testing.T, c *cluster) {
		if a := c.uplink.Assignment(); a != nil {
			t.Errorf("it recalled %+v", a)
		}
	})
}

// restartedTwice plays an outage with a restart at 100 s, at which a window is reported, and another at 1,000 s.
// The machine's clock shows some times then. It returns by how many windows the report is misdated.
func restartedTwice(t *testing.T, first, second time.Duration) (misdated int64) {
	return restartedTwiceIn(t, [2]run{{"one", 100 * time.Second, first}, {"two", 1000 * time.Second, second}})
}

// A run starts in some boot of its machine, at a true time, with a clock that shows another.
type run struct {
	boot      string
	at, shows time.Duration
}

// begin starts a run. Each boot's uptime counts from the start of the first run in it.
func (r run) begin(c *cluster, first run) {
	time.Sleep(r.shows)
	booted := time.Now()
	if r.boot == first.boot {
		booted = booted.Add(first.at - r.at)
	}
	c.boot = func() (string, time.Duration) { return r.boot, time.Since(booted) }
}

func restartedTwiceIn(t *testing.T, runs [2]run) (misdated int64) {
	first, second := runs[0], runs[1]
	scene, window := afterARun(t, func(*testing.T, *cluster) {}), int64(0)
	scenario(t, func(c *cluster) { scene(c); first.begin(c, first) }, func(_ *testing.T, c *cluster) {
		time.Sleep(time.Minute + 5*time.Second)
		schedule := c.uplink.Assignment().Schedule()
		window = schedule.LastClosed(time.Now().Add(first.at - first.shows))
		c.send(schedule.LastClosed(c.uplink.Now()))
	})
	scenario(t, func(c *cluster) { scene(c); second.begin(c, first) }, func(_ *testing.T, c *cluster) {
		c.locked(func() { c.nodes["a"].down, c.nodes["a"].ahead = false, second.at-second.shows })
		time.Sleep(10 * time.Second)
		c.uplink.mu.Lock()
		defer c.uplink.mu.Unlock()
		misdated = c.uplink.pending[0].window - window
	})
	return misdated
}

func TestAClockThatIsResetMovesNoReportOfAnEarlierRun(t *testing.T) {
	for name, shows := range map[string][2]time.Duration{"right": {100, 1000}, "ahead both times": {400, 1300}, "reset the second time": {100, 0}, "behind both times": {0, 900}} {
		if by := restartedTwice(t, shows[0]*time.Second, shows[1]*time.Second); by != 0 {
			t.Errorf("%s: the report is misdated by %d windows", name, by)
		}
	}
}

func TestAClockThatJumpsBetweenTwoRestartsInOneBootMisdatesNoReport(t *testing.T) {
	const s = time.Second
	for _, shows := range [][2]time.Duration{{100, 1060}, {100, 940}, {100, 0}, {400, 1000}, {0, 1000}, {0, 5000}} {
		if by := restartedTwiceIn(t, [2]run{{"one", 100 * s, shows[0] * s}, {"one", 1000 * s, shows[1] * s}}); by != 0 {
			t.Errorf("with clocks at %d, the report is misdated by %d windows", shows, by)
		}
	}
}

// The machine boots twice in an outage, and no poller on another machine gives the time. Its clock shows 100 s and then 1,060 s, and the
// second run hears that it is 60 s ahead. In one world it was as far ahead in the first run, and in the other it was right then.
// The disk, the clock and the cluster's answers are the same, so the report gets the same window. Its true ones differ by six.
func TestLimitAClockThatJumpsBetweenTwoBootsInAnOutageMisdatesReports(t *testing.T) {
	const s = time.Second
	second := run{"two", 1000 * s, 1060 * s}
	alwaysAhead := restartedTwiceIn(t, [2]run{{"one", 40 * s, 100 * s}, second})
	jumped := restartedTwiceIn(t, [2]run{{"one", 100 * s, 100 * s}, second})
	if alwaysAhead != 0 || jumped != -6 {
		t.Errorf("the report is misdated by %d windows in one world, and by %d in the other", alwaysAhead, jumped)
	}
}

// Every exchange takes 10 s. In one world that is all on the way there, and the clock is two windows behind. In the other it is
// all on the way back, and the clock is three behind. The same answers come at the same moments, and the report's true windows differ.
func TestLimitAWrongClockAndAPathThatStaysSlowMisdateReports(t *testing.T) {
	var moved []int64
	var heard [][]int64
	for _, world := range []struct{ there, back, behind time.Duration }{{10, 0, 20}, {0, 10, 30}} {
		scenario(t, afterARun(t, func(*testing.T, *cluster) {}), func(_ *testing.T, c *cluster) {
			window := c.uplink.Assignment().Schedule().LastClosed(c.uplink.Now())
			c.send(window)
			ahead, n := time.Until(c.uplink.Now())+world.behind*time.Second, c.nodes["a"]
			c.locked(func() {
				n.down, n.ahead, n.approach, n.transit = false, ahead, world.there*time.Second, world.back*time.Second
			})
			time.Sleep(3 * time.Minute)
			c.uplink.mu.Lock()
			moved = append(moved, c.uplink.pending[0].window-window)
			c.uplink.mu.Unlock()
			c.locked(func() { heard = append(heard, slices.Compact(slices.Clone(n.said))) })
		})
	}
	if len(heard[0]) == 0 || !slices.Equal(heard[0], heard[1]) || !slices.Equal(moved, []int64{2, 2}) {
		t.Errorf("it heard %v, and moved the report by %v windows", heard, moved)
	}
}

// A cluster that hears that there is no such report stops waiting for it.
func TestAPullWaitsForTheReportsThatTheLastRunOwes(t *testing.T) {
	scenario(t, func(c *cluster) { c.owes = true }, func(_ *testing.T, c *cluster) {
		window := c.uplink.Assignment().Schedule().LastClosed(c.uplink.Now())
		c.tell("c", wire.WindowFrame(wire.KindPull, window-20))
		c.uplink.SendOwed(wire.Report{Epoch: 1, Window: window - 20}, Silences{})
		c.uplink.OwesNothing()
		time.Sleep(time.Second)
		c.wantWindows("c", window-20)
	})
}

func TestAGuessFollowsPollersButNotIntoTheLastRunsTime(t *testing.T) {
	scene := afterARun(t, func(*testing.T, *cluster) {})
	scenario(t, func(c *cluster) { scene(c); time.Sleep(10 * time.Minute) }, func(t *testing.T, c *cluster) {
		window := c.uplink.Assignment().Schedule().LastClosed(c.uplink.Now())
		c.send(window)
		if c.uplink.Reguess(-time.Hour) || !c.uplink.Reguess(-5*time.Minute) || !c.uplink.Misdated() || !c.uplink.Guessing() {
			t.Error("it went back too far, or not at all")
		}
		c.locked(func() { c.nodes["a"].down = false }) // The pollers were wrong.
		time.Sleep(10 * time.Second)
		c.locked(func() { c.nodes["a"].windows = nil })
		c.tell("a", wire.WindowFrame(wire.KindPull, window))
		c.wantWindows("a", window)
	})
}
