package collector

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/samplefile"
)

// namesLast is for how many windows one file of names is used. Series come and go, so it would grow for ever.
const namesLast = 60

// A loggedRun is some samples of one time. A change of state has none, and only gives its window a file.
type loggedRun struct {
	window, at int64
	samples    []feed.Sample
}

// A sampleQueue is the sample log's side in memory. It encodes samples as they come, while their series are in the processor's cache.
// It names the files, and never touches them.
type sampleQueue struct {
	dir  string
	open map[int64]*windowQueue
	// spare has ended, and its memory is reused.
	spare *samplefile.Samples
	// names is nil, or is used by all that are open, and by no window outside a span.
	names                  *samplefile.Names
	namesFile              *samplefile.File
	namesFrom, namesNeeded int64
}

type windowQueue struct {
	*samplefile.Samples
	file *samplefile.File
}

// A cut is what one round takes from the queue to the disk.
type cut struct {
	dropped int64 // the last window whose files may go
	samples []piece
	names   piece
	// syncsNames is set once a window. The file then has so many.
	syncsNames bool
	listed     uint32
}

// A piece is some more of a file.
type piece struct {
	file        *samplefile.File
	frames      samplefile.Frames
	last        bool
	neededUntil int64 // the report of this window
}

// add encodes runs of one window. It leaves out any that find no room, and reports whether there were none.
func (q *sampleQueue) add(window int64, runs []loggedRun) (whole bool) {
	room := mostUnwritten - q.unwritten()
	if room <= 0 {
		return false
	}
	to := q.of(window)
	most := to.Unwritten() + room
	for _, run := range runs {
		if to.Unwritten() > most {
			return false
		}
		to.Add(run.samples, run.at)
	}
	return true
}

// unwritten counts the samples' bytes. The list of names has no more, since each that is new is among those too.
func (q *sampleQueue) unwritten() (bytes int) {
	for _, w := range q.open {
		bytes += w.Unwritten()
	}
	return bytes
}

// of returns a window's queue, and begins one if need be.
func (q *sampleQueue) of(window int64) *samplefile.Samples {
	if w := q.open[window]; w != nil {
		return w.Samples
	}
	if q.names == nil {
		q.namesFile = q.newFile("names")
		q.names, q.namesFrom, q.namesNeeded = samplefile.NewNames(q.namesFile.Path), window, window
	}
	begun := q.spare
	if begun == nil {
		begun = new(samplefile.Samples)
	}
	begun.Begin(q.names)
	q.open[window], q.spare, q.namesNeeded = &windowQueue{begun, q.newFile(window)}, nil, max(q.namesNeeded, window)
	return begun
}

// newFile names a file so that those of one window are listed in their order. The last run may have one for it too.
func (q *sampleQueue) newFile(prefix any) *samplefile.File {
	return &samplefile.File{Path: filepath.Join(q.dir, fmt.Sprintf("%v-%d-%d", prefix, time.Now().UnixNano(), rand.Uint32()))}
}

// cut takes all that waits, and ends the files of the windows that are reported.
func (q *sampleQueue) cut(reported int64) cut {
	var c cut
	if q.names == nil {
		return c
	}
	renew := q.namesNeeded-q.namesFrom >= namesLast
	for window, w := range q.open {
		last := window <= reported || renew
		c.samples = append(c.samples, piece{w.file, w.Cut(), last, window})
		c.syncsNames = c.syncsNames || window <= reported && !renew
		if last {
			q.end(window)
		}
	}
	c.names, c.listed = piece{q.namesFile, q.names.Cut(), renew, q.namesNeeded}, q.names.Listed()
	if renew {
		q.names, q.namesFile = nil, nil
	}
	return c
}

func (q *sampleQueue) end(window int64) {
	q.spare = q.open[window].Samples
	delete(q.open, window)
}

// settle takes what has become of a cut. What has been added since to a file that has failed is lost with it.
func (q *sampleQueue) settle(c cut, saved bool) {
	for _, p := range c.samples {
		if !p.last && p.file.Failed() {
			q.end(p.neededUntil)
		}
	}
	if saved && c.syncsNames && !c.names.file.Failed() {
		q.names.Rely(c.listed)
	}
}

// files returns those that have not ended.
func (q *sampleQueue) files() (open []*samplefile.File) {
	for _, w := range q.open {
		open = append(open, w.file)
	}
	if q.names != nil {
		open = append(open, q.namesFile)
	}
	return open
}
