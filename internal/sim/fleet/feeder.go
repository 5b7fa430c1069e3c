package fleet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/sim/pace"
	"github.com/quorvet/quorvet/internal/sim/telemetry"
	"github.com/quorvet/quorvet/internal/sim/world"
)

// measurement is the Influx name of all that a feeder writes. A metric is one of its fields.
const measurement = "sim"

// A feeder is one real collector's poller. It knows the collector as any poller does: by its address, its list of lines and its answers.
type feeder struct {
	fleet *fleet
	id    uint32
	dir   string
	// warm says that the collector has had enough healthy windows, so that faults are now planted.
	warm atomic.Bool

	client http.Client
	url    string
	// listed is the collector's list of lines as it was last read, and poller is for those.
	listed []byte
	poller *poller
	// since has the first window of each faulty line's fault.
	since map[uint32]int64
	body  []byte
}

// complaints is shared, since thousands of feeders would all tell of the same overload.
var complaints = rate.Sometimes{Interval: 10 * time.Second}

func (fd *feeder) complain(what string, err error) {
	complaints.Do(func() { fd.fleet.logger.Warn(what, "collector", fd.dir, "error", err) })
}

func (fd *feeder) run(ctx context.Context) {
	fd.client.Transport = &http.Transport{MaxIdleConnsPerHost: 1, DisableCompression: true}
	defer fd.client.CloseIdleConnections()
	for fd.readLines(ctx) != nil {
		if !pace.Sleep(ctx, 200*time.Millisecond) {
			return
		}
	}
	schedule := fd.fleet.schedule
	live, first := newLivePoller(schedule, time.Now), schedule.At(time.Now())+1
	_, cold := os.Stat(filepath.Join(fd.dir, warmName))
	fd.warm.Store(cold == nil)
	for window := first; ; window = max(window+1, schedule.At(time.Now())) { // A poller that falls behind skips polls.
		source, fault := fd.poller.view(fd.id, window)
		source.OneMetric, source.Samples = false, fd.fleet.Polls
		if !fd.warm.Load() && fd.isWarm(first, window) {
			fd.warm.Store(true)
			if err := os.WriteFile(filepath.Join(fd.dir, warmName), nil, 0o600); err != nil {
				fd.complain("a feeder cannot note that its collector is warm", err)
			}
		}
		if !fd.warm.Load() {
			fault = fd.poller.faultless
		}
		if !live.poll(ctx, window, source, fd.poller.lines, fd.dated(window, fault), func(round []drawn) { fd.write(ctx, round) }) {
			return
		}
		if fd.fleet.stage.Degraded+fd.fleet.stage.Households > 0 {
			fd.writePorts(ctx, window)
		}
		// Just after a close, the cores belong to the reports.
		if pace.Sleep(ctx, time.Until(schedule.End(window).Add(schedule.Window/roundsAWindow/2))) {
			if err := fd.readLines(ctx); err != nil && ctx.Err() == nil {
				fd.complain("a feeder cannot read its collector's lines", err)
			}
		}
	}
}

// warmWindows returns how many healthy windows a real collector gets: its test's warm-up, and 150 polls.
// It would learn a fault that was there from its start.
func (c Config) warmWindows() int { return max(20, 150/c.Polls) }

// portWarmPolls is the same for the ports' light, which is polled once a window.
const portWarmPolls = 30

// isWarm reports whether faults may be planted from a window on. A port must not begin degraded, or it would be scored as missed.
func (fd *feeder) isWarm(first, window int64) bool {
	portsWarm := fd.fleet.stage.Degraded == 0 || window >= first+portWarmPolls && world.BetweenPlaces(window)
	return portsWarm && window >= first+int64(fd.fleet.warmWindows())
}

// writePorts sends what each line's port knows of it: its state and its light.
func (fd *feeder) writePorts(ctx context.Context, window int64) {
	w, schedule := fd.poller.world, fd.fleet.schedule
	body, at := fd.body[:0], schedule.Start(window).Add(schedule.Window/2).UnixNano()
	for position, line := range fd.poller.lines {
		if fd.fleet.stage.Households > 0 && (w.Household(line) || !w.Off(line)) {
			state := "online"
			if w.Household(line) {
				state = "dying-gasp"
			}
			body = fmt.Appendf(body, "onu,line=%s state=%q %d\n", fd.poller.names[position], state, at)
		}
		if fd.fleet.stage.Degraded > 0 && !w.Off(line) {
			light := telemetry.LineLight(line, fd.id, window, fd.warm.Load() && w.DegradedFor(line/world.PortLines, window) > 0)
			body = fmt.Appendf(body, "olt,line=%s rx_power_dbm=%.2f %d\n", fd.poller.names[position], light, at)
		}
	}
	fd.post(ctx, body)
}

// dated gives each fault its first window, which counters need.
func (fd *feeder) dated(window int64, fault func(line uint32) telemetry.Fault) func(line uint32) telemetry.Fault {
	before := fd.since
	fd.since = map[uint32]int64{}
	return func(line uint32) telemetry.Fault {
		found := fault(line)
		if found.Kind == telemetry.Healthy {
			return found
		}
		since, lasting := before[line]
		if !lasting {
			since = window
		}
		found.Since, fd.since[line] = since, since
		return found
	}
}

func (fd *feeder) readLines(ctx context.Context) error {
	if fd.url == "" {
		address, err := os.ReadFile(addressPath(fd.dir))
		if err != nil {
			return err
		}
		fd.url = "http://" + strings.TrimSpace(string(address))
	}
	listed, err := fd.call(ctx, http.MethodGet, "/lines", nil)
	if err == nil && (fd.poller == nil || !bytes.Equal(listed, fd.listed)) {
		fd.listed, fd.poller = listed, fd.fleet.pollers.of(strings.Fields(string(listed)))
	}
	return err
}

// write sends a round as Influx line protocol.
func (fd *feeder) write(ctx context.Context, round []drawn) {
	body := fd.body[:0]
	for _, d := range round {
		body = append(append(body, measurement+",line="...), fd.poller.names[d.position]...)
		body = append(append(append(body, ' '), telemetry.Stories[d.metric].Name...), '=')
		body = append(strconv.AppendFloat(body, d.value, 'g', 9, 64), ' ')
		body = append(strconv.AppendInt(body, d.at, 10), '\n')
	}
	fd.post(ctx, body)
}

// post tries again, like Telegraf, unless a write is refused for good.
func (fd *feeder) post(ctx context.Context, body []byte) {
	fd.body = body
	for {
		_, err := fd.call(ctx, http.MethodPost, "/write", body)
		if err == nil || ctx.Err() != nil {
			return
		}
		if fd.complain("a feeder's write failed", err); errors.Is(err, errRefused) || !pace.Sleep(ctx, fd.fleet.schedule.Window/roundsAWindow) {
			return
		}
	}
}

var errRefused = errors.New("refused")

func (fd *feeder) call(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, fd.url+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := fd.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	switch {
	case response.StatusCode == http.StatusBadRequest:
		return nil, fmt.Errorf("%w: %.200s", errRefused, answer)
	case response.StatusCode >= http.StatusMultipleChoices:
		return nil, fmt.Errorf("%s: %.200s", response.Status, answer)
	}
	return answer, err
}
