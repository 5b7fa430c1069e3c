package state

import (
	"unique"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// PackedLate is a late list or an addendum whose alerts are counted, and not decoded. After an outage in a storm
// they may be every line, and most readers need only their number.
type PackedLate struct {
	// LateList lacks its alerts.
	wire.LateList
	Count int
	// packed is shared by all who hold the same alerts.
	packed unique.Handle[string]
}

// take reads what wire.AppendAlerts wrote, or nil for no alerts.
func (p *PackedLate) take(data []byte) (rest []byte, err error) {
	if data == nil {
		return nil, nil
	}
	if _, p.Count, rest, err = lineset.FindPacked(data, 0); err != nil || len(rest) < p.Count {
		return nil, lineset.ErrMalformed
	}
	p.packed = unique.Make(string(data))
	return rest[p.Count:], nil
}

// Unpack returns a list with its alerts.
func (s *Store) Unpack(p PackedLate) (_ *wire.LateList, err error) {
	if p.Count > 0 {
		p.Alerts, _, err = wire.DecodeAlerts([]byte(p.packed.Value()), s.Head().Current.Inventory.Len())
	}
	return &p.LateList, err
}

func (s *Store) unpacked(p PackedLate, err error) (*wire.LateList, error) {
	if err != nil {
		return nil, err
	}
	return s.Unpack(p)
}

// PackedAddendum is Addendum without the decoding.
func (s *Store) PackedAddendum(window int64) (PackedLate, error) {
	_, addendum, err := s.lateInParts(window)
	return addendum, err
}

// CountLateAlerts returns how many LateAlerts would.
func (s *Store) CountLateAlerts(window int64) (int, error) {
	list, addendum, err := s.lateInParts(window)
	return list.Count + addendum.Count, err
}
