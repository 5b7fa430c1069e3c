package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// Annex is what a window decides beside its set. It is committed with the set, and never changes.
type Annex struct {
	// Off has the lines that most of their committee call off, ascending. None of them alerts or is blind.
	Off []uint32
	// Places has the alerts on whole places, ascending by level and then by name.
	Places []PlaceAlert
}

// PlaceAlert is a place whose lines are worse, taken together.
type PlaceAlert struct {
	// Level is a word such as "port" or "node".
	Level, Name string
	E           Strength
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
//	LEVEL LENGTH NAME E    (for each place)
//	LENGTH NAME            (for each off line)
func (r *Record) AnnexSum(cluster string, name func(line uint32) string) Digest {
	var heading strings.Builder
	fmt.Fprintf(&heading, "quorvet-annex/1 %s %s\n%d %d %d\n", cluster, r.Link.Previous, r.Window, r.Link.OffLines, r.Link.PlaceAlerts)
	for _, place := range r.Places {
		fmt.Fprintln(&heading, place.Level, len(place.Name), place.Name, place.E.Value())
	}
	return sum(heading.String(), slices.Values([]Alert(nil)), r.Off, name)
}

// Append encodes an annex: the off lines as a packed set, and then each place's strength, level and name to the end.
func (a Annex) Append(dst []byte) []byte {
	dst = lineset.AppendPacked(dst, a.Off)
	for _, place := range a.Places {
		dst = append(dst, byte(place.E))
		for _, text := range []string{place.Level, place.Name} {
			dst = append(binary.AppendUvarint(dst, uint64(len(text))), text...)
		}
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
	for len(data) > 0 {
		place := PlaceAlert{E: Strength(data[0])}
		data = data[1:]
		for _, text := range []*string{&place.Level, &place.Name} {
			length, n := binary.Uvarint(data)
			if n <= 0 || length > uint64(len(data)-n) {
				return Annex{}, errors.New("a place's alert is cut short")
			}
			*text, data = string(data[n:n+int(length)]), data[n+int(length):]
		}
		a.Places = append(a.Places, place)
	}
	return a, nil
}
