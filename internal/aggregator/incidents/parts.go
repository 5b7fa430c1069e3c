package incidents

import (
	"cmp"
	"context"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
)

// commitInPieces sends a command that may be large in pieces, as with the moves of a large edit. The windows would wait for it otherwise.
func (p *pass) commitInPieces(ctx context.Context, command state.Command, mayBeLarge bool) (err error) {
	commands := []state.Command{command}
	if mayBeLarge {
		commands, err = state.InPieces(ctx, command)
	}
	for ; len(commands) > 0 && err == nil; commands = commands[1:] {
		_, err = p.Commit(ctx, commands[0])
	}
	return err
}

// commitInParts commits a Track and a storm's changes in steps, which give way to sets.
func (p *pass) commitInParts(ctx context.Context, track *state.Track, changes []incident.Change) error {
	for part, err := range track.InParts(changes) {
		if err = cmp.Or(err, p.yield(ctx)); err != nil {
			return err
		}
		if err := p.commitInPieces(ctx, part, true); err != nil {
			return err
		}
	}
	return p.applyParts(ctx)
}

func (p *pass) applyParts(ctx context.Context) error {
	commands, err := p.Store.PartsToApply()
	for ; len(commands) > 0 && err == nil; commands = commands[1:] {
		if err = p.yield(ctx); err == nil {
			_, err = p.Commit(ctx, commands[0])
		}
	}
	return err
}
