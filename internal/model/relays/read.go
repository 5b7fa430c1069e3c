package relays

import (
	"errors"
	"io"

	"github.com/quorvet/quorvet/internal/support/table"
)

var columns = []table.Column{{Name: "relay"}, {Name: "address"}, {Name: "node"}, {Name: "poller", Optional: true}}

// Read reads CSV with a row for each node of each relay. Only one of a relay's rows need give its address and its poller.
func Read(r io.Reader) (*Table, error) {
	t, places, listed := new(Table), map[string]int{}, map[[2]string]bool{}
	err := table.Each(r, columns, func(rows *table.Reader, fields []string) error {
		name, address, node, poller := fields[0], fields[1], fields[2], fields[3]
		if name == "" || node == "" {
			return rows.Errorf("each row needs a relay and a node")
		}
		if _, known := places[name]; !known {
			places[name], t.Relays = len(t.Relays), append(t.Relays, Relay{Name: name})
		}
		relay := &t.Relays[places[name]]
		if !agree(&relay.Address, address) || !agree(&relay.Poller, poller) {
			return rows.Errorf("relay %.80q has another address or poller in an earlier row", name)
		}
		if !listed[[2]string{name, node}] {
			listed[[2]string{name, node}], relay.Nodes = true, append(relay.Nodes, node)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if len(t.Relays) == 0 {
		return nil, errors.New("it lists no relay")
	}
	return t, t.Check()
}

// agree fills in a value, and reports whether it is the only one that was given.
func agree(held *string, given string) bool {
	if *held == "" {
		*held = given
	}
	return given == "" || given == *held
}

// Write is the inverse of Read.
func Write(w io.Writer, all []Relay) error {
	out := table.NewWriter(w)
	_ = out.Write("relay", "address", "node", "poller") // Flush returns any error.
	for _, relay := range all {
		for _, node := range relay.Nodes {
			_ = out.Write(relay.Name, relay.Address, node, relay.Poller)
		}
	}
	return out.Flush()
}
