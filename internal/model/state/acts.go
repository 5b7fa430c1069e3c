package state

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// Whatever an operator does to the cluster becomes an event, in the same entry of the log as the change itself.

var actCommands = []func() Command{
	func() Command { return new(Recorded) },
	func() Command { return new(RecordOnce) },
}

// maxDetail bounds an act's Detail, in bytes.
const maxDetail = 4096

// Act is something that an operator has done.
type Act struct {
	Type incident.EventType `json:"type"`
	By   string             `json:"by"`
	At   time.Time          `json:"at"`
	// Text is for every reader. Detail is only for operators, since it may name collectors.
	Text   string `json:"text"`
	Detail string `json:"detail,omitempty"`
	// Lines counts those of a routine edit of the inventory, which may share its event with others.
	Lines int `json:"lines,omitempty"`
	// Names are those of its lines that a shared event lists.
	Names []string `json:"names,omitempty"`
}

type actKey struct{}

// WithAct returns the context of a request whose command is to be recorded. Guard does that.
func WithAct(ctx context.Context, act Act) context.Context {
	return context.WithValue(ctx, actKey{}, &act)
}

// Unrecorded returns the context of a request that has turned out to change nothing.
func Unrecorded(ctx context.Context) context.Context { return context.WithValue(ctx, actKey{}, nil) }

// Describe says what a request's next command does, as an Act's Text and Detail. It does nothing if the request is not recorded.
func Describe(ctx context.Context, text, detail string) {
	if act, recorded := ctx.Value(actKey{}).(*Act); recorded {
		act.Text, act.Detail = text, detail
	}
}

// Routine sets the Lines and Names of a request's Act.
func Routine(ctx context.Context, lines int, names []string) {
	if act, recorded := ctx.Value(actKey{}).(*Act); recorded {
		act.Lines, act.Names = lines, names
	}
}

// recorded wraps a command in its request's act, if there is one.
func recorded(ctx context.Context, command Command) (Command, error) {
	act, ok := ctx.Value(actKey{}).(*Act)
	if !ok {
		return command, nil
	}
	r := NewRecorded(*act)
	var err error
	r.command, err = Encode(command)
	return r, err
}

// Recorded makes an event of an act, unless the command that it may hold is refused.
type Recorded struct {
	Act
	command []byte
}

// NewRecorded returns the command for an act that changes nothing in the log, such as a backup.
func NewRecorded(act Act) *Recorded {
	if len(act.Detail) > maxDetail {
		act.Detail = strings.ToValidUTF8(act.Detail[:maxDetail], "") + "..."
	}
	return &Recorded{Act: act}
}

// Kind implements Command.
func (*Recorded) Kind() Kind { return 1657 }

func (r *Recorded) bulk() *[]byte { return &r.command }

func (r *Recorded) apply(c *change) (result []byte, err error) {
	if c.head.Restored {
		return refuse("events have no numbers until the restored cluster resumes")
	}
	if len(r.command) > 0 {
		command, err := Decode(r.command)
		if err != nil {
			return nil, err
		}
		if result, err = command.apply(c); err != nil {
			return nil, err
		}
	}
	if r.Lines > 0 {
		if counted, err := c.tallied(r.Act); counted || err != nil {
			return result, err
		}
	}
	return result, c.appendEvent(incident.Event{Type: r.Type, At: r.At, By: r.By, Text: r.Text, Detail: r.Detail})
}

// tableRecorded has the key of each RecordOnce.
const tableRecorded table = "recorded/"

// RecordOnce is a Recorded that can be sent again when its outcome is unknown.
type RecordOnce struct {
	Act
	// Key is drawn at random for each act, or follows from its subject if several aggregators may send it.
	Key uint64 `json:"key"`
}

// Kind implements Command.
func (*RecordOnce) Kind() Kind { return 2101 }

func (r *RecordOnce) apply(c *change) ([]byte, error) {
	if done, err := c.tx.Get(tableRecorded.key(r.Key)); done != nil || err != nil {
		return nil, err
	}
	if _, err := NewRecorded(r.Act).apply(c); err != nil {
		return nil, err
	}
	return nil, c.save(tableRecorded.key(r.Key), true)
}

// HasRecorded reports whether this replica is known to have applied the RecordOnce with a key.
func (s *Store) HasRecorded(key uint64) bool {
	done, err := view(s, func(r raftlog.Reader) (bool, error) {
		value, err := r.Get(tableRecorded.key(key))
		return value != nil, err
	})
	return done && err == nil
}

// Activity returns up to limit events that people caused, from before a sequence number, newest first.
// It returns fewer if they are long, and says whether there are more.
func (s *Store) Activity(before uint64, limit int) (_ []incident.Event, more bool, _ error) {
	events, err := view(s, func(r raftlog.Reader) (events []incident.Event, err error) {
		size := 0
		scanErr := keptItems(r, streamEvents, 0, before, true, func(_ uint64, value []byte) bool {
			if !bytes.Contains(value, []byte(`"by":"`)) { // Most are the windows' doing, and need no decoding.
				return true
			}
			more = len(events) == limit || size >= eventPageBytes
			if more {
				return false
			}
			var event incident.Event
			err = decodeRow(value, &event)
			events, size = append(events, event), size+len(value)
			return err == nil
		})
		return events, errors.Join(scanErr, err)
	})
	return events, more, err
}
