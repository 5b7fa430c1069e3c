package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/internal/collector"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/probe"
	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/join"
	"github.com/quorvet/quorvet/internal/support/clock"
)

type collectorCommand struct {
	Dir        string        `arg:"" help:"The collector's folder: DIR/collectors/NAME, a copy of it, or a new one to join in."`
	Probe      string        `placeholder:"icmp|tcp" help:"Ping the lines, or connect to them, at the inventory's addresses."`
	ProbeEvery time.Duration `placeholder:"TIME" help:"Probe each line this often, whatever its other collectors do. By default they share about one probe a second."`
	Config     string        `placeholder:"FILE" help:"Each metric's kind and bad direction, in YAML."`
	Feeds      feedFlags     `embed:""`
	Data       string        `placeholder:"PATH" help:"Where to keep baselines and the list of lines. Default: data/ in the collector's folder."`
	Joining    joinFlags     `embed:""`
	Kafka      kafkaFlags    `embed:""`
}

func (collectorCommand) Help() string {
	return `With --probe, the collector measures its lines by itself. It also takes Influx line protocol at /write and /api/v2/write, and Prometheus remote write at /api/v1/write. With --kafka, it reads its lines' samples from a topic. It lists the lines to poll at /lines, at /targets for Prometheus, and in data/lines.txt. Its address is in data/address.

Examples:

	quorvet collector fleet/collectors/collector-0 --probe icmp
	quorvet collector edge-7 --join-file edge-7.token --probe icmp
	quorvet collector fleet/collectors/collector-0 --line-label node,port --config dsl.yaml
	quorvet collector fleet/collectors/collector-0 --kafka kafka-1:9092,kafka-2:9092 --kafka-topic telemetry
	curl -d 'dsl,line=line-7 snr=31.5' "http://$(cat fleet/collectors/collector-0/data/address)/write"`
}

func (c collectorCommand) Run(ctx context.Context, logger *slog.Logger) error {
	data := cmp.Or(c.Data, filepath.Join(c.Dir, "data"))
	joiner := join.Client{Dir: c.Dir, Logger: logger, Dial: new(net.Dialer).DialContext}
	if c.Joining.JoinOnly {
		return c.Joining.joinAndExit(ctx, joiner, data)
	}
	self, err := c.Joining.load(ctx, joiner)
	if err != nil {
		return err
	}
	feeds, err := c.Feeds.feeds()
	if err != nil {
		return err
	}
	test, err := readTestConfig(c.Config)
	if err != nil {
		return err
	}
	unlock, err := lockData(ctx, data)
	if err != nil {
		return err
	}
	defer unlock()
	saveMemory()
	c.Kafka.makeRoom()
	running, err := collector.New(collector.Config{
		Uplink: uplink.Config{Credentials: self.Credentials, Seeds: self.Addresses(), First: self.First, Boot: clock.Boot, Logger: logger.With("collector", self.Name)},
		Window: self.Schedule.Window, Test: test, LocalTest: c.Config != "", Version: version(), Data: data,
		OnIdle: newThrift().review,
	})
	if err != nil {
		return err
	}
	consume, err := c.Kafka.consumer(running, feeds.Naming)
	if err != nil {
		return err
	}
	listener, err := running.Listen(c.Feeds.Listen, feeds)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	if c.Probe != "" {
		probing, err := running.Prober(probe.Method(c.Probe), c.ProbeEvery)
		if err != nil {
			return errors.Join(err, listener.Close())
		}
		group.Go(func() error { probing(ctx); return nil })
	}
	group.Go(func() error { return consume(ctx) })
	group.Go(func() error { return running.Serve(ctx, listener, feeds) })
	group.Go(func() error { return running.Run(ctx) })
	group.Go(func() error { joiner.KeepRenewed(ctx, self.Credentials, running.Uplink()); return nil })
	group.Go(func() error {
		running.Uplink().FollowSeeds(ctx, func() ([]string, error) {
			listed, err := folder.LoadCluster(c.Dir)
			return listed.Addresses(), err
		})
		return nil
	})
	return group.Wait()
}

// readTestConfig returns the default config if there is no path.
func readTestConfig(path string) (detect.Config, error) {
	if path == "" {
		return detect.Config{}, nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return detect.Config{}, err
	}
	config, err := detect.ParseConfig(text)
	if err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return config, err
}
