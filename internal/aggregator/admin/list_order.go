package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// A whole list of lines takes seconds to send and to plan, and other edits come meanwhile. So it names what it changes, as a put does,
// and is refused if one of those has set the same. Addresses are the exception, since a feed of leases never pauses:
// the guard leaves those to the newer edit.

// commitChange commits what a request has planned on a head.
func (o *Planner) commitChange(ctx context.Context, head *state.Head, wanted intent) error {
	crowded := state.IsRepeat(ctx) && !wanted.lines.Empty() // One command might be overtaken again and again: see orderAtStart.
	ctx, keys, err := o.orderList(ctx, wanted.lines)
	if err != nil {
		return err
	}
	named := keys.Keys.Len() > 0
	wanted.wholeList = named
	switch {
	case wanted.lines.inSteps() || crowded || named && wanted.move != nil: // A move must overtake older ones, which one command with keys cannot do.
		_, err = o.commitInSteps(ctx, head, wanted, keys.Finish(true).Sorted(), func(*state.Head) error { return nil }) // Its risks are known already.
	case named:
		if err = o.spareNewerLeases(ctx, o.store.Head(), wanted.lines); err != nil {
			return err
		}
		if _, err = o.commit(state.WithEdited(ctx, keys.Finish(false)), head, wanted); err == nil {
			err = o.overtakeOlder(ctx)
		}
	default:
		_, err = o.commit(ctx, head, wanted)
	}
	return err
}

// orderAtStart orders an edit in steps, which has just begun. It returns what takes newer edits' facts out of it.
//
// Any edit that names a line overtakes a list that adds, retires or rewires it, and a feed may do that on every try. But the lines
// are held by now. So if they are still as the list found them, it is enough that it undoes nothing, and that no other list has come.
func (o *Planner) orderAtStart(ctx context.Context, begun *state.Head, wanted intent, claims state.Claims) (func(*topology.Inventory, facts.Edits) facts.Edits, error) {
	start := begun.LargeEdit.Begun
	trim, err := o.store.OrderLargeEdit(ctx, claims, start)
	asPlanned := wanted.wholeList && begun.Newest().Inventory == wanted.lines.before
	if !asPlanned || !errors.Is(err, state.ErrOvertaken) {
		return trim, err
	}
	var anyList state.KeyMaker
	anyList.WholeList()
	if _, err := o.store.OrderLargeEdit(ctx, anyList.Keys.Sorted(), start); err != nil {
		return nil, err
	}
	if _, _, err := o.orderList(ctx, wanted.lines); err != nil {
		return nil, err
	}
	return o.store.OrderLargeEdit(state.WithPosition(ctx, start), claims, start)
}

// overtakeOlder keeps requests that are held up from the lines that a list has left as they were.
func (o *Planner) overtakeOlder(ctx context.Context) error {
	now := state.WithPosition(ctx, o.store.Position())
	_, err := o.cluster.Submit(now, &state.Touch{Topic: new(state.Stage).Kind()})
	if err == nil || errors.Is(err, state.ErrOvertaken) { // Another change has just done that.
		return nil
	}
	return errors.New("the list is applied, but an older request might still undo it: " + err.Error()) // Its own kind could say that nothing was changed.
}

// orderList returns the keys of a list, and the context to commit it in. A request with no position needs none.
func (o *Planner) orderList(ctx context.Context, lines lineEdit) (context.Context, *state.KeyMaker, error) {
	keys := &state.KeyMaker{Adds: true}
	if _, placed := state.PositionFrom(ctx); !placed || lines.Empty() && len(lines.facts) == 0 {
		return ctx, keys, nil
	}
	ctx, since, err := o.store.SinceListWasSent(ctx)
	if err != nil {
		return ctx, nil, err
	}
	keys.WholeList()
	for row, claim := range lines.claims {
		if since.UndoneBy(row, claim) {
			return ctx, nil, state.Refusal(fmt.Sprintf("line %.200q has been edited since this list was sent, and the list would undo that, so nothing was changed: "+
				"apply a newer list, or this one afresh if it is to replace the edit", row.Line))
		}
		if claim == state.Retiring {
			keys.Keys = keys.Keys.Add(row.Line, claim)
		} else {
			keys.Put(row, claim)
		}
	}
	return ctx, keys, nil
}

// claims yields each line that the edit changes, once, with a row of what it sets there. The row holds until the next.
func (e lineEdit) claims(yield func(*topology.Row, state.LineClaim) bool) {
	var row topology.Row
	done := lineset.NewBitmap(e.after.Len())
	put := func(line uint32) bool {
		done.Add(line)
		if !e.before.Active(line) {
			now := e.after.Place(line)
			row.Region, row.Node, row.Port = &now.Region, &now.Node, &now.Port
			return yield(&row, state.Carrying(aspectsOf(row)))
		}
		_, rewired := slices.BinarySearch(e.LinesRewired, line)
		if rewired {
			was, now := e.before.Place(line), e.after.Place(line)
			row.Region, row.Node, row.Port = ifChanged(was.Region, now.Region), ifChanged(was.Node, now.Node), ifChanged(was.Port, now.Port)
		}
		return yield(&row, state.LineClaim{Sets: aspectsOf(row), Firm: when(rewired, state.PlaceAspect) | when(row.Labels != nil, state.LabelsAspect)})
	}
	for edit := range e.facts.All {
		row = topology.Row{Line: e.after.Name(edit.Line), Patch: edit.Patch}
		if !edit.Retire && !put(edit.Line) {
			return
		}
	}
	for _, line := range slices.Concat(e.LinesAdded, e.LinesRewired) {
		row = topology.Row{Line: e.after.Name(line)}
		if !done.Has(line) && !put(line) {
			return
		}
	}
	for _, line := range e.LinesRetired {
		row = topology.Row{Line: e.before.Name(line)}
		if !yield(&row, state.Retiring) {
			return
		}
	}
}

func ifChanged(was, now string) *string {
	if was == now {
		return nil
	}
	return &now
}
