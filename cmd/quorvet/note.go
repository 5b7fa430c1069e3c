package main

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
)

type noteCommand struct {
	ID      uint64       `arg:"" help:"The incident's id."`
	Text    string       `arg:"" help:"The note, in quotes."`
	Cluster clusterFlags `embed:""`
	Output  formatFlags  `embed:""`
}

func (noteCommand) Help() string {
	return `Example:

	quorvet note 42 "crew on site" fleet`
}

func (c noteCommand) Run(ctx context.Context, logger *slog.Logger) error {
	cluster, err := c.Cluster.connect(principal.Responder, logger)
	if err != nil {
		return err
	}
	incident, err := cluster.Incident(ctx, c.ID)
	if err != nil {
		return err
	}
	key, forget, err := noteKey(incident, c.Text)
	if err != nil {
		logger.Warn("cannot keep the note's key: if this fails, look at the incident before you run it again", "error", err)
	}
	if incident, err = cluster.AddNoteOnce(ctx, c.ID, c.Text, key); err == nil {
		forget()
	}
	return c.Output.incident(incident, err)
}

// noteKey returns the key with which to send a note, or none. It stays in the user's cache folder
// until forget is called, so a run that follows one without an answer sends the same key.
func noteKey(incident client.Incident, text string) (key string, forget func(), err error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", func() {}, err
	}
	path := filepath.Join(cache, "quorvet", fmt.Sprintf("note-%d-%x", incident.ID, sha256.Sum256([]byte(text))))
	forget = func() { _ = os.Remove(path) }
	if kept, err := os.ReadFile(path); err == nil {
		return string(kept), forget, nil
	}
	if n := len(incident.Notes); n > 0 && incident.Notes[n-1].Text == text {
		return "", forget, nil // Without a key, the cluster drops it if the command was simply run twice.
	}
	key = rand.Text()
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return "", forget, err
	}
	return key, forget, os.WriteFile(path, []byte(key), 0o600)
}
