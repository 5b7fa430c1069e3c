package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator"
	"github.com/quorvet/quorvet/internal/folder"
	"github.com/quorvet/quorvet/internal/identity"
)

type backupCommand struct {
	File    string       `arg:"" help:"Where to save it. An older file is replaced only by a whole backup."`
	Cluster clusterFlags `embed:""`
	Stale   bool         `help:"Take what an aggregator has even if it cannot reach a majority."`
}

func (backupCommand) Help() string {
	return `The file names who sits on each committee: keep it as private as the cluster's folder.

Example:

	quorvet backup monday.backup fleet`
}

func (c backupCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(identity.Operator, logger)
	if err != nil {
		return err
	}
	draft, err := os.CreateTemp(filepath.Dir(c.File), filepath.Base(c.File)+".*.partial")
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	size, err := cluster.Backup(ctx, draft, c.Stale)
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	if err := os.Rename(draft.Name(), c.File); err != nil {
		return err
	}
	fmt.Printf("Saved %d bytes to %s.\n", size, c.File)
	return nil
}

type restoreCommand struct {
	File          string `arg:"" type:"existingfile" help:"The backup."`
	Folder        string `arg:"" type:"existingdir" help:"The aggregator's folder."`
	Data          string `placeholder:"PATH" type:"path" help:"Its data folder, which must be empty. The default is data/ in the folder."`
	FolderMembers bool   `help:"Take the aggregators from the folder's cluster.json, not from the backup."`
}

func (restoreCommand) Help() string {
	return `Use this only when a majority of voters have lost their data. Stop every aggregator, move its
data away, restore the same file on each, and start them all. The windows between the backup
and the restart answer 410.

Example:

	quorvet restore monday.backup fleet/aggregators/0`
}

func (c restoreCommand) Run() error {
	home, err := folder.LoadAggregator(c.Folder)
	if err != nil {
		return err
	}
	backup, err := os.Open(c.File)
	if err != nil {
		return err
	}
	defer backup.Close()
	head, err := aggregator.Restore(home, cmp.Or(c.Data, filepath.Join(c.Folder, "data")), backup, c.FolderMembers)
	if err != nil {
		return err
	}
	fmt.Printf("Restored aggregator %d up to window %d, which ended at %s. The cluster resumes when all its voters have started.\n",
		home.Index, head.Last, head.Schedule.End(head.Last).Format(time.RFC3339))
	return nil
}

type retainCommand struct {
	Period  string       `arg:"" help:"How long, such as 90d or 12h; forever; or show."`
	Cluster clusterFlags `embed:""`
	Yes     bool         `short:"y" help:"Delete older windows without asking."`
}

func (retainCommand) Help() string {
	return `Windows are kept for ever unless you set this. An expired window answers 410, and is gone for good.

Example:

	quorvet admin retain 400d fleet`
}

func (c retainCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(identity.Operator, logger)
	if err != nil {
		return err
	}
	retention, err := cluster.Retention(ctx)
	if err != nil {
		return err
	}
	status, err := cluster.Status(ctx)
	if err != nil || status.WindowMS == 0 {
		return cmp.Or(err, errors.New("the aggregator that answered is still starting: try again"))
	}
	window := time.Duration(status.WindowMS) * time.Millisecond
	if c.Period != "show" {
		if retention, err = parseRetention(c.Period, window); err != nil {
			return err
		}
		if expiring := status.LastWindow - status.FirstWindow + 1 - retention.Windows; retention.Windows > 0 && expiring > 0 && !c.Yes {
			if err := confirm(ctx, fmt.Sprintf("This deletes for good every window before %d. Go ahead?", status.FirstWindow+expiring)); err != nil {
				return err
			}
		}
		if err := cluster.Retain(ctx, retention); err != nil {
			return err
		}
	}
	if retention.Windows == 0 {
		fmt.Println("Windows are kept for ever.")
	} else {
		fmt.Printf("The last %d windows are kept (%v).\n", retention.Windows, time.Duration(retention.Windows)*window)
	}
	return nil
}

func parseRetention(text string, window time.Duration) (client.Retention, error) {
	if text == "forever" {
		return client.Retention{}, nil
	}
	period, err := parseDuration(text)
	if err != nil || period <= 0 {
		return client.Retention{}, fmt.Errorf("%q is not a period such as 90d or 12h, or forever", text)
	}
	return client.Retention{Windows: int64(math.Ceil(float64(period) / float64(window)))}, nil
}
