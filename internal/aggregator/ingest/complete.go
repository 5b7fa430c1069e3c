package ingest

import (
	"context"
	"net/http"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// completeLead is how long before a close it is noted how far the addresses are. A new address has that long to reach its collectors.
const completeLead = time.Second

// closingWord is how far the addresses were complete just before a window closed. That window's wire.Doubts are judged by it.
type closingWord struct {
	window int64
	until  time.Time
	// revisions has those of the facts, by committee.
	revisions []uint64
	// earlier is the word before, for reports that come as the next window is about to close.
	earlier *closingWord
}

// NoteComplete notes how far the addresses are before each close, until ctx ends. With shorter windows, the last Status is as recent.
// Collectors are told only if the addresses have fallen behind, so that they doubt no more silences than they must.
func (in *Server) NoteComplete(ctx context.Context) {
	for pause := completeLead; clock.Sleep(ctx, pause) == nil; {
		head := in.Head()
		if pause = completeLead; head.Current == nil || head.Schedule.Window < completeLead {
			continue
		}
		now := in.Now()
		lead, window := min(completeLead, head.Schedule.Window/2), head.Schedule.LastClosed(now)+1
		closes := head.Schedule.Close(window)
		left := closes.Sub(now)
		if left > lead {
			pause = min(left-lead, wire.Cutoff) // The cluster's time may be corrected meanwhile.
			continue
		}
		pause = left
		until, known := in.complete(head)
		if !known {
			continue
		}
		in.noteClosing(head, window, until)
		if closes.Sub(until) > wire.UsualLag {
			sendEach(in.busyLinks(), statusBatch, func(l *link) { l.send(l.completeWord(head, until).AppendFrame(nil)) })
		}
	}
}

func (in *Server) noteClosing(head *state.Head, window int64, until time.Time) {
	word := &closingWord{window: window, until: until, revisions: make([]uint64, committeeCount(head))}
	for committee := range word.revisions {
		word.revisions[committee] = head.CommitteeRevisions(committee).Facts
	}
	if last := in.closing.Load(); last != nil {
		word.earlier = &closingWord{window: last.window, until: last.until, revisions: last.revisions}
	}
	in.closing.Store(word)
}

func committeeCount(head *state.Head) (count int) {
	for active := range head.Epochs {
		count = max(count, len(active.Committees))
	}
	return count
}

// of returns what the word means for one collector. A committee that is newer than the word has none.
func (w *closingWord) of(c caller) (word wire.Complete, known bool) {
	word = wire.Complete{Until: w.until, Window: w.window}
	for _, committee := range [...]int{c.committee(c.head.Current), c.committee(c.head.Next)} {
		if committee >= len(w.revisions) {
			return wire.Complete{}, false
		} else if committee >= 0 {
			word.Revision, known = max(word.Revision, w.revisions[committee]), true
		}
	}
	return word, known
}

// appendClosing appends the frame that lets a collector clear its doubts of the last close. It goes ahead
// of any new address, which the collector would otherwise have to take for one that has come late.
func (in *Server) appendClosing(frames []byte, c caller) []byte {
	if last := in.closing.Load(); last != nil {
		if word, known := last.of(c); known {
			return word.AppendFrame(frames)
		}
	}
	return frames
}

// clears reports whether a collector with some revision had current addresses at a window's close.
func (in *Server) clears(c caller, window int64, revision uint64) bool {
	for w := in.closing.Load(); w != nil; w = w.earlier {
		if w.window == window {
			word, known := w.of(c)
			return known && word.Clears(revision, c.head.Schedule.Close(window))
		}
	}
	return false
}

// lessDoubts returns a report's findings without the verdicts that a KindDoubts has named, unless they can be cleared.
func (in *Server) lessDoubts(c caller, window int64, findings wire.Findings, doubts []byte) (wire.Findings, *wire.Refusal) {
	if doubts == nil || in.clears(c, window, wire.DoubtsRevision(doubts)) {
		return findings, nil
	}
	var report fdr.Report
	doubted, err := wire.DecodeDoubts(doubts, c.mostLines())
	if err == nil {
		err = findings.Decode(&report, c.mostLines())
	}
	if err != nil {
		return nil, wire.Refuse(window, http.StatusBadRequest, "bad report: %v", err)
	}
	doubted.Retract(&report)
	return wire.AppendFindings(nil, &report), nil
}

// complete returns up to when a head's addresses are complete. That is not known while no line has one.
func (in *Server) complete(head *state.Head) (until time.Time, known bool) {
	if in.Complete == nil {
		return time.Time{}, false
	}
	return in.Complete(head)
}

func (l *link) completeWord(head *state.Head, until time.Time) wire.Complete {
	return wire.Complete{Until: until, Revision: head.RevisionsOf(l.id.Load()).Facts}
}
