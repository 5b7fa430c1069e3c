package client

import (
	"context"
	"encoding/json"
	"fmt"
)

// One request may name so many lines. Their names may take so many bytes of its MiB, which leaves room for the reason.
const mostAccepted, mostAcceptedBytes = 20_000, 960 << 10

// Acceptance names lines that have changed for good, and harmlessly.
type Acceptance struct {
	Lines  []string `json:"lines"`
	Reason string   `json:"reason,omitempty"`
}

// Accept makes the lines' collectors learn afresh each metric of theirs that is
// alerting. It needs an operator's token. A long list goes in several requests:
// if one of the later ones fails, the error says how many lines were accepted.
func (c *Client) Accept(ctx context.Context, a Acceptance) error {
	for done := 0; ; {
		part := Acceptance{Lines: acceptedAtOnce(a.Lines[done:]), Reason: a.Reason}
		_, err := post[struct{}](ctx, c, "/v1/accept", part)
		if err != nil && done > 0 {
			return fmt.Errorf("the first %d of %d lines are accepted; of the next %d: %w", done, len(a.Lines), len(part.Lines), err)
		}
		done += len(part.Lines)
		if err != nil || done == len(a.Lines) {
			return err
		}
	}
}

// acceptedAtOnce returns as many of the first lines as fit in one request.
func acceptedAtOnce(lines []string) []string {
	size := 0
	for n, name := range lines {
		quoted, _ := json.Marshal(name) // Any string can be.
		size += len(quoted) + len(",")
		if n == mostAccepted || n > 0 && size > mostAcceptedBytes {
			return lines[:n]
		}
	}
	return lines
}
