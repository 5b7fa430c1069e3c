package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/quorvet/quorvet/internal/display"
)

// formatFlags choose how a result is printed.
type formatFlags struct {
	JSON bool `xor:"format" help:"Print JSON."`
	CSV  bool `xor:"format" name:"csv" help:"Print CSV."`
}

func (f formatFlags) format() display.Format {
	switch {
	case f.JSON:
		return display.JSON
	case f.CSV:
		return display.CSV
	}
	return display.Text
}

// confirm asks a question on the terminal. Anything but a yes is an error.
func confirm(ctx context.Context, question string) error {
	fmt.Fprintf(os.Stderr, "%s [y/N] ", question)
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(os.Stdin).ReadString('\n') // No input is no.
		answers <- strings.ToLower(strings.TrimSpace(answer))
	}()
	select {
	case answer := <-answers:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-ctx.Done():
	}
	return errors.New("not confirmed, so nothing was changed (--yes confirms without asking)")
}
