package main

import (
	"context"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/audit/check"
)

func TestOnlyAnAuditThatFinishedSaysThatNoPromiseWasBroken(t *testing.T) {
	for _, unfinished := range []error{nil, context.Canceled} {
		var out strings.Builder
		err := verdict(&out, check.Result{}, 1, unfinished)
		if passed := unfinished == nil; strings.Contains(out.String(), "no promise was broken") != passed || (err == nil) != passed {
			t.Errorf("after %v: %v, and\n%s", unfinished, err, &out)
		}
	}
}
