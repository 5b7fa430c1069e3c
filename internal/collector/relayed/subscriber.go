package relayed

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/model/relays"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
)

// A Host is the collector.
type Host interface {
	Take(samples []feed.Sample, local bool, receipt *feed.Receipt)
	// OnChange reports whether a series gives a state that may be sent only when it changes.
	OnChange(*feed.Series) bool
	// ForgetStates says that changes of some lines' states may have been lost.
	ForgetStates(lines []string)
	// RestoreStates makes the states of some lines those that their relay holds, all at once. Any other is unknown.
	RestoreStates(lines []string, held []Recalled)
	Now() time.Time
}

// Config describes a subscriber.
type Config struct {
	Host        Host
	Credentials *identity.Credentials
	Window      time.Duration
	Logger      *slog.Logger
	// Dial is a [net.Dialer]'s DialContext.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// A Subscriber reads a collector's streams. It is safe for concurrent use.
type Subscriber struct {
	Config
	began   time.Time
	changed chan struct{}

	mu            sync.Mutex
	subscriptions map[source]*subscription
}

// A source is one relay's stream. A relay that joins again, or moves, is another source.
type source struct {
	wire.RelayContact
	wire.StreamID
}

// A subscription lasts for as long as its source has lines of the collector's.
type subscription struct {
	source
	// caughtUp is the time, since the subscriber began, up to which it has all that the relay had taken. It is 0 until then.
	caughtUp atomic.Int64
	since    time.Duration
	// away says that a connection has failed since it last caught up. returned is when it last did so after that, or after it was behind.
	away     atomic.Bool
	returned atomic.Int64
	// backlogUntil is a little after its return from an outage. The pollers may still be sending what they had kept, oldest first.
	backlogUntil atomic.Int64

	// These need the subscriber's lock. lines is replaced, and never changed.
	lines map[string]bool
	// lacking has those of them that it cannot vouch for even once it has caught up, and why.
	lacking map[string]lack
	// reconfigured says that the host may take other series for states than when they were last restored.
	reconfigured bool
	// hangUp ends the present connection, and stop all.
	hangUp, stop context.CancelFunc
}

// A lack is why a line's samples are not complete.
type lack uint8

const (
	unrestored lack = iota + 1
	unlisted
	crowded
)

var whyLacking = map[lack]string{
	unrestored: "has yet to give its states",
	unlisted:   "has not heard of it from the aggregators",
	crowded:    "has more series than it or a collector can take: drop the labels that keep changing, or the metrics that are not needed",
}

// setLinesLocked takes the lines of a new assignment. The next connection brings the states of those that are new.
func (sub *subscription) setLinesLocked(lines map[string]bool) {
	maps.DeleteFunc(sub.lacking, func(line string, _ lack) bool { return !lines[line] })
	for line := range lines {
		if !sub.lines[line] {
			sub.lacking[line] = unrestored
		}
	}
	sub.lines = lines
	sub.hangUp()
}

// New returns a subscriber with no streams.
func New(config Config) *Subscriber {
	return &Subscriber{Config: config, began: time.Now(), changed: make(chan struct{}, 1), subscriptions: map[source]*subscription{}}
}

func (s *Subscriber) uptime() time.Duration { return time.Since(s.began) + 1 }

// noShare is that of a collector that does not know its seat yet. It has no relay to dial.
const noShare relays.Share = -1

// sources returns the lines that each source may feed. This is all that a relay is trusted with.
func sources(a *wire.Assignment, seatIn func(epoch uint64) (seat int, known bool)) map[source]map[string]bool {
	all := map[source]map[string]bool{}
	for _, duty := range a.Duties() {
		byNode := map[string]source{}
		for _, relayed := range duty.Relayed {
			seat, known := seatIn(duty.Epoch)
			for index, relay := range relayed.Relays {
				from := source{relay, wire.StreamID{Committee: relayed.Committee, Share: relays.ShareOf(index, len(relayed.Relays))}}
				if !known && from.Share != relays.Whole {
					from.Share = noShare
				} else if !from.Share.Has(seat) {
					continue
				}
				for _, node := range relayed.Nodes {
					byNode[node] = from
				}
			}
		}
		for _, wiring := range duty.Wiring {
			from := byNode[wiring.Node]
			if from.Key.Serial == 0 { // Until a relay joins, its lines may still have their earlier pollers.
				continue
			}
			if all[from] == nil {
				all[from] = map[string]bool{}
			}
			for position := range wiring.Positions(len(duty.Lines)) {
				all[from][duty.Lines[position]] = true
			}
		}
	}
	return all
}

// Follow makes the streams those of an assignment, whose lines the host must have taken in. It never waits for the network.
func (s *Subscriber) Follow(a *wire.Assignment, seatIn func(epoch uint64) (seat int, known bool)) {
	wanted := sources(a, seatIn)
	s.Host.ForgetStates(s.abandoned(wanted))
	s.mu.Lock()
	defer s.mu.Unlock()
	for from, sub := range s.subscriptions {
		switch lines := wanted[from]; {
		case lines == nil:
			sub.stop()
			delete(s.subscriptions, from)
		case !maps.Equal(lines, sub.lines):
			sub.setLinesLocked(lines)
		}
	}
	for from, lines := range wanted {
		if s.subscriptions[from] == nil {
			s.subscriptions[from] = &subscription{source: from, lacking: map[string]lack{}, since: s.uptime(), hangUp: func() {}, stop: func() {}}
			s.subscriptions[from].setLinesLocked(lines)
			select {
			case s.changed <- struct{}{}:
			default:
			}
		}
	}
}

// abandoned returns the lines that have a relay, and are to have none. It may have been dead, or take a change that they will not hear of.
func (s *Subscriber) abandoned(wanted map[source]map[string]bool) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	lines := map[string]bool{}
	for _, sub := range s.subscriptions {
		maps.Copy(lines, sub.lines)
	}
	for _, kept := range wanted {
		for line := range kept {
			delete(lines, line)
		}
	}
	return slices.Collect(maps.Keys(lines))
}

// Reconfigured has the streams begin again, since the host may now take other series for states. It never waits for the network.
func (s *Subscriber) Reconfigured() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, sub := range s.subscriptions {
		sub.reconfigured = true
		sub.hangUp()
	}
}

// Run reads the streams until ctx ends.
func (s *Subscriber) Run(ctx context.Context) {
	var reading sync.WaitGroup
	defer reading.Wait()
	for started := map[*subscription]bool{}; ; {
		select {
		case <-ctx.Done():
			return
		case <-s.changed:
		}
		s.mu.Lock()
		maps.DeleteFunc(started, func(sub *subscription, _ bool) bool { return s.subscriptions[sub.source] != sub })
		for _, sub := range s.subscriptions {
			if !started[sub] && sub.Share != noShare {
				var own context.Context
				own, sub.stop = context.WithCancel(ctx)
				started[sub] = true
				reading.Go(func() { s.keepReading(own, sub) })
			}
		}
		s.mu.Unlock()
	}
}

// pingEvery is often enough that a window is reported healthy only if nearly all that was taken in it has come.
func (s *Subscriber) pingEvery() time.Duration { return min(2*time.Second, s.Window/4) }

// longestLag is two missed pings.
func (s *Subscriber) longestLag() time.Duration { return 5 * s.pingEvery() / 2 }

// noteCaughtUp takes the time of a ping that has come back.
func (s *Subscriber) noteCaughtUp(sub *subscription, sent time.Duration) {
	now := s.uptime()
	before := time.Duration(sub.caughtUp.Load())
	wasBehind := before != 0 && now-before > s.longestLag()
	if wasBehind {
		sub.backlogUntil.Store(int64(now + s.pingEvery()))
	}
	if wasBehind || sub.away.Load() {
		sub.returned.Store(int64(now))
	}
	sub.away.Store(false)
	sub.caughtUp.Store(int64(min(sent, now)))
}

// ReturnsWithin is the time in which all members come back to a relay that they had lost.
const ReturnsWithin = 3 * time.Second

// Returning returns the lines of the relays that it has lost, or has only just come back to. Other members may get their backlogs a little later.
func (s *Subscriber) Returning() (lines []map[string]bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.uptime()
	for _, sub := range s.subscriptions {
		returned, caughtUp := time.Duration(sub.returned.Load()), time.Duration(sub.caughtUp.Load())
		behind := caughtUp != 0 && now-caughtUp > s.longestLag()
		if sub.away.Load() || behind || returned != 0 && now-returned < ReturnsWithin {
			lines = append(lines, sub.lines)
		}
	}
	return lines
}

// A Lag says by how much a line's samples may be behind those that its relay has taken.
type Lag struct {
	Relay string
	By    time.Duration
	// Why follows the relay's name in a sentence.
	Why string
}

// Behind returns the lines that may not be called healthy: those whose relays have missed two pings, and those that they cannot vouch for.
// A line that has two streams during a move needs both.
func (s *Subscriber) Behind() map[string]Lag {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, lags := s.uptime(), map[string]Lag{}
	for _, sub := range s.subscriptions {
		caughtUp := time.Duration(sub.caughtUp.Load())
		by := now - max(caughtUp, sub.since) + 1
		if caughtUp == 0 || by > s.longestLag() || now < time.Duration(sub.backlogUntil.Load()) {
			for line := range sub.lines {
				lags[line] = Lag{sub.Name, by, "does not answer, or is behind"}
			}
			continue
		}
		for line, lack := range sub.lacking {
			lags[line] = Lag{sub.Name, by, whyLacking[lack]}
		}
	}
	return lags
}
