// Package state gives the log's commands their meaning: the epochs, the chain
// of decided windows, and what operators have done. It is deterministic, and
// reaches storage only through the log's interfaces.
package state

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/quorvet/quorvet/internal/raftlog"
)

// Kind is a command's type in the log. A kind's number and meaning never
// change: a command that must behave differently is a new kind.
type Kind uint16

// KnownCommandLevel numbers the releases that added commands. Level 8 has the kinds from 2048 on, level 9 those from 2700
// and a Track that mutes, level 10 those from 2900 and a Decide with an annex, and level 11 edits that name a line's former id or its labels' keys.
// Level 12 has the kinds from 3100 on, and the terms of relays.
// No command waits for a level: a build of another level can neither open a data folder nor join the log.
const KnownCommandLevel = 12

// Command is one change to the state. Its exported fields are stored as JSON.
type Command interface {
	Kind() Kind
	// apply returns a Refusal before it changes anything, or not at all.
	apply(*change) (result []byte, err error)
}

// bulky is a command with a binary part, which is stored after its JSON.
type bulky interface{ bulk() *[]byte }

// change is what a command acts on. The maps and slices of head are shared
// with readers: replace them, never modify them.
type change struct {
	tx     raftlog.Tx
	head   *Head
	bases  *bases
	missed *[]MissedWindow
	// owners is the index of head.Facts.
	owners   *addressIndex
	silences *silenceBook
	journal  *incidentJournal
	// guarded says that the command has passed the guard against late attempts.
	guarded bool
	newer   newerEdits
	// sharedFaults are the active faults from before the command's first window. No reader has any later block.
	sharedFaults *ActiveFaults
	// swapped is set once the command has made a large edit live.
	swapped *SwapEdit
}

// commands makes an empty command of each kind.
var commands = byKind(
	chainCommands,
	setupCommands,
	epochCommands,
	incidentCommands,
	restoreCommands,
	siteCommands,
	mergerCommands,
	renewalCommands,
	faultCommands,
	guardCommands,
	outboxCommands,
	actCommands,
	sessionCommands,
	factCommands,
	metricConfigCommands,
	policyCommands,
	relayCommands,
	historyCommands,
	retiredCommands,
)

func byKind(groups ...[]func() Command) map[Kind]func() Command {
	all := map[Kind]func() Command{}
	for _, group := range groups {
		for _, empty := range group {
			all[empty().Kind()] = empty
		}
	}
	return all
}

const commandVersion = 1

// Encode returns a command as it is stored in the log: a version byte, the
// kind, the length of its JSON, the JSON, and any binary part.
func Encode(c Command) ([]byte, error) {
	fields, err := json.Marshal(c)
	if err != nil {
		return nil, err
	}
	data := binary.BigEndian.AppendUint16([]byte{commandVersion}, uint16(c.Kind()))
	data = append(binary.BigEndian.AppendUint32(data, uint32(len(fields))), fields...)
	if b, ok := c.(bulky); ok {
		// One long copy cannot be interrupted. The garbage collector would wait for it on another core, and starve the log.
		data = append(make([]byte, 0, len(data)+len(*b.bulk())), data...)
		for piece := range slices.Chunk(*b.bulk(), 1<<20) {
			data = append(data, piece...)
		}
	}
	return data, nil
}

// Decode is the inverse of Encode. The command may share memory with data.
func Decode(data []byte) (Command, error) {
	const header = 7
	if len(data) < header || data[0] != commandVersion {
		return nil, errors.New("log command of an unknown version: run a newer quorvet")
	}
	kind, size := Kind(binary.BigEndian.Uint16(data[1:])), int(binary.BigEndian.Uint32(data[3:]))
	empty, ok := commands[kind]
	if !ok {
		return nil, fmt.Errorf("log command of unknown kind %d: run a newer quorvet", kind)
	}
	if size > len(data)-header {
		return nil, fmt.Errorf("log command of kind %d is cut short", kind)
	}
	c := empty()
	if err := json.Unmarshal(data[header:header+size], c); err != nil {
		return nil, fmt.Errorf("log command of kind %d: %w", kind, err)
	}
	if b, ok := c.(bulky); ok {
		*b.bulk() = data[header+size:]
	}
	return c, nil
}

// Refusal is the reason why a committed command changed nothing.
type Refusal string

func (r Refusal) Error() string { return string(r) }

func refuse(format string, args ...any) ([]byte, error) {
	return nil, Refusal(fmt.Sprintf(format, args...))
}

// The first byte of what Store.Apply returns.
const (
	applied = iota
	refused
)

// Outcome turns what the log returned for a command into its result or its Refusal.
func Outcome(data []byte) ([]byte, error) {
	switch {
	case len(data) == 0:
		return nil, errors.New("empty command outcome")
	case data[0] == refused:
		return nil, Refusal(data[1:])
	}
	return data[1:], nil
}
