package uplink

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"reflect"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
	machine "github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/durable"
)

// A collector that starts, and reaches no aggregator, recalls its last assignment. From then on it is like one that was cut off.
// It has to guess the cluster's time from its machine's, or from its pollers' stamps. The first prompt Status shows how wrong that was, and its reports are moved to their true windows.
//
// The file shows nothing that the key beside it could not fetch. It is deleted once the cluster refuses that key.

const (
	savedVersion = 1
	// recallAfter is how long a start waits for a link, unless every aggregator fails sooner.
	recallAfter = time.Second
	// saveEvery is how often the file is brought up to date.
	saveEvery = 2 * time.Second
	// leastDrift is the change in the difference between the two clocks that is worth a save.
	leastDrift = time.Second / 4
	// maxDoubts is how often it links again for a prompt Status, before it makes do with a slow path.
	maxDoubts = 2
)

var errStaleTime = errors.New("its first answer took too long to tell the time by")

// savedAssignment is the form of Config.AssignmentFile, which ends with a checksum.
type savedAssignment struct {
	Version int
	// Owner names the collector and its cluster, since a data folder can be copied.
	Owner string
	// At is the cluster's time at the save, and Skew how far that was ahead of this machine's.
	At      time.Time
	Skew    time.Duration
	Seats   map[uint64]wire.Seat
	Encoded []byte

	assignment    *wire.Assignment
	clockWentBack bool          // since the last run
	leastOffset   time.Duration // of any guess, since the last run's times have passed
	doubts        int
	doubtedAt     time.Time
}

func (u *Uplink) owner() string {
	if credentials, certified := u.config.Credentials.(*identity.Credentials); certified {
		return fmt.Sprint(credentials.Identity(), credentials.Founded().Unix())
	}
	return ""
}

// loadAssignment follows loadSpool. A collector can do without the file, as it does at its first start.
func (u *Uplink) loadAssignment() {
	data, err := os.ReadFile(u.config.AssignmentFile)
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	var saved savedAssignment
	if json.Unmarshal(withoutSum(data), &saved) == nil && saved.Version == savedVersion && saved.Owner == u.owner() {
		saved.assignment, err = assignments.decode(saved.Encoded)
	}
	if saved.assignment == nil {
		u.config.Logger.Warn("going on without a saved assignment that is unreadable, or another collector's", "file", u.config.AssignmentFile, "error", err)
		return
	}
	// A power cut can reset the machine's clock, and no window may be reported twice.
	times := []time.Time{u.clock.local().Add(saved.Skew), saved.At}
	continued, clock, sameBoot := u.loadClock()
	if sameBoot {
		times[0] = continued
	}
	u.lastRun.guessed = clock.Guessed
	if len(u.pending) > 0 {
		times = append(times, saved.assignment.Schedule().Close(u.pending[len(u.pending)-1].window))
	}
	guess := slices.MaxFunc(times, time.Time.Compare)
	saved.clockWentBack = guess.After(times[0]) || sameBoot && clock.WentBack
	saved.leastOffset = slices.MaxFunc(times[1:], time.Time.Compare).Sub(u.clock.local())
	u.clock.offset.Store(int64(guess.Sub(u.clock.local())))
	u.saved, u.heard = &saved, saved.At
	for _, p := range u.pending {
		if silences := p.silences(); len(silences) > 0 {
			u.heard = time.UnixMilli(max(u.heard.UnixMilli(), silences[0].HeardMS))
		}
	}
}

// recall takes up the saved assignment if the time has come, and returns when to look again. It needs u.mu.
func (u *Uplink) recall() time.Duration {
	if u.saved == nil || u.Assignment() != nil || u.disowned || u.hasLink() {
		return time.Hour
	}
	if left := recallAfter - time.Since(u.clock.origin); left > 0 && slices.ContainsFunc(u.routes, func(r *route) bool { return r.failures == 0 }) {
		return left
	}
	u.tipping.mu.Lock()
	u.tipping.seats = u.saved.Seats
	u.tipping.mu.Unlock()
	go u.config.Logger.Warn("no aggregator has answered: testing the lines of the last run until one does")
	u.assignment.Store(u.saved.assignment)
	return time.Hour
}

// fetched returns the assignment, unless it is recalled. It needs u.mu.
func (u *Uplink) fetched() *wire.Assignment {
	if u.saved != nil {
		return nil
	}
	return u.Assignment()
}

// guessedWrongBy returns by how many windows the guess was behind, given the offset in a link's first Status. That may be as old
// as the link, so one that was held up makes any guess seem further ahead. An error calls for a new link. It needs u.mu.
func (u *Uplink) guessedWrongBy(l *link, offset time.Duration) (int64, error) {
	if u.saved == nil {
		return 0, nil
	}
	window, behind := u.saved.assignment.Schedule().Window, offset-time.Duration(u.clock.offset.Load())
	least, most := int64(behind.Round(window)/window), int64((behind+time.Since(l.began)).Round(window)/window)
	switch {
	case least == most, !slices.ContainsFunc(u.pending, func(p *pending) bool { return p.guessed }):
		return least, nil
	case l.began.Before(u.saved.doubtedAt): // It may have met the same delay.
		return 0, errStaleTime
	case u.saved.doubts < maxDoubts:
		u.saved.doubts, u.saved.doubtedAt = u.saved.doubts+1, time.Now()
		return 0, errStaleTime
	case least < 0 && most >= 0:
		return 0, nil
	}
	return least, nil
}

// Reguess moves a time that is still guessed, but not back into the last run, and reports whether it did. The reports of this run move with it.
// Those of earlier runs stay, since they have followed the same pollers.
func (u *Uplink) Reguess(by time.Duration) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	offset := time.Duration(u.clock.offset.Load()) + by
	if u.saved == nil || u.clock.set || offset < u.saved.leastOffset {
		return false
	}
	u.clock.offset.Store(int64(offset))
	window := u.saved.assignment.Schedule().Window
	shift := int64(by.Round(window) / window)
	u.pending = slices.DeleteFunc(u.pending, func(p *pending) bool {
		if !p.guessed || p.window <= u.lastRun.newest {
			return false
		}
		p.move(shift)
		return p.window <= u.lastRun.newest
	})
	u.redateArchiveLocked(false, func(b *bundle) int64 {
		if b.first <= u.lastRun.newest {
			return 0
		}
		return shift
	})
	u.misdated.Store(true)
	u.spool.wake()
	return true
}

// move dates a report so many windows later. A poller with a true clock has had its samples wait for the guessed windows,
// so they may be older than they now seem, and the report passes no line.
func (p *pending) move(shift int64) {
	p.rewrite(func(report *wire.Report) { report.Window += shift })
	p.retractPasses(func(string) bool { return true })
	p.inherited = true // The collector knows it by its old window.
}

// redate moves the reports that were dated by the guess. It needs u.mu.
func (u *Uplink) redate(shift int64) {
	var last int64
	u.lastRun.shift = shift
	u.dropOutrun(shift)
	u.pending = slices.DeleteFunc(u.pending, func(p *pending) bool {
		switch {
		case !p.guessed || shift == 0:
		case shift > 0 && u.saved.clockWentBack && !p.afterReset: // A reset does not reach back to earlier runs.
			p.move(0)
		default:
			p.move(shift)
		}
		repeated := p.guessed && p.window <= last
		p.guessed, last = false, max(last, p.window)
		return repeated
	})
	u.redateArchiveLocked(true, func(b *bundle) int64 {
		if shift > 0 && u.saved.clockWentBack && !b.afterReset {
			return 0
		}
		return shift
	})
	if shift != 0 && u.Assignment() != nil {
		u.misdated.Store(true)
	}
	u.spool.wake()
}

// dropOutrun drops the last run's reports on the windows that this run's are about to be moved into, since the cluster's time has been
// set back. To overlap by one window takes only an error in rounding. It needs u.mu.
func (u *Uplink) dropOutrun(shift int64) {
	first := slices.IndexFunc(u.pending, func(p *pending) bool { return p.guessed && p.window > u.lastRun.newest })
	if first < 0 {
		return
	}
	from := u.pending[first].window + shift
	u.pending = slices.DeleteFunc(u.pending, func(p *pending) bool { return !p.guessed && p.window > from })
}

// Guessing reports whether the caller's windows go by a time that no aggregator has confirmed.
func (u *Uplink) Guessing() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.saved != nil && !u.clock.set || u.misdated.Load()
}

// Misdated reports, once, that the time was guessed wrongly. The caller must start afresh from the present window. Until it has asked, its reports are dropped.
func (u *Uplink) Misdated() bool { return u.misdated.Swap(false) }

// keepAssignment saves once more when ctx ends.
func (u *Uplink) keepAssignment(ctx context.Context) {
	warning := rate.Sometimes{Interval: time.Minute}
	var written savedAssignment
	var clock savedClock
	for stopping := false; !stopping; {
		stopping = machine.Tick(ctx, saveEvery) != nil
		if err := errors.Join(u.saveAssignment(&written), u.saveClock(&clock)); err != nil {
			warning.Do(func() { u.config.Logger.Error("cannot save the assignment for a restart in an outage", "error", err) })
		}
	}
}

func (u *Uplink) saveAssignment(written *savedAssignment) (err error) {
	u.mu.Lock()
	a, disowned, holding := u.fetched(), u.disowned, u.hold != nil
	u.mu.Unlock()
	next := savedAssignment{Version: savedVersion, At: u.Now(), assignment: a}
	next.Skew = next.At.Sub(time.Now().Round(0))
	switch {
	case disowned:
		*written = savedAssignment{}
		return os.RemoveAll(u.config.AssignmentFile)
	case a == nil, holding: // Held reports have yet to be corrected for what has changed.
		return nil
	case written.assignment != nil && (next.Skew-written.Skew).Abs() < leastDrift && reflect.DeepEqual(a.Duties(), written.assignment.Duties()):
		return nil
	}
	u.tipping.mu.Lock()
	next.Owner, next.Seats = u.owner(), maps.Clone(u.tipping.seats)
	u.tipping.mu.Unlock()
	if next.Encoded, err = wire.EncodeAssignment(a); err != nil {
		return err
	}
	data, err := json.Marshal(next)
	if err == nil {
		err = durable.Replace(u.config.AssignmentFile, 0o600, durable.Bytes(withSum(data)))
	}
	if err == nil {
		*written = next
	}
	return err
}
