// Command timeline shows where a window's time goes, on a cluster of separate machines. See README.md.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

type commands struct {
	Sample sampleCommand `cmd:"" help:"Print this machine's use of its cores, disks and link around each close."`
	Table  tableCommand  `cmd:"" help:"Print each phase's times, and what the aggregators did meanwhile."`
	Pager  pagerCommand  `cmd:"" help:"Be Alertmanager's receiver, and print each alert with the time at which it came."`
	Onsets onsetsCommand `cmd:"" help:"Print the times from the onsets of planted faults to their pages."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parsed := kong.Parse(new(commands), kong.BindTo(ctx, (*context.Context)(nil)))
	parsed.FatalIfErrorf(parsed.Run())
}
