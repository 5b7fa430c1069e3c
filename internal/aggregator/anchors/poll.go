package anchors

import (
	"cmp"
	"context"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// These set the pace, in windows. At full size a committee's lines take 7 polls, and
// three aggregators can ask about all lines in 42 windows. A test holds them to 15 minutes.
const (
	// A poll is about at most pollLines lines, and an aggregator asks about at most windowLines in a window.
	pollLines, windowLines = 512, 16384
	// A committee is polled at least every restWindows, if only to hear what has moved.
	restWindows = 8
	// A pass over its lines that are due begins passWindows after the last one did, for each pollLines lines that that had.
	passWindows = 6
	// Every reviewWindows all its lines are due, in case liars have kept a change from being heard.
	reviewWindows = 1080
	// They are due reseatedWindows after its members last changed, so that the log knows who measures them now.
	reseatedWindows = 60
	// The members are asked with their next Status, and have answerWindows to answer.
	answerWindows = 2
)

// batchSize is about that of one whole poll, so a commit of several takes little longer to apply.
const batchSize = 4 * pollLines

// A poll is a question to a committee, and its answers so far.
type poll struct {
	question *wire.Anchors
	// revision and epoch are as it was asked. The whole head would keep that window's active faults in memory.
	revision uint64
	epoch    *state.ActiveEpoch
	closes   time.Time
	inPass   bool
	answers  []*wire.Anchors // by seat
}

// A turn says when a committee is polled next, and about what.
type turn struct {
	// heard says that a majority answered the last poll. If not, they report elsewhere or are down, and are asked about no lines.
	heard bool
	// from is the position that the pass has reached, or 0 between passes.
	from int
	// These are windows.
	pollAt, passBegan, reviewAt int64
	// passed counts the lines that the last pass has got through.
	passed int
	// answerSize is what a majority's answers have lately reached, in bytes. So liars cannot raise it.
	answerSize int
	// urgent says that the last poll was about faults. The next is then part of a pass, so that neither keeps the other out.
	urgent bool
	// measurers is of its members at the last poll.
	measurers uint16
}

// passAt returns the window from which the next pass may begin.
func (t *turn) passAt() int64 {
	return t.passBegan + passWindows*int64(max(1, (t.passed+pollLines-1)/pollLines))
}

// room returns the wire.Anchors.Room of a poll about some lines. Those with many series would otherwise take hundreds of polls.
func (t *turn) room(lines int) uint32 {
	const nearlyFull, growth = wire.MaxAnchorsSize * 3 / 4, 4
	if lines == 0 || t.answerSize < nearlyFull {
		return 0
	}
	return uint32(min(growth*t.answerSize, wire.MostAnchorsRoom))
}

// cost returns how much of windowLines a poll about some lines takes. The work goes by their series.
func (t *turn) cost(lines int) int { return max(lines, lines*t.answerSize/wire.MaxAnchorsSize) }

// noteSizes takes those of a majority's answers or more. Small ones say nothing if few lines were asked about.
func (t *turn) noteSizes(sizes []int, majority, asked int) {
	slices.Sort(sizes)
	if size := sizes[len(sizes)-majority]; size > t.answerSize || asked == pollLines {
		t.answerSize = size
	}
}

// openPolls starts at a random committee, since a large fleet may have more lines due than can be asked about.
func (x *Exchange) openPolls(head *state.Head) {
	committees := head.Current.Committees
	x.due = append(x.due, make([]bool, max(0, head.Current.Inventory.Len()-len(x.due)))...)
	faulty, room, first := x.lasting(head), windowLines, rand.IntN(max(1, len(committees)))
	for i := range committees {
		c := (first + i) % len(committees)
		if x.turns[c] == nil {
			x.turns[c] = new(turn)
		}
		t, p := x.turns[c], &poll{revision: head.Revision, epoch: head.Current, closes: time.Now().Add(answerWindows*head.Schedule.Window + wire.StatusDelay)}
		if x.polls[c] != nil || head.Evacuating(c) || len(committees[c].Lines) == 0 { // Only Run writes the map.
			continue
		}
		var asked []uint32
		if t.heard && room > 0 {
			if len(faulty[c]) == 0 || t.urgent {
				asked = x.nextInPass(head.Last, t, committees[c].Lines)
			}
			if p.inPass, t.urgent = len(asked) > 0, len(asked) == 0; t.urgent {
				asked = faulty[c]
			}
			t.urgent = t.urgent && len(asked) > 0
		}
		room -= t.cost(len(asked))
		if len(asked) == 0 && head.Last < t.pollAt {
			continue
		}
		t.pollAt, p.answers = head.Last+restWindows, make([]*wire.Anchors, len(committees[c].Members))
		p.question = &wire.Anchors{Revision: head.CommitteeRevisions(c).Duty, Epoch: head.Current.Revision(c), Window: head.Last, Poll: true, Asked: asked, Room: t.room(len(asked))}
		x.mu.Lock()
		x.polls[c] = p
		x.mu.Unlock()
	}
}

// lasting returns, by committee, the positions of some lines whose faults the log has yet to explain.
// It starts at a random line, so that those which get no answer do not keep others out.
func (x *Exchange) lasting(head *state.Head) map[int][]uint32 {
	positions, seen := map[int][]uint32{}, 0
	for line := range head.Faults.Lasting(rand.Uint32()) {
		if c, position, ok := head.Current.Position(line); ok && len(positions[c]) < pollLines {
			positions[c] = append(positions[c], position)
		}
		if seen++; seen == 2*windowLines {
			break
		}
	}
	for _, some := range positions {
		slices.Sort(some)
	}
	return positions
}

// nextInPass returns the next positions that are due, if a pass is under way or may begin.
func (x *Exchange) nextInPass(window int64, t *turn, lines []uint32) (asked []uint32) {
	if t.from == 0 && window < t.passAt() {
		return nil
	}
	for position := t.from; position < len(lines) && len(asked) < pollLines; position++ {
		if x.due[lines[position]] {
			asked = append(asked, uint32(position))
		}
	}
	switch {
	case len(asked) == 0:
		t.from = 0
	case t.from == 0:
		t.passBegan, t.passed = window, 0
	}
	return asked
}

// closePolls settles those to which no more answers will come. It waits for all, or liars could answer first and spoil the result.
func (x *Exchange) closePolls(ctx context.Context, head *state.Head) {
	over := map[int]*poll{}
	x.mu.Lock()
	for c, p := range x.polls {
		if p.revision != head.Revision || !time.Now().Before(p.closes) || !slices.Contains(p.answers, nil) {
			over[c] = p
			delete(x.polls, c)
		}
	}
	x.mu.Unlock()
	if len(over) == 0 { // Large answers leave tens of megabytes there.
		x.offers = offers{}
	}
	agreed := map[int64]*batch{} // by the window after which they were asked
	for c, p := range over {
		if p.revision != head.Revision {
			x.makeDue(linesAt(p.epoch.Committees[c].Lines, p.question.Asked)) // Those who have answered will not mention them again.
			x.turns[c].pollAt = 0
		} else if len(p.question.Asked) == 0 || x.Yield(ctx) == nil {
			b := cmp.Or(agreed[p.question.Window], new(batch))
			if agreed[p.question.Window] = b; b.add(x.settle(head, c, p)) >= batchSize {
				x.keep(ctx, head, p.question.Window, b.lines)
				delete(agreed, p.question.Window)
			}
		}
	}
	for asked, b := range agreed {
		x.keep(ctx, head, asked, b.lines)
	}
}

// A batch has what several polls have agreed on. Most change a few lines, and each commit has every voter write to its disk.
type batch struct {
	lines []anchor.Line
	size  int
}

// add returns how many lines and anchors the batch then has.
func (b *batch) add(lines []anchor.Line) int {
	for _, line := range lines {
		b.lines, b.size = append(b.lines, line), b.size+1+len(line.Anchors)
	}
	return b.size
}

// keep commits the answers to the polls that were asked after a window. If it cannot, their lines are due again.
func (x *Exchange) keep(ctx context.Context, head *state.Head, asked int64, lines []anchor.Line) {
	slices.SortFunc(lines, func(a, b anchor.Line) int { return cmp.Compare(a.Number, b.Number) })
	var pack anchor.Pack
	for _, line := range lines {
		pack.Add(line, math.MaxInt)
	}
	if len(lines) > 0 && !x.commit(ctx, &state.KeepAnchors{Revision: head.Revision, Asked: asked, Lines: pack.Bytes()}) {
		for _, line := range lines {
			x.due[line.Number] = true
		}
	}
}

// settle returns the lines whose anchors a poll has changed, and notes which lines are due.
func (x *Exchange) settle(head *state.Head, c int, p *poll) (changed []anchor.Line) {
	t, lines, majority := x.turns[c], p.epoch.Committees[c].Lines, head.Current.Merger.Need()
	excluded := head.Excluded(head.Current, c)
	moved, heard := make([]uint64, len(lines)), 0
	var sizes []int
	x.offers.reset()
	for seat, answer := range p.answers {
		if answer == nil || excluded>>seat&1 == 1 {
			continue
		}
		heard++
		sizes = append(sizes, len(answer.Lines)+8*len(answer.Moved))
		x.offers.add(seat, answer.Lines)
		for _, position := range answer.Moved[:min(len(answer.Moved), len(lines)/64+1)].IDs() {
			if int(position) < len(lines) {
				moved[position] |= 1 << seat
			}
		}
	}
	if t.heard = heard >= majority; !t.heard {
		t.reviewAt = 0
		return nil
	}
	t.noteSizes(sizes, majority, len(p.question.Asked))
	review := head.Last >= t.reviewAt
	if review {
		t.reviewAt = head.Last + reviewWindows
	}
	measurers := p.epoch.Measurers(c)
	if t.measurers != 0 && t.measurers != measurers {
		t.reviewAt = head.Last + reseatedWindows
	}
	t.measurers = measurers
	for _, position := range p.question.Asked {
		x.due[lines[position]] = false
	}
	// A line is left alone while a majority have nothing new to say of it, so liars cannot make work.
	// An offer that found no majority still counts as new, or liars could have the members asked one at a time.
	for position, line := range lines {
		x.due[line] = x.due[line] || review || moved[position] != 0 && heard-bits.OnesCount64(moved[position]|x.unmet[line]) < majority
	}
	answered := slices.DeleteFunc(slices.Clone(p.question.Asked), func(position uint32) bool { return len(x.offers.of(position)) < majority })
	if p.inPass && len(answered) > 0 { // Answers may be cut short to fit their frames.
		t.from = int(slices.Max(answered)) + 1
	} else if p.inPass {
		t.from = int(slices.Max(p.question.Asked)) + 1
	}
	if p.inPass {
		through, _ := slices.BinarySearch(p.question.Asked, uint32(t.from))
		t.passed += through
	}
	if len(answered) == 0 {
		return nil
	}
	ids := linesAt(lines, answered)
	stored, err := x.Store.Anchors(head, ids)
	if err != nil {
		x.makeDue(ids)
		return nil
	}
	for i := range ids {
		b := ballot{offers: x.offers.of(answered[i]), majority: majority, faulty: head.Faults.Has(ids[i])}
		b.unanimous = len(b.offers) == len(p.answers)-bits.OnesCount64(excluded)
		agreed, waiting := b.agree(stored[i].Anchors)
		if x.unmet[ids[i]] = x.offers.beyond(agreed); x.unmet[ids[i]] == 0 {
			delete(x.unmet, ids[i])
		}
		line := anchor.Line{Number: ids[i]}
		if b.measured(agreed) && (stored[i].Measurers != measurers || !slices.Equal(agreed, stored[i].Anchors)) {
			line.Past = anchor.Familiar
		}
		if x.due[ids[i]] = x.due[ids[i]] || waiting; line.Past != 0 || !slices.Equal(agreed, stored[i].Anchors) || head.Faults.Unexplained(ids[i]) {
			line.Anchors = withoutOfferedSizes(agreed)
			changed = append(changed, line)
		}
	}
	return changed
}

func (x *Exchange) makeDue(lines []uint32) {
	for _, line := range lines {
		x.due[line] = true
	}
}

func withoutOfferedSizes(anchors []anchor.Anchor) []anchor.Anchor {
	for i := range anchors {
		anchors[i].Sizes[anchor.Tolerance], anchors[i].Sizes[anchor.Allowance] = 0, 0
	}
	return anchors
}
