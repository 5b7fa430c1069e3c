package api

import (
	"net/http"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

func (s *server) accept(c *call) (any, error) {
	var change client.Acceptance
	if c.decode(&change, "lines"); c.invalid != nil {
		return nil, c.invalid
	}
	head := s.Store.Head()
	inventory := head.Current.Inventory
	command := &state.Accept{Mark: s.mark(c, change.Reason)}
	// A collector hears of it in the Status that follows its next report.
	command.HeardBy = head.Schedule.LastClosed(time.UnixMilli(command.AtMS).Add(2*wire.StatusDelay)) + 2
	for _, name := range change.Lines {
		id, ok := inventory.Lookup(name)
		if !ok || !inventory.Active(id) {
			return nil, refuse(http.StatusNotFound, "there is no line %.80q, so nothing was accepted", name)
		}
		command.Lines = append(command.Lines, id)
	}
	c.describe("accepted a change in lines", change.Lines, change.Reason)
	if _, err := s.submit(c, command); err != nil {
		return nil, err
	}
	return struct{}{}, nil
}
