package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/netbox"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/clock"
)

type netboxCommand struct {
	URL             string            `arg:"" name:"url" help:"A list in NetBox's REST API, with any filters. Each of its objects is a line."`
	Cluster         clusterFlags      `embed:""`
	NetboxTokenFile string            `placeholder:"FILE" help:"A file with a NetBox token that may read the list. Or put the token itself in NETBOX_TOKEN."`
	Column          map[string]string `mapsep:"none" placeholder:"COLUMN=FIELD" help:"The field that fills a column or label. Repeat for more. The defaults are line=name and address=primary_ip.address."`
	Source          string            `default:"netbox" placeholder:"NAME" help:"Marks this sync's lines, in their label synced_from. It retires no others, and leaves other syncs' alone."`
	Every           time.Duration     `placeholder:"DURATION" help:"Keep running, with so long between passes."`
	Edit            editFlags         `embed:""`
}

func (netboxCommand) Help() string {
	return `Example:

	quorvet inventory netbox 'https://netbox.example/api/dcim/devices/?role=cpe&status=active' fleet --column region=site.region.name --dry-run`
}

func (c netboxCommand) Run(ctx context.Context, logger *slog.Logger) error {
	if c.Every != 0 && (c.Every < time.Second || c.Edit.AcceptRisks) {
		return errors.New("--every must be at least 1s, and cannot accept risks that nobody has seen")
	}
	sync := netbox.Sync{URL: c.URL, Token: strings.TrimSpace(os.Getenv("NETBOX_TOKEN")), Columns: c.Column, Source: c.Source, AcceptRisks: c.Edit.AcceptRisks}
	cluster, err := c.Cluster.connect(principal.Editor, logger)
	if err == nil && c.NetboxTokenFile != "" {
		sync.Token, err = folder.ReadToken(c.NetboxTokenFile)
	}
	if err != nil {
		return err
	}
	if c.Every == 0 {
		return c.pass(ctx, cluster, sync)
	}
	for ended := false; !ended; ended = clock.Sleep(ctx, c.Every) != nil {
		if err := c.pass(ctx, cluster, sync); err != nil && ctx.Err() == nil {
			logger.Error("the inventory does not agree with NetBox", "error", err)
		}
	}
	return nil
}

func (c netboxCommand) pass(ctx context.Context, cluster *client.Client, sync netbox.Sync) error {
	sync.Faulty = cluster.Inventory(ctx, client.LineQuery{Faulty: true})
	plan, err := sync.Plan(ctx, cluster.Inventory(ctx, client.LineQuery{}))
	if err != nil {
		return err
	}
	if plan.Risk != nil && !c.Edit.DryRun && !c.Edit.AcceptRisks {
		return riskRefused(plan.Risk)
	}
	if n := len(plan.Kept); n > 0 {
		fmt.Fprintf(os.Stderr, "Kept for now: %d. %s.\n", n, strings.Join(plan.Kept[:min(n, 10)], ". "))
	}
	edit := client.InventoryEdit{Retire: plan.Retire}
	for _, row := range plan.Put {
		edit.Put = append(edit.Put, linePut(row))
	}
	result, err := c.Edit.send(ctx, cluster, edit, nil)
	if refusal, ok := errors.AsType[*client.Error](err); ok && (refusal.Code == http.StatusBadRequest || refusal.Code == http.StatusConflict) && !c.Edit.DryRun {
		// One wrong place must not hold up the other lines' addresses.
		for i := range edit.Put {
			edit.Put[i].Region, edit.Put[i].Node, edit.Put[i].Port = nil, nil, nil
		}
		if _, failure := c.Edit.send(ctx, cluster, client.InventoryEdit{Put: edit.Put, KnownOnly: true}, nil); failure == nil {
			return fmt.Errorf("%w; so only the addresses, ping limits and labels of known lines were synced", err)
		}
	}
	if result.Unchanged += plan.Unchanged; plan.Risk != nil {
		result.Risks = append(result.Risks, plan.Risk.Error())
	}
	if err == nil && (c.Every == 0 || len(edit.Put)+len(edit.Retire) > 0) {
		err = c.Edit.print(result)
	}
	if n := len(plan.Skipped); err == nil && n > 0 {
		err = fmt.Errorf("%d of NetBox's objects were skipped: %w", n, errors.Join(plan.Skipped[:min(n, 10)]...))
	}
	return err
}
