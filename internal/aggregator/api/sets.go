package api

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// maxWholeSet is the largest compact set that is never split. It fits TCP's first window, where packets are large.
const maxWholeSet = 48 << 10

// set serves a window's alerts from the moment that this replica has applied them.
func (s *server) set(c *call) (any, error) {
	part, parts := c.number("part", 0), c.number("parts", 1)
	if part >= parts || parts > maxPage {
		c.reject("part must be under parts, which is from 1 to %d", maxPage)
	}
	number, err := s.findWindow(c, (*state.Head).SetAbsent, latestSet)
	if err != nil {
		return nil, err
	}
	if !strings.Contains(c.Header.Get("Accept"), client.CompactSetType) {
		alerts := list{s.onceOverdue(number, s.counted(number, alertLines)), func() (document, error) { return s.setDocument(number) }}
		return s.windowBody(c, bodyKey{"set", number, negotiate(c.Request)}, alerts)
	}
	resource, graded := "compact set", strings.Contains(strings.ReplaceAll(c.Header.Get("Accept"), " ", ""), client.GradedSetType)
	if graded {
		resource = "graded set"
	}
	whole, err := s.sharedBody(c, bodyKey{resource: resource, number: number}, func() (*body, error) { return s.compactSet(number, graded) })
	if err != nil {
		return nil, err
	}
	head, packed := whole.parts[0], whole.parts[1]
	size := int64(len(packed))
	if size > maxWholeSet {
		packed = packed[size*part/parts : size*(part+1)/parts]
	}
	c.writer.Header().Set(client.NamesHeader, namesVersion(s.Store.Head()))
	answer := &body{mediaType: client.CompactSetType, parts: [][]byte{head, packed}, size: len(head) + len(packed)}
	if len(packed) <= maxWholeSet || negotiate(c.Request) != zstandard {
		return answer, nil
	}
	// That saves a quarter of the most varied storm's bytes, and nearly all of an outage's.
	return s.bodies.get(bodyKey{fmt.Sprint(resource, " ", part, "/", parts), number, zstandard}, func() (*body, error) {
		frame := frameOf(slices.Concat(answer.parts...))
		return &body{mediaType: answer.mediaType, encoding: zstandard, parts: [][]byte{frame}, size: len(frame), plainSize: answer.size}, nil
	})
}

// latestSet is latestRecord for sets.
func latestSet(h *state.Head) int64 {
	if h.Decided() > h.Last {
		return h.Decided()
	}
	return latestRecord(h)
}

func (s *server) setDocument(number int64) (document, error) {
	set, err := s.Store.Set(number)
	if err != nil {
		return document{}, err
	}
	head := s.Store.Head()
	alerts, _, err := wire.CutAlertList(set.Packed, head.Current.Inventory.Len())
	return alertList(setHeading(set, head), alerts.Len(), head.Current.Inventory, alerts.Indexed().At), err
}

// compactSet is a line of JSON, and then the alerts: as they were committed if the reader knows the graded form, and otherwise in the exact one.
func (s *server) compactSet(number int64, graded bool) (*body, error) {
	set, err := s.Store.Set(number)
	if err != nil {
		return nil, err
	}
	head, packed := s.Store.Head(), set.Packed
	if !graded && wire.Graded(packed) {
		alerts, _, err := wire.CutAlertList(packed, head.Current.Inventory.Len())
		if err != nil {
			return nil, err
		}
		packed = alerts.Exact()
	}
	heading := fmt.Appendf(setHeading(set, head), `"bytes":%d,"crc32":%d}`+"\n", len(packed), crc32.ChecksumIEEE(packed))
	return &body{parts: [][]byte{heading, packed}, size: len(heading) + len(packed)}, nil
}

func (s *server) undecided(c *call) (any, error) {
	return s.windowDocument(c, "undecided", (*state.Head).SetAbsent, func(number int64) list {
		length := func() int {
			count, _ := s.Store.CountUndecided(number) // The read gives the error.
			return count
		}
		return list{length, func() (document, error) {
			if epoch, all, err := s.everyLineOf(number, length()); err != nil || all {
				return s.allLines(number, epoch), err
			}
			lines, err := s.Store.Undecided(number)
			return lineList(number, false, lines, s.Store.Head().Current.Inventory), err
		}}
	})
}

// everyLineOf reports whether so many blind lines are a window's whole inventory, and then of which epoch. It decodes an old epoch only if they may be.
func (s *server) everyLineOf(number int64, count int) (epoch uint64, all bool, err error) {
	possible := count > 0
	err = s.Store.Summaries(number, number+1, false, func(summary wire.Summary) bool {
		possible = possible && summary.AllBlind
		return false
	})
	if err != nil || !possible {
		return 0, false, err
	}
	set, err := s.Store.Set(number)
	if err != nil {
		return 0, false, err
	}
	heading, err := s.Store.EpochHeading(set.Epoch)
	return set.Epoch, err == nil && count == heading.Rule.Lines, err
}
