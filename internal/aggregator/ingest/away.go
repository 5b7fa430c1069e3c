package ingest

import (
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// readyCheck is how soon collectors that were sent away hear that they can return.
const readyCheck = 50 * time.Millisecond

// sentAway has the links that have ended while their connections stay open: see wire.KindReopen.
type sentAway struct {
	mu    sync.Mutex
	links []*link
}

func notServing() *wire.Refusal {
	return wire.Refuse(0, http.StatusServiceUnavailable, "this aggregator is starting, or cut off from the others: use the next")
}

// SendAway tells every linked collector to use another aggregator. It never blocks.
func (in *Server) SendAway() {
	in.directory.mu.Lock()
	links := slices.Collect(maps.Values(in.directory.links))
	in.directory.mu.Unlock()
	for _, l := range links {
		l.sendAway()
	}
}

// sendAway ends the link, and keeps its connection. It never blocks.
func (l *link) sendAway() {
	if !l.retire() {
		return
	}
	go func() {
		l.turnAway()
		l.away.mu.Lock()
		defer l.away.mu.Unlock()
		if l.away.links = append(l.away.links, l); len(l.away.links) == 1 {
			go l.callBack()
		}
	}()
}

// callBack waits until this aggregator takes reports again, and then tells those that it has sent away, if any are left.
func (in *Server) callBack() {
	for waiting, reminded := true, time.Now(); waiting; {
		time.Sleep(readyCheck)
		ready := in.Ready()
		in.away.mu.Lock()
		links := slices.DeleteFunc(in.away.links, func(l *link) bool { return l.closed.Load() })
		if in.away.links, waiting = nil, !ready && len(links) > 0; waiting {
			in.away.links = links
		}
		in.away.mu.Unlock()
		if ready {
			sendEach(links, statusBatch, func(l *link) { l.write(wire.Frame(wire.KindReopen, nil)) })
		} else if time.Since(reminded) >= wire.LinkTimeout/2 {
			reminded = time.Now()
			sendEach(slices.Clone(links), statusBatch, (*link).turnAway)
		}
	}
}

func (l *link) turnAway() { l.write(wire.Frame(wire.KindRefusal, notServing().Encode())) }
