package main

import (
	"encoding/json"
	"errors"
	"io"
	"os"

	"github.com/quorvet/quorvet/internal/sim/score"
	"github.com/quorvet/quorvet/internal/sim/watch"
)

// scoringFlags are shared by demo and score.
type scoringFlags struct {
	Windows       int        `default:"30" help:"Windows to score; 0 goes on until Ctrl-C."`
	Readers       int        `default:"5" help:"Readers that each fetch every window."`
	Form          watch.Form `default:"compact" enum:"compact,json,record" help:"How they fetch it: the compact set, as the Go client does; the set as json; or the labelled JSON record."`
	RecordReaders int        `default:"1" help:"Further readers, which time the labelled JSON record."`
	JSON          bool       `help:"Print one JSON object at the end. The line for each window goes to standard error."`
}

// narration returns where the text for people goes.
func (f scoringFlags) narration() io.Writer {
	if f.JSON {
		return os.Stderr
	}
	return os.Stdout
}

func (f scoringFlags) table() func(score.Row) { return watch.Table(f.narration()) }

// conclude prints a result, and fails if replicas contradicted each other. A
// poor score is a finding, not an error.
func (f scoringFlags) conclude(result interface{ Print(io.Writer) }, conflicts []string) error {
	if !f.JSON {
		result.Print(os.Stdout)
	} else if err := json.NewEncoder(os.Stdout).Encode(result); err != nil {
		return err
	}
	if len(conflicts) > 0 {
		return errors.New(conflicts[0])
	}
	return nil
}

// fleetFlags are shared by demo and fleet.
type fleetFlags struct {
	PerProcess     int    `default:"3000" help:"Most collectors in one process; 1 gives each its own."`
	Live           bool   `help:"With --source metrics, deliver samples as they are measured. By default a window's come at once, early, so that collectors can share cores."`
	Real           bool   `help:"Run each honest collector as a process of its own, and feed it noisy metrics over HTTP. Faults begin after its warm-up."`
	Polls          int    `default:"10" placeholder:"N" help:"With --real, polls in a window: 1, 2, 5 or 10 (the default)."`
	ReconnectEvery int    `placeholder:"N" help:"Drop every collector's connections at once in every Nth window."`
	LogSent        string `placeholder:"DIR" help:"Write each window's reports there, as CSV that decide reads."`
}
