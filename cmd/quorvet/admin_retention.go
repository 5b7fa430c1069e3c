package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
)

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
	cluster, err := c.Cluster.connect(principal.Operator, logger)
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
		fmt.Printf("The last %d windows are kept (%s).\n", retention.Windows, formatDuration(time.Duration(retention.Windows)*window))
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
