package state

import (
	"encoding/binary"
	"maps"
	"strconv"
	"strings"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/raftlog"
)

var renewalCommands = []func() Command{
	func() Command { return new(FinishRenewals) },
	func() Command { return new(PinKeys) },
	func() Command { return new(ProveDistrust) },
}

// renewalPrefix begins one key for each entry of Head.Renewals, since a fleet's would be too large to save with every change of the Setup.
const renewalPrefix = "renewed/"

// Renewals gives, by RevocationKey, the identity.Issued of a node's oldest valid certificate. An entry only grows.
type Renewals map[string]int64

// Ended reports whether a certificate is older than its node's entry.
func (r Renewals) Ended(who principal.Identity, issued int64) bool {
	return len(r) > 0 && issued < r[RevocationKey(who)]
}

// Beyond returns the entries that are later than those of others.
func (r Renewals) Beyond(others Renewals) Renewals {
	later := Renewals{}
	for key, oldest := range r {
		if oldest > others[key] {
			later[key] = oldest
		}
	}
	return later
}

// With returns the later of each node's entries. It changes neither map.
func (r Renewals) With(more Renewals) Renewals {
	all := more.Beyond(r)
	maps.Copy(all, r.Beyond(all))
	return all
}

// RenewedAggregators returns the entries of Renewals for the present aggregators, by index.
func (h *Head) RenewedAggregators() map[int]int64 {
	renewed := map[int]int64{}
	for _, a := range h.Aggregators {
		index := int(a.ID) - 1
		if oldest, found := h.Renewals[RevocationKey(principal.Identity{Role: principal.Aggregator, Name: strconv.Itoa(index)})]; found {
			renewed[index] = oldest
		}
	}
	return renewed
}

// FinishRenewals refuses, for good, some nodes' certificates from before their latest.
type FinishRenewals struct {
	Renewals Renewals `json:"renewals"`
	Mark
}

// Kind implements Command.
func (*FinishRenewals) Kind() Kind { return 1560 }

func (f *FinishRenewals) apply(c *change) ([]byte, error) {
	h := c.head
	told := h.RenewedAggregators()
	for key, oldest := range f.Renewals.Beyond(h.Renewals) {
		c.tx.Set([]byte(renewalPrefix+key), binary.AppendVarint(nil, oldest))
	}
	if h.Renewals = h.Renewals.With(f.Renewals); maps.Equal(told, h.RenewedAggregators()) {
		return nil, nil
	}
	h.reviseAll() // Assignments tell collectors which aggregators' certificates to refuse.
	return c.saveSetup()
}

func loadRenewals(r raftlog.Reader) (Renewals, error) {
	all := Renewals{}
	return all, r.Scan([]byte(renewalPrefix), []byte(renewalPrefix+"\xff"), false, func(key, value []byte) bool {
		all[strings.TrimPrefix(string(key), renewalPrefix)], _ = binary.Varint(value)
		return true
	})
}
