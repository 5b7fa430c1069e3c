package chaos

import (
	"context"
	"errors"
	"time"

	"github.com/quorvet/quorvet/audit/check"
	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
)

// overlap outlasts any request that a recorder began with an old token.
const overlap = 10 * time.Second

// rekey changes the token key, with a fault during each step. The old token must work between them, and never afterwards.
func (r *run) rekey(int) {
	old := r.access()
	if !r.duringFault("rekey", "admin", "rekey", r.Dir) {
		return
	}
	renewed, err := client.New(r.access())
	if r.must(err); err != nil {
		return
	}
	context.AfterFunc(r.ctx, renewed.Close)
	r.reader = renewed
	for end := time.Now().Add(overlap); time.Now().Before(end); {
		if r.expectToken(old.Token, true); r.ctx.Err() != nil {
			return
		}
		if r.two(); !r.settle() {
			return
		}
	}
	if r.duringFault("rekey-finished", "admin", "rekey", r.Dir, "--finish") {
		r.oldTokens = append(r.oldTokens, old.Token)
	}
	for _, token := range r.oldTokens {
		r.expectToken(token, false)
	}
}

// duringFault runs a command while some aggregators fail, and reports whether the cluster is whole again.
func (r *run) duringFault(name string, args ...string) bool {
	undo := r.anyOf(singles...)(r, r.order()[:1+r.random.IntN(2)])
	r.must(r.command(args...))
	r.note(name, record.None, nil, nil)()
	r.hold(12)
	undo()
	return r.settle()
}

// access returns what the folder now gives a reader.
func (r *run) access() client.Config {
	access, err := r.cluster.Access(principal.Reader)
	r.must(err)
	return access
}

// expectToken wants every aggregator to take a token, or every one to refuse it.
func (r *run) expectToken(token string, valid bool) {
	access := r.access()
	access.Token = token
	holder, err := client.New(access)
	if r.must(err); err != nil {
		return
	}
	defer holder.Close()
	for _, node := range r.members {
		answered := r.until(settleTimeout, func(ctx context.Context) bool {
			_, err = holder.Pin(r.public[node]).Me(ctx)
			return err == nil || errors.Is(err, client.ErrDenied)
		})
		if !answered || (err == nil) != valid {
			r.violate(check.Rekeyed, "aggregator %d should take a token of an earlier key: %v; its refusal: %v", node, valid, err)
		}
	}
}
