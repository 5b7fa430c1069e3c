// Command probing runs real collectors against targets in a network namespace, with their own probes or behind
// Prometheus and the blackbox exporter. It also runs their probers and tests on a made-up access network, in simulated time.
//
//	go run ./lab/probing simulate
//	go run ./lab/probing live
//	go run ./lab/probing onset probes dead
//	go run ./lab/probing cost icmp
//	go run ./lab/probing costs --beside RELEASE --victoria /usr/bin/victoria-metrics
//	go run ./lab/probing crash
//
// It runs in namespaces of its own, so it needs no privilege and sends nothing
// to any real network. It needs Debian's iproute2, nftables, prometheus,
// prometheus-blackbox-exporter and prometheus-alertmanager.
package main

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// workVariable names the folder to work in, once inside the namespaces.
const workVariable = "QUORVET_PROBING_WORK"

type options struct {
	Simulate  simulate  `cmd:"" help:"Run a committee on a made-up access network, in simulated time."`
	Tails     tails     `cmd:"" help:"Count strong evidence against healthy lines, while liars time their tips to harmless bursts."`
	Ports     ports     `cmd:"" help:"Time faults of whole ports, or count false alerts on them, in simulated time."`
	Light     light     `cmd:"" help:"The same for ports that lose light."`
	Young     young     `cmd:"" help:"Time how soon an added line is judged, and a newcomer is warm, in simulated time."`
	Modems    modems    `cmd:"" help:"Time the verdicts on modems that limit pings, in simulated time."`
	Live      live      `cmd:"" help:"Run real collectors on that network, through a TUN device."`
	LivePorts livePorts `cmd:"" help:"Time faults of whole ports, on real collectors behind that device."`
	Onset     onset     `cmd:"" help:"Time faults from their onset to Alertmanager."`
	Cost      cost      `cmd:"" help:"Measure the CPU and memory of one way to feed a collector."`
	Costs     costs     `cmd:"" help:"Measure each usual way at once, and print one table."`
	Crash     crash     `cmd:"" help:"Kill every collector during faults, and show what each line then reads as."`
	Floor     floor     `cmd:"" hidden:""`
	Program   string    `type:"existingfile" placeholder:"FILE" help:"The quorvet program. By default it is built from this tree."`
	Keep      bool      `help:"Keep the folder with the logs."`
}

func main() {
	var o options
	parsed := kong.Parse(&o, kong.Name("probing"))
	if slices.Contains([]string{"simulate", "tails", "ports", "light", "young", "modems", "costs"}, parsed.Command()) {
		parsed.FatalIfErrorf(parsed.Run(&o))
		return
	}
	if work := os.Getenv(workVariable); work != "" {
		parsed.FatalIfErrorf(parsed.Run(&rig{work: work, program: cmp.Or(o.Program, filepath.Join(work, "quorvet"))}))
		return
	}
	parsed.FatalIfErrorf(isolate(o))
}

// isolate runs the same command in new namespaces. All that it starts ends with it.
func isolate(o options) error {
	work, err := os.MkdirTemp("", "probing")
	if err != nil {
		return err
	}
	if o.Keep {
		println("working in", work)
	} else {
		defer os.RemoveAll(work)
	}
	run := func(name string, args ...string) error {
		command := exec.Command(name, args...)
		command.Env = append(withDefaultRuntime(os.Environ()), workVariable+"="+work, "CGO_ENABLED=0")
		command.Stdout, command.Stderr = os.Stdout, os.Stderr
		return command.Run()
	}
	if o.Program == "" {
		if err := run("go", "build", "-o", work, "github.com/quorvet/quorvet/cmd/quorvet"); err != nil {
			return err
		}
	}
	return run("unshare", append([]string{"--map-root-user", "--net", "--mount-proc", "--pid", "--kill-child"}, os.Args...)...)
}

// withDefaultRuntime leaves out what would keep a measured program from setting up its own runtime.
func withDefaultRuntime(environment []string) []string {
	return slices.DeleteFunc(environment, func(setting string) bool {
		return strings.HasPrefix(setting, "GOMAXPROCS=") || strings.HasPrefix(setting, "GOGC=")
	})
}
