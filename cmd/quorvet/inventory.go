package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/display"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/pki/folder"
)

type inventoryCommand struct {
	Put    putCommand       `cmd:"" help:"Add or change the lines in a CSV file, and leave the others alone."`
	Retire retireCommand    `cmd:"" help:"Retire lines."`
	List   listLinesCommand `cmd:"" help:"Show lines with their places, addresses and labels, or search them."`
	Export exportCommand    `cmd:"" help:"Print the inventory as CSV that apply reads."`
	Netbox netboxCommand    `cmd:"" help:"Make the inventory agree with a list in NetBox."`
}

// editFlags are shared by the commands that edit the inventory.
type editFlags struct {
	DryRun      bool `help:"Say what would change, and change nothing."`
	AcceptRisks bool `help:"Go ahead despite the risks that a dry run lists."`
	JSON        bool `help:"Print the result as JSON."`
}

func (f editFlags) send(ctx context.Context, cluster *client.Client, edit client.InventoryEdit, rows *client.PutList) (result client.InventoryResult, err error) {
	edit.DryRun, edit.AcceptRisks = f.DryRun, f.AcceptRisks
	if rows == nil {
		result, err = cluster.EditInventory(ctx, edit)
	} else {
		result, err = cluster.EditInventoryWith(ctx, edit, rows)
	}
	switch {
	case errors.Is(err, client.ErrUncertain):
		err = fmt.Errorf("%w; it is safe to repeat", err)
	case errors.Is(err, client.ErrConflict):
		err = riskRefused(err)
	}
	return result, err
}

func riskRefused(err error) error {
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == http.StatusPreconditionFailed {
		return err
	}
	return fmt.Errorf("%w; nothing was changed (--dry-run shows the plan, and --accept-risks goes ahead despite any risks in it)", err)
}

func (f editFlags) print(result client.InventoryResult) error {
	if f.JSON {
		return display.Object(os.Stdout, result)
	}
	display.InventoryResult(os.Stdout, result, f.DryRun)
	return nil
}

func (f editFlags) run(ctx context.Context, logger *slog.Logger, where clusterFlags, edit client.InventoryEdit, rows *client.PutList) error {
	cluster, err := where.connect(principal.Editor, logger)
	if err != nil {
		return err
	}
	result, err := f.send(ctx, cluster, edit, rows)
	if err != nil {
		return err
	}
	return f.print(result)
}

type putCommand struct {
	File      *os.File     `arg:"" help:"CSV with the column line, and any others to set; - for standard input."`
	Cluster   clusterFlags `embed:""`
	KnownOnly bool         `help:"Pass over the lines that are unknown or retired, and add none."`
	Edit      editFlags    `embed:""`
}

func (putCommand) Help() string {
	return `A column that the file lacks is left alone, and an empty cell removes the value. If any row is wrong, nothing changes.

Example:

	quorvet inventory put new-addresses.csv fleet`
}

func (c putCommand) Run(ctx context.Context, logger *slog.Logger) error {
	defer c.File.Close()
	var rows client.PutList
	var put client.LinePut
	// The cluster finds every repeat, but cannot name its row. To remember millions of rows would take longer than sending them.
	const mostRemembered = 100_000
	rowOf := map[string]int{}
	err := topology.EachRow(c.File, func(number int, row topology.Row) error {
		if first, twice := rowOf[row.Line]; twice {
			return fmt.Errorf("line %q is %w, first in row %d", row.Line, topology.ErrDuplicate, first)
		}
		if len(rowOf) < mostRemembered {
			rowOf[row.Line] = number
		}
		put = linePut(row)
		return rows.Add(&put)
	})
	if err != nil {
		return fmt.Errorf("%s: %w", c.File.Name(), err)
	}
	return c.Edit.run(ctx, logger, c.Cluster, client.InventoryEdit{KnownOnly: c.KnownOnly}, &rows)
}

func linePut(row topology.Row) client.LinePut {
	kept := func(cell *string) *string {
		if cell == nil {
			return nil
		}
		return new(*cell)
	}
	put := client.LinePut{Line: row.Line, Region: kept(row.Region), Node: kept(row.Node), Port: kept(row.Port), ExportStamp: row.Stamp.String()}
	if put.AddressSince = row.Since.String(); row.Address != nil {
		put.Address = new(row.Address.String())
	}
	if row.PingLimit != nil {
		put.PingLimit = new(row.PingLimit.PerSecond())
	}
	if len(row.Labels) > 0 {
		put.Labels = make(map[string]string, len(row.Labels))
	}
	for _, label := range row.Labels {
		put.Labels[label.Name] = label.Value
	}
	return put
}

type retireCommand struct {
	Lines  []string    `arg:"" name:"name" help:"The lines' names, and then the cluster's folder, unless that is the current one or QUORVET_DIR."`
	Remote remoteFlags `embed:""`
	Edit   editFlags   `embed:""`
}

func (retireCommand) Help() string {
	return `A retired line keeps its history.

Example:

	quorvet inventory retire L7 L8 fleet`
}

func (c retireCommand) Run(ctx context.Context, logger *slog.Logger) error {
	where, last := clusterFlags{Dir: os.Getenv("QUORVET_DIR"), remoteFlags: c.Remote}, len(c.Lines)-1
	if _, err := folder.LoadCluster(c.Lines[last]); err == nil && last > 0 {
		where.Dir, c.Lines = c.Lines[last], c.Lines[:last]
	}
	return c.Edit.run(ctx, logger, where, client.InventoryEdit{Retire: c.Lines}, nil)
}

// lineFlags select lines.
type lineFlags struct {
	Line    string            `placeholder:"NAME" help:"Only this line."`
	Region  string            `placeholder:"NAME" help:"Only the lines in this region."`
	Node    string            `placeholder:"NAME" help:"Only those on this node."`
	Port    string            `placeholder:"NAME" help:"Only those on a port of this name."`
	Address string            `placeholder:"IP" help:"Only those that list this address."`
	Label   map[string]string `mapsep:"none" placeholder:"NAME=VALUE" help:"Only those with this label. Repeat for more."`
	Search  string            `placeholder:"TEXT" help:"Only those with this text in their name, place, address or labels."`
}

func (f lineFlags) query() client.LineQuery {
	return client.LineQuery{Line: f.Line, Region: f.Region, Node: f.Node, Port: f.Port, Address: f.Address, Labels: f.Label, Search: f.Search}
}

type listLinesCommand struct {
	Cluster clusterFlags `embed:""`
	Lines   lineFlags    `embed:""`
	Output  formatFlags  `embed:""`
}

func (listLinesCommand) Help() string {
	return `Examples:

	quorvet inventory list fleet --line L7
	quorvet inventory list fleet --label cable=c12`
}

func (c listLinesCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Reader, logger)
	if err != nil {
		return err
	}
	return display.Inventory.Print(os.Stdout, c.Output.format(), cluster.Inventory(ctx, c.Lines.query()))
}

type exportCommand struct {
	Cluster clusterFlags `embed:""`
	Lines   lineFlags    `embed:""`
}

func (exportCommand) Help() string {
	return `Example:

	quorvet inventory export fleet > lines.csv`
}

func (c exportCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Reader, logger)
	if err != nil {
		return err
	}
	return cluster.ExportInventory(ctx, os.Stdout, c.Lines.query())
}
