package incidents

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// heard is what has come of asking for one window's causes. A first page neither asks again, nor waits twice.
type heard struct {
	window  int64
	reasons map[uint32]wire.Reason
	took    time.Duration
}

// explain gives each fault that opens the reason of its strongest line that has one. It is then committed with the incident.
func (h heard) explain(changes []incident.Change) {
	for n := range changes {
		change := &changes[n]
		opens := slices.Contains(change.Events, incident.EventOpened) && change.Incident.Kind == incident.Fault
		if !opens || change.Incident.Sampled() != h.window {
			continue
		}
		for _, line := range change.Incident.Sample {
			if !change.Reason.Valid() {
				change.Reason = h.reasons[line.ID]
			}
		}
	}
}

// longestAnswer is how long the questions of one window wait for collectors, all together.
const longestAnswer = 3 * time.Second

// askEach puts a question about each of some lines, all at once, and returns the answers.
//
// Whether a line pages can depend on them, so a slow answer is waited for. Each window earns its own length of waiting,
// and at most longestAnswer is saved up. So collectors that never answer cannot put the tracker ever further behind.
func askEach[Answer any](ctx context.Context, p *pass, lines lineset.Set, ask func(context.Context, uint32) Answer) map[uint32]Answer {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, max(longestAnswer-p.waited, longestHold))
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	answers := map[uint32]Answer{}
	for line := range lines.All() {
		asking.Go(func() {
			answer := ask(ctx, line)
			mu.Lock()
			defer mu.Unlock()
			answers[line] = answer
		})
	}
	asking.Wait()
	p.waited = min(p.waited+time.Since(began), longestAnswer)
	return answers
}

// putQuestions lets the Tracker ask collectors, for a window and the late alerts that follow it.
func (p *pass) putQuestions(ctx context.Context, w *incident.Window) {
	if !p.inBacklog(w.Window) {
		p.waited = max(0, p.waited-p.schedule.Window)
	}
	if p.Cause != nil {
		w.Causes = func(window int64, lines lineset.Set) map[uint32]wire.Cause { return p.askCauses(ctx, window, lines) }
	}
	if p.Poll != nil {
		w.Polls = func(lines lineset.Set) map[uint32]time.Duration { return p.askPolls(ctx, lines) }
	}
	if p.WasOff != nil {
		w.WereOff = func(window int64, lines lineset.Set) lineset.Set { return p.askWereOff(ctx, window, lines) }
	}
}

func (p *pass) inBacklog(window int64) bool { return p.Store.Head().Latest-window > incident.Memory }

// mustHurry reports whether a long backlog has used up its time for answers. All its windows share that of one.
func (p *pass) mustHurry() bool { return p.inBacklog(p.tracker.Last()) && p.waited >= longestAnswer }

func (p *pass) askCauses(ctx context.Context, window int64, lines lineset.Set) map[uint32]wire.Cause {
	if p.mustHurry() {
		return nil
	}
	if p.heard.window != window {
		p.heard = heard{window: window, reasons: map[uint32]wire.Reason{}}
	}
	type answer struct {
		cause  wire.Cause
		reason wire.Reason
	}
	began, causes := time.Now(), map[uint32]wire.Cause{}
	answers := askEach(ctx, p, lines, func(ctx context.Context, line uint32) (a answer) {
		a.cause, a.reason = p.Cause(ctx, window, line)
		return a
	})
	for line, a := range answers {
		p.heard.reasons[line] = a.reason
		if a.cause != "" {
			causes[line] = a.cause
		}
	}
	p.heard.took += time.Since(began)
	return causes
}

// askPolls takes a line whose answer does not come in time for one that is not watched.
func (p *pass) askPolls(ctx context.Context, lines lineset.Set) map[uint32]time.Duration {
	if p.mustHurry() {
		return nil
	}
	return askEach(ctx, p, lines, p.Poll)
}

// askWereOff takes such a line for one that had its power.
func (p *pass) askWereOff(ctx context.Context, window int64, lines lineset.Set) lineset.Set {
	wasOff := askEach(ctx, p, lines, func(ctx context.Context, line uint32) bool { return p.WasOff(ctx, window, line) })
	return lines.Where(func(line uint32) bool { return wasOff[line] })
}
