// Command placement compares ways to give lines to collectors.
//
//	go run ./lab/placement [layouts|beyond|churn|regions|nodes]
package main

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"text/tabwriter"

	"github.com/quorvet/quorvet/internal/model/placement"
)

type lab struct {
	lines, collectors, draws int
	seed                     uint64
	random                   *rand.Rand
	out                      io.Writer
}

func main() {
	var l lab
	flag.IntVar(&l.lines, "lines", 2_000_000, "lines")
	flag.IntVar(&l.collectors, "collectors", 12_000, "collectors")
	flag.IntVar(&l.draws, "draws", 100, "the fewest takeovers for a figure; cheap layouts get more")
	flag.Uint64Var(&l.seed, "seed", 1, "seed")
	flag.Parse()
	columns := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	l.out = columns
	for _, part := range []struct {
		name string
		run  func() error
	}{{"layouts", l.layouts}, {"beyond", l.beyond}, {"churn", l.churn}, {"regions", l.regions}, {"nodes", l.nodes}} {
		if flag.NArg() > 0 && flag.Arg(0) != part.name {
			continue
		}
		l.random = rand.New(rand.NewPCG(l.seed, 0))
		if err := part.run(); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		fmt.Fprintln(columns)
		columns.Flush()
	}
}

func (l *lab) key() (key placement.Key) {
	for i := range key {
		key[i] = byte(l.random.Uint32())
	}
	return key
}

// takeOver marks a share of the collectors, at random.
func (l *lab) takeOver(collectors int, share float64) []bool {
	lies := make([]bool, collectors)
	for _, id := range l.random.Perm(collectors)[:int(share*float64(collectors))] {
		lies[id] = true
	}
	return lies
}

func liarsAmong(members []uint32, lies []bool) (count int) {
	for _, id := range members {
		if lies[id] {
			count++
		}
	}
	return count
}
