package api

import (
	"net/http"
	"slices"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/state"
)

// A list whose items change rank has no place to resume at. So its cursor names the items that
// were served, and each page is the top of the rest. Any replica can go on from it.

const (
	// maxCursor keeps a request within the limit on its header.
	maxCursor = 12 << 10
	// maxServed bounds what a few bytes of a cursor can claim.
	maxServed = 1 << 20
	blockSpan = 1 << 20
)

// served is a set of ids. It has a block for each stretch of them, since a restore skips billions.
type served struct {
	Blocks []idBlock `json:"s,omitempty"`
}

// An idBlock is a base, and lineset's packing of how far each id lies above it.
type idBlock struct {
	Base   uint64 `json:"b"`
	Packed []byte `json:"p"`
}

func (s served) ids(c *call) (ids []uint64) {
	for _, block := range s.Blocks {
		var above []uint32
		_, size, _, err := lineset.FindPacked(block.Packed, 0)
		fits := len(ids)+size <= maxServed
		if err == nil && fits {
			above, _, err = lineset.DecodePacked(nil, block.Packed, blockSpan)
		}
		if err != nil || !fits {
			c.reject("the cursor is damaged")
			return nil
		}
		ids = append(ids, convert(above, func(n uint32) uint64 { return block.Base + uint64(n) })...)
	}
	return ids
}

func servedOf(ids []uint64) (s served) {
	slices.Sort(ids)
	for ids = slices.Compact(ids); len(ids) > 0; {
		base := ids[0]
		n, _ := slices.BinarySearch(ids, base+blockSpan)
		n = max(n, 1) // A forged base may overflow.
		s.Blocks = append(s.Blocks, idBlock{base, lineset.AppendPacked(nil, convert(ids[:n], func(id uint64) uint32 { return uint32(id - base) }))})
		ids = ids[n:]
	}
	return s
}

func among(ids []uint64, id uint64) bool {
	_, found := slices.BinarySearch(ids, id)
	return found
}

// rankedPage cuts what is left of a list, and gives the cursor that follows from the items on the page.
func rankedPage[T, U any](c *call, left []T, public func(T) U, next func(onPage []T) any) (any, error) {
	limit := c.limit()
	answer := client.Page[U]{Items: convert(left[:min(limit, len(left))], public)}
	if len(left) > limit {
		if answer.Next = encodeCursor(next(left[:limit])); len(answer.Next) > maxCursor {
			return nil, refuse(http.StatusConflict, "too many of these are changing to be paged by rank: narrow the query, or leave out the order")
		}
	}
	return answer, c.invalid
}

// pageRanked serves one page of a list in which any item may move.
func pageRanked[T, U any](c *call, all []T, id func(T) uint64, public func(T) U) (any, error) {
	var cursor served
	c.cursor(&cursor)
	ids := cursor.ids(c)
	return rankedPage(c, slices.DeleteFunc(slices.Clone(all), func(item T) bool { return among(ids, id(item)) }), public, func(onPage []T) any {
		return servedOf(append(ids, convert(onPage, id)...))
	})
}

// worstCursor names only the incidents that could still change at the first page.
// The far more numerous others keep their order, so the last of them that was served says enough.
type worstCursor struct {
	served
	// At is the tracker's time at the first page.
	At   time.Time  `json:"t"`
	Last *worstRank `json:"l,omitempty"`
}

// worstRank is what incident.WorstFirst reads of an incident that has ended.
type worstRank struct {
	ID          incident.ID
	State       incident.State
	Severity    incident.Severity
	Lines, Peak int
}

// pageWorstFirst serves one page of incidents. tracked is a window that the tracker had passed before they were read.
func (s *server) pageWorstFirst(c *call, q state.IncidentQuery, tracked int64) (any, error) {
	schedule := s.Store.Head().Schedule
	cursor := worstCursor{At: schedule.End(tracked)}
	c.cursor(&cursor)
	ids := cursor.ids(c)
	settled := func(i incident.Incident) bool {
		return !i.State.Live() && cursor.At.Sub(i.ClosedAt()) > incident.Reopen*schedule.Window
	}
	wasServed := func(i incident.Incident) bool {
		if r := cursor.Last; r != nil && settled(i) {
			return incident.WorstFirst(i, incident.Incident{ID: r.ID, State: r.State, Severity: r.Severity, Lines: r.Lines, Peak: r.Peak}) <= 0
		}
		return among(ids, uint64(i.ID))
	}
	if c.invalid != nil {
		return nil, c.invalid
	}
	found, err := s.worst(q, c.limit()+1, wasServed)
	if err != nil {
		return nil, err
	}
	return rankedPage(c, found, publicIncident, func(onPage []incident.Incident) any {
		for _, i := range onPage {
			if settled(i) {
				cursor.Last = &worstRank{i.ID, i.State, i.Severity, i.Lines, i.Peak}
			} else {
				ids = append(ids, uint64(i.ID))
			}
		}
		cursor.served = servedOf(ids)
		return cursor
	})
}

// worst returns so many of a query's incidents, worst first, leaving some out. It holds little more than those, however many it reads.
func (s *server) worst(q state.IncidentQuery, count int, without func(incident.Incident) bool) (found []incident.Incident, _ error) {
	cut := func() {
		slices.SortFunc(found, incident.WorstFirst)
		found = found[:min(len(found), count)]
	}
	err := s.Store.EachIncident(q, func(i *incident.Incident) bool {
		if !without(*i) {
			found = append(found, *i)
		}
		if len(found) >= count+max(count/2, state.ScanRows) {
			cut()
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	cut()
	return found, s.Store.MarkSilenced(found, q.Now)
}
