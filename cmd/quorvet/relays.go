package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/display"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/relays"
)

type relaysCommand struct {
	Set    setRelaysCommand    `cmd:"" help:"Say which relays feed which nodes."`
	Show   showRelaysCommand   `cmd:"" help:"List the relays."`
	Remove removeRelaysCommand `cmd:"" help:"Stop using any relay."`
	Token  relayTokenCommand   `cmd:"" help:"Make a token with which one machine becomes a relay."`
	Revoke revokeRelayCommand  `cmd:"" help:"Refuse a relay's certificates at once, for good."`
}

type setRelaysCommand struct {
	File    string       `arg:"" help:"CSV with the columns relay, address and node, and optionally poller."`
	Cluster clusterFlags `embed:""`
}

func (setRelaysCommand) Help() string {
	return `The file replaces the whole table. It has a row for each node of each relay. A node may have one relay, or three that each feed a third of its collectors.

Example:

	quorvet relays set relays.csv fleet`
}

func (c setRelaysCommand) Run(ctx context.Context, logger *slog.Logger) error {
	table, err := readRelays(c.File)
	if err != nil {
		return err
	}
	cluster, err := c.Cluster.connect(principal.Operator, logger)
	if err != nil {
		return err
	}
	var all []client.Relay
	for _, relay := range table.Relays {
		all = append(all, client.Relay(relay))
	}
	set, err := cluster.SetRelays(ctx, all)
	if err != nil {
		return err
	}
	return printRelays(set)
}

func readRelays(path string) (*relays.Table, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	table, err := relays.Read(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return table, nil
}

func printRelays(all client.Relays) error {
	if len(all.Items) == 0 {
		_, err := fmt.Println("The cluster has no relays.")
		return err
	}
	columns := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(columns, "relay\taddress\tstate\tnodes\tlines\tpoller")
	for _, r := range all.Items {
		fmt.Fprintf(columns, "%s\t%s\t%s\t%d\t%d\t%s\n", display.Plain(r.Name), display.Plain(r.Address), strings.ReplaceAll(r.State, "_", " "), len(r.Nodes), r.Lines, display.Plain(r.Poller))
	}
	err := columns.Flush()
	if unknown := all.UnknownNodes; len(unknown) > 0 {
		fmt.Fprintf(os.Stderr, "warning: no line is on %d of these nodes, such as %q\n", len(unknown), unknown[0])
	}
	return err
}

type showRelaysCommand struct {
	Cluster clusterFlags `embed:""`
	CSV     bool         `xor:"form" help:"Print the file that relays set takes."`
	JSON    bool         `xor:"form" help:"Print one JSON object."`
}

func (showRelaysCommand) Help() string {
	return `Examples:

	quorvet relays show fleet
	quorvet relays show fleet --csv > relays.csv`
}

func (c showRelaysCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Reader, logger)
	if err != nil {
		return err
	}
	all, err := cluster.Relays(ctx)
	switch {
	case err != nil:
		return err
	case c.JSON:
		return json.NewEncoder(os.Stdout).Encode(all)
	case !c.CSV:
		return printRelays(all)
	}
	var table []relays.Relay
	for _, r := range all.Items {
		table = append(table, relays.Relay(r.Relay))
	}
	return relays.Write(os.Stdout, table)
}

type removeRelaysCommand struct {
	Cluster clusterFlags `embed:""`
}

func (removeRelaysCommand) Help() string {
	return `Their lines are blind until they are fed in another way.

Example:

	quorvet relays remove fleet`
}

func (c removeRelaysCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Operator, logger)
	if err != nil {
		return err
	}
	left, err := cluster.SetRelays(ctx, nil)
	if err != nil {
		return err
	}
	return printRelays(left)
}

type relayTokenCommand struct {
	Relay string         `arg:"" help:"Its name. The cluster checks that it is listed when the token is used."`
	Flags joinTokenFlags `embed:""`
}

func (relayTokenCommand) Help() string {
	return `The token works once. The machine that uses it makes its own key, which replaces any that the relay had.

Example:

	quorvet relays token north fleet > north.token`
}

func (c relayTokenCommand) Run() error {
	if _, err := placement.NewCollector(c.Relay, ""); err != nil {
		return fmt.Errorf("%q cannot name a relay", c.Relay)
	}
	tokens, err := c.Flags.tokens(relays.Identity(c.Relay).Name)
	if err == nil {
		_, err = fmt.Println(tokens[0])
	}
	return err
}

type revokeRelayCommand struct {
	Relay   string       `arg:"" help:"Its name."`
	Cluster clusterFlags `embed:""`
	Reason  string       `help:"Why, for the record."`
}

func (revokeRelayCommand) Help() string {
	return `Its collectors stop reading from it. To keep the name and only end a stolen key, join again with a new token instead.

Example:

	quorvet relays revoke north fleet --reason stolen`
}

func (c revokeRelayCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Operator, logger)
	if err != nil {
		return err
	}
	holder := relays.Identity(c.Relay)
	if err = cluster.Revoke(ctx, client.Revocation{Role: string(holder.Role), Name: holder.Name, Reason: c.Reason}); err == nil {
		fmt.Printf("Revoked relay %s. Give its nodes to another with `quorvet relays set`.\n", c.Relay)
	}
	return err
}
