// Package collector is the edge process. It takes samples of its assigned
// lines, tests each line at every window's close, and sends one sparse report.
package collector

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/kafka"
	"github.com/quorvet/quorvet/internal/collector/memory"
	"github.com/quorvet/quorvet/internal/collector/places"
	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/unwind"
)

// Config describes a collector.
type Config struct {
	// Uplink says how to reach the cluster. The collector logs to its Logger,
	// and sets its OnAssignment, OnAnchors and Why. With a Data folder it sets Graph too.
	Uplink uplink.Config
	// Window is the cluster's window length.
	Window time.Duration
	Test   detect.Config
	// LocalTest says that Test is from a file of the collector's own. Otherwise a metric config of the cluster's replaces it.
	LocalTest bool
	// Version names this build in the list of the fleet.
	Version string
	// Data is the folder for what should survive a restart. If empty, nothing does.
	Data string
	// Poll, if set, is a feed within the process. It is called once for each
	// window, at some time before the close, and may use the detector until it
	// returns. lines are the detector's lines.
	Poll func(window int64, lines []string, d *detect.Detector)
	// OnReport, if set, sees each report just before it is sent.
	OnReport func(wire.Report)
	// Answer, if set, is asked about anchors first, and the cluster only if it returns nil. Drills need it beside aggregators of earlier releases.
	Answer func(question wire.Anchors) *wire.Anchors
	// OnIdle, if set, is called once a window, when it delays no report.
	OnIdle func()
}

// A Collector turns samples into reports. It is a [feed.Sink], and safe for concurrent use.
type Collector struct {
	// unsavedAggregators holds the latest list that keepAggregators has yet to see.
	unsavedAggregators chan []string

	config     Config
	logger     *slog.Logger
	uplink     *uplink.Uplink
	distrust   *distrustKeeper
	relays     *relayFeed
	disk       disk
	stateLog   *stateLog
	sampleLog  *sampleLog     // or nil
	assigned   chan struct{}  // signals a new assignment
	adopted    chan struct{}  // and that it has been taken in
	minutes    chan wire.Span // those that have ended, for the graphs
	tally      tally
	writes     writes
	reasons    reasons
	started    time.Time
	onDisk     []byte                            // what the memory saved with the baselines; only save uses it
	savedSize  int                               // of the last baselines
	unsaved    unsaved                           // only saveRegularly uses it
	faults     func() (wire.ActiveFaults, int64) // the uplink's
	ask        func(wire.Anchors)                // likewise
	now        func() time.Time                  // likewise
	lead       func() time.Duration              // likewise
	guessing   func() bool                       // likewise
	kafka      atomic.Pointer[kafka.Consumer]    // nil unless it reads from Kafka
	knowsLines atomic.Bool                       // it has adopted an assignment
	stopped    atomic.Bool                       // the last save has begun
	probing    atomic.Pointer[detect.Probing]
	pings      atomic.Bool // its own probes are pings

	mu         sync.Mutex // guards what follows
	detector   *detect.Detector
	places     placeTests
	lineTable  lineTable
	memory     *memory.Memory
	running    time.Time // since when, by the cluster's time
	readings   []reading
	lateFaults map[string]lateFault // by line
	found      map[string]finding   // by line
	refound    map[int]bool         // the lines whose verdicts in the last window are those findings
	skew       skew
	stamps     stamps
	generation int32 // grows whenever the lines or the metric config change
	configured int32 // the generation that began with this metric config
	// logging has those of the samples in hand that go to the sample log.
	logging      []loggedRun
	tookState    bool // the samples in hand include a state that is sent on change
	earlyStates  earlyStates
	lack         stateLack
	stats        stats
	unfedWarning rate.Sometimes
	lagWarning   rate.Sometimes
	saveFailures uint64
	saveFailing  bool // the last save failed
	about        wire.About
	aboutPace    *rate.Limiter
}

// New returns a collector with the baselines that config.Data holds.
func New(config Config) (*Collector, error) {
	logger := cmp.Or(config.Uplink.Logger, slog.New(slog.DiscardHandler))
	config, inUse, err := withSavedMetricConfig(config, logger)
	if err != nil {
		return nil, err
	}
	c := &Collector{
		config:   config,
		logger:   logger,
		disk:     disk(config.Data),
		stateLog: openStateLog(disk(config.Data)), sampleLog: newSampleLog(disk(config.Data)),
		assigned: make(chan struct{}, 1),
		adopted:  make(chan struct{}, 1),
		minutes:  make(chan wire.Span),
		detector: detect.New(config.Test, config.Window),
		started:  time.Now(),

		about:     wire.About{Version: config.Version, Config: inUse},
		aboutPace: newAboutPace(),

		unfedWarning: rate.Sometimes{Interval: 10 * explainEvery},
		lagWarning:   rate.Sometimes{Interval: explainEvery},
	}
	c.detector.WatchStates(c.noteState)
	c.detector.WatchDowntimes(c.stateLog.addDowntime)
	c.places.gauges = places.NewGauges(config.Window)
	c.detector.WatchGauges(c.places.gauges.Take)
	c.earlyStates = c.stateLog.early()
	c.memory = memory.New(c.detector, config.Window)
	if err := c.restore(&config.Uplink); err != nil {
		return nil, err
	}
	if c.distrust, err = loadDistrust(c.disk, config.Uplink.Credentials, logger); err != nil {
		return nil, err
	}
	if c.relays, err = c.newRelayFeed(); err != nil {
		return nil, err
	}
	c.unsavedAggregators = make(chan []string, 1)
	config.Uplink.OnAssignment = func(*wire.Assignment) {
		c.noteAggregators(c.uplink.Addresses())
		c.distrust.save()
		select {
		case c.assigned <- struct{}{}:
		default:
		}
	}
	config.Uplink.OnAnchors, config.Uplink.Window = c.onAnchors, config.Window
	config.Uplink.Why, config.Uplink.WarmsUp = c.reasons.find, true
	if c.disk != "" {
		config.Uplink.Graph, config.Uplink.Owes = c.drawGraph, true
	}
	c.uplink = uplink.New(config.Uplink)
	c.probing.Store(new(detect.ProbingOf(config.Test)))
	c.uplink.SetAbout(c.about)
	c.faults, c.ask, c.now, c.lead, c.guessing = c.uplink.ActiveFaults, c.askCluster, c.uplink.Now, c.uplink.Lead, c.uplink.Guessing
	return c, nil
}

// Uplink returns the collector's connection to its cluster.
func (c *Collector) Uplink() *uplink.Uplink { return c.uplink }

// Run reports each window that closes until ctx ends, and then saves the baselines.
func (c *Collector) Run(ctx context.Context) error {
	var background sync.WaitGroup
	defer unwind.Wait(&background)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	background.Go(func() { c.uplink.Run(ctx) })
	background.Go(func() { c.keepDistrust(ctx) })
	background.Go(func() { c.keepAggregators(ctx) })
	background.Go(func() { c.followMetricConfigs(ctx) })

	if err := c.adoptNext(ctx, nil); err != nil || ctx.Err() != nil {
		return err
	}
	background.Go(func() { c.relays.Run(ctx) })
	if c.disk != "" {
		background.Go(func() { c.saveRegularly(ctx) })
		background.Go(func() { c.keepSeats(ctx) })
		background.Go(func() { c.keepLinesFile(ctx) })
		background.Go(func() { c.keepGraphs(ctx) })
	}
	return c.reportWindows(ctx)
}

func (c *Collector) schedule() wire.Schedule { return c.currentLineTable().assignment.Schedule() }
