package watch

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/sim/scenario"
	"github.com/quorvet/quorvet/internal/sim/score"
)

// A tally gathers the reads of one window. It is checked once every reader has the
// set and the label, so as not to slow them, and scored once its late alerts are final.
type tally struct {
	reads [parts][]read
	// answer is nil until the tally is checked.
	answer *score.Answer
}

func (w *Watcher) has(t *tally, wanted ...part) bool {
	return t != nil && !slices.ContainsFunc(wanted, func(p part) bool { return len(t.reads[p]) < w.readers[p] })
}

func latencies(reads []read) (all []time.Duration) {
	for _, r := range reads {
		all = append(all, r.latency)
	}
	return all
}

// agree returns what the readers got, and notes a conflict if they differ.
func (w *Watcher) agree(number int64, reads []read) (first read) {
	same := true
	for _, r := range reads {
		same = same && (first.alerts == nil || r.alerts == nil || first.alerts.equal(r.alerts))
		if first.alerts == nil {
			first.alerts = r.alerts
		}
		same = keep(&first.set, r.set) && keep(&first.label, r.label) && same
	}
	if !same {
		w.conflict("two readers got different answers for window %d", number)
	}
	return first
}

// keep reports whether a value, if there is one, equals the first, which it notes.
func keep[T comparable](first **T, value *T) bool {
	if *first == nil {
		*first = value
	}
	return value == nil || **first == *value
}

// check compares the readers' sets and labels, and turns them into the tally's answer.
func (w *Watcher) check(ctx context.Context, number int64, t *tally) error {
	got, previous := w.agree(number, slices.Concat(t.reads[setPart], t.reads[labelPart])), w.last
	t.answer = &score.Answer{Window: number, Status: score.Missing, Closed: w.config.Schedule.Close(number), Latencies: latencies(t.reads[setPart])}
	if w.config.Form == Record {
		t.answer.RecordLatencies = t.answer.Latencies
	} else if w.config.RecordReaders > 0 {
		t.answer.RecordLatencies = latencies(t.reads[labelPart])
	}
	t.reads[setPart], t.reads[labelPart], w.last = nil, nil, ""
	if got.label == nil || got.alerts == nil {
		return nil
	}
	if got.label.Number != number || previous != "" && got.label.Previous != previous {
		w.conflict("window %d does not follow the one before it", number)
	}
	w.last, w.seen[number] = got.label.Digest, fingerprintOf(*got.label, got.alerts)
	t.answer.Status = score.Status(got.label.Status)
	if got.set != nil {
		t.answer.Undecided = got.set.UndecidedLines
	}
	t.answer.Alerts = w.ids(got.alerts)
	err := w.checkPlaces(ctx, t.answer, got.label.PlaceAlerts)
	if err == nil && got.label.BlindLines > 0 {
		t.answer.Blind, err = w.list(ctx, number, w.clerk.Blind)
	}
	if err != nil || len(t.answer.Blind) < got.label.BlindLines || got.label.OffLines == 0 && w.config.Stage.Households+w.config.Stage.PowerCuts == 0 {
		return err
	}
	off, err := w.list(ctx, number, w.clerk.Off)
	if err == nil && len(off) == got.label.OffLines {
		w.checkOff(number, off, t.answer.Blind)
	}
	return err
}

// checkPlaces scores a window's alerts on places, of which its record counts so many.
func (w *Watcher) checkPlaces(ctx context.Context, answer *score.Answer, counted int) error {
	var list client.PlaceAlerts
	if counted > 0 {
		r := w.await(ctx, answer.Window, func(ctx context.Context, _ *read) (err error) {
			list, err = w.clerk.Places(ctx, answer.Window)
			return err
		})
		if r.err != nil {
			return r.err
		}
	}
	if list.Window != 0 && len(list.Places) != counted {
		w.conflict("window %d counts %d alerts on places, and lists %d", answer.Window, counted, len(list.Places))
	}
	answer.Places = w.config.Stage.ScorePlaces(answer.Window, list.Places)
	return nil
}

// checkOff wants only the households to be off, and none of them to read healthy.
func (w *Watcher) checkOff(number int64, off, blind []uint32) {
	households := w.config.Stage.World.SwitchedOff(number)
	if wrong := lineset.Without(off, households); len(wrong) > 0 && w.config.Stage.Captured() == 0 {
		w.conflict("window %d calls line-%d off, which is not", number, wrong[0])
	}
	if healthy := lineset.Without(lineset.Without(households, off), blind); len(healthy) > 0 && w.config.Stage.Captured() == 0 {
		w.conflict("in window %d, line-%d is switched off, and is neither listed so nor blind", number, healthy[0])
	}
}

// list reads one of a window's lists of lines.
func (w *Watcher) list(ctx context.Context, number int64, get func(context.Context, int64) (client.BlindLines, error)) ([]uint32, error) {
	var lines client.BlindLines
	r := w.await(ctx, number, func(ctx context.Context, _ *read) (err error) {
		lines, err = get(ctx, number)
		return err
	})
	return w.blindIDs(lines), r.err
}

// askStatus delivers the log's term and leader, if an aggregator tells them soon.
func (w *Watcher) askStatus(ctx context.Context, number int64) {
	asking, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	r := read{number: number, part: statusPart}
	if status, err := w.clerk.Status(asking); err == nil {
		r.status = &status
	}
	w.deliver(ctx, r)
}

func (w *Watcher) score(t *tally) {
	answer := t.answer
	if status := t.reads[statusPart][0].status; status != nil {
		answer.Term, answer.Leader = status.Term, status.Leader
	}
	for _, r := range t.reads[latePart] {
		answer.LateIncomplete = r.late == nil || !r.late.Complete || r.late.Status != client.Published
		answer.Late, answer.LateOpen = w.ids(listed(r.lateAlerts)), r.late == nil
		if r.late == nil || !r.late.Complete || lacksLists(answer) {
			w.incomplete = append(w.incomplete, answer)
		}
		for _, alert := range r.lateAlerts {
			answer.LateLatencies = append(answer.LateLatencies, cmp.Or(r.lateAt[alert.Line], r.latency))
		}
	}
	if slices.ContainsFunc(answer.Late, func(line uint32) bool { _, both := slices.BinarySearch(answer.Alerts, line); return both }) {
		w.conflict("window %d has a line both in its set and among its late alerts", answer.Window)
	}
	if row := w.card.Score(*answer, w.config.Stage.Truth(answer.Window)); w.config.OnWindow != nil {
		w.config.OnWindow(row)
	}
}

func (w *Watcher) ids(a *alerts) []uint32 {
	ids := make([]uint32, a.count)
	for i := range ids {
		ids[i] = scenario.LineIn(w.config.Stage.World, a.at(i).Line)
	}
	return ids
}

func (w *Watcher) blindIDs(blind client.BlindLines) []uint32 {
	return w.ids(&alerts{len(blind.Lines), func(i int) client.Alert { return client.Alert{Line: blind.Lines[i]} }})
}
