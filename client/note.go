package client

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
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
	incident, err = c.AddNoteOnce(ctx, id, text, "")
	if errors.Is(err, ErrUncertain) {
		c.uncertainNotes.Store(attempt, alike)
	}
	return incident, err
}

// AddNoteOnce is AddNote with a key of the caller's, for KeyHeader. Any Client can then send the note again.
func (c *Client) AddNoteOnce(ctx context.Context, id uint64, text, key string) (Incident, error) {
	body, err := json.Marshal(map[string]string{"text": text})
	if err == nil {
		body, err = c.change(ctx, request{method: http.MethodPost, path: incidentPath(id, "/notes"), body: body, key: key})
	}
	return decode[Incident](body, err)
}
