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

// askCauses asks collectors. A line whose answer does not come in time has no cause, and so waits for none.
func (p *pass) askCauses(ctx context.Context) incident.AskCauses {
	if p.Cause == nil {
		return nil
	}
	return func(window int64, lines lineset.Set) map[uint32]wire.Cause {
		if p.Store.Head().Latest-window > incident.Memory { // A long backlog must not wait in each of its windows.
			return nil
		}
		if p.heard.window != window {
			p.heard = heard{window: window, reasons: map[uint32]wire.Reason{}}
		}
		began := time.Now()
		ctx, cancel := context.WithTimeout(ctx, longestHold)
		defer cancel()
		var mu sync.Mutex
		var asking sync.WaitGroup
		causes := map[uint32]wire.Cause{}
		for line := range lines.All() {
			asking.Go(func() {
				cause, reason := p.Cause(ctx, window, line)
				mu.Lock()
				defer mu.Unlock()
				p.heard.reasons[line] = reason
				if cause != "" {
					causes[line] = cause
				}
			})
		}
		asking.Wait()
		p.heard.took += time.Since(began)
		return causes
	}
}

// askPolls asks collectors. A line whose answer does not come in time is not watched.
func (p *pass) askPolls(ctx context.Context) incident.AskPolls {
	if p.Poll == nil {
		return nil
	}
	return func(lines lineset.Set) map[uint32]time.Duration {
		if p.Store.Head().Latest-p.tracker.Last() > incident.Memory { // As for causes.
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, longestHold)
		defer cancel()
		var mu sync.Mutex
		var asking sync.WaitGroup
		polls := map[uint32]time.Duration{}
		for line := range lines.All() {
			asking.Go(func() {
				poll := p.Poll(ctx, line)
				mu.Lock()
				defer mu.Unlock()
				polls[line] = poll
			})
		}
		asking.Wait()
		return polls
	}
}

// askWereOff asks collectors. A line whose answer does not come in time had its power.
func (p *pass) askWereOff(ctx context.Context) incident.AskWereOff {
	if p.WasOff == nil {
		return nil
	}
	return func(window int64, lines lineset.Set) lineset.Set {
		ctx, cancel := context.WithTimeout(ctx, longestHold)
		defer cancel()
		var asking sync.WaitGroup
		var off sync.Map
		for line := range lines.All() {
			asking.Go(func() { off.Store(line, p.WasOff(ctx, window, line)) })
		}
		asking.Wait()
		return lines.Where(func(line uint32) bool {
			was, _ := off.Load(line)
			return was == true
		})
	}
}
