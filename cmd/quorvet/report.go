package main

import (
	"context"
	"log/slog"
	"os"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/display"
	"github.com/quorvet/quorvet/internal/model/principal"
)

type reportCommand struct {
	Cluster clusterFlags `embed:""`
	Period  periodFlags  `embed:""`
	By      string       `placeholder:"LEVEL" help:"A row for each region, node, port or line. By default, the level below the place that is named."`
	Region  string       `placeholder:"NAME" help:"Only this region. Give - for the lines that have none."`
	Node    string       `placeholder:"NAME" help:"Only this node."`
	Port    string       `placeholder:"NAME" help:"Only this port."`
	Line    string       `placeholder:"NAME" help:"Only this line."`
	Output  formatFlags  `embed:""`
}

func (reportCommand) Help() string {
	return `A second is silenced, or else faulty, or else off, or else unmeasured, or else healthy. A row sums the seconds of its lines.

Examples:

	quorvet report fleet --since 7d --node olt-1
	quorvet report fleet --from 2027-01-01T00:00:00Z --to 2027-02-01T00:00:00Z --by line --csv`
}

func (c reportCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Reader, logger)
	if err != nil {
		return err
	}
	query := client.ReportQuery{Period: c.Period.period(), By: c.By, Within: client.Place{Region: c.Region, Node: c.Node, Port: c.Port, Line: c.Line}}
	if c.Period.Since != 0 {
		query.From = query.From.Truncate(time.Second)
	}
	if c.Output.format() == display.CSV {
		return cluster.ExportReport(ctx, os.Stdout, query)
	}
	rows := display.Table[client.ReportRow]{Columns: query.Columns(), Row: query.Cells, Empty: "The inventory had no such line in that time."}
	return rows.Print(os.Stdout, c.Output.format(), cluster.Report(ctx, query))
}
