package apitest

import (
	"context"
	"log/slog"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/admin"
	"github.com/quorvet/quorvet/internal/aggregator/api"
	"github.com/quorvet/quorvet/internal/model/state"
)

// editor is an api.Admin that only edits the inventory. Its other methods panic.
type editor struct {
	api.Admin
	*Replica
}

func (e editor) Edit(ctx context.Context, edit client.InventoryEdit, rows admin.Puts, mark state.Mark) (client.InventoryResult, error) {
	return admin.New(e.store, e, slog.New(slog.DiscardHandler)).Edit(ctx, edit, rows, mark)
}

func (editor) Readiness(context.Context, uint64) []admin.Readiness { return nil }
