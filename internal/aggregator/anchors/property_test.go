//go:build integration

package anchors_test

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/telemetry"
	"github.com/quorvet/quorvet/internal/support/must"
)

// seedOr returns $QUORVET_SEED if it is set. A flag would not reach the cluster's process.
func seedOr(fixed uint64) uint64 {
	return must.Get(strconv.ParseUint(cmp.Or(os.Getenv("QUORVET_SEED"), fmt.Sprint(fixed)), 10, 64))
}

// A trial takes real collectors through a random mix of events. Its first lines have one kind of fault after
// another, the next are healthy, and the rest may flap. Each has a level, a probe, and a link and a delay that are polled slowly.
type trial struct {
	*carrier
	random    *rand.Rand
	broken    atomic.Bool
	silent    atomic.Bool  // the pollers give nothing
	unpolled  atomic.Bool  // they give only the probes
	dip       atomic.Bool  // the faulty levels are worse still
	flapping  atomic.Bool  // the last lines' levels come and go
	check     func(int)    // is called for each line of the inventory, after each window
	stories   []string     // by line: A alerts, ? is blind, and a dot reads as healthy
	retired   map[int]bool // lines that may be out of the inventory
	backup    []byte       // from since the last change of collectors
	evacuated bool
	enrolled  int
}

const faultyLines, steadyLines, trialLines, slowPoll = 10, 20, 40, 3

func (r *trial) poll(d *detect.Detector, lines []string, window int64, random *rand.Rand) {
	for position, name := range lines {
		id := must.Get(strconv.Atoi(strings.TrimPrefix(name, "line-")))
		observe := func(metric string, second int, value float64) {
			if metricID, ok := d.Metric(metric); ok && !r.silent.Load() && (metric == "probe_success" || !r.unpolled.Load()) {
				d.Observe(position, metricID, r.Schedule.Start(window).Add(time.Duration(second)*time.Second), value)
			}
		}
		snr, delay, link, loss := 20.0, 10.0, 1.0, 0.0
		switch kind := id % 5; {
		case id >= steadyLines && r.flapping.Load() && (window+int64(id))%12 < 4:
			snr = 8
		case id >= faultyLines || !r.broken.Load():
		case kind == 0 && r.dip.Load():
			snr = 2
		case kind == 0:
			snr = 12
		case kind == 1:
			delay = 200
		case kind == 2:
			link = 2
		default:
			loss = map[int]float64{3: 1, 4: 0.4}[kind]
		}
		for second := range 10 {
			observe("probe_success", second, map[bool]float64{true: 1}[random.Float64() >= loss])
		}
		if observe("snr_margin_db", 0, snr+0.2*random.NormFloat64()); window%slowPoll == 0 {
			observe("ifOperStatus", 0, link)
			observe("rtt_ms", 0, delay+0.2*random.NormFloat64())
		}
	}
}

func (r *trial) read(windows int) {
	for range windows {
		alerts, blind := r.next()
		for id := range r.stories {
			switch name := fmt.Sprint("line-", id); {
			case r.retired[id]:
				r.stories[id] += " "
				continue
			case slices.Contains(alerts, name):
				r.stories[id] += "A"
			case slices.Contains(blind, name):
				r.stories[id] += "?"
			default:
				r.stories[id] += "."
			}
			r.check(id)
		}
	}
}

func (r *trial) during(flag *atomic.Bool) {
	flag.Store(true)
	r.read(1 + r.random.IntN(40))
	flag.Store(false)
}

func (r *trial) running() []string { return slices.Sorted(maps.Keys(r.stops)) }

func (r *trial) startOn(name, data string) {
	r.data[name] = r.t.TempDir()
	must.Do(os.CopyFS(r.data[name], os.DirFS(data)))
	r.start(name)
}

// restart stops every collector, and starts it on the folder that disk gives.
func (r *trial) restart(disk func(crashed, stopped string) string) {
	crashed := map[string]string{}
	for _, name := range r.running() {
		crashed[name] = r.t.TempDir()
		must.Do(os.CopyFS(crashed[name], os.DirFS(r.data[name])))
		r.stops[name]()
	}
	time.Sleep(time.Duration(r.random.IntN(4)) * r.Schedule.Window)
	for _, name := range r.running() {
		r.startOn(name, disk(crashed[name], r.data[name]))
	}
}

func (r *trial) apply(request client.ChangeRequest) {
	request.AcceptRisks, request.Trust = true, true
	plan := must.Get(r.operator.Change(r.t.Context(), request))
	must.Do(must.Get(folder.LoadOperator(r.Dir)).WriteCollectors(plan.Enrolled))
	for _, name := range plan.Enrolled {
		r.startOn(name, r.t.TempDir())
	}
	for took := 0; !must.Get(r.operator.Progress(r.t.Context())).Done; took++ {
		if r.read(1); took > 1000 {
			r.t.Fatalf("the change does not finish: %+v", must.Get(r.operator.Progress(r.t.Context())))
		}
	}
}

// change puts new collectors in place of some, which are retired by the request.
func (r *trial) change(request client.ChangeRequest, old []string, replaces bool) {
	for _, name := range old {
		r.enrolled++
		request.Enrol = append(request.Enrol, client.Enrolment{Name: fmt.Sprint("new-", r.enrolled), Replaces: map[bool]string{true: name}[replaces]})
	}
	r.apply(request)
	for _, name := range old {
		r.stops[name]()
		delete(r.stops, name)
	}
	r.backUp()
}

func (r *trial) backUp() {
	var file bytes.Buffer
	must.Get(r.operator.Backup(r.t.Context(), &file, false))
	r.backup = file.Bytes()
}

// committee returns the members of a committee that has lines.
func (r *trial) committee() (index int, members []string) {
	for len(members) == 0 {
		index = r.random.IntN(10)
		members = r.members(index)
	}
	return index, members
}

func (r *trial) setLines() {
	list := "line\n"
	for id := range trialLines {
		if !r.retired[id] {
			list += fmt.Sprint("line-", id, "\n")
		}
	}
	r.apply(client.ChangeRequest{Lines: []byte(list)})
}

var events = map[string]func(*trial){
	"gap":         func(r *trial) { r.during(&r.silent) },
	"poller down": func(r *trial) { r.during(&r.unpolled) },
	"dip":         func(r *trial) { r.during(&r.dip) },
	"flapping":    func(r *trial) { r.during(&r.flapping) },
	"crash":       func(r *trial) { r.restart(func(crashed, _ string) string { return crashed }) },
	"restart":     func(r *trial) { r.restart(func(_, stopped string) string { return stopped }) },
	"wipe":        func(r *trial) { r.restart(func(_, _ string) string { return r.t.TempDir() }); r.read(30 * slowPoll) },
	"config": func(r *trial) {
		r.config = detect.Config{Metrics: map[string]detect.MetricConfig{"snr_margin_db": {Tolerance: detect.Tolerance{Stated: true, Size: float64(1 + r.random.IntN(3))}}}}
		r.restart(func(_, stopped string) string { return stopped })
	},
	"replacement": func(r *trial) {
		_, members := r.committee()
		r.change(client.ChangeRequest{}, members[:2], true)
	},
	"move": func(r *trial) {
		_, members := r.committee()
		r.change(client.ChangeRequest{Remove: members}, members, false)
	},
	"evacuation": func(r *trial) {
		index, members := r.committee()
		r.evacuated = true
		r.change(client.ChangeRequest{Evacuate: []int{index}}, members, false)
		r.read(30 * slowPoll)
	},
	"absence": func(r *trial) {
		r.retired = map[int]bool{r.random.IntN(faultyLines): true, faultyLines + r.random.IntN(faultyLines): true}
		r.setLines()
		r.read(r.random.IntN(40))
		away := r.retired
		r.retired = nil
		list := r.check
		r.check = func(id int) {
			if !away[id] {
				list(id)
			}
		}
		r.setLines()
		r.check = list
	},
	"restore": func(r *trial) {
		for _, a := range r.Aggregators {
			a.PowerOff()
			a.Disk = simcluster.NewDisk()
		}
		must.Do(r.Aggregators[0].Restore(r.backup))
		for _, a := range r.Aggregators {
			a.Start()
		}
		r.Await("a window after the restore", func() bool {
			latest, err := r.operator.Latest(r.t.Context())
			r.window = r.Schedule.LastClosed(time.Now()) - 1
			return err == nil && latest.Number > r.window
		})
	},
}

// onTrial warms the lines up, breaks the first, and calls test once they all alert.
func onTrial(t *testing.T, test func(*trial)) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			onCarrier(t, simcluster.Config{Lines: trialLines, Collectors: 6}, oneMetric, 1, 0, func(c *carrier) {
				r := &trial{carrier: c, random: rand.New(rand.NewPCG(seedOr(0), seed)), stories: make([]string, trialLines), check: func(int) {}}
				c.set(telemetry.Healthy, c.faulty...)
				c.forget(trialLines)
				c.model, c.config, c.data = r.poll, detect.Config{}, map[string]string{}
				for _, name := range r.running() {
					r.startOn(name, c.t.TempDir())
				}
				r.read(30 * slowPoll)
				r.backUp()
				r.broken.Store(true)
				r.read(30)
				test(r)
			})
		})
	}
}

func (r *trial) play(count int, except ...string) {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(events)), func(name string) bool { return slices.Contains(except, name) })
	for range count {
		name := names[r.random.IntN(len(names))]
		for id := range r.stories {
			r.stories[id] += "[" + name + "]"
		}
		events[name](r)
		r.read(1 + r.random.IntN(20))
	}
}

// settle lets the lines be judged, and wants each of some to read as a letter in most of the last windows.
func (r *trial) settle(windows, from, to int, letter string) {
	r.read(windows + 10)
	for id := from; id < to; id++ {
		r.wantLetter(id, letter)
	}
}

func (r *trial) wantLetter(id int, letter string) {
	if story := r.stories[id]; strings.Count(story[len(story)-10:], letter) < 8 {
		r.t.Errorf("line-%d does not end with %s: %s", id, letter, story)
	}
}

// Only an evacuation loses a fault's baselines, so after any other events each fault must alert again.
func TestNoEventMakesALastingFaultReadHealthy(t *testing.T) {
	onTrial(t, func(r *trial) {
		r.check = func(id int) {
			if id < faultyLines && strings.HasSuffix(r.stories[id], ".") {
				r.t.Fatalf("line-%d reads healthy: %s", id, r.stories[id])
			}
		}
		if r.play(8); !r.evacuated {
			r.settle(30, 0, faultyLines, "A")
		}
	})
}

// recoveryBound is in how many windows a line reads healthy: 20 polls of its slowest metric to learn it, and a trial of 32 windows.
const recoveryBound = 20*slowPoll + 32 + 8

// A line that was faulty at an evacuation may be repaired unseen, and then needs accepting. So that event comes only for the healthy.
func TestAHealthyOrRepairedLineReadsHealthyAfterAnyEvents(t *testing.T) {
	onTrial(t, func(r *trial) {
		r.play(4, "evacuation")
		r.broken.Store(false)
		r.play(2, "evacuation")
		r.settle(recoveryBound, 0, trialLines, ".")
		r.read(40)
		r.play(2, "flapping")
		r.settle(recoveryBound, 0, trialLines, ".")
	})
}
