package uplink

import (
	"encoding/json"
	"os"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/durable"
)

// lastRun is what a run needs to know of the one before it, besides its assignment and its reports.
type lastRun struct {
	// newest is the last window of its reports, and guessed says that no aggregator had confirmed its time.
	newest  int64
	guessed bool
	// shift is by how many windows the first Status has moved the guessed reports.
	shift int64
	// owing says that reports on its open windows may yet come.
	owing bool
}

// SendOwed is SendSilences for a window that the last run left open. It does nothing if that run did report it.
func (u *Uplink) SendOwed(report wire.Report, silences Silences) {
	u.mu.Lock()
	reported := report.Window <= u.lastRun.newest
	u.lastRun.newest = max(u.lastRun.newest, report.Window)
	if u.lastRun.guessed {
		report.Window += u.lastRun.shift
	}
	u.mu.Unlock()
	if !reported {
		send, _ := u.prepare(report, silences) // Its turn is long past.
		send()
	}
}

// OwesNothing follows the last SendOwed.
func (u *Uplink) OwesNothing() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.lastRun.owing = false
	for l := range u.links {
		if l.pulled != 0 {
			u.onPull(l, l.pulled)
		}
	}
}

const (
	clockVersion = 1
	// clockSuffix names the file of a savedClock, beside that of the assignment.
	clockSuffix = ".clock"
)

// A savedClock ties a run's time, whether guessed or known, to the machine's uptime. No step of the wall clock moves that,
// so the next run in the same boot goes on from it, and the guessed reports of both have the same error.
type savedClock struct {
	Version int
	Boot    string
	// BootedAt is the time at which the uptime was 0.
	BootedAt time.Time
	// Guessed says that no aggregator has confirmed the time, and WentBack that the guess began with a clock that had gone back.
	Guessed, WentBack bool
}

// loadClock returns the time by the last run's clock, if the machine has not booted since.
func (u *Uplink) loadClock() (now time.Time, saved savedClock, sameBoot bool) {
	data, _ := os.ReadFile(u.config.AssignmentFile + clockSuffix) // The wall clock does without it.
	if json.Unmarshal(withoutSum(data), &saved) != nil || saved.Version != clockVersion {
		return now, savedClock{}, false
	}
	id, uptime := u.boot()
	return saved.BootedAt.Add(uptime), saved, id != "" && id == saved.Boot
}

func (u *Uplink) boot() (id string, uptime time.Duration) {
	if u.config.Boot == nil {
		return "", 0
	}
	return u.config.Boot()
}

func (u *Uplink) saveClock(written *savedClock) error {
	id, uptime := u.boot()
	next := savedClock{Version: clockVersion, Boot: id}
	if id != "" {
		next.BootedAt = u.Now().Add(-uptime)
	}
	u.mu.Lock()
	next.Guessed = u.saved != nil && !u.clock.set
	next.WentBack = next.Guessed && u.saved.clockWentBack
	hasTime := next.Guessed || u.clock.set
	u.mu.Unlock()
	unchanged := written.Version != 0 && next.Guessed == written.Guessed && next.BootedAt.Sub(written.BootedAt).Abs() < leastDrift
	if !hasTime || unchanged {
		return nil
	}
	data, err := json.Marshal(next)
	if err == nil {
		err = durable.Replace(u.config.AssignmentFile+clockSuffix, 0o666, durable.Bytes(withSum(data)))
	}
	if err == nil {
		*written = next
	}
	return err
}
