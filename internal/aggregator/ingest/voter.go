package ingest

import (
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A merger knows no line's name or facts. It asks a voter for whatever has them, and the voter answers as it would its own collectors.

// Voter is what a merger asks. A replica's Server is one.
type Voter interface {
	// Assignment returns the frame that answers a wire.KindFetch.
	Assignment(Query) ([]byte, error)
	// Faulty names a collector's lines that have an active fault, in the current epoch and the next.
	Faulty(Query) ([2][]string, error)
	Names(lines []uint32) ([]string, error)
}

// Query asks about a collector's assignment, as a merger has it at some revisions.
type Query struct {
	Collector uint32
	Revisions state.Revisions
	// Fetch is the body of the collector's frame, if any.
	Fetch []byte
}

var errOutOfStep = errors.New("the merger and its voter are at different revisions")

// voterWait is how long a collector is kept waiting for a merger's voter. That covers a change to another voter.
const voterWait = wire.LinkTimeout - time.Second

func (c caller) query(fetch []byte) Query { return Query{c.id, c.head.RevisionsOf(c.id), fetch} }

// asked returns whom a query is about. Later facts do no harm, but another duty may be for another committee.
func (in *Server) asked(q Query) (caller, error) {
	c := caller{id: q.Collector, head: in.Head()}
	if own := c.head.RevisionsOf(c.id); c.head.Current == nil || own.Duty != q.Revisions.Duty || own.Facts < q.Revisions.Facts {
		return c, errOutOfStep
	}
	return c, nil
}

// Assignment implements Voter.
func (in *Server) Assignment(q Query) ([]byte, error) {
	c, err := in.asked(q)
	if err != nil {
		return nil, err
	}
	return in.assignments.answer(c, q.Fetch)
}

// Faulty implements Voter.
func (in *Server) Faulty(q Query) ([2][]string, error) {
	c, err := in.asked(q)
	if err != nil {
		return [2][]string{}, err
	}
	return in.faulty(c)
}

// Names implements Voter.
func (in *Server) Names(lines []uint32) ([]string, error) {
	newest, names := in.Head().Newest(), make([]string, len(lines))
	for i, line := range lines {
		if newest == nil || int(line) >= newest.Inventory.Len() {
			return nil, errOutOfStep
		}
		names[i] = newest.Inventory.Name(line)
	}
	return names, nil
}

// patiently does some work for a caller. On a merger it tries again, with the latest head, while the voter fails.
func (in *Server) patiently(c caller, work func(caller) error) error {
	for began := time.Now(); ; c.head = in.Head() {
		if err := work(c); err == nil || in.Voter == nil || errors.As(err, new(*wire.Refusal)) {
			return err
		} else if time.Since(began) > voterWait {
			return notServing()
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// namer has the names of at least one committee's lines.
type namer interface {
	Name(line uint32) string
	// Lookup returns the latest id of a name.
	Lookup(name string) (line uint32, known bool)
}

// namer is needed only for reports in JSON.
func (in *Server) namer(active *state.ActiveEpoch, committee int) (namer, *wire.Refusal) {
	if in.Voter == nil {
		return active.Inventory, nil
	}
	g, err := in.glossaries.of(active, committee, in.Voter)()
	if err != nil {
		return nil, notServing()
	}
	return g, nil
}

// glossary is a merger's namer. It covers a committee's list, and the earlier ones on which it still takes reports.
type glossary struct {
	// lines ascends, and numbers has the number of each one's name. latest is by that number.
	lines, numbers, latest []uint32
	names                  topology.Numbering
}

func newGlossary(committee placement.Committee, voter Voter) (*glossary, error) {
	g := &glossary{lines: slices.Clone(committee.Lines)}
	for _, edit := range committee.Edits {
		g.lines = append(g.lines, edit.Retired...)
	}
	slices.Sort(g.lines)
	names, err := voter.Names(g.lines)
	g.numbers, g.latest = make([]uint32, len(names)), make([]uint32, len(names))
	for i := 0; i < len(names) && err == nil; i++ {
		g.numbers[i], err = g.names.Number(names[i])
		g.latest[g.numbers[i]] = g.lines[i]
	}
	return g, err
}

func (g *glossary) Name(line uint32) string {
	at, listed := slices.BinarySearch(g.lines, line)
	if !listed {
		return ""
	}
	return g.names.Name(g.numbers[at])
}

func (g *glossary) Lookup(name string) (uint32, bool) {
	if number, known := g.names.Find(name); known {
		return g.latest[number], true
	}
	return 0, false
}

// glossaryKept is how long a glossary outlasts its last use.
const glossaryKept = 2 * time.Minute

type glossaries struct {
	mu   sync.Mutex
	held map[glossaryKey]*heldGlossary
}

type glossaryKey struct {
	committee int
	revision  uint64
}

type heldGlossary struct {
	get    func() (*glossary, error)
	expiry *time.Timer
}

func (all *glossaries) of(active *state.ActiveEpoch, committee int, voter Voter) func() (*glossary, error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	key := glossaryKey{committee, active.Revision(committee)}
	if held := all.held[key]; held != nil {
		held.expiry.Reset(glossaryKept)
		return held.get
	}
	if all.held == nil {
		all.held = map[glossaryKey]*heldGlossary{}
	}
	listed := active.Committees[committee]
	all.held[key] = &heldGlossary{
		get: onceItWorks(func() (*glossary, error) { return newGlossary(listed, voter) }),
		expiry: time.AfterFunc(glossaryKept, func() {
			all.mu.Lock()
			defer all.mu.Unlock()
			delete(all.held, key)
		}),
	}
	return all.held[key].get
}

// onceItWorks is sync.OnceValues, but for a failure. Those who were waiting share that, and the next call tries again.
func onceItWorks[T any](build func() (T, error)) func() (T, error) {
	var attempts singleflight.Group
	var built *T
	return func() (T, error) {
		value, err, _ := attempts.Do("", func() (any, error) {
			if built != nil {
				return *built, nil
			}
			value, err := build()
			if err == nil {
				built, build = &value, nil // It may hold a whole head of the state.
			}
			return value, err
		})
		return value.(T), err
	}
}
