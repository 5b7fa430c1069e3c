package api

import (
	"fmt"
	"hash/crc32"
	"net/http"
	"strings"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/state"
	"github.com/quorvet/quorvet/internal/wire"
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
		return s.windowBody(c, bodyKey{"set", number, negotiate(c.Request)}, func() (document, error) { return s.setDocument(number) })
	}
	whole, err := s.sharedBody(c, bodyKey{resource: "compact set", number: number}, func() (*body, error) { return s.compactSet(number) })
	if err != nil {
		return nil, err
	}
	head, packed := whole.parts[0], whole.parts[1]
	if size := int64(len(packed)); size > maxWholeSet {
		packed = packed[size*part/parts : size*(part+1)/parts]
	}
	c.writer.Header().Set(client.NamesHeader, namesVersion(s.Store.Head()))
	return &body{mediaType: client.CompactSetType, parts: [][]byte{head, packed}, size: len(head) + len(packed)}, nil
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
	lines, strengths, _, err := wire.CutAlerts(set.Packed, head.Current.Inventory.Len())
	return alertList(setHeading(set, head.Schedule), len(lines), head.Current.Inventory, func(i int) wire.Alert {
		return wire.Alert{Line: lines[i], E: wire.Strength(strengths[i])}
	}), err
}

// compactSet is a line of JSON, and then the alerts as they were committed.
func (s *server) compactSet(number int64) (*body, error) {
	set, err := s.Store.Set(number)
	if err != nil {
		return nil, err
	}
	head := fmt.Appendf(setHeading(set, s.Store.Head().Schedule), `"bytes":%d,"crc32":%d}`+"\n", len(set.Packed), crc32.ChecksumIEEE(set.Packed))
	return &body{parts: [][]byte{head, set.Packed}, size: len(head) + len(set.Packed)}, nil
}

func (s *server) undecided(c *call) (any, error) {
	return s.windowDocument(c, "undecided", (*state.Head).SetAbsent, func(number int64) (document, error) {
		lines, err := s.Store.Undecided(number)
		if err != nil {
			return document{}, err
		}
		all, err := s.isEveryLine(number, len(lines))
		return lineList(number, all, lines, s.Store.Head().Current.Inventory), err
	})
}

// isEveryLine reports whether so many blind lines are a window's whole inventory. It decodes an old epoch only if they may be.
func (s *server) isEveryLine(number int64, count int) (bool, error) {
	possible := count > 0
	err := s.Store.Summaries(number, number+1, false, func(summary wire.Summary) bool {
		possible = possible && summary.AllBlind
		return false
	})
	if err != nil || !possible {
		return false, err
	}
	set, err := s.Store.Set(number)
	if err != nil {
		return false, err
	}
	epoch, err := s.Store.Epoch(set.Epoch)
	return err == nil && count == epoch.Inventory.Count(), err
}

func (s *server) late(c *call) (any, error) {
	answer, err := s.windowDocument(c, "late", (*state.Head).LateAbsent, func(number int64) (document, error) {
		list, err := s.Store.Late(number)
		if err != nil {
			return document{}, err
		}
		head := s.Store.Head()
		return lateDocument(list, head.Schedule, head.Current.Inventory), nil
	})
	if refusal, ok := err.(*client.Error); ok && refusal.Code == http.StatusNotFound { //nolint:errorlint // explain made it.
		refusal.Message = "the late alerts of window " + c.PathValue("number") + " are not final yet"
	}
	return answer, err
}

// names serves one page of the names that compact sets refer to by number.
func (s *server) names(c *call) (any, error) {
	page, head := c.pathNumber("page"), s.Store.Head()
	if c.invalid != nil {
		return nil, c.invalid
	}
	if head.Current == nil {
		return nil, unavailable("the cluster is starting")
	}
	lines := head.Current.Inventory
	if page > int64(lines.Len()/client.NamesPerPage) {
		return nil, unavailable("this aggregator has no such page of names") // Another may be an epoch ahead.
	}
	first, version := int(page)*client.NamesPerPage, namesVersion(head)
	key := bodyKey{fmt.Sprint("names ", version, " ", lines.Len()), page, negotiate(c.Request)}
	return s.oldBody(c.Context(), key, func() (*body, error) {
		heading := fmt.Appendf(nil, `{"version":"%s","first":%d,"total":%d,"names":[`, version, first, lines.Len())
		return document{head: heading, items: min(client.NamesPerPage, lines.Len()-first), appendItem: func(dst []byte, i int) []byte {
			return appendString(dst, lines.Name(uint32(first+i)))
		}}.render(key.encoding), nil
	})
}

// namesVersion changes whenever a number may come to mean another line, which only a restore allows.
func namesVersion(h *state.Head) string { return fmt.Sprint(h.Cluster, "/", h.Lineage) }
