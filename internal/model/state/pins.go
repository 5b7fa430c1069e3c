package state

import (
	"encoding/binary"
	"maps"
	"reflect"
	"strings"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// pinPrefix begins one key for each entry of Head.Pins. The value is the serial in 8 bytes, and then the key's digest.
const pinPrefix = "pinned/"

// Pins gives, by name, the key of each collector that has joined. Only a pin with a greater serial replaces another.
// So a join token works once, and ends those that were made before it.
type Pins map[string]principal.Pin

// Beyond returns the entries that are later than those of others.
func (p Pins) Beyond(others Pins) Pins {
	later := Pins{}
	if reflect.ValueOf(p).Pointer() == reflect.ValueOf(others).Pointer() { // Every replica compares a fleet's pins each second.
		return later
	}
	for name, pin := range p {
		if pin.Serial > others[name].Serial {
			later[name] = pin
		}
	}
	return later
}

// With returns the later of each collector's entries. It changes neither map.
func (p Pins) With(more Pins) Pins {
	if reflect.DeepEqual(p, more) { // They are one map from now on, which is quick to compare.
		return more
	}
	later := more.Beyond(p)
	if len(later) == 0 {
		return p
	}
	all := make(Pins, len(p)+len(later))
	maps.Copy(all, p)
	maps.Copy(all, later)
	return all
}

// PinKeys records the keys that collectors have joined with. It skips any that is not later than its collector's entry.
type PinKeys struct {
	Pins Pins `json:"pins"`
}

// Kind implements Command.
func (*PinKeys) Kind() Kind { return 1950 }

func (p *PinKeys) apply(c *change) ([]byte, error) {
	for name, pin := range p.Pins.Beyond(c.head.Pins) {
		c.tx.Set([]byte(pinPrefix+name), append(binary.BigEndian.AppendUint64(nil, uint64(pin.Serial)), pin.Key...))
	}
	c.head.Pins = c.head.Pins.With(p.Pins)
	return nil, nil
}

func loadPins(r raftlog.Reader) (all Pins, _ error) {
	err := r.Scan([]byte(pinPrefix), []byte(pinPrefix+"\xff"), false, func(key, value []byte) bool {
		if all == nil {
			all = Pins{}
		}
		all[strings.TrimPrefix(string(key), pinPrefix)] = principal.Pin{Serial: int64(binary.BigEndian.Uint64(value)), Key: string(value[8:])}
		return true
	})
	return all, err
}
