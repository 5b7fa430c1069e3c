package anchors_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// liarSeeds is how many to try for each story.
func liarSeeds() uint64 {
	seeds, _ := strconv.ParseUint(os.Getenv("QUORVET_LIAR_SEEDS"), 10, 64)
	return max(1, seeds)
}

// A lie is what a liar says of a line in a window. It sends no report if it is silent about the first.
type lie int

const (
	hides lie = iota
	abstains
	silent
	floods
)

type strategy func(window int64, position int) lie

// anyStrategy draws from some lies. The liars keep to one for a spell, all together or line by line.
func anyStrategy(seed uint64, lies ...lie) strategy {
	random := rand.New(rand.NewPCG(seed, 0))
	spell, byLine := []int64{1, 2, 7, 25}[random.IntN(4)], random.IntN(2)
	return func(window int64, position int) lie {
		return lies[rand.New(rand.NewPCG(seed+uint64(position*byLine)<<32, uint64(window/spell))).IntN(len(lies))]
	}
}

func always(what lie) strategy { return func(int64, int) lie { return what } }

// A plot is a cluster in which the largest minority of one committee lies.
type plot struct {
	*carrier
	honest, lying []string
	strategy      atomic.Value
	// moved has the lines whose levels the liars say have moved. If it is nil, they answer no poll.
	moved atomic.Pointer[lineset.Bitmap]
	// levels has how far some lines have fallen, and down the window in which a link is down.
	levels, down sync.Map
}

const plotLines = 12

// onPlot starts a new cluster. If links is set, each line has a link besides its level, and so a verdict before it is learnt.
func onPlot(t *testing.T, perLine, committees int, links bool, first strategy, test func(*plot)) {
	simcluster.Run(t, simcluster.Config{Aggregators: 1 + 2*committees, Lines: plotLines * committees, Collectors: perLine * committees, PerLine: perLine, Log: io.Discard}, func(t *testing.T, cluster *simcluster.Cluster) {
		p := &plot{carrier: &carrier{Cluster: cluster, t: t, operator: cluster.Operator(), stops: map[string]func(){}}}
		defer p.stopAll()
		p.model = func(d *detect.Detector, lines []string, window int64, random *rand.Rand) {
			level, _ := d.Metric("snr_margin_db")
			link, _ := d.Metric("link_up")
			for position, line := range lines {
				fall, _ := p.levels.LoadOrStore(line, 0.0)
				up := 1.0
				if when, _ := p.down.Load(line); when == window {
					up = 0
				}
				for second := range time.Duration(4) {
					at := p.Schedule.Start(window).Add(second * time.Second)
					if d.Observe(position, level, at, 20-fall.(float64)+0.2*random.NormFloat64()); links {
						d.Observe(position, link, at, up)
					}
				}
			}
		}
		members := p.members(committees - 1)
		p.honest, p.lying = members[:perLine/2+1], members[perLine/2+1:]
		p.strategy.Store(first)
		for _, name := range without(p.CollectorNames(), p.lying) {
			p.start(name)
		}
		for _, name := range p.lying {
			p.startLiar(name)
		}
		p.window = p.Schedule.At(time.Now())
		test(p)
	})
}

func (p *plot) startLiar(name string) {
	home := must.Get(folder.LoadCollector(folder.CollectorDir(p.Dir, name)))
	link := uplink.New(uplink.Config{
		Credentials: home.Credentials, Seeds: home.Addresses(), Dial: p.Network.Start(name).Dial,
		OnAnchors: func(question wire.Anchors) *wire.Anchors {
			moved := p.moved.Load()
			if moved == nil || !question.Poll {
				return nil
			}
			answer := question.Reply()
			answer.Moved = *moved
			return answer
		},
	})
	var done sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	done.Go(func() { link.Run(ctx) })
	done.Go(func() {
		for window := p.Schedule.At(time.Now()); ctx.Err() == nil; window++ {
			select {
			case <-ctx.Done():
			case <-time.After(time.Until(p.Schedule.Close(window))):
				if a := link.Assignment(); a != nil {
					p.tell(link, a.For(window), window)
				}
			}
		}
	})
	p.stops[name] = func() { cancel(); done.Wait() }
}

func (p *plot) tell(link *uplink.Uplink, duty *wire.Duty, window int64) {
	says, report := p.strategy.Load().(strategy), wire.Report{Epoch: duty.Epoch, Window: window}
	for position := range duty.Lines {
		switch says(window, position) {
		case floods:
			report.Lines, report.P = append(report.Lines, uint32(position)), append(report.P, must.Get(fdr.ParseP(0)))
		case abstains, silent:
			report.NoData = append(report.NoData, uint32(position))
		case hides:
		}
	}
	if len(duty.Lines) > 0 && says(window, 0) != silent {
		link.Send(report)
	}
}

// neverHealthy checks that some lines alert or are blind in each of the next windows.
func (p *plot) neverHealthy(windows int, lines ...string) {
	p.t.Helper()
	for i := range windows {
		if alerts, blind := p.next(); len(without(lines, slices.Concat(alerts, blind))) > 0 {
			p.t.Fatalf("after %d windows, %v read healthy", i, without(lines, slices.Concat(alerts, blind)))
		}
	}
}

// outagesAlert takes some links down in turn, each for one window, in which it must alert.
func (p *plot) outagesAlert(lines ...string) {
	p.t.Helper()
	for _, line := range lines {
		p.down.Store(line, p.window+2)
		p.skip(1)
		if alerts, _ := p.next(); !slices.Contains(alerts, line) {
			p.t.Fatalf("the link of %s is down, and only %v alert", line, alerts)
		}
	}
}

func lineNames(from, to int) (lines []string) {
	for id := from; id < to; id++ {
		lines = append(lines, fmt.Sprint("line-", id))
	}
	return lines
}

// dropAnchors leaves a learner only the others' word. While an honest member is down, no new ones are agreed.
func (p *plot) dropAnchors(lines []string) {
	p.skip(10)
	must.Do(p.operator.Accept(p.t.Context(), client.Acceptance{Lines: lines}))
	p.skip(2)
}

func (p *plot) quarantine() {
	must.Get(p.operator.Quarantine(p.t.Context(), client.QuarantineRequest{Collectors: p.lying, AcceptBlindLines: 2 * plotLines}))
}

// An honest member dies, and some lines fall. A learner then takes its place, while the liars do as they like.
func TestNoStrategyOfLiarsTeachesALearnerAFault(t *testing.T) {
	lengthy.Test(t)
	for i, story := range []struct {
		perLine int
		how     string
	}{{3, "wipe"}, {5, "wipe"}, {7, "wipe"}, {21, "wipe"}, {3, "replace"}, {5, "replace"}, {3, "move"}, {5, "move"}} {
		for seed := range liarSeeds() {
			t.Run(fmt.Sprint(story, seed), func(t *testing.T) {
				seed := seed<<8 + uint64(i)
				committees, links := 1, (seed+seed>>8)%2 == 0
				if story.how == "move" {
					committees = 2
				}
				onPlot(t, story.perLine, committees, links, always(hides), func(p *plot) {
					all, lost := lineNames(0, plotLines*committees), p.honest[0]
					fallen, well := all[:len(all)/3], all[len(all)/3:]
					p.skip(detect.WarmUp + 8)
					p.stops[lost]()
					p.dropAnchors(all)
					for _, line := range fallen {
						p.levels.Store(line, 15.0)
					}
					p.skip(4)
					hiding, anything := anyStrategy(seed, hides, abstains, silent), anyStrategy(seed, hides, abstains, silent, floods, floods)
					p.strategy.Store(strategy(func(window int64, position int) lie {
						if position%2 == 0 {
							return hiding(window, position)
						}
						return anything(window, position)
					}))
					switch story.how {
					case "wipe":
						p.start(lost)
					case "replace":
						p.begin(client.ChangeRequest{Enrol: []client.Enrolment{{Name: "heir", Replaces: lost}}})
					case "move": // It would wait for anchors, which the liars do not join.
						p.begin(client.ChangeRequest{Remove: []string{lost}, Force: true})
					}
					for took := 0; took < 40 || !must.Get(p.operator.Progress(p.t.Context())).Done; took += 10 {
						if p.neverHealthy(10, fallen...); took > 200 {
							p.t.Fatalf("the change is not over: %+v", must.Get(p.operator.Progress(p.t.Context())))
						}
					}
					p.neverHealthy(10, fallen...)
					if links {
						p.outagesAlert(well[:3]...)
					}
					p.strategy.Store(always(hides))
					p.neverHealthy(20, fallen...)

					// Whatever rested on the liars' word ends with it, and a repair ends the rest.
					p.strategy.Store(always(floods))
					p.quarantine()
					if story.how == "move" { // The new committee cannot tell which lines the old one had split on for a reason.
						must.Do(p.operator.Accept(p.t.Context(), client.Acceptance{Lines: well}))
					}
					p.neverHealthy(renewal, fallen...)
					if _, blind := p.next(); len(without(blind, fallen)) > 0 {
						p.t.Fatalf("after the quarantine, %v are still blind", without(blind, fallen))
					}
					p.levels.Clear()
					p.skip(32 + 2*renewal) // The witnesses blame the lines for 32 windows.
					// A line with no anchor that was faulty when a collector met it needs an acceptance.
					if _, blind := p.next(); len(blind) > 0 && len(without(blind, fallen)) == 0 {
						must.Do(p.operator.Accept(p.t.Context(), client.Acceptance{Lines: blind}))
						p.skip(detect.WarmUp + 3)
					}
					p.expect(3, nil, nil, all)
				})
			})
		}
	}
}

// Its collectors are all learners, so no liar can claim to know better.
func TestNoStrategyOfLiarsBlindsANewCluster(t *testing.T) {
	lengthy.Test(t)
	for i, perLine := range []int{3, 5, 7, 21} {
		for seed := range liarSeeds() {
			t.Run(fmt.Sprint(perLine, seed), func(t *testing.T) {
				seed := seed<<8 + uint64(i)
				links, first := (seed+seed>>8)%4 != 0, always(floods)
				if seed>>8 > 0 {
					first = anyStrategy(seed, hides, abstains, silent, floods, floods)
				}
				onPlot(t, perLine, 1, links, first, func(p *plot) {
					p.skip(detect.WarmUp + 5)
					p.expect(15, nil, nil, nil)
					if links {
						p.outagesAlert(lineNames(0, 4)...)
					}
				})
			})
		}
	}
}

// One of the two honest members has lost its disk. Until the quarantine the lines may be blind: see TestLimitOneLiarKeepsLinesWithNoAnchorsBlind.
func TestLinesWithNoAnchorsAlertBesideALiarAndAreHealthyOnceItIsQuarantined(t *testing.T) {
	lengthy.Test(t)
	onPlot(t, 3, 1, true, always(floods), func(p *plot) {
		all := lineNames(0, plotLines)
		p.skip(detect.WarmUp + 8)
		p.stops[p.honest[0]]()
		p.dropAnchors(all)
		p.start(p.honest[0])
		p.skip(3)
		p.outagesAlert(all[:3]...)
		p.skip(30)
		p.outagesAlert(all[3:6]...)
		p.quarantine()
		p.skip(renewal)
		p.expect(10, nil, nil, nil)
	})
}

// renewal is how long a level that all members offer takes to be stored, and to reach a learner.
const renewal = 24

func TestAFloodDoesNotBlindLearnersThatMeasureAsTheirAnchorsSay(t *testing.T) {
	lengthy.Test(t)
	onPlot(t, 5, 1, false, always(floods), func(p *plot) {
		p.skip(3 * detect.WarmUp)
		for _, name := range p.honest {
			p.stops[name]()
			p.start(name)
		}
		p.skip(detect.WarmUp + 40)
		p.expect(10, nil, nil, nil)
	})
}

// The learner's links give verdicts, so these lines are not blind when they fall.
func TestAFaultThatBeginsInALearnersWarmUpIsNeverHidden(t *testing.T) {
	lengthy.Test(t)
	onPlot(t, 5, 1, true, always(hides), func(p *plot) {
		p.failInTheWarmUpOfTwoLearners()
		p.skip(1)
		p.neverHealthy(60, "line-1")
		p.stops[p.honest[2]]() // The death of the only witness is no repair.
		p.neverHealthy(30, "line-1")
	})
}

// failInTheWarmUpOfTwoLearners wipes two honest collectors of a committee with no anchors, and then makes line-1 faulty.
func (p *plot) failInTheWarmUpOfTwoLearners() {
	p.skip(detect.WarmUp + 8)
	learners := p.honest[:2]
	p.stops[learners[0]]()
	p.stops[learners[1]]()
	p.dropAnchors(lineNames(0, plotLines))
	p.start(learners[0])
	p.skip(1)
	p.start(learners[1])
	p.skip(2)
	p.levels.Store("line-1", 15.0)
}

// The fault never alerts: two members report it, two hide it, and one is down. Then all three honest ones start on empty disks.
// These liars answer no poll. Ones that offered the fault's level would have it stored, since nobody is left who knows better.
func TestAFaultThatLiarsHideIsBlindOnceItsWitnessesAreGone(t *testing.T) {
	lengthy.Test(t)
	onPlot(t, 5, 1, false, always(hides), func(p *plot) {
		p.skip(detect.WarmUp + 8)
		p.stops[p.honest[0]]()
		p.dropAnchors(lineNames(0, plotLines))
		p.levels.Store("line-1", 15.0)
		p.skip(3)
		p.neverHealthy(5, "line-1")
		p.restart(p.honest...)
		p.neverHealthy(3*detect.WarmUp, "line-1")
	})
}
