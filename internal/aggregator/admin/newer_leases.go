package admin

import (
	"context"
	"fmt"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/state"
)

// spareNewerLeases refuses a repeat or a list that gives one line an address which a newer edit has given to another.
// It ought to go before that edit. But the log would count its claim as the later one, and the other line's modem would answer for this one.
func (o *Planner) spareNewerLeases(ctx context.Context, head *state.Head, lines lineEdit) error {
	newer, err := o.store.NewerThanFirstTry(ctx)
	if err != nil || !newer.SetAnyAddress() {
		return err
	}
	now, known := head.Newest().Inventory, head.Facts.Scanning()
	readdressing := func(yield func(facts.Edit) bool) {
		for edit := range lines.facts.All {
			if edit.Address == nil || *edit.Address == (facts.Address{}) {
				continue
			}
			unchanged := lines.before.Active(edit.Line) && !known.Differs(edit.Line, facts.Patch{Address: edit.Address, Since: edit.Since})
			if !unchanged && !newer.SetAddress(lines.after.Name(edit.Line)) && !yield(edit) {
				return
			}
		}
	}
	spared := func(line uint32) bool {
		leaving := lines.before.Active(line) && !lines.after.Active(line)
		return now.Active(line) && !leaving && newer.SetAddress(now.Name(line))
	}
	taker, loser, found := head.Facts.FirstTaking(readdressing, newer.Commands, spared)
	if !found {
		return nil
	}
	return state.Refusal(fmt.Sprintf("line %.200q has been edited since this was first sent, and line %.200q would take its address %v, so nothing was changed: "+
		"send it again with newer addresses, or with none", now.Name(loser), lines.after.Name(taker), head.Facts.Address(loser)))
}
