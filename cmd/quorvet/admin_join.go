package main

import (
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/pki/folder"
)

type joinTokenFlags struct {
	Dir      string        `arg:"" default:"." env:"QUORVET_DIR" help:"The folder that init made. By default, the current one."`
	ValidFor time.Duration `placeholder:"DURATION" default:"24h" help:"How long a token may wait to be used (default: ${default})."`
}

func (f joinTokenFlags) tokens(collectors ...string) ([]string, error) {
	if f.ValidFor < time.Second {
		return nil, errors.New("--valid-for must be at least 1s")
	}
	home, err := folder.LoadOperator(f.Dir)
	if err != nil {
		return nil, err
	}
	return home.JoinTokens(f.ValidFor, collectors...)
}

type joinTokenCommand struct {
	Collector string         `arg:"" help:"Its name. The cluster checks that it is enrolled when the token is used."`
	Flags     joinTokenFlags `embed:""`
}

func (joinTokenCommand) Help() string {
	return `The token works once. The machine that uses it makes its own key, which replaces any that the collector had.

Example:

	quorvet admin join-token edge-7 fleet > edge-7.token`
}

func (c joinTokenCommand) Run() error {
	collector, err := placement.NewCollector(c.Collector, "")
	if err != nil {
		return err
	}
	tokens, err := c.Flags.tokens(collector.Name)
	if err == nil {
		_, err = fmt.Println(tokens[0])
	}
	return err
}

type joinTokensCommand struct {
	Collectors string         `arg:"" help:"CSV with a collector column, or a count, as for init."`
	Flags      joinTokenFlags `embed:""`
}

func (joinTokensCommand) Help() string {
	return `It prints CSV with the columns collector and token. Give each machine only its own token.

Example:

	quorvet admin join-tokens collectors.csv fleet --valid-for 7d > tokens.csv`
}

func (c joinTokensCommand) Run() error {
	collectors, err := loadCollectors(c.Collectors)
	if err != nil {
		return err
	}
	var names []string
	for _, collector := range collectors {
		names = append(names, collector.Name)
	}
	tokens, err := c.Flags.tokens(names...)
	if err != nil {
		return err
	}
	rows := [][]string{{"collector", "token"}}
	for i, name := range names {
		rows = append(rows, []string{name, tokens[i]})
	}
	return csv.NewWriter(os.Stdout).WriteAll(rows)
}
