package wire

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"slices"
)

// KindFacts is a Facts, as JSON. A collector may ignore it: the next Status has a greater revision, and so makes it fetch.
const KindFacts Kind = 28

// KindLargeFacts is a Facts of over MostPlainFacts lines: From and To in 8 bytes each, and then the lines as compressed JSON.
// A spare link does not carry it. A KindFacts with only the new revision follows, so a collector that ignores it fetches at once.
const KindLargeFacts Kind = 34

// MostPlainFacts is the most lines in a KindFacts.
const MostPlainFacts = 100

const largeFactsHeader = 16

// Facts turns any assignment with a revision from From up to To into the one of revision To.
type Facts struct {
	From  uint64      `json:"from"`
	To    uint64      `json:"to"`
	Lines []LineFacts `json:"lines"`
}

// LineFacts is a line's part of a Duty's lists.
type LineFacts struct {
	Line           string  `json:"line"`
	Address        string  `json:"address,omitempty"`
	PingLimit      float64 `json:"ping_limit,omitempty"`
	Displaced      bool    `json:"displaced,omitempty"`
	SharedIP       bool    `json:"shared_ip,omitempty"`
	AddressSinceMS int64   `json:"address_since_ms,omitempty"`
}

// Frame returns f as a link carries it.
func (f Facts) Frame() []byte {
	if len(f.Lines) <= MostPlainFacts {
		body, _ := json.Marshal(f) // It is plain data.
		return Frame(KindFacts, body)
	}
	lines, _ := compressJSON(f.Lines)
	packed := Frame(KindLargeFacts, append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, f.From), f.To), lines...))
	return slices.Concat(packed, Facts{From: f.To, To: f.To}.Frame())
}

// DecodeFacts reads the body of a KindFacts or KindLargeFacts frame, or only its revisions.
func DecodeFacts(kind Kind, body []byte, withLines bool) (f Facts, err error) {
	if kind == KindFacts {
		if err = json.Unmarshal(body, &f); !withLines {
			f.Lines = nil
		}
		return f, err
	}
	if len(body) < largeFactsHeader {
		return f, errors.New("the facts are cut short")
	}
	if f.From, f.To = binary.BigEndian.Uint64(body), binary.BigEndian.Uint64(body[8:]); !withLines {
		return f, nil
	}
	lines, err := decompressJSON[[]LineFacts](body[largeFactsHeader:])
	if err == nil {
		f.Lines = *lines
	}
	return f, err
}

// Amended returns the assignment that some facts make of this one, or nil if they do not follow it.
func (a *Assignment) Amended(f Facts) *Assignment {
	if a == nil || a.Revision < f.From || a.Revision >= f.To {
		return nil
	}
	byName := make(map[string]LineFacts, len(f.Lines))
	for _, line := range f.Lines {
		byName[line.Line] = line
	}
	amended := *a
	if amended.Revision, amended.fetched = f.To, cmp.Or(a.fetched, a); a.Next != nil {
		amended.Next = new(*a.Next)
	}
	if len(f.Lines) == 0 {
		return &amended
	}
	isTold := func(name string) bool { _, told := byName[name]; return told }
	for _, d := range amended.Duties() {
		d.Addresses, d.PingLimits, d.AddressesSinceMS = slices.Clone(d.Addresses), slices.Clone(d.PingLimits), slices.Clone(d.AddressesSinceMS)
		d.Displaced, d.SharedIP = slices.DeleteFunc(slices.Clone(d.Displaced), isTold), slices.DeleteFunc(slices.Clone(d.SharedIP), isTold)
		for position, name := range d.Lines {
			if line, told := byName[name]; told {
				d.SetFacts(position, line)
			}
		}
	}
	return &amended
}

// Amends reports whether an assignment came from another by Amended alone.
func (a *Assignment) Amends(other *Assignment) bool {
	return other != nil && a.fetched != nil && a.fetched == cmp.Or(other.fetched, other)
}

// SetFacts enters the facts of the line at a position, which must not be in Displaced or SharedIP yet.
func (d *Duty) SetFacts(position int, f LineFacts) {
	setSparse(&d.Addresses, len(d.Lines), position, f.Address)
	setSparse(&d.PingLimits, len(d.Lines), position, f.PingLimit)
	setSparse(&d.AddressesSinceMS, len(d.Lines), position, f.AddressSinceMS)
	if f.SharedIP {
		d.SharedIP = append(d.SharedIP, f.Line)
	}
	if f.Displaced {
		d.Displaced = append(d.Displaced, f.Line)
	}
}

// setSparse sets an item of a list that is left out for as long as all its items are zero.
func setSparse[T comparable](list *[]T, size, at int, value T) {
	var zero T
	if len(*list) < size && value != zero {
		*list = append(*list, make([]T, size-len(*list))...)
	}
	if at < len(*list) {
		(*list)[at] = value
	}
}
