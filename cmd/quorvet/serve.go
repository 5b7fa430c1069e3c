package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/quorvet/quorvet/internal/aggregator"
	"github.com/quorvet/quorvet/internal/aggregator/notify"
	"github.com/quorvet/quorvet/internal/aggregator/signon"
	"github.com/quorvet/quorvet/internal/collector/profile"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/volatile"
)

type aggregatorCommand struct {
	Folder       string          `arg:"" type:"existingdir" help:"The aggregator's folder, as init made it."`
	Listen       string          `placeholder:"ADDRESS" help:"Where to listen. The default is the address given to init."`
	Data         string          `placeholder:"PATH" type:"path" help:"Where to keep the log. The default is data/ in the folder."`
	Alertmanager []notify.Target `placeholder:"URL" env:"QUORVET_ALERTMANAGER" help:"Send incidents to this Alertmanager. Name every peer, and the same on every aggregator."`
	PageLines    uint            `placeholder:"N" default:"10" help:"An incident of this many lines is critical (default: ${default}). Give every aggregator the same."`
	SignOn       string          `placeholder:"FILE" type:"path" help:"Let people sign in through the OpenID Connect provider that this file describes. Give every aggregator the same."`
	ConsoleCert  string          `placeholder:"FILE" type:"path" and:"console" help:"Your own certificate for the console, with a DNS name that is not the aggregator's address. A renewal needs no restart."`
	ConsoleKey   string          `placeholder:"FILE" type:"path" and:"console" help:"Its key."`
	ConsoleURL   string          `placeholder:"URL" help:"Where the links in pages lead. The default is a console in the sign-on file, or else this aggregator."`
}

func (aggregatorCommand) Help() string {
	return `Examples:

  quorvet aggregator fleet/aggregators/0
  quorvet aggregator /etc/quorvet/aggregator --listen :7400 --data /var/lib/quorvet`
}

func (c aggregatorCommand) Run(ctx context.Context, logger *slog.Logger) error {
	err := c.serve(ctx, logger)
	for errors.Is(err, aggregator.ErrRestored) {
		logger.Info("starting afresh", "cause", err)
		err = c.serve(ctx, logger)
	}
	if errors.Is(err, raftlog.ErrForked) {
		logger.Error("starting again with empty data, to copy the cluster's", "cause", err)
		return c.serve(ctx, logger)
	}
	return err
}

func (c aggregatorCommand) serve(ctx context.Context, logger *slog.Logger) error {
	home, err := folder.LoadAggregator(c.Folder)
	if err != nil {
		return err
	}
	if link, err := url.Parse(c.ConsoleURL); c.ConsoleURL != "" && (err != nil || link.Scheme != "https" || link.Host == "" || strings.ContainsAny(c.ConsoleURL, "?# ")) {
		return fmt.Errorf("--console-url must look like https://quorvet.example.com:7400/, not %q", c.ConsoleURL) // Alertmanager refuses a page with a bad link.
	}
	config := aggregator.Config{
		Folder: home, Data: cmp.Or(c.Data, filepath.Join(c.Folder, "data")), CheckMetricConfig: profile.Check,
		Alertmanagers: c.Alertmanager, ConsoleURL: c.ConsoleURL, PageLines: int(c.PageLines), PaceGarbage: os.Getenv("GOGC") == "",
		EndsWithProcess: true, Version: version(), Logger: logger,
	}
	if c.SignOn != "" {
		if config.SignOn, err = signon.Load(c.SignOn); err != nil {
			return err
		}
	}
	if c.ConsoleCert != "" {
		if config.ConsoleCertificate, err = identity.LoadRenewable(c.ConsoleCert, c.ConsoleKey); err != nil {
			return fmt.Errorf("the console's certificate %s and key %s: %w", c.ConsoleCert, c.ConsoleKey, err)
		}
	}
	if config.Listener, err = net.Listen("tcp", cmp.Or(c.Listen, home.ListenAddress(net.LookupIP))); err != nil {
		return err
	}
	if !home.IsMerger() {
		if config.Host.Memory, err = volatile.Open(fmt.Sprint(home.ID, "-", home.Index)); err != nil {
			logger.Warn("cannot keep a note in the machine's memory, so a restart will be taken for a reboot", "error", err)
		}
	}
	return aggregator.Run(ctx, config)
}
