package state

import (
	"errors"
	"fmt"
	"slices"

	"github.com/quorvet/quorvet/internal/model/incident"
)

// absorb tells the incident that survives a merge of the other, and gives it the other's notes.
func (c *change) absorb(id incident.ID, window int64) error {
	merged, err := readIncident(c.tx, id)
	if err != nil {
		return err
	}
	survivor, err := c.survivor(merged)
	if err != nil {
		return err
	}
	survivor.Notes = append(survivor.Notes, merged.Notes...)
	slices.SortStableFunc(survivor.Notes, func(a, b incident.Note) int { return a.At.Compare(b.At) })

	text := fmt.Sprintf("incident %d (%s)", id, merged.Title())
	if merged.Acknowledged != nil {
		text += ", acknowledged by " + merged.Acknowledged.By
	}
	for _, note := range merged.Notes {
		text += fmt.Sprintf("\n%s: %s", note.By, note.Text)
	}
	if err := c.appendEvent(incident.Event{
		Type: incident.EventAbsorbed, At: merged.Ended, Window: window, Incident: survivor.ID, Severity: survivor.Severity, Lines: survivor.Lines, Text: text,
	}); err != nil {
		return err
	}
	return c.saveIncident(survivor)
}

// survivor returns the incident that another has become part of.
func (c *change) survivor(i *incident.Incident) (_ *incident.Incident, err error) {
	for err == nil && i.MergedInto != 0 {
		i, err = readIncident(c.tx, i.MergedInto)
	}
	return i, err
}

// addThroughMerge is add, and gives a note on a merged incident to the survivor too. Its author may not have seen the merge.
func (a *AddNote) addThroughMerge(c *change, repeats func([]incident.Note) bool) ([]byte, error) {
	before, err := c.incident(a.Incident)
	if err != nil {
		return nil, err
	}
	if _, err := a.add(c, repeats); err != nil || before.MergedInto == 0 || repeats(before.Notes) {
		return nil, err
	}
	survivor, err := c.survivor(before)
	if errors.Is(err, ErrNoIncident) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	survivor.Notes = append(survivor.Notes, a.Note)
	return nil, c.annotate(survivor, incident.EventNoted, a.Stamp, a.Text)
}
