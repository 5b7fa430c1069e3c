package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/support/must"
)

// usualFeeds are the arguments of cost for each run of the table.
var usualFeeds = []string{
	"influx", "remote-write", "otlp", "kafka", "influx --every 10s", "influx --every 60s", "influx --lines 35000", "icmp",
}

// costs runs cost for several feeds at once, each in namespaces of its own.
type costs struct {
	Feed   []string  `sep:"none" help:"The arguments of cost for one run, such as 'otlp --every 10s'. By default, those of the manual's table."`
	Shared costFlags `embed:""`
}

func (c *costs) Run(o *options) error {
	feeds := c.Feed
	if len(feeds) == 0 {
		feeds = usualFeeds
	}
	outputs, failures := make([][]byte, len(feeds)), make([]error, len(feeds))
	var runs sync.WaitGroup
	for i, feed := range feeds {
		run := exec.Command(must.Get(os.Executable()), c.arguments(o, feed)...)
		run.Stderr = os.Stderr
		runs.Go(func() { outputs[i], failures[i] = run.Output() })
		time.Sleep(time.Second + time.Second/time.Duration(len(feeds))) // So their pollers take turns.
	}
	runs.Wait()
	table := costHeading + "\n"
	for _, output := range outputs {
		checks, rows, _ := strings.Cut(string(output), costHeading+"\n")
		fmt.Print(checks)
		table += rows
	}
	fmt.Print("\n" + table)
	return errors.Join(failures...)
}

func (c *costs) arguments(o *options, feed string) []string {
	all := slices.Concat([]string{"cost", "--warm-up", c.Shared.WarmUp.String(), "--measure", c.Shared.Measure.String(), "--lag", c.Shared.Lag.String()}, strings.Fields(feed))
	for _, program := range c.Shared.Beside {
		all = append(all, "--beside", program)
	}
	if c.Shared.Aged {
		all = append(all, "--aged")
	}
	if c.Shared.Victoria != "" {
		all = append(all, "--victoria", c.Shared.Victoria)
	}
	if o.Program != "" {
		all = append(all, "--program", o.Program)
	}
	return all
}
