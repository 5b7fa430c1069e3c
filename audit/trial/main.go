// Command trial judges the collector's test from outside. It makes up telemetry
// from physical stories, pipes it through quorvet detect, and checks the
// p-values against what it knows to have happened.
//
//	go run ./audit/trial
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime"
	"slices"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"
)

type options struct {
	Pattern *regexp.Regexp `arg:"" default:"." help:"Run only the cases whose names match."`
	Seed    uint64         `default:"1" help:"Seed of everything."`
	Program string         `type:"existingfile" placeholder:"FILE" help:"The quorvet program to try. By default it is built from this tree."`
	Show    *spot          `placeholder:"REPEAT:LINE:WINDOW" help:"Print one case's samples and p-values around a spot that its failure names."`
}

func main() {
	var o options
	parsed := kong.Parse(&o, kong.Name("trial"), kong.Description("Tries quorvet detect on made-up telemetry."))
	parsed.FatalIfErrorf(try(os.Stdout, o))
}

func try(out io.Writer, o options) error {
	cases := slices.DeleteFunc(allCases(), func(c testCase) bool { return !o.Pattern.MatchString(c.name()) })
	if len(cases) == 0 {
		return fmt.Errorf("no case matches %q", o.Pattern)
	}
	if o.Show != nil && len(cases) > 1 {
		return fmt.Errorf("--show needs one case, and %d match %q: narrow the pattern", len(cases), o.Pattern)
	}
	scratch, err := os.MkdirTemp("", "trial")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	quorvet, err := prepare(o.Program, scratch)
	if err != nil {
		return err
	}
	if o.Show != nil {
		return show(out, quorvet, cases[0], o.Seed, *o.Show)
	}
	results, err := judgeAll(quorvet, cases, o.Seed)
	if err != nil {
		return err
	}
	return report(out, results)
}

// A result is a case's score over all its repeats.
type result struct {
	testCase
	score
}

func judgeAll(quorvet program, cases []testCase, seed uint64) ([]result, error) {
	results := make([]result, len(cases))
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, c := range cases {
		if failed.Err() != nil {
			break
		}
		results[i].testCase = c
		group.Go(func() error {
			for repeat := range max(1, c.repeats) {
				f := newFleet(c, seed, repeat)
				verdicts, err := quorvet.detect(f)
				if err != nil {
					return fmt.Errorf("%s: %w", c.name(), err)
				}
				for line, windows := range verdicts {
					results[i].addLine(spot{repeat: repeat, line: line}, windows, f.faults[line], c.window)
				}
			}
			return nil
		})
	}
	return results, group.Wait()
}
