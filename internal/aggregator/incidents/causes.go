package incidents

import (
	"context"
	"sync"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// askCauses asks collectors. A line whose answer does not come in time has no cause, and so waits for none.
func (p *pass) askCauses(ctx context.Context) incident.AskCauses {
	if p.Cause == nil {
		return nil
	}
	return func(window int64, lines lineset.Set) map[uint32]wire.Cause {
		if p.Store.Head().Latest-window > incident.Memory { // A long backlog must not wait in each of its windows.
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, longestHold)
		defer cancel()
		var mu sync.Mutex
		var asking sync.WaitGroup
		causes := map[uint32]wire.Cause{}
		for line := range lines.All() {
			asking.Go(func() {
				if cause := p.Cause(ctx, window, line); cause != "" {
					mu.Lock()
					defer mu.Unlock()
					causes[line] = cause
				}
			})
		}
		asking.Wait()
		return causes
	}
}
