package collector

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/kafka"
	"github.com/quorvet/quorvet/internal/collector/memory"
)

// Consumer returns a function that feeds the collector from Kafka until its context ends. Call it before Run and Serve.
func (c *Collector) Consumer(config kafka.Config) (run func(context.Context) error, err error) {
	saved, err := readJSON[kafka.Saved](c.disk, kafkaFile, kafka.Version)
	if errors.Is(err, errDamaged) { // Nothing says whether records have expired unread.
		c.stateLog.addLoss()
	}
	if err := c.disk.setAside(kafkaFile, err, c.logger); err != nil {
		return nil, err
	}
	consumer, err := kafka.New(config, saved, kafkaHost{c}, c.logger)
	if err != nil {
		return nil, err
	}
	c.kafka.Store(consumer)
	return consumer.Run, nil
}

// kafkaHost is a [kafka.Host]. The consumer calls it with its own lock held, so the collector never calls the consumer with its own.
type kafkaHost struct{ *Collector }

func (c kafkaHost) Now() time.Time { return c.now() }

func (c kafkaHost) OnChange(s *feed.Series) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.detector.OnChange(&detect.Stream{Metric: s.Metric, OfLabels: int(s.OfLabels), Labels: s.Labels})
}

func (c kafkaHost) ForgetStates(lines []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range lines {
		if line, tested := c.lineTable.index[name]; tested {
			c.detector.ForgetStates(line)
		}
	}
}

func (c kafkaHost) HasUnprovenState(name string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	line, tested := c.lineTable.index[name]
	return tested && c.detector.HasUnprovenState(line)
}

func (c kafkaHost) Duty() kafka.Duty {
	c.mu.Lock()
	defer c.mu.Unlock()
	duty := kafka.Duty{Lines: c.lineTable.index, Nodes: c.lineTable.nodes, Generation: c.generation, Window: c.config.Window, Lead: c.clusterLead()}
	duty.NodeOf, duty.Guessed, duty.Configured = c.lineTable.nodeOf, c.guessing(), c.configured
	duty.OnChange = append(c.detector.OnChangeMetrics(), c.lack.awaited...)
	duty.LacksStates = c.lack.some || len(c.lack.awaited) > 0
	duty.Inherited, duty.Alive = c.lack.inherited, c.lack.alive
	if a := c.lineTable.assignment; a != nil {
		duty.Lag = a.Schedule().Lag
	}
	return duty
}

// A stateLack is what the topic's past could still tell of states that are sent on change.
type stateLack struct {
	some      bool            // such states are in use, and a line lacks one
	awaited   []string        // those that lines' earlier collectors were sent, and this one has not been
	inherited map[string]bool // lines whose anchors say whether they have any
	alive     map[string]bool // lines whose other samples show that they work
}

// noteStateLack looks at every line, so it is done once a window. The caller holds the lock.
func (c *Collector) noteStateLack() {
	if c.lack = (stateLack{}); c.kafka.Load() == nil {
		return
	}
	c.lack.some, c.lack.inherited, c.lack.alive = c.detector.LacksStates(), map[string]bool{}, map[string]bool{}
	for line, name := range c.lineTable.lines {
		if c.lack.some && c.detector.ShowsLife(line) {
			c.lack.alive[name] = true
		}
		if c.memory.Inherited(name) {
			c.lack.inherited[name] = true
		}
		doubt := c.memory.Doubt(name)
		if doubt.Reason == memory.NoSamples && !slices.Contains(c.lack.awaited, doubt.Metric) && c.detector.OnChange(&detect.Stream{Metric: doubt.Metric}) {
			c.lack.awaited = append(c.lack.awaited, doubt.Metric)
		}
	}
}

// lags says by how much the stream of each line is behind, for those whose is.
type lags map[string]time.Duration

func (c *Collector) behind() lags {
	if consumer := c.kafka.Load(); consumer != nil {
		return consumer.Behind()
	}
	return nil
}

func (l lags) longest() (most time.Duration) {
	for _, by := range l {
		most = max(most, by)
	}
	return most
}

func (l lags) explain(w io.Writer) {
	for _, line := range slices.Sorted(maps.Keys(l)) {
		fmt.Fprintf(w, "%s is blind: its samples from Kafka are %v behind\n", line, l[line].Round(time.Second))
	}
}

const whySought = "Kafka's past is being read for its link's state: have its device repeat that"

// sought returns the lines that are blind for that reason.
func (c *Collector) sought() map[string]bool {
	if consumer := c.kafka.Load(); consumer != nil {
		return consumer.Sought()
	}
	return nil
}

// soughtAtClose is sought for a window's report. A line's first samples may be what suggests that it has a state, so they are looked at first.
func (c *Collector) soughtAtClose() map[string]bool {
	c.mu.Lock()
	c.lack.some = c.lack.some || c.kafka.Load() != nil && c.detector.LacksStates()
	c.mu.Unlock()
	return c.sought()
}

// withholdBehind lets a line whose stream is behind alert, as by a probe, but not read healthy. The caller holds the lock.
func (c *Collector) withholdBehind(values []float64, behind lags) []float64 {
	if len(behind) == 0 {
		return values
	}
	c.lagWarning.Do(func() {
		c.logger.Warn("lines are blind while their samples from Kafka or a relay are behind", "lines", len(behind), "lag", behind.longest().Round(time.Second))
	})
	return c.withholdHealthLocked(values, maps.Keys(behind))
}

// withholdHealthLocked returns the values with some lines blind, unless they show a clear fault.
func (c *Collector) withholdHealthLocked(values []float64, lines iter.Seq[string]) []float64 {
	values = slices.Clone(values)
	for name := range lines {
		if line, tested := c.lineTable.index[name]; tested && !memory.ClearFault(values[line]) {
			values[line] = math.NaN()
		}
	}
	return values
}

// kafkaPlace notes how far the consumer has read, and returns a function that writes that down.
// It is noted before the baselines are saved and written after, so that a crash repeats samples and loses none.
func (c *Collector) kafkaPlace() (write func() error) {
	consumer := c.kafka.Load()
	if consumer == nil {
		return func() error { return nil }
	}
	saved, err := consumer.Save()
	return func() error {
		if err != nil {
			return err
		}
		return c.disk.write(kafkaFile, saved)
	}
}

func (c *Collector) addKafkaMetrics(add promauto.Factory) {
	gauge := func(name, help string, read func() float64) {
		add.NewGaugeFunc(prometheus.GaugeOpts{Subsystem: "kafka", Name: name, Help: help}, read)
	}
	counter := func(name, help string, read func() int64) {
		add.NewCounterFunc(prometheus.CounterOpts{Subsystem: "kafka", Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	gauge("lag_seconds", "The most by which a line's samples are behind, or 0 if none is.", func() float64 { return c.behind().longest().Seconds() })
	gauge("behind_lines", "Lines that may not be called healthy, because their samples are behind.", func() float64 { return float64(len(c.behind())) })
	consumer := c.kafka.Load()
	if consumer == nil {
		return
	}
	gauge("partitions", "Partitions that the collector follows.", func() float64 { return float64(consumer.Stats().Partitions) })
	counter("bad_records_total", "Records, or whole batches, that could not be read in full.", func() int64 { return consumer.Stats().BadRecords })
	counter("followed_bytes_total", "Bytes received from the partitions that it follows.", func() int64 { return consumer.Stats().FollowedBytes })
	counter("own_bytes_total", "Uncompressed bytes of its own nodes' records.", func() int64 { return consumer.Stats().OwnBytes })
}
