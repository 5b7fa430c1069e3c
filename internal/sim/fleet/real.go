package fleet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/child"
	"github.com/quorvet/quorvet/internal/sim/pace"
	"github.com/quorvet/quorvet/internal/sim/scenario"
	"github.com/quorvet/quorvet/internal/sim/telemetry"
	"github.com/quorvet/quorvet/internal/sim/world"
)

// The files that a real collector's folder gains.
const (
	configName = "simulated.yaml"
	logName    = "collector.log"
	pidName    = "collector.pid"
	// warmName says that its warm-up is over, so that it sees the faults at once if the fleet is started again.
	warmName = "collector.warm"
)

// CheckReal refuses what only collectors in the fleet's own process can do.
func (c Config) CheckReal() error {
	s := c.Scenario
	switch {
	case !c.Real && s.Degraded+s.Households > 0 && s.Source == scenario.Metrics:
		return errors.New("--degraded and --households need --real or --source p-values")
	case !c.Real:
		return nil
	case s.Source != scenario.Metrics:
		return errors.New("--real feeds collectors metrics, so it cannot go with --source p-values")
	case s.Loses() || s.Stragglers > 0 || s.LateCommittees > 0 || c.ReconnectEvery > 0 || c.LogDir != "":
		return errors.New("--real cannot cut off, delay or log a real collector's reports: leave out --lose, --stragglers, --late-committees, --reconnect-every and --log-sent")
	case c.Polls < 1 || roundsAWindow%c.Polls != 0:
		return errors.New("--polls must be 1, 2, 5 or 10")
	}
	return nil
}

// WarmUp returns how long real collectors are fed before any fault is planted.
func (c Config) WarmUp(window time.Duration) time.Duration {
	if !c.Real {
		return 0
	}
	windows := c.warmWindows()
	if c.Scenario.Degraded > 0 { // At most: see feeder.isWarm.
		windows = max(windows, portWarmPolls) + world.PlaceCycle
	}
	return window * time.Duration(windows)
}

// isReal reports whether a collector is a process of its own: each that runs the test. It is then as late as it really is.
func (f *fleet) isReal(id uint32) bool { return f.Real && f.tests(&member{id: id}) }

// runReal starts and feeds the real collectors until ctx ends, or one of them exits.
func (f *fleet) runReal(ctx context.Context) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	processes, err := child.NewGroup("")
	if err != nil {
		return err
	}
	defer processes.Close()
	running, stop := processes.Supervise(ctx)
	defer stop()
	var feeders errgroup.Group
	for _, one := range f.feeders {
		if err = startCollector(processes, binary, one.dir); err != nil {
			stop()
			break
		}
		feeders.Go(func() error { one.run(running); return nil })
	}
	f.logUsage(running)
	return errors.Join(err, feeders.Wait(), context.Cause(running))
}

// usageWindows is how many windows one line of logUsage covers.
const usageWindows = 6

// logUsage tells what this machine's real collectors take, until ctx ends.
func (f *fleet) logUsage(ctx context.Context) {
	var before child.Usage
	for span := usageWindows * f.schedule.Window; pace.Sleep(ctx, time.Until(time.Now().Truncate(span).Add(span+f.schedule.Window*3/4))); {
		now, count := RealUsage(f.Dir)
		if each := time.Duration(count * usageWindows); count > 0 && before.CPU > 0 {
			f.logger.Info("what a real collector takes in a window", "collectors", count,
				"cpu", (now.CPU-before.CPU)/each, "waited", (now.Waited-before.Waited)/each, "most_mib", now.PeakMemory>>20)
		}
		before = now
	}
}

func startCollector(processes *child.Group, binary, dir string) error {
	config := filepath.Join(dir, configName)
	// An earlier run's address may be another collector's by now.
	if err := errors.Join(os.WriteFile(config, testConfig(), 0o600), os.RemoveAll(addressPath(dir))); err != nil {
		return err
	}
	log, err := os.Create(filepath.Join(dir, logName))
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(binary, "collector", dir, "--listen=127.0.0.1:0", "--config="+config)
	cmd.Stderr = log
	process, err := processes.Start(filepath.Base(dir), cmd)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, pidName), []byte(strconv.Itoa(process.ID())), 0o600)
}

func addressPath(dir string) string { return filepath.Join(dir, "data", "address") }

// testConfig is telemetry.Config as an operator would write it, under the names that the metrics get from Influx.
func testConfig() []byte {
	text, config := []byte("metrics:\n"), telemetry.Config()
	for _, story := range telemetry.Stories {
		m := config.Metrics[story.Name]
		text = fmt.Appendf(text, "  %s_%s:\n    kind: %s\n    bad: %s\n    burst: %v\n", measurement, story.Name, m.Kind, m.Bad, m.Burst)
		if m.Tolerance.Stated {
			text = fmt.Appendf(text, "    tolerance: %v\n", m.Tolerance)
		}
	}
	return fmt.Appendf(text, "  %s: {measures: decibels, bad: low}\n", telemetry.PortMetric)
}

// RealUsage adds up what has been used by the real collectors that fleets have started from a cluster's folder, and that still run.
func RealUsage(dir string) (total child.Usage, count int) {
	paths, _ := filepath.Glob(filepath.Join(folder.CollectorDir(dir, "*"), pidName)) // Only a bad pattern fails.
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		if id, err := strconv.Atoi(string(text)); err == nil {
			if usage, ok := child.UsageOf(id); ok {
				total, count = total.Plus(usage), count+1
			}
		}
	}
	return total, count
}
