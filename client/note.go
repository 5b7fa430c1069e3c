package client

import (
	"context"
	"errors"
	"slices"
)

// noteAttempt is a note whose outcome is not known.
type noteAttempt struct {
	incident uint64
	text     string
}

// AddNote adds an operator's remark to an incident. After ErrUncertain, calling it again on
// the same Client adds the note once, whatever other notes have been added meanwhile.
func (c *Client) AddNote(ctx context.Context, id uint64, text string) (Incident, error) {
	incident, err := c.Incident(ctx, id)
	if err != nil {
		return Incident{}, err
	}
	attempt := noteAttempt{id, text}
	alike := len(slices.DeleteFunc(slices.Clone(incident.Notes), func(n Note) bool { return n.Text != text }))
	if before, uncertain := c.uncertainNotes.LoadAndDelete(attempt); uncertain && before != alike {
		return incident, nil
	}
	incident, err = post[Incident](ctx, c, incidentPath(id, "/notes"), map[string]string{"text": text})
	if errors.Is(err, ErrUncertain) {
		c.uncertainNotes.Store(attempt, alike)
	}
	return incident, err
}
