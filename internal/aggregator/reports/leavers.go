package reports

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// TakeWithLeavers is Take for a report that came after wire.KindLeavers.
func (s *Store) TakeWithLeavers(collector uint32, key Key, findings wire.Findings, leavers wire.Leavers) *wire.Refusal {
	return s.take(collector, key, findings, onLink, leavers)
}

// withLeavers takes findings on a window's lines, and gives the leavers' p-values to those that the report's own list lacked.
func (s *Store) withLeavers(findings wire.Findings, lines, listed []uint32, leavers wire.Leavers) (wire.Findings, error) {
	if len(leavers) == 0 {
		return findings, nil
	}
	var report fdr.Report
	usable := s.Names != nil && findings.Decode(&report, len(lines)) == nil // The caller refuses what is malformed.
	if !usable {
		return findings, nil
	}
	lacking := lineset.Without(lines, listed)
	names, err := s.Names(lacking)
	if err != nil {
		return nil, err
	}
	for i, name := range names {
		position, _ := slices.BinarySearch(lines, lacking[i])
		p, left := leavers[wire.LeaverKey(name)]
		blindAt, blind := slices.BinarySearch(report.NoData, uint32(position))
		if _, off := slices.BinarySearch(report.Off, uint32(position)); left && blind && !off {
			at, _ := slices.BinarySearch(report.Lines, uint32(position))
			report.Lines, report.P = slices.Insert(report.Lines, at, uint32(position)), slices.Insert(report.P, at, p)
			report.NoData = slices.Delete(report.NoData, blindAt, blindAt+1)
		}
	}
	return wire.AppendFindings(nil, &report), nil
}
