package ingest

import (
	"bytes"
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// readyCheck is how soon collectors that were sent away hear that they can return.
const readyCheck = 50 * time.Millisecond

// newsGap is the least time between two words to them on the other aggregators.
const newsGap = time.Second

// reopenTime is about what it costs a machine to open a link again, and to take its reports.
const reopenTime = 300 * time.Microsecond

// sentAway has the links that have ended while their connections stay open: see wire.KindReopen.
type sentAway struct {
	mu    sync.Mutex
	links []*link
	// callers counts the goroutines that have yet to call some of them back.
	callers atomic.Int32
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
		l.turnAway(nil)
		l.away.mu.Lock()
		defer l.away.mu.Unlock()
		if l.away.links = append(l.away.links, l); len(l.away.links) == 1 {
			l.away.callers.Add(1)
			go l.callBack()
		}
	}()
}

// callBack waits until this aggregator takes reports again, and then tells those that it has sent away, if any are left.
//
// The first set needs only the committees that prefer this aggregator. So those have the machine to themselves
// at first, and a collector's reports go to the owner that would have had them anyway.
func (in *Server) callBack() {
	defer in.away.callers.Add(-1)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var others othersOut
	go others.watch(ctx, in.OthersOut)
	var told []byte
	var last turn
	for waiting, reminded := true, time.Now(); waiting; {
		time.Sleep(max(readyCheck, time.Duration(last.size)*reopenTime))
		ready := in.Ready()
		in.away.mu.Lock()
		links := slices.DeleteFunc(in.away.links, func(l *link) bool { return l.closed.Load() })
		if ready {
			last, links = in.nextTurn(links, last)
		} else {
			last = turn{}
		}
		in.away.links, waiting = links, len(links) > 0
		in.away.mu.Unlock()
		tellAway(last.called, (*link).callBackNow)
		word := told // Those that it is about to call back need no other aggregator.
		if !ready {
			word = others.latest()
		}
		news := !bytes.Equal(word, told) && time.Since(reminded) >= newsGap
		if news || time.Since(reminded) >= wire.LinkTimeout/2 {
			reminded, told = time.Now(), word
			tellAway(slices.Clone(links), func(l *link) { l.turnAway(word) })
		}
	}
}

func (l *link) callBackNow() {
	held, _ := l.Reports.HeldLive(l.listedAs)
	l.write(wire.WindowsFrame(wire.KindReopen, held))
}

// tellAway is sendEach, but waits for no collector that does not read. That one could otherwise keep all others out until its write timed out.
func tellAway(links []*link, tell func(*link)) {
	if len(links) == 0 {
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		sendEach(links, statusBatch, tell)
	}()
	select {
	case <-done:
	case <-time.After(statusBatch + time.Duration(len(links))*reopenTime):
	}
}

// TakesNewLinks is Ready, once those that were sent away have been called back. After an outage of all, most handshakes that
// wait here are of collectors whose own owners are calling them back too. They would take the cores, and scatter reports.
func (in *Server) TakesNewLinks() bool { return in.away.callers.Load() == 0 && in.Ready() }

// A turn is for the links whose committees give this aggregator the same rank.
type turn struct {
	// size counts them, and spared are those that are left for the next turn.
	size           int
	called, spared []*link
}

// nextTurn takes those of some links whose committees rank this aggregator highest. The first turn spares the collectors that
// have deposited their reports, so that it goes to merging those. They join the next, and no other link is called the later for it.
func (in *Server) nextTurn(links []*link, last turn) (next turn, rest []*link) {
	var byRank [wire.Owners][]*link
	head, spared := in.Head(), map[*link]bool{}
	for _, l := range last.spared {
		spared[l] = true
	}
	for _, l := range links {
		if spared[l] {
			next.called = append(next.called, l)
			continue
		}
		rank := len(byRank) - 1
		if committee, _, seated := head.Current.Seat(l.listedAs); seated {
			if at := slices.Index(head.Owners(committee), in.Self); at >= 0 {
				rank = min(rank, at)
			}
		}
		byRank[rank] = append(byRank[rank], l)
	}
	rank := max(0, slices.IndexFunc(byRank[:], func(some []*link) bool { return len(some) > 0 }))
	for _, l := range byRank[rank] {
		if _, all := in.Reports.HeldLive(l.listedAs); rank == 0 && all && l.deposits.Load() {
			next.spared = append(next.spared, l)
		} else {
			next.called = append(next.called, l)
		}
	}
	next.size = len(byRank[rank])
	return next, slices.Concat(next.spared, slices.Concat(byRank[rank+1:]...))
}

// takeDeposit holds a report that has come in an outage. The first leader then has its committee's view at once, and not after the
// whole fleet has linked again. One that is refused is not among those that wire.KindReopen names, so the collector sends it again.
func (l *link) takeDeposit(body []byte) error {
	c, refusal := l.lookUp(l.who)
	if refusal != nil {
		return refusal
	}
	l.doubts, l.leavers = nil, nil // Their report was dropped with the link.
	taken := l.Reports.Taken(c.id)
	err := l.take(c, wire.KindReport, body)
	if err == nil && l.Reports.Taken(c.id) == taken {
		time.Sleep(c.meter.ReserveN(time.Now(), cost(len(body), l.limit)).Delay())
	}
	return err
}

func (l *link) turnAway(othersOut []byte) {
	frames := wire.Frame(wire.KindRefusal, notServing().Encode())
	if l.deposits.Load() {
		frames = append(frames, othersOut...)
	}
	l.write(frames)
}
