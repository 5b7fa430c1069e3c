// Package relays says which relays feed which nodes, and what follows from that for a line's sources.
//
// A node has no relay, one that feeds every seat of its committees, or three that each feed a third of the seats.
package relays

import (
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
)

// A Relay is one entry of the table.
type Relay struct {
	Name string `json:"name"`
	// Address is where collectors reach it.
	Address string `json:"address"`
	// Poller names what writes to it. Relays that name none may all have the same one.
	Poller string   `json:"poller,omitempty"`
	Nodes  []string `json:"nodes"`
}

// A Table lists a cluster's relays. It must not be changed once it is in use. A nil one is empty.
type Table struct {
	Relays []Relay `json:"relays"`

	once   sync.Once
	byName map[string]*Relay
	byNode map[string][]*Relay
}

func (t *Table) index() {
	t.byName, t.byNode = map[string]*Relay{}, map[string][]*Relay{}
	for i := range t.Relays {
		relay := &t.Relays[i]
		t.byName[relay.Name] = relay
		for _, node := range relay.Nodes {
			t.byNode[node] = append(t.byNode[node], relay)
		}
	}
}

// All returns the relays in the table's order.
func (t *Table) All() []Relay {
	if t == nil {
		return nil
	}
	return t.Relays
}

// Named returns a relay, or nil.
func (t *Table) Named(name string) *Relay {
	if t == nil {
		return nil
	}
	t.once.Do(t.index)
	return t.byName[name]
}

// Of returns a node's relays, in the table's order.
func (t *Table) Of(node string) []*Relay {
	if t == nil {
		return nil
	}
	t.once.Do(t.index)
	return t.byNode[node]
}

// Check returns what is wrong with the table.
func (t *Table) Check() error {
	addresses := map[string]string{}
	for i := range t.Relays {
		relay := &t.Relays[i]
		if err := relay.check(); err != nil {
			return fmt.Errorf("relay %.80q: %w", relay.Name, err)
		}
		if t.Named(relay.Name) != relay {
			return fmt.Errorf("relay %q is listed twice", relay.Name)
		}
		if other, taken := addresses[relay.Address]; taken {
			return fmt.Errorf("relays %q and %q both have the address %s", other, relay.Name, relay.Address)
		}
		addresses[relay.Address] = relay.Name
		for _, node := range relay.Nodes {
			switch its := t.Of(node); {
			case len(slices.Compact(slices.Clone(its))) < len(its):
				return fmt.Errorf("node %.80q is listed twice for one relay", node)
			case len(its) != 1 && len(its) != Thirds:
				return fmt.Errorf("node %.80q has %d relays: give it one, or three so that each feeds a minority", node, len(its))
			}
		}
	}
	return nil
}

// longestText bounds a relay's name, its address and its poller, which go into assignments and certificates.
const longestText = 200

func (r *Relay) check() error {
	if _, err := placement.NewCollector(r.Name, r.Poller); err != nil {
		return errors.New(strings.Replace(err.Error(), "collector", "the name", 1))
	}
	host, port, err := net.SplitHostPort(r.Address)
	number, _ := strconv.Atoi(port) // What is no number counts as 0.
	switch {
	case max(len(r.Name), len(r.Address), len(r.Poller)) > longestText:
		return fmt.Errorf("its name, address and poller must each fit in %d bytes", longestText)
	case err != nil || number < 1 || number > math.MaxUint16:
		return fmt.Errorf("its address %q must be HOST:PORT", r.Address)
	case host == "" || strings.ContainsFunc(host, func(c rune) bool { return c <= ' ' || c == '/' }):
		return fmt.Errorf("its address %q must be HOST:PORT", r.Address)
	case net.ParseIP(host).IsUnspecified():
		return fmt.Errorf("its address %q must be one at which collectors reach it", r.Address)
	case len(r.Nodes) == 0 || slices.Contains(r.Nodes, ""):
		return errors.New("it needs nodes, and each needs a name")
	}
	return nil
}

// holderPrefix has a slash, which no collector's name may.
const holderPrefix = "relay/"

// Identity returns that in a relay's credentials. They are a collector's in all else, so it joins, renews and is revoked
// as one does. Under that name it can never be enrolled, and so gets no assignment and sends no report.
func Identity(relay string) principal.Identity {
	return principal.Identity{Role: principal.Collector, Name: holderPrefix + relay}
}

// HeldBy returns the relay that a name in credentials stands for.
func HeldBy(holder string) (relay string, isRelay bool) {
	return strings.CutPrefix(holder, holderPrefix)
}
