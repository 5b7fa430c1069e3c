package state

import (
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
	survivor := merged
	for survivor.MergedInto != 0 {
		if survivor, err = readIncident(c.tx, survivor.MergedInto); err != nil {
			return err
		}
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
	return c.save(tableIncidents.key(uint64(survivor.ID)), survivor)
}
