package main

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime/debug"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/internal/collector"
	"github.com/quorvet/quorvet/internal/model/relays"
	"github.com/quorvet/quorvet/internal/pki/join"
	"github.com/quorvet/quorvet/internal/relay"
)

type relayCommand struct {
	Dir     string    `arg:"" help:"The relay's folder: a new one to join in, or one that has joined."`
	Feeds   feedFlags `embed:""`
	Serve   string    `placeholder:"HOST:PORT" help:"Where to listen for collectors. Default: the port of its address in the cluster's table."`
	Data    string    `placeholder:"PATH" help:"Where to keep its journal. Default: data/ in the relay's folder."`
	Joining joinFlags `embed:""`
}

func (relayCommand) Help() string {
	return `A relay takes one poller's writes at a collector's paths, and hands each line's samples to its committee. So a device is polled once. It lists its nodes at /targets, for Prometheus. List it first with relays set.

Example:

	quorvet relay north --join-file north.token --line-label node,onu`
}

func (c relayCommand) Run(ctx context.Context, logger *slog.Logger) error {
	data := cmp.Or(c.Data, filepath.Join(c.Dir, "data"))
	joiner := join.Client{Dir: c.Dir, Logger: logger, Dial: new(net.Dialer).DialContext}
	c.Joining.asRelay = true
	if c.Joining.JoinOnly {
		return c.Joining.joinAndExit(ctx, joiner, data)
	}
	feeds, err := c.Feeds.feeds()
	if err != nil {
		return err
	}
	self, err := c.Joining.load(ctx, joiner)
	if err != nil {
		return err
	}
	unlock, err := lockData(ctx, data)
	if err != nil {
		return err
	}
	defer unlock()
	name, _ := relays.HeldBy(self.Name)
	logger = logger.With("relay", name)
	running, err := relay.New(relay.Config{Credentials: self.Credentials, Seeds: self.Addresses(), Data: data, Home: c.Dir, Serve: c.Serve, Logger: logger, Dial: joiner.Dial})
	if err != nil {
		return err
	}
	if os.Getenv("GOGC") == "" { // Nearly all of the heap is long-lived. While the journal is read it only grows, so to collect that often would slow the start.
		debug.SetGCPercent(15)
	}
	front := collector.NewFront(data, logger)
	listener, err := front.Listen(c.Feeds.Listen, feeds)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return front.Serve(ctx, listener, running.Handler(feeds)) })
	group.Go(func() error { return running.Run(ctx) })
	group.Go(func() error { joiner.KeepRenewed(ctx, self.Credentials, running); return nil })
	return group.Wait()
}
