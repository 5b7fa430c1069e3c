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

	"github.com/quorvet/quorvet/internal/collector/relayed"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
)

// A collector keeps its seats, which say which of three relays it reads. It may have to start while no aggregator can tell it.
const seatsFile = "seats.json"

// storedSeats is the form of seatsFile.
type storedSeats struct {
	Version int `json:"version"`
	// Seats is by epoch.
	Seats map[uint64]int `json:"seats"`
}

// relayFeed is the collector's side of its relays. Their samples are not logged, since a relay's queue has them after a crash.
type relayFeed struct {
	*relayed.Subscriber
	// seats is the latest, which only adopt uses. unsaved holds any that is not on the disk yet.
	seats   map[uint64]int
	unsaved chan map[uint64]int
}

func (c *Collector) newRelayFeed() (*relayFeed, error) {
	credentials, _ := c.config.Uplink.Credentials.(*identity.Credentials) // A simulation's stand-in is never given a relay.
	stored, err := readJSON[storedSeats](c.disk, seatsFile, 1)
	subscriber := relayed.New(relayed.Config{Host: kafkaHost{c}, Credentials: credentials, Window: c.config.Window, Logger: c.logger, Dial: new(net.Dialer).DialContext})
	return &relayFeed{subscriber, stored.Seats, make(chan map[uint64]int, 1)}, c.disk.setAside(seatsFile, err, c.logger)
}

// followRelays is called once the test has an assignment's lines. It waits for neither the disk nor the network.
func (c *Collector) followRelays(a *wire.Assignment) {
	seats := map[uint64]int{}
	c.relays.Follow(a, func(epoch uint64) (int, bool) {
		seat, known := c.relays.seats[epoch]
		if told := c.uplink.Seat(epoch); told.Seats > 0 {
			seat, known = told.Seat, true
		}
		if known {
			seats[epoch] = seat
		}
		return seat, known
	})
	if maps.Equal(seats, c.relays.seats) {
		return
	}
	c.relays.seats = seats
	select {
	case <-c.relays.unsaved:
	default:
	}
	c.relays.unsaved <- seats
}

// keepSeats saves them until ctx ends.
func (c *Collector) keepSeats(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case seats := <-c.relays.unsaved:
			text, _ := json.Marshal(storedSeats{1, seats}) // This type always encodes.
			if err := c.disk.write(seatsFile, text); err != nil {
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
		return "its relay " + lag.Relay + " does not answer, or is behind"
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
	add.NewGaugeFunc(prometheus.GaugeOpts{Subsystem: "relay", Name: "behind_lines", Help: "Lines that may not be called healthy, because their relays do not answer or are behind."},
		func() float64 { return float64(len(c.relays.Behind())) })
}
