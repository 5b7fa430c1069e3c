package ingest

import (
	"sync"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// directory has each collector's newest link, by its id.
type directory struct {
	mu    sync.Mutex
	links map[uint32]*link
}

func (d *directory) add(l *link) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.links == nil {
		d.links = map[uint32]*link{}
	}
	d.links[l.listedAs] = l
}

func (d *directory) remove(l *link) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.links[l.listedAs] == l {
		delete(d.links, l.listedAs)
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
