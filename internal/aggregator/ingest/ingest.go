// Package ingest is what collectors talk to: assignments out and reports in,
// as frames or as JSON. A collector is whoever its certificate names, and every
// limit here is per collector.
//
// A collector that has used its processor time waits for a shared 40% of the cores, behind those that have used less
// since the close. Questions about anchors, and answers that are large or unasked, wait for a further 20%: the lightest
// user's first, one at a time for each, with up to 8 waiting. One that has waited 10 s is dropped.
//
// So at full size on 2 cores, liars hold up a calm JSON report for under 0.5 s, and one of a storm on every line for about 6 s.
//
// The other limits, with the answer beyond each:
//
//   - A binary report has 64 bytes, plus 4 a line. One in JSON has 4 KiB, plus each line's name and 40 bytes, plus 256 bytes a reason (413).
//   - Its body has 10 s to arrive (408), and its window may start 2 s ahead (425).
//   - 16 requests at once, of which one may be a report of over 8 KiB (429).
//   - 4 large or 64 small requests a window, in bursts of four times that (429). An assignment is large. A large report
//     counts as small if it is new or overdue. Those that wait behind a missed window's list are free.
//   - Reports on windows that are past their deadlines may hold 256 KiB, or 16 reports if that is more, or the
//     collector's share of 32 MiB if that is less (429). The oldest window always gets in.
//   - A fifth connection closes the oldest, and a connection that is silent for 2 minutes is closed.
package ingest

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/aggregator/census"
	"github.com/quorvet/quorvet/internal/aggregator/listener"
	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A collector's requests are metered in sixteenths of its largest report. A
// small report or a ping costs one, and an assignment costs sixteen.
const (
	largest = 16
	// perWindow is what a collector regains in a window, or in 10 s if that is shorter.
	perWindow = 4 * largest
	burst     = 16 * largest
)

// Config joins an ingest server to its aggregator.
type Config struct {
	// Self is the aggregator's id.
	Self    uint64
	Reports *reports.Store
	Head    func() *state.Head
	Now     func() time.Time
	// Ready reports whether this aggregator has caught up, knows the time, has an epoch, and is not cut off.
	Ready func() bool
	// Isolated, if set, reports whether it cannot pass reports on just now. It then acknowledges none, so collectors look further.
	Isolated func() bool
	// Uptime, if set, returns for how long the cluster has had a majority, or 0 while it has no leader.
	Uptime func() time.Duration
	// Complete, if set, returns what wire.KindComplete should say of a head, if anything.
	Complete func(*state.Head) (time.Time, bool)
	// AllHeard, if set, reports whether no aggregator is silent.
	AllHeard func() bool
	// OthersOut, if set, asks the other aggregators whether they take reports, and returns the addresses of those that say no.
	OthersOut func(context.Context) []string
	// Lead, if set, returns what wire.KindLead should say, or 0.
	Lead func() time.Duration
	// Strands, if set, reports whether a JSON report could miss its set if its sender stopped here. It may take a round trip to find out.
	Strands func(context.Context) bool
	// Answered is told the HTTP status of each report, whichever way it came.
	Answered func(code int)
	// Polling, if set, is told how many windows a collector says pass between its polls: 0 if it has not said.
	Polling func(collector uint32, windows int)
	// WarmupReports, Anchors and Reasons may be nil.
	WarmupReports WarmupReports
	Anchors       Anchors
	Reasons       Reasons
	// Voter is set on a merger.
	Voter Voter
}

// Server is safe for concurrent use.
type Server struct {
	Config
	// Census has what this aggregator has seen of each collector.
	Census census.Book

	links       atomic.Int64
	meters      sync.Map // collector name to *meter
	assignments assignments
	glossaries  glossaries
	statuses    statuses
	factFrames  factFrames
	directory   directory
	away        sentAway
	tips        tipRelay
	closing     atomic.Pointer[closingWord]
	largest     atomic.Pointer[largestReport]
	// budget is listener.Compute.
	budget func(request context.Context, price time.Duration, work func()) error
}

type meter struct {
	*rate.Limiter
	// uploading is held while a large JSON report is in memory.
	uploading sync.Mutex
	// tooLate is the last window for which a large JSON report came too late. It needs uploading.
	tooLate int64
	// final paces the reports on final windows that links carry at no charge. An honest collector soon hears which those are.
	final    *rate.Limiter
	inFlight atomic.Int32
	// waiting has a place for each frame that waits for the background budget.
	waiting chan struct{}
}

// New returns an ingest server.
func New(config Config) *Server {
	wire.KeepCompressor()
	in := &Server{Config: config, assignments: assignments{voter: config.Voter}, budget: listener.Compute}
	if in.Reports != nil {
		in.Reports.Names = cmp.Or[Voter](in.Voter, in).Names
	}
	in.factFrames.making = make(chan struct{}, 1)
	return in
}

// Links returns how many collectors' frame connections are open.
func (in *Server) Links() int { return int(in.links.Load()) }

// largestReport is the answer of LargestReport at one revision of the assignments, and before some epoch.
type largestReport struct {
	revision, epoch uint64
	size            int
}

// LargestReport returns the size of the largest binary report that any collector may send.
func (in *Server) LargestReport() int {
	head := in.Head()
	if head.Current == nil {
		return wire.MaxReportSize(0)
	}
	if known := in.largest.Load(); known != nil && known.revision == head.Revision && known.epoch == head.NextNumber() {
		return known.size
	}
	lines := 0
	for active := range head.Listers {
		for i, committee := range active.Committees {
			lines = max(lines, len(committee.Lines), head.LongestFolded(i))
		}
	}
	in.largest.Store(&largestReport{head.Revision, head.NextNumber(), wire.MaxReportSize(lines)})
	return wire.MaxReportSize(lines)
}

// Gathering reports whether a window is in its lull, or about to be: its
// reports and its decision then need the processor more than spare links do.
func (in *Server) Gathering() bool { return in.Head().Gathering(in.Now()) }

// caller is an enrolled collector, as of one head.
type caller struct {
	id    uint32
	head  *state.Head
	meter *meter
	// retired says that it is heard only until its last windows are final.
	retired bool
}

func (in *Server) recognise(who principal.Identity) (caller, *wire.Refusal) {
	if !in.Ready() {
		return caller{}, notServing()
	}
	return in.lookUp(who)
}

// lookUp needs an epoch.
func (in *Server) lookUp(who principal.Identity) (caller, *wire.Refusal) {
	head := in.Head()
	c, enrolled := caller{head: head}, false
	for active := range head.Epochs {
		if id, ok := active.CollectorID(who.Name); ok {
			c.id, c.retired, enrolled = id, active.Number < head.Current.Number, true
		}
	}
	if !enrolled || head.IsRevoked(who) {
		return caller{}, wire.Refuse(0, http.StatusForbidden, "collector %q is not enrolled, or is revoked", who.Name)
	}
	m, ok := in.meters.Load(who.Name)
	if !ok {
		refill := rate.Every(min(head.Schedule.Window, 10*time.Second) / perWindow)
		final := rate.NewLimiter(rate.Every(head.Schedule.Window), 2*int(head.Schedule.Horizon()))
		m, _ = in.meters.LoadOrStore(who.Name, &meter{Limiter: rate.NewLimiter(refill, burst), final: final, waiting: make(chan struct{}, mostWaiting)})
	}
	c.meter = m.(*meter)
	return c, nil
}

// committee returns the caller's committee in an epoch, or -1.
func (c caller) committee(active *state.ActiveEpoch) int {
	if active != nil {
		if committee, _, seated := active.Seat(c.id); seated {
			return committee
		}
	}
	return -1
}

// mostLines returns the longest of the caller's lists of lines, among those that a report may name.
func (c caller) mostLines() (lines int) {
	for active := range c.head.Listers {
		if committee := c.committee(active); committee >= 0 {
			lines = max(lines, len(active.Committees[committee].Lines), c.head.LongestFolded(committee))
		}
	}
	return lines
}

// cost prices a body of the given size, out of a limit.
func cost(size, limit int) int { return min(largest, 1+largest*size/max(limit, 4096)) }

func (in *Server) polling(c caller, windows uint64) {
	if in.Polling != nil {
		in.Polling(c.id, int(min(windows, math.MaxUint16)))
	}
}

func (in *Server) answered(refusal *wire.Refusal) *wire.Refusal {
	code := http.StatusAccepted
	if refusal != nil {
		code = refusal.Code
	}
	in.Answered(code)
	return refusal
}
