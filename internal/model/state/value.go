package state

import (
	"encoding/json"
	"fmt"

	"github.com/quorvet/quorvet/internal/raftlog"
)

// A stored value is a version byte and JSON.
const valueVersion = 1

func (c *change) save(key []byte, value any) error {
	return saveWith(c.tx.Set, key, value)
}

func saveWith(set func(key, value []byte), key []byte, value any) error {
	text, err := json.Marshal(value)
	if err == nil {
		set(key, append([]byte{valueVersion}, text...))
	}
	return err
}

func (c *change) saveSetup() ([]byte, error) { return nil, c.save(keySetup, c.head.Setup) }

// load leaves value alone if the key has none.
func load(r raftlog.Reader, key []byte, value any) error {
	data, err := r.Get(key)
	if err != nil || len(data) == 0 {
		return err
	}
	return decodeValue(key, data, value)
}

func decodeValue(key, data []byte, value any) error {
	if len(data) == 0 || data[0] != valueVersion {
		return fmt.Errorf("%q is stored in an unknown format: run a newer quorvet", key)
	}
	return json.Unmarshal(data[1:], value)
}
