// Command scoreboard weighs a build of the collector's test. It runs whole
// committees for days of made-up telemetry, and prints what an operator of a
// million lines would meet: false incidents, unfound faults, delay and blind time.
//
//	go run ./audit/scoreboard --quick
package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"hash/fnv"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/audit/probing/committee"
	"github.com/quorvet/quorvet/audit/trial/story"
)

// The network in which each committee sits. A thousandth of its lines are clear faults.
const (
	window                    = committee.Window
	seats                     = 21
	inventory, standingFaults = 2_000_000, 2000
)

// liars says what the largest minority of a committee does.
type liars string

const (
	hide  liars = "hide"
	frame liars = "frame"
)

// A size says how much is run for each kind.
type size struct {
	lines, days int // that are scored, at each rate of polling
	polls       []time.Duration
	liars       []liars
	probedLines int
	probedFor   time.Duration
}

var (
	quick = size{lines: 96, days: 2, polls: []time.Duration{minute, 5 * minute}, liars: []liars{"none", hide}, probedLines: 80, probedFor: 35 * minute}
	full  = size{lines: 192, days: 3, polls: slices.Sorted(maps.Keys(pollShares)), liars: []liars{"none", hide, frame}, probedLines: 200, probedFor: 2 * hour}
)

type options struct {
	Pattern *regexp.Regexp  `arg:"" default:"." help:"Run only the kinds whose names match."`
	Seed    uint64          `default:"1" help:"Seed of everything."`
	Quick   bool            `help:"Run fewer lines, days and rates of polling."`
	Lines   int             `help:"Lines in each committee, if not the size's own."`
	Days    int             `help:"Days that are scored, if not the size's own."`
	Polls   []time.Duration `help:"Times between polls, if not the size's own."`
	Liars   []liars         `enum:"none,hide,frame" help:"What 10 of the 21 members do: none lie, they hide faults, or they frame every line."`
	Save    string          `placeholder:"FILE" help:"Keep the results, for --against."`
	Against string          `type:"existingfile" placeholder:"FILE" help:"Print what differs from the results that another build saved, with the same options."`
	Events  bool            `help:"List each false incident, unfound fault and small healthy p-value."`
	Trace   *int            `placeholder:"LINE" help:"Print one polled line's samples and p-values. Choose one kind and one poll."`
}

func main() {
	var o options
	parsed := kong.Parse(&o, kong.Name("scoreboard"), kong.Description("Weighs the collector's test on whole committees."))
	debug.SetGCPercent(400)
	parsed.FatalIfErrorf(weigh(os.Stdout, o))
}

func weigh(out io.Writer, o options) error {
	var before board
	if o.Against != "" {
		saved, err := os.ReadFile(o.Against)
		if err != nil {
			return err
		}
		if err := json.Unmarshal(saved, &before); err != nil {
			return fmt.Errorf("%s is not what --save writes: %w", o.Against, err)
		}
		if before.Terms != o.terms() {
			return fmt.Errorf("%s was run with %s, and this run has %s: give both the same options", o.Against, before.Terms, o.terms())
		}
	}
	runs := o.runs(out)
	if len(runs) == 0 {
		return fmt.Errorf("no kind matches %q", o.Pattern)
	}
	if o.Trace != nil && len(runs) > 1 {
		return fmt.Errorf("--trace needs one run, and there are %d: narrow the pattern, and give one time to --polls", len(runs))
	}
	after := board{Terms: o.terms(), Rows: play(runs)}
	if o.Save != "" {
		saved, err := json.Marshal(after)
		if err != nil {
			return err
		}
		if err := os.WriteFile(o.Save, saved, 0o600); err != nil {
			return err
		}
	}
	return after.print(out, before)
}

func (o options) size() size {
	s := full
	if o.Quick {
		s = quick
	}
	s.lines, s.probedLines, s.days = cmp.Or(o.Lines, s.lines), cmp.Or(o.Lines, s.probedLines), cmp.Or(o.Days, s.days)
	if o.Polls != nil {
		s.polls = o.Polls
	}
	if o.Liars != nil {
		s.liars = o.Liars
	}
	return s
}

// terms are the options that change the samples. Two builds can be compared only under the same.
func (o options) terms() string {
	s := o.size()
	return fmt.Sprintf("seed %d, %d lines for %d days, %d probed lines for %v", o.Seed, s.lines, s.days, s.probedLines, s.probedFor)
}

// A run is one committee: a kind at one rate of polling.
type run struct {
	kind
	poll   time.Duration // 0 if it is probed
	share  float64       // of the kind's lines
	size   size
	seed   uint64
	listed io.Writer // takes the events
	trace  *trace
}

func (o options) runs(out io.Writer) (runs []run) {
	template := run{size: o.size(), seed: o.Seed, share: 1, listed: io.Discard}
	if o.Events {
		template.listed = out
	}
	if o.Trace != nil {
		template.trace = &trace{out: out, line: *o.Trace}
	}
	shareOf, whole := func(poll time.Duration) float64 { return cmp.Or(pollShares[poll], 0.1) }, 0.0
	for _, poll := range template.size.polls {
		whole += shareOf(poll)
	}
	for _, k := range kinds {
		r := template
		r.kind = k
		switch {
		case !o.Pattern.MatchString(k.name):
		case k.probed != nil:
			runs = append(runs, r)
		default:
			for _, poll := range r.size.polls {
				r.poll, r.share = poll, shareOf(poll)/whole
				runs = append(runs, r)
			}
		}
	}
	return runs
}

// standsFor returns how many of a million lines are like those of the run.
func (r run) standsFor() float64 {
	scored := r.size.probedFor
	if r.probed == nil {
		from, end := r.span()
		scored = end - from
	}
	return r.share * (r.lines + r.events*scored.Hours()/24)
}

// dice depend on the run's name, so that its samples do not depend on what else is run.
func (r run) dice(purpose string, line int) story.Dice {
	stream := fnv.New64a()
	fmt.Fprintln(stream, r.name, r.poll, purpose, line)
	return story.Dice{Rand: rand.New(rand.NewPCG(r.seed, stream.Sum64()))}
}

func (r run) log(lie liars) func(int, time.Duration, string) {
	return func(line int, at time.Duration, what string) {
		fmt.Fprintf(r.listed, "%s, poll %v, liars %s: %s on line %d at %v\n", r.name, r.poll, lie, what, line, at.Truncate(time.Second))
	}
}

// play returns a row for each run and sort of liars.
func play(runs []run) (rows []row) {
	var group errgroup.Group
	var adding sync.Mutex
	group.SetLimit(runtime.GOMAXPROCS(0))
	add := func(order int, r run, lie liars, t *tally) {
		adding.Lock()
		defer adding.Unlock()
		rows = append(rows, row{r.name, r.poll, lie, r.standsFor(), r.faults * r.share, *t, order})
	}
	for order, r := range slices.Backward(runs) { // The longest are last in the list.
		if r.probed == nil {
			group.Go(func() error {
				for i, t := range r.runPolled(r.size.liars) {
					add(order, r, r.size.liars[i], t)
				}
				return nil
			})
			continue
		}
		for _, lie := range r.size.liars {
			group.Go(func() error {
				add(order, r, lie, r.runProbed(lie))
				return nil
			})
		}
	}
	_ = group.Wait() // No run fails.
	slices.SortFunc(rows, func(a, b row) int { return cmp.Or(-cmp.Compare(a.Liars, b.Liars), cmp.Compare(a.order, b.order)) })
	return rows
}
