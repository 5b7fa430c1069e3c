package api

import (
	"encoding/binary"
	"fmt"

	"github.com/quorvet/quorvet/internal/model/pooled"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

func (s *server) off(c *call) (any, error) {
	return s.windowDocument(c, "off", (*state.Head).Absent, func(number int64) list {
		return list{s.counted(number, offLines), func() (document, error) {
			annex, err := s.Store.Annex(number)
			return lineList(number, false, annex.Off, s.Store.Head().Current.Inventory), err
		}}
	})
}

func (s *server) places(c *call) (any, error) {
	return s.windowDocument(c, "places", (*state.Head).Absent, func(number int64) list {
		return list{read: func() (document, error) {
			annex, err := s.Store.Annex(number)
			inventory := s.Store.Head().Current.Inventory
			if err == nil && !pooled.Known(inventory, annex.Places) {
				return document{}, fmt.Errorf("window %d names a place that the inventory has never had", number)
			}
			return placeList(number, annex.Places, inventory), err
		}}
	})
}

// appendAnnexHeading adds what a set or a record says of its annex. A set has no digests.
func appendAnnexHeading(heading []byte, head *state.Head, window int64, link wire.AnnexLink) []byte {
	if !head.HasAnnex(window) {
		return heading
	}
	heading = fmt.Appendf(heading, `"off_lines":%d,"place_alerts":%d,`, link.OffLines, link.PlaceAlerts)
	if link.Digest == (wire.Digest{}) {
		return heading
	}
	return fmt.Appendf(heading, `"annex_previous":"%s","annex_digest":"%s",`, link.Previous, link.Digest)
}

// addAnnex folds in a record's annex, and checks that it follows the last one that the walk has met.
func (w *chainWalk) addAnnex(s wire.Summary) {
	if s.Link == (wire.AnnexLink{}) {
		return
	}
	w.row = append(append(w.row, s.Link.Previous[:]...), s.Link.Digest[:]...)
	w.row = binary.AppendVarint(binary.AppendVarint(w.row, int64(s.Link.OffLines)), int64(s.Link.PlaceAlerts))
	if w.lastAnnexed.Window == 0 {
		w.firstAnnexed = s
	} else {
		w.checkAnnexLink(w.lastAnnexed, s)
	}
	w.lastAnnexed = s
}

func (w *chainWalk) checkAnnexLink(before, s wire.Summary) {
	if s.Link.Follows != before.Window || s.Link.Previous != before.Link.Digest {
		w.problem(s.Window, "its annex does not follow the digest of that of window %d", before.Window)
	}
}

// checkFirstAnnex checks the link that leads into a walk, unless the window that it names is gone.
func (s *server) checkFirstAnnex(w *chainWalk) error {
	follows := w.firstAnnexed.Link.Follows
	if follows == 0 {
		return nil
	}
	return s.Store.Summaries(follows, follows+1, false, func(before wire.Summary) bool {
		w.checkAnnexLink(before, w.firstAnnexed)
		return false
	})
}
