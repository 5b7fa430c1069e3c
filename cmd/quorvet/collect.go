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
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/internal/collector"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/probe"
	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/join"
	"github.com/quorvet/quorvet/internal/support/clock"
)

type collectorCommand struct {
	Dir         string        `arg:"" help:"The collector's folder: DIR/collectors/NAME, a copy of it, or a new one to join in."`
	Probe       string        `placeholder:"icmp|tcp" help:"Ping the lines, or connect to them, at the inventory's addresses."`
	ProbeEvery  time.Duration `placeholder:"TIME" help:"Probe each line this often, whatever its other collectors do. By default they share about one probe a second."`
	Listen      string        `placeholder:"HOST:PORT" help:"Where to take samples. Default: the loopback address it had last, else the first free port from 127.0.0.1:9480."`
	Config      string        `placeholder:"FILE" help:"Each metric's kind and bad direction, in YAML."`
	LineLabel   []string      `placeholder:"LABEL" help:"The labels or tags that name a sample's line, joined with /. Default: line."`
	MetricLabel []string      `placeholder:"LABEL" help:"The labels or tags that name its metric, joined with _. Default: __name__, which for Influx is measurement_field."`
	TokenFile   string        `placeholder:"FILE" help:"A file with a token that feeds must send. Required unless listening on loopback."`
	TLSCert     string        `name:"tls-cert" placeholder:"FILE" and:"pair" xor:"tls" help:"The feeds' certificate. Default: none on loopback, and else data/feed.pem, which the collector makes."`
	TLSKey      string        `name:"tls-key" placeholder:"FILE" and:"pair" help:"Its private key."`
	NoTLS       bool          `name:"no-tls" xor:"tls" help:"Take feeds unencrypted beyond loopback too, as behind a proxy that ends TLS."`
	Data        string        `placeholder:"PATH" help:"Where to keep baselines and the list of lines. Default: data/ in the collector's folder."`
	Joining     joinFlags     `embed:""`
	Kafka       kafkaFlags    `embed:""`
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
	feeds, err := c.feeds()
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
	listener, err := running.Listen(c.Listen, feeds)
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

func (c collectorCommand) feeds() (collector.Feeds, error) {
	feeds := collector.Feeds{Naming: feed.DefaultNaming(), CertFile: c.TLSCert, KeyFile: c.TLSKey, Plain: c.NoTLS}
	if c.LineLabel != nil {
		feeds.Naming.Line = c.LineLabel
	}
	if c.MetricLabel != nil {
		feeds.Naming.Metric = c.MetricLabel
	}
	if len(feeds.Naming.Line) == 0 || len(feeds.Naming.Metric) == 0 || slices.Contains(slices.Concat(c.LineLabel, c.MetricLabel), "") {
		return feeds, errors.New("--line-label and --metric-label take the names of labels, and none may be empty")
	}
	if c.TokenFile == "" {
		return feeds, nil
	}
	var err error
	feeds.Token, err = folder.ReadToken(c.TokenFile)
	return feeds, err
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
