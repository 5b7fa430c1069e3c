package incidents

import (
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

// partsAtOnce is how many parts are stored in one round trip. No page can go out until all are.
const partsAtOnce = 4

// commitInParts commits a Track and a storm's changes in steps, which give way to sets.
func (p *pass) commitInParts(ctx context.Context, track *state.Track, changes []incident.Change) error {
	var step []state.Command
	for part, err := range track.InParts(changes) {
		if err != nil {
			return err
		}
		pieces, err := state.InPieces(ctx, part)
		for ; len(pieces) > 0 && err == nil; pieces = pieces[1:] {
			step = append(step, pieces[0])
			if _, whole := pieces[0].(*state.StorePart); !whole || len(step) == partsAtOnce {
				err, step = p.storeParts(ctx, step), nil
			}
		}
		if err != nil {
			return err
		}
	}
	if err := p.storeParts(ctx, step); err != nil {
		return err
	}
	return p.applyParts(ctx)
}

// storeParts need not hear each outcome: once one part is refused, so are all that follow it.
func (p *pass) storeParts(ctx context.Context, parts []state.Command) error {
	if err := p.yield(ctx); err != nil || len(parts) == 0 {
		return err
	}
	_, err := p.CommitAll(ctx, parts)
	return err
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
