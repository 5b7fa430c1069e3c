package statetest

import (
	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/must"
)

// Readdress returns the command that gives a line an address.
func Readdress(line uint32, address string) state.Command {
	return Amend(line, facts.Patch{Address: new(must.Get(facts.ParseAddress(address)))})
}

// Amend returns the command that patches a line.
func Amend(line uint32, patch facts.Patch) state.Command {
	return &state.Amend{Edits: facts.EncodeEdits([]facts.Edit{{Line: line, Patch: patch}})}
}
