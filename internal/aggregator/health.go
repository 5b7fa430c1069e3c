package aggregator

import (
	"cmp"
	"context"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/aggregator/room"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// pulse is how often aggregators ask each other for the time, and how long they wait for an answer.
const pulse = time.Second

const healthCall peer.Method[checkup, health] = "health"

type checkup struct {
	// Epoch, if not 0, asks which of its collectors have been heard.
	Epoch uint64
}

type health struct {
	// Wall is the machine's own clock, and Now the cluster's, or zero while that is unknown.
	Wall, Now  time.Time
	Lead       time.Duration
	Version    string
	Log        raftlog.Status
	LastWindow int64
	Links      int
	Heard      []uint64
	Expires    time.Time
	// Rekeying says that it takes tokens of an old key too, and KeyError why it takes none.
	Rekeying bool
	KeyError string
	// Key tells the newest of its token keys from others.
	Key string
	// Stalled says that it has a leader, and yet has long failed to catch up with it.
	Stalled bool
	// Uptime is how long the cluster has had a majority that takes reports, or 0 while there is no leader or this aggregator takes none.
	Uptime time.Duration
	// Unheard are the other voters whose heartbeats do not reach it.
	Unheard []uint64
	Disk    room.Outlook
}

func (s *node) health(_ context.Context, ask checkup) (health, error) {
	head := s.store.Head()
	h := health{
		Version: s.Version, Log: s.source.Status(),
		LastWindow: head.Latest, Links: s.ingest.Links(), Expires: s.Folder.Credentials.Expires(), Disk: s.disk.outlook(),
	}
	var err error
	if h.Rekeying, err = s.Folder.Tokens.Check(); err != nil {
		h.KeyError = err.Error()
	} else {
		h.Key = s.Folder.Tokens.Newest().Fingerprint()
	}
	if head.Current != nil && head.Current.Number == ask.Epoch {
		h.Heard = s.reports.Heard(head.Current)
	}
	h.Uptime = s.quorumUptime()
	h.Unheard = slices.DeleteFunc(s.windows.Voters(), func(id uint64) bool { return id == s.id || s.windows.Hears(id) })
	h.Stalled = h.Log.Serving && h.Log.Leader != 0 && s.contact.stalled()
	if h.Wall = s.clock.Wall(); s.clock.Known() {
		h.Now, h.Lead = s.Now(), s.clock.Lead()
	}
	return h, nil
}

func (s *node) quorumUptime() time.Duration {
	if s.source.Status().Leader == 0 || !s.ready() {
		return 0
	}
	return max(s.uptime.Extend(0), time.Nanosecond) // In a stall it keeps starting again, and 0 would say that there is no leader.
}

// keepTime feeds the clock and the uptime, and notes each member's level. Only voters' clocks
// count, and only the leader needs the levels, so a large cluster does not ask all pairs.
func (s *Server) keepTime(ctx context.Context) {
	for following := time.Now(); ; {
		status := s.raftLog.Status()
		voters := 0
		for _, m := range status.Members {
			if m.Voter {
				voters++
			}
		}
		switch {
		case status.Leader != s.id:
			following = time.Now()
		case s.store.Head().Restored: // The last cluster had stopped before this one could have a leader.
			s.clock.BreakTieAfter(time.Since(following))
		default:
			s.clock.BreakTie()
		}
		for _, m := range status.Members {
			if m.Voter || m.ID == s.id || status.Leader == s.id {
				go s.askTime(ctx, m.ID, func(h health, asked time.Time) {
					if h.Uptime > 0 {
						s.uptime.Adopt(h.Uptime, asked.Add(pulse))
					}
					if m.Voter {
						s.clock.Observe(m.ID, h.Wall, asked, voters)
					}
				})
			}
		}
		if clock.Tick(ctx, s.pulsePause()) != nil {
			return
		}
	}
}

// logged implements clock.Clock's Logged.
func (s *node) logged() (passed time.Time, ok bool) {
	ok = s.source.Status().Serving
	if head := s.store.Head(); head.Current != nil {
		passed = head.Schedule.End(head.Last)
	}
	return passed, ok
}

// pulsePause is short while the time is unknown.
func (s *node) pulsePause() time.Duration {
	if !s.clock.Known() {
		return pulse / 10
	}
	return pulse
}

// askTime passes an aggregator's answer, if it gives one, to observe.
func (s *node) askTime(ctx context.Context, id uint64, observe func(h health, asked time.Time)) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	asked := time.Now()
	h, err := healthCall.Call(ctx, s.mesh, id, checkup{})
	if err != nil {
		return
	}
	if observe(h, asked); !h.Now.IsZero() {
		s.clock.Borrow(h.Now, asked)
	}
}

// Status implements api.Cluster.
func (s *Server) Status(ctx context.Context) client.Status {
	ctx, cancel := context.WithTimeout(ctx, pulse)
	defer cancel()
	paging := make(chan []string, 1)
	go func() { paging <- s.pagingWarnings(ctx) }()
	sources := make(chan []client.SourceCount, 1)
	go func() { sources <- s.sources(ctx) }()
	own, ask := s.raftLog.Status(), checkup{}
	ownKey := s.Folder.Tokens.Newest().Fingerprint()
	var heard []uint64
	head := s.store.Head()
	active := head.Current
	if active != nil {
		ask.Epoch, heard = active.Number, make([]uint64, len(active.Committees))
	}
	status := client.Status{Cluster: s.Folder.ID, Self: s.Folder.Index, Leader: int(own.Leader) - 1, Term: own.Term}
	working, unheard, members := map[int]bool{}, map[int][]uint64{}, s.everyone()
	slices.SortFunc(members, func(a, b raftlog.Member) int { return cmp.Compare(a.ID, b.ID) })
	for i, answer := range healthCall.CallAll(ctx, s.mesh, idsOf(members), ask) {
		m := members[i]
		row := client.AggregatorStatus{Index: int(m.ID) - 1, Address: m.Address, Voter: m.Voter, Merger: head.IsMerger(m.ID)}
		if answer.Err == nil {
			working[row.Index], unheard[row.Index] = answer.Reply.working(), answer.Reply.Unheard
			status.Warnings = append(status.Warnings, answer.Reply.describe(&row)...)
			if key := answer.Reply.Key; key != "" && key != ownKey {
				status.Warnings = append(status.Warnings, fmt.Sprintf("Aggregators %d and %d have different token keys: copy token.key to both.", s.Folder.Index, row.Index))
			}
		} else if s.isSuperseded(m.ID) {
			row.Reachable, row.Phase = true, raftlog.PhaseSuperseded
		}
		// A disk from before a restore may hold another epoch under the same number.
		if len(answer.Reply.Heard) == len(heard) {
			for committee, seats := range answer.Reply.Heard {
				heard[committee] |= seats
			}
		}
		status.Aggregators = append(status.Aggregators, row)
	}
	describeSites(&status, head.Sites)
	judgeStops(status.Aggregators, working, unheard)
	judgeOwnerStops(status.Aggregators, working, head)
	for committee, seats := range heard {
		if len(active.Committees[committee].Lines) > 0 {
			status.CollectorsHeard += bits.OnesCount64(seats)
		}
	}
	status.Warnings = append(status.Warnings, <-paging...)
	status.Sources, status.Time = <-sources, s.Now().UTC()
	if own.Phase == raftlog.PhaseOutside {
		status.Warnings = append(status.Warnings, fmt.Sprintf("Aggregator %d is not a member, so it cannot see the cluster: ask another.", s.Folder.Index))
	}
	if ahead := s.clock.Disputed().Round(time.Second); ahead != 0 {
		status.Warnings = append(status.Warnings, fmt.Sprintf("Most voters' clocks differ from the cluster's time by %v, and it is not following them. "+
			"If they are right, see \"Clocks\" in the operations manual.", ahead))
	}
	if apart := s.clock.Tied().Round(time.Second); apart != 0 {
		status.Warnings = append(status.Warnings, fmt.Sprintf("Only two voters tell the time, and their clocks differ by %v. "+
			"The cluster may be following the wrong one, or waiting that long after a restore: set that clock, or start another voter.", apart))
	}
	return status
}

// working says that it follows a leader, stores the log, takes reports, and has no repair ahead of it.
func (h health) working() bool { return h.Uptime > 0 && !h.Stalled && !h.Log.Damaged }

// describe fills in an aggregator's row, and returns what an operator should see to.
func (h health) describe(row *client.AggregatorStatus) (warnings []string) {
	row.Reachable, row.Serving, row.Phase, row.Applied = true, h.Log.Serving, h.Log.Phase, h.Log.Applied
	row.LastWindow, row.Links, row.Version = h.LastWindow, h.Links, h.Version
	for _, id := range h.Log.WaitingFor {
		row.WaitingFor = append(row.WaitingFor, int(id)-1)
	}
	if !h.Now.IsZero() {
		offset := h.Wall.Sub(h.Now)
		if row.ClockOffsetMS = offset.Milliseconds(); offset.Abs() > time.Second {
			warnings = append(warnings, fmt.Sprintf("The clock of aggregator %d is off by %v.", row.Index, offset.Round(time.Second)))
		}
	}
	if h.KeyError != "" {
		warnings = append(warnings, fmt.Sprintf("Aggregator %d: %s.", row.Index, h.KeyError))
	} else if h.Rekeying {
		warnings = append(warnings, fmt.Sprintf("Aggregator %d still takes tokens of an old key: run `quorvet admin rekey --finish`, and copy token.key to it.", row.Index))
	}
	if h.Stalled {
		warnings = append(warnings, fmt.Sprintf("Aggregator %d is not keeping up with the log: check its disk.", row.Index))
	}
	if h.Disk.Level != room.Ample {
		warnings = append(warnings, diskWarning(row.Index, h.Disk))
	}
	if h.Log.Full {
		warnings = append(warnings, "No window is decided, since the voters' disks are full. Collectors keep their reports.")
	}
	if h.Log.Damaged {
		warnings = append(warnings, fmt.Sprintf("Aggregator %d has found a corrupt block, and is repairing it.", row.Index))
	}
	if h.Expires.Sub(h.Wall) < 30*24*time.Hour {
		warnings = append(warnings, fmt.Sprintf("The certificate of aggregator %d expires on %s.", row.Index, h.Expires.UTC().Format(time.DateOnly)))
	}
	return warnings
}
