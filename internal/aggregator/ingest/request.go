package ingest

import (
	"maps"
	"net/http"
	"slices"
	"sync"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// directory has each collector's newest link, by its id.
type directory struct {
	mu    sync.Mutex
	links map[uint32]*link
}

// add lists a link until remove is called.
func (d *directory) add(id uint32, l *link) (remove func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.links == nil {
		d.links = map[uint32]*link{}
	}
	d.links[id] = l
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.links[id] == l {
			delete(d.links, id)
		}
	}
}

// find returns the links of those of the collectors that have one.
func (d *directory) find(collectors []uint32) (links []*link) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, id := range collectors {
		if l := d.links[id]; l != nil {
			links = append(links, l)
		}
	}
	return links
}

// Request asks those of the collectors that are linked here for a window's report. It never blocks.
func (in *Server) Request(window int64, collectors []uint32) {
	frame, overdue := wire.WindowFrame(wire.KindRequest, window), in.Head().Schedule.Overdue(window, in.Now())
	for _, l := range in.directory.find(collectors) {
		if overdue {
			l.pull(window)
		} else {
			go l.send(frame)
		}
	}
}

// SendAway tells every linked collector to use another aggregator. It never blocks.
func (in *Server) SendAway() {
	in.directory.mu.Lock()
	links := slices.Collect(maps.Values(in.directory.links))
	clear(in.directory.links)
	in.directory.mu.Unlock()
	for _, l := range links {
		go func() {
			l.refuse(notServing())
			l.conn.Close()
		}()
	}
}

func notServing() *wire.Refusal {
	return wire.Refuse(0, http.StatusServiceUnavailable, "this aggregator is starting, or cut off from the others: use the next")
}
