package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/display"
	"github.com/quorvet/quorvet/internal/model/principal"
)

type sessionsCommand struct {
	Cluster clusterFlags `embed:""`
	End     *string      `xor:"end" placeholder:"NAME" help:"End all of this person's sessions."`
	EndAll  bool         `xor:"end" help:"End everybody's, yours too."`
	Reason  string       `placeholder:"TEXT" help:"Why, for the record."`
	Output  formatFlags  `embed:""`
}

func (sessionsCommand) Help() string {
	return `Examples:

	quorvet admin sessions fleet
	quorvet admin sessions fleet --end ana@example.com --reason "lost her laptop"`
}

func (c sessionsCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Operator, logger)
	if err != nil {
		return err
	}
	whose := client.SessionsEnd{Everybody: c.EndAll, Reason: c.Reason}
	if c.End != nil {
		whose.Name = *c.End
	} else if !c.EndAll {
		return display.Sessions.Print(os.Stdout, c.Output.format(), cluster.Sessions(ctx))
	}
	if err = cluster.EndSessions(ctx, whose); err == nil {
		fmt.Println("Ended the sessions. To keep somebody from signing in again, take them out of their groups at the provider.")
	}
	return err
}
