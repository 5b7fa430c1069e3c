package collector

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/relayed"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
)

// A collector keeps its seats, which say which of three relays it reads. It may have to start while no aggregator can tell it.
const seatsFile, seatsVersion = "seats.json", 2

// storedSeats is the form of seatsFile.
type storedSeats struct {
	Version int `json:"version"`
	// Seats is by epoch.
	Seats map[uint64]int `json:"seats"`
	// Relayed has the nodes that relays feed, sorted. Version 1 lacks it.
	Relayed []string `json:"relayed,omitempty"`
}

// relayFeed is the collector's side of its relays. Their samples are not logged, since a relay's queue has them after a crash.
type relayFeed struct {
	*relayed.Subscriber
	// latest is only used by adopt. unsaved holds any that is not on the disk yet.
	latest  storedSeats
	unsaved chan storedSeats
}

func (c *Collector) newRelayFeed() (*relayFeed, error) {
	credentials, _ := c.config.Uplink.Credentials.(*identity.Credentials) // A simulation's stand-in is never given a relay.
	stored, err := readJSON[storedSeats](c.disk, seatsFile, seatsVersion)
	dial := c.config.Uplink.Dial
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	subscriber := relayed.New(relayed.Config{Host: relayHost{kafkaHost{c}}, Credentials: credentials, Window: c.config.Window, Logger: c.logger, Dial: dial})
	return &relayFeed{subscriber, stored, make(chan storedSeats, 1)}, c.disk.setAside(seatsFile, err, c.logger)
}

// relayHost is a [relayed.Host].
type relayHost struct{ kafkaHost }

// RestoreStates holds the lock throughout, so that no window closes while a state is unknown that is about to be confirmed.
func (c relayHost) RestoreStates(lines []string, held []relayed.Recalled) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range lines {
		if line, tested := c.lineTable.index[name]; tested {
			c.detector.RecheckStates(line)
		}
	}
	now := c.now()
	skew := c.skew.follow(measureSkew(now), stepsSince(c.started))
	for _, recalled := range held {
		one := []feed.Sample{recalled.Sample}
		c.route(one)
		s := &one[0]
		r, known := s.Route.(*route)
		if !known || r.generation != c.generation {
			continue
		}
		at := clusterTime(s.Time, now, skew, false)
		result := c.detector.Recall(int(r.line), &r.stream, detect.Sample{
			Time: at, Value: s.Value, Word: s.Word, Arrived: c.uptime(), Freshness: s.Freshness, Follows: s.Follows,
		}, recalled.Replaced)
		if c.tookState {
			c.holdIfEarly(s, at, false, detectorOutcomes[result])
		}
		c.tookState = false
	}
}

// followRelays is called once the test has an assignment's lines. It waits for neither the disk nor the network.
func (c *Collector) followRelays(a *wire.Assignment) {
	seats, nodes := map[uint64]int{}, relayedNodes(a)
	c.forgetFormerRelays(a, nodes)
	c.relays.Follow(a, func(epoch uint64) (int, bool) {
		seat, known := c.relays.latest.Seats[epoch]
		if told := c.uplink.Seat(epoch); told.Seats > 0 {
			seat, known = told.Seat, true
		}
		if known {
			seats[epoch] = seat
		}
		return seat, known
	})
	if maps.Equal(seats, c.relays.latest.Seats) && slices.Equal(nodes, c.relays.latest.Relayed) {
		return
	}
	c.relays.latest = storedSeats{seatsVersion, seats, nodes}
	select {
	case <-c.relays.unsaved:
	default:
	}
	c.relays.unsaved <- c.relays.latest
}

// relayedNodes returns those with a relay that has joined, sorted.
func relayedNodes(a *wire.Assignment) (nodes []string) {
	for _, duty := range a.Duties() {
		for _, relayed := range duty.Relayed {
			if slices.ContainsFunc(relayed.Relays, func(r wire.RelayContact) bool { return r.Key.Serial != 0 }) {
				nodes = append(nodes, relayed.Nodes...)
			}
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// forgetFormerRelays makes the states unknown on the nodes that no longer have a relay. It may have taken changes while the collector was down.
func (c *Collector) forgetFormerRelays(a *wire.Assignment, relayed []string) {
	var lines []string
	for _, duty := range a.Duties() {
		for _, wiring := range duty.Wiring {
			_, was := slices.BinarySearch(c.relays.latest.Relayed, wiring.Node)
			if _, is := slices.BinarySearch(relayed, wiring.Node); is || !was {
				continue
			}
			for position := range wiring.Positions(len(duty.Lines)) {
				lines = append(lines, duty.Lines[position])
			}
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range lines {
		if line, tested := c.lineTable.index[name]; tested {
			c.detector.ForgetStates(line)
			for _, loss := range c.detector.LossesOfStates(line) { // A crash before the next save must not bring them back.
				c.stateLog.add(&loss)
			}
		}
	}
}

// keepSeats saves them until ctx ends.
func (c *Collector) keepSeats(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case seats := <-c.relays.unsaved:
			text, _ := json.Marshal(seats) // This type always encodes.
			// The old seats are what makes a restart forget a former relay's states, until the log of states does.
			err := c.stateLog.keep()
			if err == nil {
				err = c.disk.write(seatsFile, text)
			}
			if err != nil {
				c.logger.Warn("cannot save the collector's seats, so after a restart it needs an aggregator to find its relays", "error", err)
			}
		}
	}
}

// A lateness has the lines whose samples are held up, in Kafka or on the way from a relay.
type lateness struct {
	kafka  lags
	relays map[string]relayed.Lag
}

func (c *Collector) lateness() lateness { return lateness{c.behind(), c.relays.Behind()} }

// all returns both kinds together.
func (l lateness) all() lags {
	if len(l.relays) == 0 {
		return l.kafka
	}
	all := lags{}
	maps.Copy(all, l.kafka)
	for line, lag := range l.relays {
		all[line] = max(all[line], lag.By)
	}
	return all
}

// why returns the reason for which a line is blind, or nothing.
func (l lateness) why(line string) string {
	if lag, behind := l.relays[line]; behind {
		return "its relay " + lag.Relay + " " + lag.Why
	}
	if l.kafka[line] > 0 {
		return "its samples from Kafka are behind"
	}
	return ""
}

func (l lateness) explain(w io.Writer) {
	l.kafka.explain(w)
	for _, line := range slices.Sorted(maps.Keys(l.relays)) {
		fmt.Fprintf(w, "%s is blind: %s, by %v\n", line, l.why(line), l.relays[line].By.Round(time.Second))
	}
}

func (c *Collector) addRelayMetrics(add promauto.Factory) {
	add.NewGaugeFunc(prometheus.GaugeOpts{Subsystem: "relay", Name: "behind_lines", Help: "Lines that may not be called healthy, because their relays do not answer, are behind, or cannot give all their series."},
		func() float64 { return float64(len(c.relays.Behind())) })
}
