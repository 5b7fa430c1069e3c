package placement

import (
	"fmt"
	"slices"
)

// Roster returns the collectors that are meant to stay.
func (d *Draft) Roster() (roster []Collector) {
	for _, c := range d.next.Collectors {
		if !c.Retired && !c.Leaving {
			roster = append(roster, Collector{Name: c.Name, Host: c.Host, Vantage: c.Vantage})
		}
	}
	return roster
}

// SetCollectors makes list the whole fleet. A new collector inherits the seat
// of the one that it Succeeds, or else of one that leaves its host. A name is
// never enrolled twice, so those in list that have retired are skipped and returned.
func (d *Draft) SetCollectors(list []Collector) (skipped []string, err error) {
	e := d.next
	ids := make(map[string]int, len(e.Collectors))
	for id, c := range e.Collectors {
		ids[c.Name] = id
	}
	listed := make([]bool, len(e.Collectors))
	var newcomers []Collector
	for _, c := range list {
		switch id, known := ids[c.Name]; {
		case !known:
			newcomers = append(newcomers, c)
		case e.Collectors[id].Retired || e.Collectors[id].Leaving:
			skipped = append(skipped, c.Name)
		default:
			listed[id], e.Collectors[id].Host, e.Collectors[id].Vantage = true, c.Host, c.Vantage
		}
	}
	if len(e.Collectors)+len(newcomers) > MaxCollectors {
		return nil, fmt.Errorf("a cluster can enrol %d collectors in all", MaxCollectors)
	}
	for id, c := range e.Collectors {
		e.Collectors[id].Leaving = !c.Retired && !listed[id]
	}
	if err := d.enrol(newcomers, ids); err != nil {
		return nil, err
	}
	if err := e.checkHosts(); err != nil || !d.wasRegional || !e.Regional() {
		return skipped, err
	}
	return skipped, e.checkHeirs()
}

// checkHeirs refuses a successor that cannot measure the lines of the seat that it is promised.
func (e *Epoch) checkHeirs() error {
	heirs := e.heirs()
	for _, committee := range e.Committees {
		for _, member := range committee.Members {
			if both := e.claimants(member, heirs); len(both) == 2 && !committee.Closed && both[0].Covers(committee.Region) && !both[1].Covers(committee.Region) {
				return fmt.Errorf("%q would take the seat of %q, which tests the lines of region %q, and does not reach it: add that to its reaches, or remove the one and enrol the other on another host",
					both[1].Name, both[0].Name, committee.Region)
			}
		}
	}
	return nil
}

// enrol pairs newcomers with leavers, the explicit pairs first.
func (d *Draft) enrol(newcomers []Collector, ids map[string]int) error {
	e := d.next
	heirs := e.heirs()
	for _, c := range newcomers {
		if c.Succeeds == "" {
			continue
		}
		id, known := ids[c.Succeeds]
		_, taken := heirs[c.Succeeds]
		switch {
		case !known || e.Collectors[id].Retired:
			return fmt.Errorf("%q replaces %q, which is not enrolled", c.Name, c.Succeeds)
		case !e.Collectors[id].Leaving:
			return fmt.Errorf("%q replaces %q, which is still listed", c.Name, c.Succeeds)
		case taken:
			return fmt.Errorf("%q replaces %q, which already has a successor", c.Name, c.Succeeds)
		}
		heirs[c.Succeeds] = 0
	}
	leavers := map[string][]string{} // by machine, those without an heir
	for _, c := range e.Collectors {
		if _, taken := heirs[c.Name]; c.Leaving && !taken {
			leavers[c.machine()] = append(leavers[c.machine()], c.Name)
		}
	}
	for i, c := range newcomers {
		if waiting := leavers[c.machine()]; c.Succeeds == "" && len(waiting) > 0 {
			newcomers[i].Succeeds, leavers[c.machine()] = waiting[0], waiting[1:]
		}
	}
	departures := e.Departed > 0
	for _, waiting := range leavers {
		departures = departures || len(waiting) > 0
	}
	seated := e.seated()
	for _, c := range newcomers {
		if c.Succeeds == "" {
			c.Doubtful = departures
		} else {
			id := ids[c.Succeeds]
			c.Doubtful = e.Collectors[id].Doubtful
			if !seated[id] { // It passes on whatever it was waiting for.
				c.Succeeds = e.Collectors[id].Succeeds
			}
		}
		e.Collectors = append(e.Collectors, c)
	}
	return nil
}

// heirs maps a leaving collector's name to its successor.
func (e *Epoch) heirs() map[string]uint32 {
	heirs := map[string]uint32{}
	for id, c := range e.Collectors {
		if c.Succeeds != "" && !c.Retired && !c.Leaving {
			heirs[c.Succeeds] = uint32(id)
		}
	}
	return heirs
}

// seated says, by collector, which are on a committee's list. Unlike Seat, it
// may be used while the epoch changes.
func (e *Epoch) seated() []bool {
	seated := make([]bool, len(e.Collectors))
	for _, committee := range e.Committees {
		for _, id := range committee.Members {
			seated[id] = true
		}
	}
	return seated
}

// claimants returns who holds a seat now or is promised it.
func (e *Epoch) claimants(member uint32, heirs map[string]uint32) (claimants []Collector) {
	c := e.Collectors[member]
	if c.Retired {
		return nil
	}
	if c.Leaving {
		if heir, ok := heirs[c.Name]; ok {
			return []Collector{c, e.Collectors[heir]}
		}
	}
	return []Collector{c}
}

// checkHosts refuses a table in which one host holds, or is promised, two
// seats of a committee.
func (e *Epoch) checkHosts() error {
	heirs := e.heirs()
	for _, committee := range e.Committees {
		holders := map[string]string{}
		for _, member := range committee.Members {
			claimants := e.claimants(member, heirs)
			if i := slices.IndexFunc(claimants, func(c Collector) bool { return holders[c.machine()] != "" }); i >= 0 {
				c := claimants[i]
				return fmt.Errorf("%q and %q would sit on one committee from one host, %q", holders[c.machine()], c.Name, c.Host)
			}
			for _, c := range claimants {
				holders[c.machine()] = c.Name
			}
		}
	}
	return nil
}
