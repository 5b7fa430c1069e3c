package state

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/quorvet/quorvet/internal/model/topology"
)

// An edit's keys say which parts of each line it sets, so that an older edit can leave just those alone. A small edit names them after each line.
// That would make a large one several times larger. But its rows mostly come from one file, so it names its columns once.

// The parts of a line, besides its labels. No label's name has a control character.
const (
	regionPart, nodePart, portPart = "\x01region", "\x01node", "\x01port"
	// listedPart says that the edit would have added the line, had it been absent.
	listedPart = "\x01listed"
	// unevenColumn says that some of a large edit's rows lack some of its columns.
	unevenColumn = "\x01uneven"
)

// columnClaim marks the key of a column. No line has that claim.
var columnClaim = LineClaim{Firm: PingLimitAspect}

// columnBits of such a key's hash are from the column's name. The rest are random, so that two edits' columns do not overtake each other.
const columnBits = 1<<40 - 1

// placePart is a level of a row's place, which is nil unless the row sets it.
type placePart struct {
	name  string
	value **string
}

func placeParts(row *topology.Row) [3]placePart {
	return [...]placePart{{regionPart, &row.Region}, {nodePart, &row.Node}, {portPart, &row.Port}}
}

func appendParts(parts []string, row *topology.Row) []string {
	for _, label := range row.Labels {
		parts = append(parts, label.Name)
	}
	for _, part := range placeParts(row) {
		if *part.value != nil {
			parts = append(parts, part.name)
		}
	}
	return parts
}

func partKey(line, part string) string { return line + "\x00" + part }

// A KeyMaker gathers an edit's LineKeys.
type KeyMaker struct {
	// Adds says that the edit's puts add the lines that are absent.
	Adds bool
	Keys LineKeys
	// columns has the parts of all puts so far, and fewest is the least that one has set.
	columns, parts []string
	puts, fewest   int
}

// longKeys is the size from which no line's own parts are named.
const longKeys = 256 << 10

// Put adds the keys of a put.
func (m *KeyMaker) Put(row *topology.Row, claim LineClaim) {
	m.Keys, m.parts = m.Keys.Add(row.Line, claim), appendParts(m.parts[:0], row)
	if m.Adds {
		m.parts = append(m.parts, listedPart)
	}
	if m.puts == 0 || len(m.parts) < m.fewest {
		m.fewest = len(m.parts)
	}
	m.puts++
	named := len(m.Keys) <= longKeys
	for _, part := range m.parts {
		if named {
			m.Keys = m.Keys.Add(partKey(row.Line, part), LineClaim{})
		}
		if len(m.columns) <= mostColumns && !slices.Contains(m.columns, part) {
			m.columns = append(m.columns, part)
		}
	}
}

// WholeList marks the keys as those of a whole list. A list also stands for the lines that it leaves as they are, which have no keys.
// So all lists claim one name that no line can have, and of two that were planned side by side, the second is overtaken.
func (m *KeyMaker) WholeList() { m.Keys = m.Keys.Add("\x01list", Retiring) }

// mostColumns is more than any edit that the inventory admits has, if it only sets labels. One may remove any number that no line has.
const mostColumns = 256

// Finish returns the keys. An edit in steps stores no line's own parts.
func (m *KeyMaker) Finish(inSteps bool) LineKeys {
	if !inSteps && len(m.Keys) <= longKeys {
		return m.Keys
	}
	if m.fewest < len(m.columns) {
		m.columns = append(m.columns, unevenColumn)
	}
	salt := lineHash(rand.Uint64()>>8) &^ columnBits
	for _, column := range m.columns {
		m.Keys = binary.LittleEndian.AppendUint64(m.Keys, columnClaim.key(salt|hashLine(column)&columnBits))
	}
	return m.Keys
}
