package collector

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// clockCheck bounds a wait within a window, since the cluster's time may be corrected meanwhile. It shares a wake-up with the uplink's saves.
const clockCheck = 2 * time.Second

// A chore is work that each window needs, in the time from earliest to latest
// before its close, as shares of a window. The moment is drawn at random, so
// that collectors on one machine take turns.
type chore struct {
	earliest, latest float64
	do               func(c *Collector, window int64)
	// needed, if set, says whether it is worth waking for.
	needed func(c *Collector) bool
}

// chores leave as little as possible to the close, and keep clear of the two seconds
// after it, in which the cluster decides. Each forecast covers only the lines
// whose last polls have come since the one before, so a line is seldom tested twice.
var chores = []chore{
	{0.8, 0.75, (*Collector).learn, nil},
	{0.75, 0.25, (*Collector).poll, (*Collector).polls},
	{0.2, 0.1, (*Collector).forecast, (*Collector).forecasts},
	{0.1, 0.05, (*Collector).forecast, (*Collector).forecasts},
	{0.05, 0.02, (*Collector).forecast, (*Collector).forecasts},
	{0.006, 0.003, (*Collector).forecast, (*Collector).forecasts},
	{0, 0, (*Collector).report, nil},
}

// reportWindows starts with the first window still open. An earlier one may
// have been reported by this collector's last run, and has no samples in this one.
func (c *Collector) reportWindows(ctx context.Context) error {
	for first := c.resume(); ; first = c.schedule().LastClosed(c.now()) + 1 {
		c.rewind(first)
		if err := c.reportFrom(ctx, first); !errors.Is(err, errSetBack) {
			return err
		}
		c.logger.Warn(errSetBack.Error())
		c.mu.Lock()
		c.readings, c.lateFaults = nil, nil // They are dated by the old time.
		c.mu.Unlock()
	}
}

// resume returns the run's first window, once that has the last run's samples. It may have closed meanwhile, but they must count in no other.
func (c *Collector) resume() int64 {
	if c.sampleLog == nil {
		return c.schedule().LastClosed(c.now()) + 1
	}
	c.retakeSamples()
	return min(c.sampleLog.lastSealed(), c.schedule().LastClosed(c.now())) + 1
}

// errSetBack says that the cluster's time has gone back by over a minute, as a restore can make it, or is not what the collector guessed at its start.
var errSetBack = errors.New("the cluster's time was set back, or is not what this machine's clock gave")

// rewind forgets all that is dated from a window on, here or in what an earlier run saved.
func (c *Collector) rewind(window int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.detector.Open(window, c.lineTable.assignment.Schedule().Lag)
	c.sampleLog.seal(window - 1)
	c.running = c.now()
	c.memory.Rewind(window, c.running)
	c.takeEarlyStates()
}

func (c *Collector) reportFrom(ctx context.Context, window int64) error {
	for wasLate := time.Duration(0); ; window++ {
		schedule := c.schedule()
		window = max(window, schedule.LastClosed(c.now())-schedule.Horizon()+1)
		for _, next := range chores {
			if next.needed != nil && !next.needed(c) {
				continue
			}
			share := next.latest + rand.Float64()*(next.earliest-next.latest)
			due := schedule.Close(window).Add(-time.Duration(share * float64(schedule.Window)))
			if err := c.await(ctx, due); err != nil || ctx.Err() != nil {
				return err
			}
			next.do(c, window)
		}
		// After one stall it catches up. If it goes on falling behind, no report of its would count any more.
		late := c.now().Sub(schedule.Close(window))
		if late > wasLate && wasLate > wire.Cutoff/4 {
			through := schedule.LastClosed(c.now()) + 1
			c.logger.Warn("this collector needs more processor time: skipping windows, in which it has no verdicts", "from", window+1, "through", through)
			for ; window < through; window++ {
				c.reportNoData(window + 1)
			}
			late = 0
		}
		wasLate = late
	}
}

// await adopts new assignments until a moment of the cluster's time, or the end of ctx.
func (c *Collector) await(ctx context.Context, due time.Time) error {
	for ctx.Err() == nil {
		var elapsed <-chan time.Time
		wait := due.Sub(c.now())
		if wait > c.config.Window+c.schedule().Lag+time.Minute || c.uplink.Misdated() {
			return errSetBack
		}
		if wait > 0 {
			elapsed = time.After(min(wait, clock.UntilTick(clockCheck)))
		} else if len(c.assigned) == 0 {
			return nil
		}
		if err := c.adoptNext(ctx, elapsed); err != nil {
			return err
		}
	}
	return nil
}

// adoptNext adopts the next assignment, unless ctx ends or giveUp fires first.
func (c *Collector) adoptNext(ctx context.Context, giveUp <-chan time.Time) error {
	select {
	case <-c.assigned:
		return c.adopt(c.uplink.Assignment())
	case <-ctx.Done():
	case <-giveUp:
	}
	return nil
}

// learn does what the window before left for later.
func (c *Collector) learn(window int64) {
	c.followStamps()
	c.mu.Lock()
	c.detector.Learn()
	c.takeEarlyStates()
	for _, warning := range c.detector.Warnings() {
		c.logger.Warn(warning)
	}
	for metric, takenFor := range c.detector.Guesses {
		c.logger.Info("guessed what a metric means: if it is wrong, say so in --config", "metric", metric, "taken_for", takenFor)
	}
	c.uplink.SetPolling(c.detector.Interval())
	news := c.newsFor(window)
	c.memory.Advance(window, c.lineTable.index, news)
	c.askForAnchors(window, news)
	c.reportWarmup(news)
	c.noteWarming()
	c.noteStateLack()
	c.mu.Unlock()
	c.noteMinute(window)
	c.describeSelf()
	if c.config.OnIdle != nil {
		c.config.OnIdle()
	}
}

func (c *Collector) polls() bool { return c.config.Poll != nil }

func (c *Collector) poll(window int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.config.Poll(window, c.lineTable.lines, c.detector)
}
