package main

import (
	"fmt"
	"slices"

	"github.com/quorvet/quorvet/internal/model/placement"
)

const (
	churnFleet, churnPerLine = 2100, 21
	weeks                    = 260
	// turnover is the share of honest collectors that are replaced in a week,
	// and restless the share of liars outside their best committee that leave and come back.
	turnover, restless = 0.005, 0.05
)

// A policy runs one week, in which the leavers go and as many come. A newcomer
// lies if its leaver did.
type policy func(t *town, honest, liars []uint32) error

// town is a fleet over the years.
type town struct {
	*lab
	epoch *placement.Epoch
	lies  []bool
	pool  []uint32
}

// churn lets liars leave and come back for five years, to gather in one committee.
func (l *lab) churn() error {
	fmt.Fprintln(l.out, "policy\tfleets\tcaptured within five years\tmost liars in a committee, first\tlast\tcollectors with a seat")
	for _, p := range []struct {
		name string
		week policy
	}{
		{"a vacancy is filled from a pool of spares", fromPool},
		{"a newcomer displaces a random member", cuckoo},
		{"shipped: honest turnover by replace", shipped(true)},
		{"shipped: all turnover by remove and enrol", shipped(false)},
	} {
		fleets, captured, first, last, seated := max(1, l.draws/5), 0, 0, 0, 0
		for range fleets {
			epoch, err := placement.Synthetic(churnFleet, churnFleet, churnPerLine, l.key())
			if err != nil {
				return err
			}
			t := &town{lab: l, epoch: epoch, lies: l.takeOver(churnFleet, 0.1)}
			_, most := t.best()
			first += most
			for week := 0; week < weeks && most < placement.Majority(churnPerLine); week++ {
				honest, liars := t.leavers()
				if err := p.week(t, honest, liars); err != nil {
					return err
				}
				_, most = t.best()
			}
			if last += most; most >= placement.Majority(churnPerLine) {
				captured++
			}
			seated += churnPerLine * len(t.watching())
		}
		n := float64(fleets)
		fmt.Fprintf(l.out, "%s\t%d\t%d\t%.1f\t%.1f\t%.0f\n", p.name, fleets, captured, float64(first)/n, float64(last)/n, float64(seated)/n)
	}
	return nil
}

func (t *town) watching() []placement.Committee {
	return slices.DeleteFunc(slices.Clone(t.epoch.Committees), func(c placement.Committee) bool { return len(c.Lines) == 0 })
}

// best returns the committee with the most liars, who find each other by their lists of lines.
func (t *town) best() (committee, liars int) {
	for c, candidate := range t.watching() {
		if count := liarsAmong(candidate.Members, t.lies); count > liars {
			committee, liars = c, count
		}
	}
	return committee, liars
}

func (t *town) leavers() (honest, liars []uint32) {
	target, _ := t.best()
	for c, committee := range t.watching() {
		for _, id := range committee.Members {
			if !t.lies[id] && t.random.Float64() < turnover {
				honest = append(honest, id)
			} else if t.lies[id] && c != target && t.random.Float64() < restless {
				liars = append(liars, id)
			}
		}
	}
	return honest, liars
}

func (t *town) seatOf(id uint32) *uint32 {
	for _, committee := range t.epoch.Committees {
		if seat := slices.Index(committee.Members, id); seat >= 0 {
			return &committee.Members[seat]
		}
	}
	return nil
}

// The two losers reuse a leaver's id for its newcomer.
func fromPool(t *town, honest, liars []uint32) error {
	var vacant []*uint32
	for _, id := range slices.Concat(honest, liars) {
		vacant, t.pool = append(vacant, t.seatOf(id)), append(t.pool, id)
	}
	for i, at := range t.random.Perm(len(vacant)) {
		*vacant[i] = t.pool[at]
	}
	t.pool = t.pool[:0]
	return nil
}

func cuckoo(t *town, honest, liars []uint32) error {
	for _, id := range slices.Concat(honest, liars) {
		vacant, taken := t.seatOf(id), t.seatOf(t.random.Uint32N(churnFleet))
		*vacant, *taken = *taken, *vacant
	}
	return nil
}

// shipped drives the real planner. Liars are always removed and enrolled again.
func shipped(replace bool) policy {
	return func(t *town, honest, liars []uint32) error {
		draft := placement.NewDraft(t.epoch, nil)
		t.lies = append(t.lies, make([]bool, len(t.epoch.Collectors)-len(t.lies))...) // The mark of a vacant seat takes an id too.
		list, leaving := draft.Roster(), map[string]bool{}
		for _, id := range slices.Concat(honest, liars) {
			name := t.epoch.Collectors[id].Name
			newcomer := placement.Collector{Name: fmt.Sprint("new-", len(t.lies))}
			if replace && !t.lies[id] {
				newcomer.Succeeds = name
			}
			list, leaving[name], t.lies = append(list, newcomer), true, append(t.lies, t.lies[id])
		}
		if _, err := draft.SetCollectors(slices.DeleteFunc(list, func(c placement.Collector) bool { return leaving[c.Name] })); err != nil {
			return err
		}
		next, err := draft.Step(placement.Constraints{})
		if err == nil {
			t.epoch, _, err = next.Finish(nil)
		}
		return err
	}
}
