package api

import (
	"maps"
	"math/bits"
	"net/http"
	"slices"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/suspects"
	"github.com/quorvet/quorvet/internal/model/state"
)

// maxReason bounds a quarantine's reason, which is stored once for each collector.
const maxReason = 200

func (s *server) suspects(c *call) (any, error) {
	findings, err := s.Cluster.Suspects(c.Context())
	if err != nil {
		return nil, err
	}
	head := s.Store.Head()
	ids := collectorsByName(head)
	return pageRanked(c, findings, func(f suspects.Finding) uint64 { return uint64(ids[f.Collector]) }, func(f suspects.Finding) client.Suspect {
		id, enrolled := head.Current.CollectorID(f.Collector)
		_, quarantined := head.Quarantined[id]
		return client.Suspect{
			Collector: f.Collector, Committee: f.Committee, Behaviour: string(f.Behaviour), Stance: string(f.Stance),
			Score: f.Score, Windows: f.Windows, Lines: f.Lines, LastWindow: f.Last,
			CommitteeSuspects: f.Suspects, CommitteeSeats: f.Seats, NearHalf: f.NearHalf, Quarantined: enrolled && quarantined,
		}
	})
}

func (s *server) quarantined(c *call) (any, error) {
	head := s.Store.Head()
	return pageUp(c, slices.Sorted(maps.Keys(head.Quarantined)), func(id uint32) client.Quarantined {
		mark := head.Quarantined[id]
		return client.Quarantined{Collector: head.Current.Collectors[id].Name, Reason: mark.Reason,
			Stamp: client.Stamp{By: mark.By, At: time.UnixMilli(mark.AtMS).UTC()}}
	})
}

func (s *server) quarantine(c *call) (any, error) {
	var request client.QuarantineRequest
	if c.decode(&request); len(request.Reason) > maxReason {
		c.reject("the reason must fit in %d bytes", maxReason)
	}
	head := s.Store.Head()
	ids, err := collectorIDs(c, head, request.Collectors)
	if err != nil {
		return nil, err
	}
	findings, err := s.Cluster.Suspects(c.Context())
	if err != nil {
		return nil, unavailable("cannot tell which collectors are silent: " + err.Error())
	}
	blinded := blindedBy(head, head.Current, ids, findings)
	if head.Next != nil {
		blinded = max(blinded, blindedBy(head, head.Next, ids, findings))
	}
	if blinded > request.AcceptBlindLines {
		conflict := refuse(http.StatusConflict, "this would leave %d lines with too few collectors to alert", blinded)
		conflict.BlindLines = blinded
		return nil, conflict
	}
	c.describe("quarantined collectors", request.Collectors, request.Reason)
	_, err = s.submit(c, &state.Quarantine{Collectors: ids, Mark: s.mark(c, request.Reason)})
	return client.QuarantineResult{Quarantined: len(s.Store.Head().Quarantined), BlindLines: blinded}, err
}

// blindedBy counts the lines that could alert in an epoch, and could not without
// the given collectors. Those that are silent are as good as missing already.
func blindedBy(head *state.Head, active *state.ActiveEpoch, ids []uint32, findings []suspects.Finding) (lines int) {
	var silent []uint32
	for _, f := range findings {
		if id, ok := active.CollectorID(f.Collector); ok && f.Stance == suspects.Silent {
			silent = append(silent, id)
		}
	}
	away := seatsOf(active, silent)
	spare := active.Rule.PerLine - active.Merger.Need()
	for committee, taken := range seatsOf(active, ids) {
		excluded := head.Excluded(active, committee)
		// A silent collector may come back, so it cannot excuse a quarantine that blinds by itself.
		for _, missing := range []uint64{excluded, excluded | away[committee]} {
			if bits.OnesCount64(missing) <= spare && bits.OnesCount64(missing|taken) > spare {
				lines += len(active.Committees[committee].Lines)
				break
			}
		}
	}
	return lines
}

// seatsOf returns the collectors' seats, as a mask for each committee.
func seatsOf(active *state.ActiveEpoch, ids []uint32) map[int]uint64 {
	seats := map[int]uint64{}
	for _, id := range ids {
		if committee, seat, ok := active.Seat(id); ok {
			seats[committee] |= 1 << seat
		}
	}
	return seats
}

func (s *server) release(c *call) (any, error) {
	var request struct {
		Collectors []string `json:"collectors"`
	}
	c.decode(&request)
	ids, err := collectorIDs(c, s.Store.Head(), request.Collectors)
	if err != nil {
		return nil, err
	}
	c.describe("released collectors", request.Collectors, "")
	_, err = s.submit(c, &state.Release{Collectors: ids, Mark: s.mark(c, "")})
	return client.QuarantineResult{Quarantined: len(s.Store.Head().Quarantined)}, err
}

// collectorIDs knows retired collectors too, so that one can be released.
func collectorIDs(c *call, head *state.Head, names []string) ([]uint32, error) {
	if len(names) == 0 {
		c.reject("name at least one collector")
	}
	if c.invalid != nil {
		return nil, c.invalid
	}
	known := collectorsByName(head)
	ids := make([]uint32, len(names))
	for i, name := range names {
		var ok bool
		if ids[i], ok = known[name]; !ok {
			return nil, refuse(http.StatusNotFound, "there is no collector %.200q", name)
		}
	}
	return ids, nil
}

func collectorsByName(head *state.Head) map[string]uint32 {
	ids := make(map[string]uint32, len(head.Current.Collectors))
	for id, collector := range head.Current.Collectors {
		ids[collector.Name] = uint32(id)
	}
	return ids
}
