package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector/profile"
	"github.com/quorvet/quorvet/internal/display"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/wire"
)

type configCommand struct {
	Set    setConfigCommand    `cmd:"" help:"Give a metric config to the fleet, or to a region."`
	Remove removeConfigCommand `cmd:"" help:"Remove the fleet's metric config, or a region's."`
	Show   showConfigCommand   `cmd:"" help:"Print the fleet's metric config, or a region's."`
	List   listConfigsCommand  `cmd:"" help:"List the metric configs that are set."`
}

// configScope says whose config a command is about.
type configScope struct {
	Cluster clusterFlags `embed:""`
	Region  string       `narrows:"" placeholder:"NAME" help:"The region of the lines to which it applies, in place of the fleet's."`
}

func (s configScope) name() string {
	if s.Region == "" {
		return "the fleet"
	}
	return "region " + s.Region
}

type setConfigCommand struct {
	File  string      `arg:"" help:"The config, in YAML."`
	Scope configScope `embed:""`
}

func (setConfigCommand) Help() string {
	return `Running collectors take it with their next reports. One that was started with --config keeps that file instead.

Examples:

	quorvet config set metrics.yaml fleet
	quorvet config set north.yaml fleet --region north`
}

func (c setConfigCommand) Run(ctx context.Context, logger *slog.Logger) error {
	text, err := readFleetConfig(c.File)
	if err != nil {
		return err
	}
	cluster, err := c.Scope.Cluster.connect(principal.Operator, logger)
	if err != nil {
		return err
	}
	config, err := cluster.SetMetricConfig(ctx, c.Scope.Region, string(text))
	if err == nil {
		fmt.Printf("The metric config of %s is now %s. See who lacks it with `quorvet collectors --state outdated`.\n", c.Scope.name(), config.ID)
	}
	return err
}

// readFleetConfig checks the file here too, since JSON would hide bytes that are not text.
func readFleetConfig(path string) ([]byte, error) {
	text, err := readSettings(path, wire.MaxConfigSize, "config")
	if err != nil {
		return nil, err
	}
	if err := profile.Check(text); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return text, nil
}

// readSettings returns, as UTF-8, the file of a command that sets something.
func readSettings(path string, most int64, command string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), most+1))
	switch {
	case err != nil:
		return nil, err
	case int64(len(text)) > most:
		return nil, fmt.Errorf("%s is over %d bytes", path, most)
	case len(bytes.TrimSpace(text)) == 0:
		return nil, fmt.Errorf("%s is empty: to remove a %s, use `quorvet %[2]s remove`", path, command)
	}
	return text, nil
}

type removeConfigCommand struct {
	Scope configScope `embed:""`
}

func (removeConfigCommand) Help() string {
	return `A region then has the fleet's config, and the fleet has the shipped profiles.

Example:

	quorvet config remove fleet --region north`
}

func (c removeConfigCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Scope.Cluster.connect(principal.Operator, logger)
	if err != nil {
		return err
	}
	if _, err = cluster.SetMetricConfig(ctx, c.Scope.Region, ""); err == nil {
		fmt.Printf("The metric config of %s is removed.\n", c.Scope.name())
	}
	return err
}

type showConfigCommand struct {
	Scope configScope `embed:""`
}

func (showConfigCommand) Help() string {
	return `Example:

	quorvet config show fleet > metrics.yaml`
}

func (c showConfigCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Scope.Cluster.connect(principal.Operator, logger)
	if err != nil {
		return err
	}
	configs, err := cluster.MetricConfigs(ctx)
	if err != nil {
		return err
	}
	at := slices.IndexFunc(configs, func(config client.MetricConfig) bool { return config.Region == c.Scope.Region })
	if at < 0 {
		return fmt.Errorf("%s has no metric config of its own", c.Scope.name())
	}
	_, err = fmt.Print(configs[at].Text)
	return err
}

type listConfigsCommand struct {
	Cluster clusterFlags `embed:""`
	Output  formatFlags  `embed:""`
}

func (listConfigsCommand) Help() string {
	return `Example:

	quorvet config list fleet`
}

func (c listConfigsCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Operator, logger)
	if err != nil {
		return err
	}
	configs, err := cluster.MetricConfigs(ctx)
	if err != nil {
		return err
	}
	return display.MetricConfigs.Print(os.Stdout, c.Output.format(), display.Each(configs))
}
