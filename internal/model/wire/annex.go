package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// Annex is what a window decides beside its set. It is committed with the set, and never changes.
type Annex struct {
	// Off has the lines that most of their committee call off, ascending. None of them alerts or is blind.
	Off []uint32
	// Places has the alerts on whole places, ascending by claim.
	Places []PlaceAlert
}

// PlaceAlert is a port or a node whose lines are worse, taken together.
type PlaceAlert struct {
	Place PlaceClaim
	E     Strength
}

// A PlaceClaim is one thing that can be said of a place: that it is degraded, or that it is dead.
// It names the place by the inventory's id of it, which no edit changes or gives to another.
type PlaceClaim uint32

const (
	claimDead PlaceClaim = 1 << iota
	claimOnNode
	claimBits = iota
)

// DegradedPort claims that the lines of a port are slightly worse.
func DegradedPort(id uint32) PlaceClaim { return PlaceClaim(id) << claimBits }

// DegradedNode is DegradedPort for a node.
func DegradedNode(id uint32) PlaceClaim { return DegradedPort(id) | claimOnNode }

// Dead returns the claim that none of the same place's lines answers.
func (c PlaceClaim) Dead() PlaceClaim { return c | claimDead }

// IsDead reports whether that is what c claims.
func (c PlaceClaim) IsDead() bool { return c&claimDead != 0 }

// OnNode reports whether the place is a node, and not a port.
func (c PlaceClaim) OnNode() bool { return c&claimOnNode != 0 }

// ID returns the inventory's id of the port or node.
func (c PlaceClaim) ID() uint32 { return uint32(c >> claimBits) }

// Level returns "port" or "node".
func (c PlaceClaim) Level() string {
	if c.OnNode() {
		return "node"
	}
	return "port"
}

// Trouble returns "dead" or "degraded".
func (c PlaceClaim) Trouble() string {
	if c.IsDead() {
		return "dead"
	}
	return "degraded"
}

// Empty reports whether an annex says nothing.
func (a Annex) Empty() bool { return len(a.Off) == 0 && len(a.Places) == 0 }

// AnnexLink is an annex without its lists. Only those that are not empty are chained, and the rest have a zero link.
type AnnexLink struct {
	OffLines, PlaceAlerts int
	// Follows is the window whose annex has the digest Previous, or 0 for the first.
	Follows          int64
	Previous, Digest Digest
}

// AnnexSum computes the digest of a record's annex as Sum does the record's, from this text.
//
//	quorvet-annex/1 CLUSTER PREVIOUS
//	WINDOW OFF_LINES PLACE_ALERTS
//	LEVEL LENGTH NAME E TROUBLE    (for each place)
//	LENGTH NAME                    (for each off line)
func (r *Record) AnnexSum(cluster string, name func(line uint32) string, placeName func(PlaceClaim) string) Digest {
	var heading strings.Builder
	fmt.Fprintf(&heading, "quorvet-annex/1 %s %s\n%d %d %d\n", cluster, r.Link.Previous, r.Window, r.Link.OffLines, r.Link.PlaceAlerts)
	for _, alert := range r.Places {
		path := placeName(alert.Place)
		fmt.Fprintln(&heading, alert.Place.Level(), len(path), path, alert.E.Value(), alert.Place.Trouble())
	}
	digest, _ := sum(heading.String(), slices.Values([][]Alert(nil)), slices.Values(r.Off), name, nil)
	return digest
}

// Append encodes an annex: the off lines as a packed set, and then to the end each place's strength, and how far its claim is past the last.
func (a Annex) Append(dst []byte) []byte {
	dst = lineset.AppendPacked(dst, a.Off)
	var next PlaceClaim
	for _, alert := range a.Places {
		dst = binary.AppendUvarint(append(dst, byte(alert.E)), uint64(alert.Place-next))
		next = alert.Place + 1
	}
	return dst
}

// DecodeAnnex reads what Append wrote, for lines below limit. No bytes at all are an empty annex.
func DecodeAnnex(data []byte, limit int) (a Annex, err error) {
	if len(data) == 0 {
		return a, nil
	}
	if a.Off, data, err = lineset.DecodePacked(nil, data, limit); err != nil {
		return Annex{}, err
	}
	for next := uint64(0); len(data) > 0; {
		gap, n := binary.Uvarint(data[1:])
		if n <= 0 || gap > math.MaxUint32 || next+gap > math.MaxUint32 {
			return Annex{}, errors.New("a place's alert is malformed")
		}
		a.Places = append(a.Places, PlaceAlert{PlaceClaim(next + gap), Strength(data[0])})
		next, data = next+gap+1, data[1+n:]
	}
	return a, nil
}
