package state

import (
	"maps"
	"slices"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/relays"
	"github.com/quorvet/quorvet/internal/model/wire"
)

var relayCommands = []func() Command{
	func() Command { return new(SetRelays) },
	func() Command { return new(AnnounceRelayKeys) },
}

var keyRelays = []byte("relays")

// Relays is what assignments say of them.
type Relays struct {
	Table *relays.Table `json:"table,omitempty"`
	// Keys is by relay. It is a copy of their pins, since a pin or a revocation by itself revises no assignment.
	Keys map[string]principal.Pin `json:"keys,omitempty"`
	// Terms has, by relay and node, the Term of the table that gave the one to the other.
	Terms map[string]map[string]int64 `json:"terms,omitempty"`
	Mark
}

// SetRelays replaces the table. An empty list removes it.
type SetRelays struct {
	Relays []relays.Relay `json:"relays"`
	// Term is a number that no other table has had, or 0 in a command from before there were any.
	Term int64 `json:"term,omitempty"`
	Mark
}

// Kind implements Command.
func (*SetRelays) Kind() Kind { return 3000 }

func (s *SetRelays) apply(c *change) ([]byte, error) {
	c.head.Relays = Relays{Table: &relays.Table{Relays: s.Relays}, Terms: s.termsAfter(c.head.Relays), Mark: s.Mark}
	return c.announceRelays()
}

// termsAfter leaves out the terms that are 0.
func (s *SetRelays) termsAfter(before Relays) (terms map[string]map[string]int64) {
	for _, relay := range s.Relays {
		own := map[string]int64{}
		for _, node := range relay.Nodes {
			term := s.Term
			if slices.Contains(before.Table.Of(node), before.Table.Named(relay.Name)) {
				term = before.Terms[relay.Name][node]
			}
			if term != 0 {
				own[node] = term
			}
		}
		if len(own) == 0 {
			continue
		}
		if terms == nil {
			terms = map[string]map[string]int64{}
		}
		terms[relay.Name] = own
	}
	return terms
}

// AnnounceRelayKeys has the assignments follow a relay's join or revocation.
type AnnounceRelayKeys struct{}

// Kind implements Command.
func (*AnnounceRelayKeys) Kind() Kind { return 3001 }

func (*AnnounceRelayKeys) apply(c *change) ([]byte, error) {
	if !c.head.RelayKeysDue() {
		return nil, nil
	}
	return c.announceRelays()
}

func (c *change) announceRelays() ([]byte, error) {
	c.head.Relays.Keys = c.head.relayKeys()
	if err := c.save(keyRelays, c.head.Relays); err != nil {
		return nil, err
	}
	c.head.reviseAll()
	return c.saveSetup()
}

// RelayKeysDue reports whether AnnounceRelayKeys would change anything.
func (h *Head) RelayKeysDue() bool { return !maps.Equal(h.Relays.Keys, h.relayKeys()) }

func (h *Head) relayKeys() map[string]principal.Pin {
	keys := map[string]principal.Pin{}
	for _, relay := range h.Relays.Table.All() {
		holder := relays.Identity(relay.Name)
		pin, joined := h.Pins[holder.Name]
		if h.IsRevoked(holder) {
			pin.Key = ""
		}
		if joined {
			keys[relay.Name] = pin
		}
	}
	return keys
}

// ListsRelay reports whether a name in credentials is that of a relay in the table.
func (h *Head) ListsRelay(holder string) bool {
	name, isRelay := relays.HeldBy(holder)
	return isRelay && h.Relays.Table.Named(name) != nil
}

// Relayed returns what a committee is told of its nodes' relays.
func (h *Head) Relayed(committee int, nodes []string) (all []wire.Relayed) {
	for _, node := range nodes {
		var contacts []wire.RelayContact
		for _, relay := range h.Relays.Table.Of(node) {
			contacts = append(contacts, wire.RelayContact{Name: relay.Name, Address: relay.Address, Key: h.Relays.Keys[relay.Name]})
		}
		if alike := slices.IndexFunc(all, func(r wire.Relayed) bool { return slices.Equal(r.Relays, contacts) }); alike >= 0 {
			all[alike].Nodes = append(all[alike].Nodes, node)
		} else if contacts != nil {
			all = append(all, wire.Relayed{Committee: committee, Nodes: []string{node}, Relays: contacts})
		}
	}
	return all
}
