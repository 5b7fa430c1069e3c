// Package uplink is a collector's side of [wire.ReportProtocol]. It keeps links
// to the aggregators that own the collector's committee, delivers reports
// through their failures, and learns the assignment and the time from them.
//
// An idle Uplink costs one goroutine and one more for each link, so that a
// process can host thousands.
package uplink

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/durable"
	"github.com/quorvet/quorvet/internal/support/unwind"
)

// Credentials prove who the collector is, and check that a server is one of its aggregators.
type Credentials interface {
	ClientTLS(protocol string) *tls.Config
}

// Config says how to reach a cluster. Only Credentials and Seeds are required.
type Config struct {
	Credentials Credentials
	// Seeds are aggregators' addresses. Once one has answered, the assignment's list takes their place: see second_opinion.go.
	Seeds []string
	// First, if it is one of the Seeds, is tried first. The others are tried in a random order.
	First string
	// Window, if set, is the length that the collector expects of the cluster's windows.
	Window time.Duration
	Logger *slog.Logger
	// OnAssignment is called from Run with the first assignment, and again
	// whenever it changes. No link is replaced while it runs.
	OnAssignment func(*wire.Assignment)
	// OnAnchors is called with an aggregator's question or answer about anchors, and returns any reply.
	// Without it, the answer is that no line needs any.
	OnAnchors func(wire.Anchors) *wire.Anchors
	// Why, if set, returns why a line was an outlier in a recent window, strongest reason first. It must not block.
	Why func(window int64, line string) []wire.Reason
	// Graph, if set, returns what the collector has measured on a line. It may wait for a disk.
	Graph func(line string, query wire.GraphQuery) wire.Graph
	// ConfigID names the cluster's metric config that the collector has already, if any.
	ConfigID string
	// WarmsUp says that the collector sends warm-up reports, so that a change waits for them however slow the first is.
	WarmsUp bool
	// NoFacts says that the collector has no use for changes to its lines' addresses and ping limits. A simulated
	// fleet sets it, since one process cannot keep a copy of those for each of thousands of collectors.
	NoFacts bool
	// Spool, if set, is a folder in which reports outlast a restart.
	Spool string
	// DiskRoom returns the free and total bytes of a folder's disk. Only tests need to set it.
	DiskRoom func(dir string) (free, total uint64, _ error)
	// AssignmentFile, if set, keeps the assignment for a start at which no aggregator answers.
	AssignmentFile string
	// Boot, if set, names this boot of the machine and says how long ago it was. A restart within one boot then needs no wall clock.
	Boot func() (id string, uptime time.Duration)
	// Owes says that the caller may have reports on its last run's windows. Until OwesNothing, no aggregator is told that a report is lacking.
	Owes bool
	// Dial opens TCP connections. Pass a [net.Dialer]'s DialContext to bind a source address.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// An Uplink connects one collector to its cluster. It is safe for concurrent use.
type Uplink struct {
	drawing atomic.Int32 // calls of config.Graph that have not returned

	config     Config
	clock      clock
	tipping    tipping
	spool      spool
	spooling   spooling
	assignment atomic.Pointer[wire.Assignment]
	refused    atomic.Uint64
	received   atomic.Uint64 // frames other than requests and refusals, on all links
	luck       float64       // in [0, 1): this collector's place in waits that the fleet shares
	wake       chan struct{} // tells Run that a link or the assignment changed
	rejected   chan struct{} // see Rejected
	misdated   atomic.Bool   // see Misdated

	archiveFiles sync.Mutex // held while the archive's files are read or changed, and taken before mu

	mu           sync.Mutex // guards what follows, and every route and link; never held during I/O
	routes       []*route   // in order of preference
	duty         *wire.Duty // that gave the order
	pending      []*pending // the reports on windows that are not final, oldest first
	archive      []*bundle  // the older ones, oldest first
	forgotten    uint64     // the epoch of the last list on which an aged report was refused
	decided      int64
	polling      int // windows between polls
	faults       wire.ActiveFaults
	faultsOf     int64            // the window that they cover, at least
	stranded     time.Time        // since when there has been no link
	first        *route           // the one that is being dialled for a first link
	round        time.Time        // when a collector with no link tries again
	failed       time.Time        // when a route last did
	linkedAt     time.Time        // when the last first link opened
	fetching     *link            // the one link that has been asked for the assignment
	fetchingFrom *wire.Assignment // the one from which it was asked for a difference, if any
	behind       time.Time        // since when every Status has named an older revision than ours

	saved    *savedAssignment // by the last run, until one is fetched
	lastRun  lastRun
	disowned bool // the cluster has refused this collector since the last Status

	search search

	heard  time.Time // the cluster's time in the last Status
	outage Outage
	hold   *hold // or nil

	addresses completeness

	about         *wire.About // or nil; it is replaced when it changes
	configID      string      // of the last metric config that came
	metricConfigs chan string
	// acknowledged is the function of that name, but in tests.
	acknowledged func(net.Conn) bool
}

type pending struct {
	window int64
	epoch  uint64
	frame  []byte
	// lines is the list that it is on, if that is known. outdated says that an aggregator has refused that list.
	lines    []string
	outdated bool
	// relistOn, if set, is the list that it is sent on instead.
	relistOn *wire.Duty
	// sent are the links that have carried it as a report, and copied the last to have carried a copy.
	sent   []*link
	copied *link
	// wave is how long a storm's reports take. Their copies follow in a second wave, since a set needs only the first.
	wave time.Duration
	// silenced is when the newest silence or answers that it rests on began, and held says that no link may carry it yet: see outage.go.
	silenced time.Time
	held     bool
	// doubtFrom, if set, is from when on the addresses were not known to be complete as it was made: see complete.go.
	doubtFrom time.Time
	dead      []fdr.PlaceKey // as in Silences
	// spoolAt is when it should be on the disk, and inherited says that it is from there.
	spoolAt   time.Time
	inherited bool
	// guessed says that its window is by a time which no aggregator has confirmed: see recall.go.
	// afterReset says that its run began with a clock that had gone back.
	guessed, afterReset bool
	// aged says that it is older than the horizon, so that the collector can no longer correct it.
	aged bool
	// thawed says that it is back from the archive, which still has it.
	thawed bool
	// blamed has the addresses of its lines, if it blames a silence: see blame.go.
	blamed []byte
}

// rewrite changes the report, unless it cannot be read.
func (p *pending) rewrite(change func(*wire.Report)) {
	report := wire.Report{Epoch: p.epoch, Window: p.window}
	if p.decode(&report.Report) {
		change(&report)
		p.window, p.frame = report.Window, wire.Frame(wire.KindReport, report.Encode())
	}
}

// decode reports whether the report can be read.
func (p *pending) decode(into *fdr.Report) bool {
	_, _, findings, err := wire.SplitReport(p.frame[wire.HeaderSize:])
	return err == nil && findings.Decode(into, math.MaxInt32) == nil
}

// New returns an Uplink that connects once it runs.
func New(config Config) *Uplink {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.OnAnchors == nil {
		config.OnAnchors = NoAnchors
	}
	if config.Dial == nil {
		config.Dial = (&net.Dialer{KeepAlive: -1}).DialContext // The protocol has its own pings.
	}
	if config.DiskRoom == nil {
		config.DiskRoom = durable.Room
	}
	u := &Uplink{config: config, luck: rand.Float64(), wake: make(chan struct{}, 1), rejected: make(chan struct{})}
	u.configID, u.metricConfigs = cmp.Or(config.ConfigID, wire.DefaultConfig), make(chan string, 1)
	u.acknowledged = acknowledged
	u.clock.start()
	u.search.note(config.Seeds, "")
	for _, i := range rand.Perm(len(config.Seeds)) {
		at := len(u.routes)
		if config.Seeds[i] == config.First {
			at = 0
		}
		u.routes = slices.Insert(u.routes, at, &route{address: config.Seeds[i]})
	}
	if config.Spool != "" {
		u.loadSpool()
		u.loadArchive()
	}
	u.lastRun.owing = config.Owes
	if len(u.pending) > 0 {
		u.lastRun.newest = u.pending[len(u.pending)-1].window
	}
	if config.AssignmentFile != "" {
		u.loadAssignment()
	}
	return u
}

// Run keeps the links up until ctx ends, and returns once they are closed.
func (u *Uplink) Run(ctx context.Context) {
	var links sync.WaitGroup
	defer unwind.Wait(&links)
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	if u.config.Spool != "" {
		u.spooling.start()
		links.Go(func() { u.keepSpool(ctx) })
	}
	if u.config.AssignmentFile != "" {
		links.Go(func() { u.keepAssignment(ctx) })
	}

	var announced *wire.Assignment
	for {
		timer.Reset(u.reconcile(ctx, &links))
		if a := u.Assignment(); a != announced && u.config.OnAssignment != nil {
			announced = a
			u.config.OnAssignment(a)
			u.mu.Lock()
			u.relistOutdated()
			u.mu.Unlock()
		}
		select {
		case <-ctx.Done():
			return
		case <-u.wake:
		case <-timer.C:
		}
	}
}

// Assignment returns the current assignment, or nil before the first. It is
// shared within the process, and must not be changed.
func (u *Uplink) Assignment() *wire.Assignment { return u.assignment.Load() }

// Now returns the cluster's time, which is known once there is an assignment.
// Once an aggregator has answered, it does not depend on this machine's wall clock.
func (u *Uplink) Now() time.Time { return u.clock.now() }

// Linked returns the number of open links.
func (u *Uplink) Linked() int {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.linked()
}

func (u *Uplink) linked() (n int) {
	for range u.links {
		n++
	}
	return n
}

// Pending returns the number of reports whose windows are not known to be final.
func (u *Uplink) Pending() int {
	u.mu.Lock()
	defer u.mu.Unlock()
	return len(u.pending)
}

// Decided returns the last window that is known to be final.
func (u *Uplink) Decided() int64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.decided
}

// ActiveFaults returns the newest word on the collector's lines, or nil if its aggregators give none.
// It covers at least the windows up to the one that is returned, but for missed ones.
func (u *Uplink) ActiveFaults() (_ wire.ActiveFaults, window int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.faults, u.faultsOf
}

// Refused returns how many times an aggregator has refused a report for good.
func (u *Uplink) Refused() uint64 { return u.refused.Load() }

// Send delivers a report, and keeps it for other aggregators until its window is
// final or there is no room. It never blocks, and does not keep the report's slices.
// It replaces a report on the same window under another epoch.
func (u *Uplink) Send(report wire.Report) { u.SendSilences(report, Silences{}) }

// SendSilences is Send for a report that rests on probes of addresses.
func (u *Uplink) SendSilences(report wire.Report, silences Silences) {
	if send, wait := u.prepare(report, silences); wait > 0 {
		time.AfterFunc(wait, send)
	} else {
		send()
	}
}

// Prepare encodes a report now, and returns the rest of Send. A large report should wait for this collector's turn.
func (u *Uplink) Prepare(report wire.Report) (send func(), wait time.Duration) {
	return u.prepare(report, Silences{})
}

func (u *Uplink) prepare(report wire.Report, silences Silences) (send func(), wait time.Duration) {
	p := &pending{window: report.Window, epoch: report.Epoch, silenced: silences.Newest, dead: silences.Dead, frame: wire.Frame(wire.KindReport, report.Encode())}
	if u.config.Spool != "" && !slices.ContainsFunc(report.P, func(p fdr.P) bool { return p >= fdr.Strong }) {
		p.spoolAt = time.Now().Add(spoolDelay)
	}
	if a := u.Assignment(); a != nil {
		size := wire.Copies * len(p.frame)
		wait, p.wave = a.Turn(report.Window, size)/wire.Copies, a.Spread(report.Window, size)/wire.Copies
		if duty := a.For(report.Window); duty.Epoch == report.Epoch {
			p.lines = duty.Lines
		}
		if len(silences.Began) > 0 {
			u.noteSilences(a.Schedule().Close(report.Window), silences.Began)
			p.blamed = blame(a.For(report.Window), report, silences.Began, u.heardOfAddresses())
		}
	}
	if !p.spoolAt.IsZero() {
		return func() { u.submit(p) }, wait
	}
	submitted := u.spooling.expect()
	return func() {
		u.submit(p)
		submitted()
		u.spool.wake()
	}, wait
}

func (u *Uplink) submit(report *pending) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if report.window <= u.decided || u.misdated.Load() {
		return
	}
	report.guessed = u.saved != nil && !u.clock.set && (report.window > u.lastRun.newest || u.lastRun.guessed)
	report.afterReset = report.guessed && u.saved.clockWentBack
	u.dropSupersededLocked(report)
	u.archive = slices.DeleteFunc(u.archive, func(b *bundle) bool { return b.first >= report.window })
	report.held, report.doubtFrom = u.holds(report), u.doubtLocked(report.window)
	at := len(u.pending)
	for at > 0 && u.pending[at-1].window > report.window {
		at--
	}
	u.pending = slices.Insert(u.pending, at, report)
	newest := report.window
	if report.guessed { // A clock that is far ahead must not expire the last run's reports.
		newest = u.pending[0].window + int64(len(u.pending)-1)
	}
	if a := u.Assignment(); a != nil {
		u.trim(a.Schedule(), newest)
	}
	u.deliver(report)
	if u.config.Spool != "" {
		time.AfterFunc(time.Until(report.spoolAt), u.spool.wake)
	}
}

// dropSupersededLocked makes way for a report. It visits none on an older window, since an outage can leave thousands.
func (u *Uplink) dropSupersededLocked(report *pending) {
	older := len(u.pending)
	for older > 0 && u.pending[older-1].window >= report.window {
		older--
	}
	kept := slices.DeleteFunc(u.pending[older:], func(p *pending) bool {
		outrun := p.inherited // The cluster's time has been set back.
		return outrun || p.window == report.window && p.epoch != report.epoch
	})
	u.pending = u.pending[:older+len(kept)]
}

// SendTo sends a report once, on the open link of that rank (0 is the most
// preferred), if there is one. No honest collector needs it.
func (u *Uplink) SendTo(rank int, report wire.Report) {
	frame := wire.Frame(wire.KindReport, report.Encode())
	u.mu.Lock()
	defer u.mu.Unlock()
	for l := range u.links {
		if rank == 0 {
			l.send(frame)
		}
		rank--
	}
}

const (
	// agedBytes bounds the reports in memory that are older than the horizon, which only a long outage leaves.
	agedBytes = 32 << 20
	// pendingBytes is about what each takes beside its contents.
	pendingBytes = 256
)

// trim archives the oldest reports. It drops those beyond agedBytes, which takes a collector with no disk that works.
func (u *Uplink) trim(schedule wire.Schedule, newest int64) {
	var over int64
	var size int
	lastAged := newest - schedule.Horizon()
	for _, p := range slices.Backward(u.pending) {
		if !p.aged && p.window > lastAged {
			continue
		}
		p.aged = true
		if size += len(p.frame) + len(p.blamed) + pendingBytes; size > agedBytes {
			over = max(over, p.window)
		}
	}
	if over > 0 {
		u.pending = slices.DeleteFunc(u.pending, func(p *pending) bool { return p.window <= over })
	}
	u.bundleOldestLocked(schedule, newest, size)
}

// forget drops the reports up to and including a window.
func (u *Uplink) forget(window int64) {
	u.pending = slices.DeleteFunc(u.pending, func(p *pending) bool { return p.window <= window })
	u.archive = slices.DeleteFunc(u.archive, func(b *bundle) bool { return b.last <= window })
}

// links yields the open links in order of preference.
func (u *Uplink) links(yield func(*link) bool) {
	for _, r := range u.routes {
		if r.link != nil && !yield(r.link) {
			return
		}
	}
}

func (u *Uplink) nudge() {
	select {
	case u.wake <- struct{}{}:
	default:
	}
}
