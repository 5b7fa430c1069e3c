package core

import (
	"log/slog"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// host is a simulated machine: the driver of one Node.
type host struct {
	id   uint64
	w    *world
	disk disk
	// node is nil while the host is down.
	node *Node
	// The host is down or paused until wakeAt, and its disk busy until diskAt.
	wakeAt, diskAt int
	// forgetful says that the disk has lost something, and has not caught up yet.
	forgetful bool
	memory

	// writes wait for the disk, and buffered for their sync.
	writes, buffered []Write
	steps            []Step
	// fetch is the peer being fetched from, and staged what it gave.
	fetch      uint64
	staged     *image
	stagedTerm uint64
	ready      image

	// owed holds, for each barrier, the last index applied anywhere when it was asked for.
	owed map[uint64]uint64
	// fenceOwed is the world's, as of this start.
	fenceOwed uint64
	// mustHold is the last entry that the disk may have lost: it was committed
	// before this start, or by a leader of termBefore, the highest term stored until then.
	mustHold   Point
	termBefore uint64
	// loadedAt is the tick from which this start can apply entries.
	loadedAt int
	// highestTerm and votes outlive the disk.
	highestTerm uint64
	votes       map[uint64]uint64
}

func timeOf(tick int) time.Time { return time.Unix(0, 0).Add(time.Duration(tick) * TickInterval) }

func (h *host) start() {
	cfg := Config{
		ID: h.id, Rand: rand.New(rand.NewPCG(h.w.rand.Uint64(), 0)), Logger: slog.New(slog.DiscardHandler),
		PieceBytes: 32, KeepEntries: h.w.keep, Previous: h.previous(), Now: func() time.Time { return timeOf(h.w.now) },
	}
	for _, peer := range h.w.hosts {
		cfg.Seeds = append(cfg.Seeds, peer.id)
	}
	if h.w.longestLoad > 0 {
		cfg.Loading, h.loadedAt = true, h.w.now+h.w.rand.IntN(h.w.longestLoad)
	}
	node, err := New(cfg, h.disk.current().Stored)
	if err != nil {
		h.w.failf("host %d cannot start: %v", h.id, err)
	}
	if h.w.flaw == noGuard {
		node.guard = nil
	}
	h.fenceOwed, h.mustHold, h.termBefore = h.w.fenceOwed, h.w.committed, h.highestTerm
	h.node, h.owed = node, map[uint64]uint64{1: h.w.lastApplied}
	h.mark = h.disk.current().mark
	h.run = node.start
}

func (h *host) crash(downFor int) {
	h.w.tracef("host %d is down for %d", h.id, downFor)
	h.snapshot()
	h.node, h.writes, h.buffered, h.steps, h.fetch, h.staged = nil, nil, nil, nil, 0, nil
	h.wakeAt, h.diskAt = h.w.now+downFor, 0
	if h.w.chance(0.7) {
		h.disk.cutPower(h.w.rand)
		return
	}
	for _, peer := range h.w.hosts {
		if peer.awake() {
			peer.node.Disconnected(h.id)
		}
	}
}

func (h *host) awake() bool { return h.node != nil && h.w.now >= h.wakeAt }

func (h *host) tick() {
	if h.node == nil && h.w.now >= h.wakeAt {
		h.start()
	}
	if !h.awake() {
		return
	}
	if h.node.cfg.Loading && h.node.guard == nil {
		h.w.failf("host %d takes part before it has loaded", h.id)
	}
	if h.node.cfg.Loading && h.w.now >= h.loadedAt {
		h.node.Loaded()
	}
	idle := h.node.Idle()
	if h.node.raft.HasReady() {
		idle = 0 // A fault has given it work.
	}
	led := h.node.leads()
	h.node.Tick()
	acted := h.node.raft.HasReady()
	if led && !h.node.leads() { // A leader may step down, if it does nothing else.
		before := h.node.out
		h.node.collect()
		acted = len(h.node.out.Messages) > len(before.Messages) || len(h.node.out.Writes) > len(before.Writes)
	}
	if idle > 1 && acted {
		h.w.failf("host %d acts while it is idle", h.id)
	}
	h.drain()
	// Each kind of work goes at its own pace, so that they meet in every order.
	for h.node != nil && len(h.writes) > 0 && (h.w.now >= h.diskAt || h.writes[0].Install == nil) && h.w.chance(0.92) {
		h.write()
	}
	for h.node != nil && h.w.now >= h.diskAt && len(h.buffered) > 0 && h.w.chance(0.92) {
		h.sync()
	}
	for h.node != nil && len(h.steps) > 0 && !h.node.cfg.Loading && h.w.chance(h.w.applyRate) {
		h.apply()
	}
	if h.node != nil && h.fetch != 0 && h.w.chance(0.2) {
		h.advanceFetch()
	}
}

func (h *host) write() {
	w := h.writes[0]
	h.writes, h.buffered = h.writes[1:], append(h.buffered, w)
	h.disk.put(h.marked(h.disk.current().write(w, h.ready), w), w.Install != nil && h.w.flaw != noSync)
	if w.Install != nil {
		h.w.seen.installs++
		h.w.checkState(h)
	}
	h.node.Buffered(w)
	h.drain()
}

func (h *host) sync() {
	w := h.buffered[0]
	h.buffered = h.buffered[1:]
	if w.Sync && h.w.flaw != noSync {
		h.disk.put(h.disk.current(), true)
		h.mark = h.disk.current().mark
	}
	h.highestTerm = max(h.highestTerm, w.Hard.GetTerm())
	h.w.fenceOwed = max(h.w.fenceOwed, h.highestTerm)
	h.node.Written(w)
	h.drain()
}

func (h *host) apply() {
	s := h.steps[0]
	h.steps = h.steps[1:]
	h.w.checkStep(h, s)
	if now := h.disk.current(); !s.Partial && s.Index > now.Applied.Index {
		h.disk.put(now.apply(s), false)
		h.w.checkState(h)
	}
	h.node.Applied(s)
	h.drain()
}

// advanceFetch takes the peer's state at one time, and hands it over at a later one.
func (h *host) advanceFetch() {
	switch peer := h.w.hosts[h.fetch-1]; {
	case h.staged != nil:
		h.ready, h.fetch, h.staged = *h.staged, 0, nil
		h.node.Fetched(h.ready.Head, h.stagedTerm)
	case peer.awake() && peer.disk.current().Applied.Index > 0:
		h.staged, h.stagedTerm = new(peer.disk.current()), peer.node.term()
	default:
		h.fetch = 0
		h.node.FetchFailed()
	}
	h.drain()
}

func (h *host) drain() {
	out := h.node.Drain()
	h.writes, h.steps = append(h.writes, out.Writes...), append(h.steps, out.Steps...)
	if out.FetchFrom != 0 {
		h.fetch = out.FetchFrom
	}
	if h.node.guard == nil && h.w.flaw != noGuard {
		h.forgetful = false
	}
	h.w.noteCommit(h)
	h.notePromises()
	h.w.checkFence(h)
	h.w.checkStatus(h)
	promised := false
	for _, m := range out.Messages {
		h.w.checkMessage(h, m)
		h.w.checkCaughtUp(h, m)
		h.w.send(m)
		promised = promised || m.Answer != nil || m.Raft.GetType() == pb.MsgVoteResp || m.Raft.GetType() == pb.MsgAppResp
	}
	// The worst moment to lose a disk is just after making a promise.
	if promised && !h.w.calm && h.w.chance(h.w.ambushRate) {
		h.w.loseDisk(h)
	}
}
