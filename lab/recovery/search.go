package main

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// trail is a state, and how it was reached.
type trail struct {
	state
	from *trail
}

// search visits the states on all cores. Each worker goes depth first, and gives away work when another has none.
type search struct {
	*model
	seen [256]struct {
		sync.Mutex
		keys map[uint64]struct{}
	}
	broken  atomic.Pointer[trail]
	workers sync.WaitGroup
	// idle holds a token for each core without a worker.
	idle chan struct{}
}

// check returns the number of states visited, and a path to a broken one, last state first.
func (m model) check() (states int, path []state) {
	x := &search{model: &m, idle: make(chan struct{}, runtime.GOMAXPROCS(0))}
	for i := range x.seen {
		x.seen[i].keys = map[uint64]struct{}{}
	}
	for range cap(x.idle) - 1 {
		x.idle <- struct{}{}
	}
	x.work([]*trail{{state: m.initial()}})
	x.workers.Wait()
	for i := range x.seen {
		states += len(x.seen[i].keys)
	}
	for t := x.broken.Load(); t != nil; t = t.from {
		path = append(path, t.state)
	}
	return states, path
}

func (x *search) work(stack []*trail) {
	defer func() { x.idle <- struct{}{} }()
	for len(stack) > 0 && x.broken.Load() == nil {
		at := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		x.steps(&at.state, func(next state) {
			if x.settled(&next) || !x.first(next.fingerprint()) {
				return
			}
			t := &trail{next, at}
			if stack = append(stack, t); x.verdict(&t.state) != "" {
				x.broken.CompareAndSwap(nil, t)
			}
		})
		stack = x.share(stack)
	}
}

func (x *search) share(stack []*trail) []*trail {
	if half := len(stack) / 2; half > 0 {
		select {
		case <-x.idle:
			given := slices.Clone(stack[:half])
			x.workers.Go(func() { x.work(given) })
			return stack[half:]
		default:
		}
	}
	return stack
}

func (x *search) first(key uint64) bool {
	shard := &x.seen[key%uint64(len(x.seen))]
	shard.Lock()
	defer shard.Unlock()
	before := len(shard.keys)
	shard.keys[key] = struct{}{}
	return len(shard.keys) > before
}

// steps emits every state that one step leads to. Of nodes that are alike, one stands for all.
func (m *model) steps(s *state, emit func(state)) {
	for i, n := range s.nodes[:m.nodes] {
		if !slices.Contains(s.nodes[:i], n) {
			m.guardSteps(s, i, emit)
			m.crash(s, i, emit)
			m.raftSteps(s, i, emit)
		}
	}
}

// settled says that no promise can be broken from here on, whatever the guard
// does: no two campaigns, begun or still to begin, can come into conflict.
func (m *model) settled(s *state) bool {
	if m.lemmas {
		return false
	}
	firstMayCommit := m.fenceGap == 0 || s.campaigns[0].phase == committed ||
		m.majority(s, func(n node) bool { return n.promised&1 != 0 || n.term == 1 && n.restart == 0 })
	for k, c := range s.campaigns[:m.campaigns+1] {
		for j, other := range s.campaigns[:m.campaigns+1] {
			switch {
			case j == k || j == 0 || k == 0 && !firstMayCommit:
			case c.phase < voting || other.phase < voting:
				return false
			case other.term == c.term || other.term > c.term && other.log&(1<<k) == 0:
				return false
			}
		}
	}
	return true
}
