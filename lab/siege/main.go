// Command siege runs the demo while its liars also abuse the aggregators as
// clients, each from a loopback address of its own, and prints the demo's
// result. It needs Linux, where all of 127/8 is local.
//
//	go run ./lab/siege
//	go run ./lab/siege --abuse json,bombs --lines 200000 --collectors 1200
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"log"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/sim/scenario"
)

func main() {
	names := flag.String("abuse", strings.Join(slices.Sorted(maps.Keys(abuses)), ","), "abuses, dealt among the liars")
	lines := flag.String("lines", "2000000", "lines")
	collectors := flag.String("collectors", "12000", "collectors, of which a tenth lie")
	windows := flag.String("windows", "12", "windows of 10 s")
	flag.Parse()
	demo := []string{
		"demo", "--lines", *lines, "--collectors", *collectors, "--windows", *windows,
		"--window=10s", "--source=p-values", "--attack=hide", "--aggregator-cores=2", "--json",
	}
	if err := run(append(demo, flag.Args()...), strings.Split(*names, ",")); err != nil {
		log.Fatal(err)
	}
}

func run(args, names []string) error {
	scratch, err := os.MkdirTemp("", "siege")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	binary, err := cluster.Build(scratch)
	if err != nil {
		return err
	}
	dir := filepath.Join(scratch, "cluster")
	demo := exec.Command(binary, append(args, "--dir", dir)...)
	demo.Stdout = os.Stdout
	progress, err := demo.StderrPipe()
	if err == nil {
		err = demo.Start()
	}
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	var outcomes tally
	// The siege begins with the first window that the demo prints.
	begin := sync.OnceValue(func() error { return besiege(ctx, dir, names, &outcomes) })
	for rows := bufio.NewScanner(progress); rows.Scan(); {
		fmt.Fprintln(os.Stderr, rows.Text())
		if strings.HasSuffix(rows.Text(), " ms") && begin() != nil {
			_ = demo.Process.Signal(os.Interrupt)
			_ = demo.Wait()
			return begin()
		}
	}
	outcomes.print()
	return demo.Wait()
}

func besiege(ctx context.Context, dir string, names []string, outcomes *tally) error {
	stage, err := scenario.Default().Load(dir, true)
	if err != nil {
		return err
	}
	liars := 0
	for id, lies := range stage.Lying {
		committee, _, seated := stage.Epoch.Seat(uint32(id))
		if !lies || !seated {
			continue
		}
		own, err := folder.LoadCollector(folder.CollectorDir(dir, stage.Epoch.Collectors[id].Name))
		if err != nil {
			return err
		}
		name := names[liars%len(names)]
		if abuses[name] == nil {
			return fmt.Errorf("there is no abuse called %q", name)
		}
		liars++
		a := newAbuser(own, stage.Epoch, committee, net.IPv4(127, 1, byte(liars/250), byte(1+liars%250)))
		for _, address := range own.Addresses() {
			go func() {
				for ctx.Err() == nil {
					outcomes.add(name, abuses[name](a, address))
				}
			}()
		}
	}
	return nil
}

// tally counts how each abuse's connections ended.
type tally struct {
	mu     sync.Mutex
	counts map[string]int
}

func (t *tally) add(abuse, outcome string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.counts == nil {
		t.counts = map[string]int{}
	}
	t.counts[abuse+": "+outcome]++
}

func (t *tally) print() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, outcome := range slices.Sorted(maps.Keys(t.counts)) {
		fmt.Fprintf(os.Stderr, "%9d  %s\n", t.counts[outcome], outcome)
	}
}
