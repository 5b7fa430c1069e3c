//go:build integration

package anchors_test

import (
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The faults of a field's lines. The first four show only to the SNMP poller.
const (
	linkDown    = "link"
	sessionDown = "session"
	weakDown    = "down"
	weakUp      = "up"
	slow        = "slow"
	dead        = "dead"
	lossy       = "lossy"
)

var fieldFaults = []string{linkDown, sessionDown, weakDown, weakUp, slow, dead, lossy}

const (
	fieldLines = 24
	// A fault must show once it has been polled for foundWithin windows. A line is due a verdict once it has been well for wellWithin.
	foundWithin, wellWithin = 10, 70
	// Over a run, lines that are due a verdict may be blind for blindBudget of their windows.
	// Faulty lines may be so for quietBudget.
	blindBudget, quietBudget = 0.1, 0.25
)

// randomLoss is only for runs with $QUORVET_SEED, since chance then decides how soon a lossy line is found.
var randomLoss = seedOr(0) != 0

type fieldLine struct {
	fault   string
	age     int  // windows for which it has been polled as it is now
	alerted bool // in its present fault
	session int  // the number in its second interface's name
	orphan  bool // that interface was renamed during its fault, so only an acceptance can clear the line
}

// A field is a trial that is seen only from outside: Influx writes go in, and windows come out.
// Each line has two interfaces, two directions, a probe, and a delay that differs by collector. The collectors have no config.
type field struct {
	*trial
	mu       sync.Mutex
	lines    [fieldLines]fieldLine
	ifIndex  int
	noSNMP   bool
	lying    []string // collectors that are fed a healthy network
	handlers map[string]http.Handler
	// These count the lines' windows.
	due, blind, faulty, quiet int
}

func (f *field) rows(collector string, random *rand.Rand, tick int) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	var rows strings.Builder
	for id, line := range f.lines {
		has := func(fault string) float64 {
			if line.fault == fault && !slices.Contains(f.lying, collector) {
				return 1
			}
			return 0
		}
		tags, noise := fmt.Sprintf("line=line-%d,host=%s", id, collector), 0.2*random.NormFloat64()
		lost := (2*tick+id)%5 < 2
		if randomLoss {
			lost = random.Float64() < 0.4
		}
		if has(dead) == 1 || has(lossy) == 1 && lost {
			fmt.Fprintf(&rows, "probe,%s success=0\n", tags)
		} else {
			distance := 20 + float64(crc32.ChecksumIEEE([]byte(collector))%20)
			fmt.Fprintf(&rows, "probe,%s success=1,rtt_ms=%.2f\n", tags, distance+noise+150*has(slow))
		}
		if tick%5 == 0 && !f.noSNMP {
			fmt.Fprintf(&rows, "if,%s,ifName=dsl0,ifIndex=%d ifOperStatus=%v\n", tags, f.ifIndex, 1+has(linkDown))
			fmt.Fprintf(&rows, "if,%s,ifName=ppp%d,ifIndex=%d ifOperStatus=%v\n", tags, line.session, f.ifIndex+1, 1+has(sessionDown))
			fmt.Fprintf(&rows, "dsl,%s,direction=down snr_margin_db=%.2f\n", tags, 24+noise-12*has(weakDown))
			fmt.Fprintf(&rows, "dsl,%s,direction=up snr_margin_db=%.2f\n", tags, 12-noise-9*has(weakUp))
		}
	}
	return rows.String()
}

// poll probes every 2 s, and walks the devices every 10 s.
func (f *field) poll(ctx context.Context, name string, collector http.Handler) {
	f.edit(func() { f.handlers[name] = collector })
	random := rand.New(rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte(name))), uint64(time.Now().Unix())))
	for tick := 0; clock.Sleep(ctx, 2*time.Second) == nil; tick++ {
		body := strings.NewReader(f.rows(name, random, tick))
		collector.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/write", body))
	}
}

func (f *field) edit(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

func (f *field) toggle(id int) {
	line := &f.lines[id]
	fault := ""
	if line.fault == "" {
		fault = fieldFaults[f.random.IntN(len(fieldFaults))]
	}
	line.fault, line.age, line.alerted = fault, 0, false
	f.stories[id] += "(" + fault + ")"
}

// judge holds a line's last window to the promises, and now and then breaks or repairs the line.
func (f *field) judge(id int, changing bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	line, story := &f.lines[id], f.stories[id]
	reads := story[len(story)-1]
	if !f.noSNMP {
		line.age++
	}
	line.alerted = line.alerted || reads == 'A' && line.age > 2 && (line.fault != lossy || strings.HasSuffix(story, "AAAAAAAA"))
	// Partial loss takes long to find, and can pass for healthy bursts while its line is being learnt.
	found := line.fault != "" && (line.alerted || line.age > foundWithin && line.fault != lossy)
	switch {
	case found && reads == '.':
		evidence, err := f.operator.Evidence(f.t.Context(), fmt.Sprint("line-", id), f.window)
		f.t.Fatalf("line-%d is faulty, and reads healthy: %s\n%+v %v", id, story, evidence, err)
	case line.fault == "" && line.age > wellWithin && strings.HasSuffix(story, "AAAAAAAAAA"):
		f.t.Fatalf("line-%d is healthy, and keeps alerting: %s", id, story)
	case f.noSNMP || line.orphan:
	case found:
		if f.faulty++; reads == '?' {
			f.quiet++
		}
	case line.fault == "" && line.age > wellWithin:
		if f.due++; reads == '?' {
			f.blind++
		}
	}
	if changing && id >= 4 && f.random.IntN(150) == 0 {
		f.toggle(id)
	}
}

// rename gives some lines' sessions new names, as a reconnection does.
func (f *field) rename() {
	for range 4 {
		id := f.random.IntN(fieldLines)
		line := &f.lines[id]
		// A fault that has only just begun would never be seen under the old name, and a port that has never worked is taken for unused.
		if line.fault != sessionDown || line.alerted {
			line.session++
			line.orphan = line.orphan || line.fault == sessionDown || line.fault == "" && line.age < wellWithin
		}
	}
}

func (f *field) events() map[string]func() {
	all := map[string]func(){
		"poller down": func() {
			f.edit(func() { f.noSNMP = true })
			f.read(1 + f.random.IntN(40))
			f.edit(func() { f.noSNMP = false })
		},
		"liars": func() {
			_, members := f.committee()
			f.edit(func() { f.lying = members[:2] })
		},
		"one wipe": func() {
			name := f.running()[f.random.IntN(len(f.running()))]
			f.stops[name]()
			f.startOn(name, f.t.TempDir())
		},
		"aggregators": func() {
			for _, a := range f.Aggregators {
				a.Kill()
				a.Start()
			}
			f.Await("the cluster to be whole", f.Whole)
		},
		"renumbering": func() { f.edit(func() { f.ifIndex++ }) },
		"renaming":    func() { f.edit(f.rename) },
	}
	for _, name := range []string{"crash", "restart", "wipe", "replacement", "move"} {
		all[name] = func() { events[name](f.trial) }
	}
	return all
}

// reason returns why some collector gives no verdict on a line.
func (f *field) reason(id int) string {
	for _, name := range f.running() {
		answer := httptest.NewRecorder()
		f.handlers[name].ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/explain", nil))
		for row := range strings.Lines(answer.Body.String()) {
			if why, found := strings.CutPrefix(row, fmt.Sprintf("line-%d ", id)); found {
				return strings.TrimSpace(why)
			}
		}
	}
	return ""
}

// finish repairs every line. Only an orphan may then stay blind, with a reason, and only until it is accepted.
func (f *field) finish() {
	f.check = func(id int) { f.judge(id, false) }
	f.edit(func() {
		for id := range f.lines {
			if f.lines[id].fault != "" {
				f.toggle(id)
			}
		}
	})
	f.read(wellWithin + 10)
	for id, story := range f.stories {
		if strings.Contains(story[len(story)-5:], ".") {
			continue
		}
		if !f.lines[id].orphan || f.reason(id) == "" {
			f.t.Errorf("line-%d is not seen well again, for the reason %q: %s", id, f.reason(id), story)
		}
		must.Do(f.operator.Accept(f.t.Context(), client.Acceptance{Lines: []string{fmt.Sprint("line-", id)}}))
	}
	f.settle(30, 0, fieldLines, ".")
	f.t.Logf("healthy lines were blind in %d windows of %d, and faulty ones in %d of %d", f.blind, f.due, f.quiet, f.faulty)
	if float64(f.blind) > blindBudget*float64(f.due) || float64(f.quiet) > quietBudget*float64(f.faulty) {
		f.t.Error("that is over the budget")
	}
}

func TestNoFaultyLineReadsHealthyAndNoHealthyLineAlertsForGood(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Aggregators: 3, Lines: fieldLines, Collectors: 10, PerLine: 5, Log: io.Discard}, func(t *testing.T, cluster *simcluster.Cluster) {
				c := &carrier{Cluster: cluster, t: t, operator: cluster.Operator(), stops: map[string]func(){}, data: map[string]string{}}
				f := &field{handlers: map[string]http.Handler{}, trial: &trial{carrier: c, random: rand.New(rand.NewPCG(seedOr(0), seed)), stories: make([]string, fieldLines), check: func(int) {}}}
				defer c.stopAll()
				c.poller, c.window = f.poll, c.Schedule.At(time.Now())
				for _, name := range c.CollectorNames() {
					f.startOn(name, t.TempDir())
				}
				f.read(50)
				f.check = func(id int) { f.judge(id, true) }
				all := f.events()
				for range 10 {
					name := slices.Sorted(maps.Keys(all))[f.random.IntN(len(all))]
					for id := range f.stories {
						f.stories[id] += "[" + name + "]"
					}
					all[name]()
					f.read(1 + f.random.IntN(30))
				}
				f.finish()
			})
		})
	}
}
