package state

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// An operator's request can be held up anywhere on its way to the log, for any
// time, while its sender gives up and does something else. So each of its commands
// carries the Position that the sender had seen, and is refused if it was overtaken:
// if a command on the same topic came in between, or if it is simply too old. A sender
// that still wants the change takes a new position and asks again. No clock is compared.

var guardCommands = []func() Command{
	func() Command { return new(guarded) },
	func() Command { return new(Touch) },
}

// ErrOvertaken refuses a command whose position is out of date.
const ErrOvertaken = Refusal("the request is over 5 minutes old, or a newer change has overtaken it, so nothing was changed")

// ErrUnseenNews refuses an acknowledgement whose sender had not seen the incident as it is.
const ErrUnseenNews = Refusal("the incident has just escalated, widened or reopened: look at it again")

// positionLife is how long a position can be used.
const positionLife = 5 * time.Minute

var keyOrder = []byte("order")

// tableNews has, by incident, the number of the last event before it escalated, widened or reopened.
const tableNews table = "incident/n/"

// Position is a moment in the log, as a sender saw it.
type Position struct {
	// Command counts operators' commands, and Event the incidents' events.
	Command, Event uint64
	Window         int64
}

const positionFormat = "%d.%d.%d"

func (p Position) String() string { return fmt.Sprintf(positionFormat, p.Command, p.Event, p.Window) }

// ParsePosition is the inverse of Position.String.
func ParsePosition(text string) (p Position, ok bool) {
	_, err := fmt.Sscanf(text, positionFormat, &p.Command, &p.Event, &p.Window)
	return p, err == nil && p.String() == text
}

// Position returns how far this replica has come. It reads no disk.
func (s *Store) Position() Position { return s.published.Load().position }

// loadPosition follows the state, after each change of it.
func (s *Store) loadPosition(r raftlog.Reader) error {
	var o order
	err := load(r, keyOrder, &o)
	event, eventErr := s.head.issued(r, keyEventCount)
	s.position = Position{Window: s.head.Last, Command: o.Count, Event: event}
	return errors.Join(err, eventErr)
}

// order numbers the operators' commands.
type order struct {
	Count uint64 `json:"count"`
	// Floor is the least count that was reached since the last restore.
	Floor uint64 `json:"floor,omitempty"`
	// Latest has the number of the last command on each topic.
	Latest map[Kind]uint64 `json:"latest,omitempty"`
	// Edited is a recent edit of the inventory. Those before it are dropped once it is too old to be a position.
	Edited Position `json:"edited,omitzero"`
	// Claims is the first item of streamClaims that Edited or a later edit can need.
	Claims uint64 `json:"claims,omitempty"`
}

// topics are shared by the kinds that can undo each other. Each is the number of the first such kind.
func topics(command Command) []Kind {
	switch command := command.(type) {
	case *Touch:
		return []Kind{command.Topic}
	case *Evacuate:
		return []Kind{new(Stage).Kind(), command.Quarantine.Kind()}
	case *StageWithFaults, *BeginEdit, *SwapEdit:
		return []Kind{new(Stage).Kind()}
	case *ChangeEpoch:
		if len(command.Evacuated.Collectors) > 0 {
			return topics(new(Evacuate))
		}
		return []Kind{new(Stage).Kind()}
	case *Assemble:
		return command.Topics
	case *BeginMemberChange:
		return []Kind{new(SetAggregators).Kind()}
	case *Release:
		return []Kind{new(Quarantine).Kind()}
	case *AddNote:
		return []Kind{new(addUnlikeNote).Kind()}
	case *AddSilence, *AddPlannedSilence, *LiftSilence:
		return []Kind{new(addUnlikeSilence).Kind()}
	}
	return []Kind{command.Kind()}
}

type positionKey struct{}

// WithPosition returns the context of an operator's request, whose sender had seen a position.
func WithPosition(ctx context.Context, seen Position) context.Context {
	return context.WithValue(ctx, positionKey{}, seen)
}

// PositionFrom returns what WithPosition stored, if anything.
func PositionFrom(ctx context.Context) (seen Position, ok bool) {
	seen, ok = ctx.Value(positionKey{}).(Position)
	return seen, ok
}

// Guard ties a command to the position of the request that it serves, if there is one, and to its Act.
// A request submits one such command, so that a refusal leaves nothing half done.
func Guard(ctx context.Context, command Command) (Command, error) {
	seen, ok := PositionFrom(ctx)
	switch command.(type) {
	case *Piece, *StepEdit, *ClaimEdit, *IssueLines, *Rehearse, *DropUpload, *DropEdit, *Assemble: // The last has its guard within, and the others change nothing that is read.
		ok = false
	}
	if !ok {
		return command, nil
	}
	encoded, err := Encode(command)
	g := &guarded{Seen: seen, Lines: editedBy(ctx), command: encoded}
	if len(g.Lines) > 0 {
		g.FirstTry = firstTryOf(ctx)
	}
	_, idle := command.(*Touch)
	if _, unfinished := command.(*BeginEdit); idle || unfinished || err != nil {
		return g, err
	}
	return recorded(ctx, g)
}

// guarded applies another command, unless that was overtaken.
type guarded struct {
	Seen Position `json:"seen"`
	// Lines is set for an edit of the inventory.
	Lines LineKeys `json:"lines,omitempty"`
	// FirstTry is set if that edit is a repeat. It is the Command of the position that it was first sent with.
	FirstTry *uint64 `json:"first_try,omitempty"`
	command  []byte
}

func (*guarded) Kind() Kind { return 608 }

func (g *guarded) bulk() *[]byte { return &g.command }

func (g *guarded) apply(c *change) ([]byte, error) {
	command, err := Decode(g.command)
	if err != nil {
		return nil, err
	}
	o := order{Latest: map[Kind]uint64{}}
	if err := load(c.tx, keyOrder, &o); err != nil {
		return nil, err
	}
	follows, takes := topics(command), topics(command)
	if len(g.Lines) > 0 { // Any change may have been of the whole list of lines.
		follows, takes = []Kind{new(Stage).Kind()}, nil
	}
	if _, opens := command.(*OpenSession); opens { // Only an end can undo it, so people who sign in together need not take turns.
		follows, takes = topics(new(EndSessions)), nil
	}
	overtaken := func(topic Kind) bool { return g.Seen.Command < max(o.Floor, o.Latest[topic]) }
	if slices.ContainsFunc(follows, overtaken) || g.Seen.Command > o.Count || c.head.outlived(g.Seen) {
		return nil, ErrOvertaken
	}
	if len(g.Lines) > 0 {
		if c.newer, err = g.order(c.tx, g.Lines.Sorted(), o.Count); err != nil {
			return nil, err
		}
	}
	c.guarded = true
	if ack, ok := command.(*Acknowledge); ok { // Only its incident's own course can overtake it.
		if err := c.noNews(ack.Incident, g.Seen); err != nil {
			return nil, err
		}
		return ack.apply(c)
	}
	result, err := command.apply(c)
	if err != nil {
		return nil, err
	}
	seen, lines := g.Seen.Command, g.Lines
	if swap := c.swapped; swap != nil {
		seen, lines = swap.Seen, swap.Lines
	}
	if o.Count++; len(lines) > 0 {
		if err := c.noteEdited(&o, seen, lines); err != nil {
			return nil, err
		}
	}
	for _, topic := range takes {
		o.Latest[topic] = o.Count
	}
	return result, c.save(keyOrder, o)
}

// outlived reports whether a position is too old to be used.
func (h *Head) outlived(p Position) bool {
	return p.Window < h.Last-int64(positionLife/h.Schedule.Window)-1
}

// noteNews is called before the events of a change that calls for attention anew.
func (c *change) noteNews(id incident.ID) error {
	last, err := c.head.issued(c.tx, keyEventCount)
	if err != nil {
		return err
	}
	return c.save(tableNews.key(uint64(id)), last)
}

// noNews refuses a sender who has not seen the last change that called for attention.
func (c *change) noNews(id incident.ID, seen Position) error {
	var before uint64
	err := load(c.tx, tableNews.key(uint64(id)), &before)
	if err == nil && before != 0 && seen.Event <= before {
		return ErrUnseenNews
	}
	return err
}

// Touch changes nothing, but takes its turn on a topic. It stands for a request
// that needed no command.
type Touch struct {
	Topic Kind `json:"topic"`
}

// Kind implements Command.
func (*Touch) Kind() Kind { return 609 }

func (*Touch) apply(*change) ([]byte, error) { return nil, nil }
