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
	if answer := strings.ToLower(prompt(ctx, question+" [y/N] ")); answer == "y" || answer == "yes" {
		return nil
	}
	return errors.New("not confirmed, so nothing was changed (--yes confirms without asking)")
}

// prompt returns a line from the terminal, or "" if there is no input or ctx ends.
func prompt(ctx context.Context, text string) string {
	fmt.Fprint(os.Stderr, text)
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		answers <- strings.TrimSpace(answer)
	}()
	select {
	case answer := <-answers:
		return answer
	case <-ctx.Done():
		return ""
	}
}
