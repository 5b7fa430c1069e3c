package client

import (
	"context"
	"errors"
	"slices"
	"time"
)

// Addendum is [Client.LateSoFar] for the alerts that came after a window's late list had ended, from
// collectors that were cut off. Only an incomplete list gets any, and only until the horizon.
func (c *Client) Addendum(ctx context.Context, number int64, after int, wait time.Duration) (alerts []Alert, final bool, err error) {
	return c.readGrowing(ctx, number, "addendum", after, wait, false)
}

// AddendumOf returns some alerts of a list's addendum as a part that follows the list.
func AddendumOf(list *Late, alerts []Alert) *Late {
	return &Late{Number: list.Number, Start: list.Start, End: list.End, Status: Deferred, Open: true, Addendum: true, AlertCount: len(alerts), Alerts: alerts}
}

// watchedAddendum is one that a follower has yet to see the end of.
type watchedAddendum struct {
	list  *Late
	given map[string]bool
}

// watchAddendum takes a list that has just been yielded.
func (f *lateFollower) watchAddendum(list *Late) {
	if f.inParts && list != nil && !list.Open && !list.Complete {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.addenda = append(f.addenda, &watchedAddendum{AddendumOf(list, nil), map[string]bool{}})
	}
}

// addendaPerRound bounds a follower's requests. A committee that is silent for hours keeps thousands of addenda open.
const addendaPerRound = 20

// offerAddenda offers what the addenda whose round it is have gained. A committee that is back
// adds to a whole run of windows, but not all at once. So the neighbours of one that has changed are read at once, and all are read more often for a while.
func (f *lateFollower) offerAddenda(ctx context.Context, round int64) {
	f.mu.Lock()
	watched := slices.Clone(f.addenda)
	f.mu.Unlock()
	rounds := int64(max(partRounds, len(watched)/addendaPerRound))
	if round < f.eagerUntil {
		rounds = int64(max(1, len(watched)/addendaPerRound))
	}
	var due []int
	for i, a := range watched {
		if (a.list.Number+round)%rounds == 0 {
			due = append(due, i)
		}
	}
	for read := make([]bool, len(watched)); len(due) > 0; due = due[1:] {
		i := due[0]
		if i < 0 || i == len(watched) || read[i] {
			continue
		}
		read[i] = true
		changed, err := f.offerAddendum(ctx, watched[i])
		if err != nil {
			return // A later round tries again.
		}
		if changed {
			due, f.eagerUntil = append(due, i-1, i+1), round+partRounds
		}
	}
}

// offerAddendum reports whether an addendum has grown or ended.
func (f *lateFollower) offerAddendum(ctx context.Context, a *watchedAddendum) (changed bool, _ error) {
	alerts, final, err := f.readGrowing(ctx, a.list.Number, "addendum", 0, 0, true)
	if errors.Is(err, ErrGone) || errors.Is(err, ErrNotFound) {
		final = true
	} else if err != nil {
		return false, err
	}
	if alerts = notGiven(alerts, a.given); len(alerts) > 0 {
		f.give(ctx, AddendumOf(a.list, alerts), a.given)
	}
	if final {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.addenda = slices.DeleteFunc(f.addenda, func(other *watchedAddendum) bool { return other == a })
	}
	return final || len(alerts) > 0, nil
}
