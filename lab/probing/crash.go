package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/quorvet/quorvet/audit/probing/committee"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/support/must"
)

type crash struct {
	Healthy time.Duration `default:"320s" help:"How long all lines are well at first. Collectors save after 2, 6, 14 and 30 windows."`
	Faulty  time.Duration `default:"100s" help:"How long the faults last before the crash."`
	Windows int64         `default:"15" help:"How many windows to read after it."`
	Wipe    bool          `help:"The collectors lose their disks too."`
}

// crashFaults each strike eight lines. Those that are repaired are so while the collectors are down.
var crashFaults = []struct {
	fault    string
	repaired bool
}{{"dead", false}, {"loss", false}, {"dead", true}, {"loss", true}, {"none", false}}

const crashLines = 8

// Run prints a row for each line, with a letter for each window from just before the crash.
func (c *crash) Run(r *rig) error {
	r.cluster(64, collectors, 0)
	start := func() (pids []int) {
		for i := range collectors {
			pids = append(pids, r.collector(i, "--probe", "icmp"))
		}
		return pids
	}
	pids := start()
	r.nft("table ip faults { chain input { type filter hook input priority 0; }; }")
	time.Sleep(c.Healthy)
	for line := range crashLines * (len(crashFaults) - 1) {
		r.breakLine(line, crashFaults[line/crashLines].fault)
	}
	time.Sleep(c.Faulty)

	first := wire.Schedule{Window: window}.At(time.Now()) - 2
	for i, pid := range pids {
		process := must.Get(os.FindProcess(pid))
		must.Do(process.Signal(syscall.SIGKILL))
		must.Get(process.Wait())
		if c.Wipe {
			must.Do(os.RemoveAll(filepath.Join(r.work, fmt.Sprint("fleet/collectors/collector-", i), "data")))
		}
	}
	for line := range crashLines * len(crashFaults) {
		if crashFaults[line/crashLines].repaired {
			r.nft(fmt.Sprint("flush chain ip faults line", line))
		}
	}
	start()

	rows := r.readLines(crashLines*len(crashFaults), first, first+2+c.Windows)
	fmt.Println("A alerts, ? is blind, . reads as healthy. The crash is in the third window.")
	for i, f := range crashFaults {
		fmt.Printf("%+v: %s\n", f, strings.Join(rows[i*crashLines:][:crashLines], " "))
	}
	return nil
}

func (r *rig) readLines(lines int, from, to int64) []string {
	operator := r.operator()
	rows := make([]string, lines)
	for number := from; number < to; number++ {
		for line, verdict := range readWindow(operator, number, lines) {
			rows[line] += map[committee.Verdict]string{committee.Alert: "A", committee.Blind: "?", committee.Healthy: "."}[verdict]
		}
	}
	return rows
}

func (r *rig) operator() *client.Client {
	return must.Get(client.New(must.Get(cluster.Access(filepath.Join(r.work, "fleet"), principal.Operator))))
}

// readWindow waits for a window, and returns its verdicts on the first so many lines.
func readWindow(operator *client.Client, number int64, lines int) []committee.Verdict {
	ctx := context.Background()
	w := must.Get(operator.Await(ctx, number, time.Minute))
	var blind struct {
		All   bool
		Lines []string
	}
	must.Do(json.Unmarshal(must.Get(operator.Raw(ctx, fmt.Sprint("/v1/windows/", number, "/blind"))), &blind))
	verdicts := make([]committee.Verdict, lines)
	for line := range verdicts {
		switch name := fmt.Sprint("L", line); {
		case slices.ContainsFunc(w.Alerts, func(a client.Alert) bool { return a.Line == name }):
			verdicts[line] = committee.Alert
		case blind.All || slices.Contains(blind.Lines, name):
			verdicts[line] = committee.Blind
		}
	}
	return verdicts
}
