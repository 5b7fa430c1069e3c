package anchors

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A rig is an exchange on one replica, with members that answer its polls at once.
type rig struct {
	*Exchange
	t       testing.TB
	replica *statetest.Replica
	// offer gives a seat's anchors for a line, or nil if it is silent. moved says whether it mentions the line unasked.
	offer  func(seat int, line uint32) []anchor.Anchor
	moved  func(seat int, line uint32) bool
	alerts []wire.Alert
	// asked and written count lines.
	asked, written int
}

func newRig(t testing.TB, lines, collectors, perLine int) *rig {
	epoch := must.Get(placement.Synthetic(lines, collectors, perLine, placement.Key{}))
	r := &rig{t: t, replica: statetest.New(t, wire.Schedule{Window: 10 * time.Second}, epoch, 1000), moved: func(int, uint32) bool { return false }}
	r.Exchange = New(Config{
		Store: r.replica.Store, Logger: slog.New(slog.DiscardHandler), Yield: context.Context.Err,
		Submit: func(_ context.Context, command state.Command) ([]byte, error) {
			r.written += len(must.Get(anchor.Unpack(command.(*state.KeepAnchors).Lines)))
			return r.replica.Commit(command)
		},
	})
	go r.Run(t.Context())
	return r
}

func (r *rig) play(windows int) {
	for range windows {
		window := r.replica.Head().Last + 1
		time.Sleep(10 * time.Second)
		r.replica.Must(r.t, state.NewDecide(window, 1, r.alerts, nil, nil, 0), &state.AppendRecord{Window: window})
		synctest.Wait()
		head := r.replica.Head()
		for _, committee := range head.Current.Committees {
			for seat, id := range committee.Members {
				if question := r.Question(head, id); question != nil && r.offer(seat, committee.Lines[0]) != nil {
					r.Take(head, id, *r.reply(question, seat, committee.Lines))
				}
			}
		}
	}
}

func (r *rig) reply(question *wire.Anchors, seat int, lines []uint32) *wire.Anchors {
	var pack anchor.Pack
	for _, position := range question.Asked {
		if !pack.Add(anchor.Line{Number: position, Anchors: r.offer(seat, lines[position])}, question.AnswerSize()) {
			break
		}
	}
	answer := question.Reply()
	answer.Lines, answer.Moved = pack.Bytes(), lineset.NewBitmap(len(lines))
	for position, line := range lines {
		if r.moved(seat, line) {
			answer.Moved.Add(uint32(position))
		}
	}
	if seat == 0 {
		r.asked += len(question.Asked)
	}
	return answer
}

// told returns what a member is told of its first line.
func (r *rig) told(committee int) anchor.Line {
	head := r.replica.Head()
	answer := r.Take(head, head.Current.Committees[committee].Members[0], wire.Anchors{Revision: head.Revision, Epoch: 1, Asked: []uint32{0, 1 << 31}})
	return must.Get(anchor.Unpack(answer.Lines))[0]
}

// answering has the first seats give some offers, and the rest none.
func answering(offers ...[]anchor.Anchor) func(int, uint32) []anchor.Anchor {
	return func(seat int, _ uint32) []anchor.Anchor { return append(offers, make([][]anchor.Anchor, 5)...)[seat] }
}

func TestAnchorsAreRenewedWhileAMemberIsDeadAndWrittenOnlyIfTheyHaveMoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 100, 10, 5)
		r.moved = func(int, uint32) bool { return true }
		for _, step := range []struct {
			level, want float32
			written     int
		}{{20, 20, 100}, {20.4, 20, 100}, {30, 30, 200}} {
			r.offer = answering(slices.Repeat([][]anchor.Anchor{says(step.level, 0.3)}, 4)...)
			if r.play(30); r.told(1).Anchors[0].Level != step.want || r.written != step.written {
				t.Fatalf("a line at %v has %+v, after %d writes", step.level, r.told(1), r.written)
			}
		}
	})
}

func TestALineStaysOwedWhileSilentMembersCouldMakeAMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, known := newRig(t, 100, 10, 5), says(30, 0.3, anchor.Blamed)
		r.alerts, r.offer = []wire.Alert{{Line: r.replica.Head().Current.Committees[0].Lines[0], E: 255}}, answering(known, known)
		if r.play(40); len(r.told(0).Anchors) > 0 || !r.replica.Head().Faults.Unexplained(r.alerts[0].Line) {
			t.Fatalf("two members settled it: %+v", r.told(0))
		}
		r.offer = answering(known, known, known)
		if r.play(20); r.told(0).Past != anchor.Faulty|anchor.Familiar || !r.told(0).Anchors[0].Has(anchor.Blamed) || r.told(1).Anchors[0].Has(anchor.Blamed) {
			t.Errorf("a majority gave %+v, and for a line that is well %+v", r.told(0), r.told(1))
		}
	})
}

func TestAFaultThatLastsIsExplainedWithinFourWindows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 100, 10, 5)
		r.offer = answering(slices.Repeat([][]anchor.Anchor{says(30, 0.3, anchor.Blamed)}, 5)...)
		r.play(20)
		r.alerts = []wire.Alert{{Line: r.replica.Head().Current.Committees[0].Lines[0], E: 255}}
		if r.play(4); r.told(0).Past != anchor.Faulty|anchor.Familiar {
			t.Errorf("the log gives %+v", r.told(0))
		}
	})
}

func TestLiarsCannotMakeWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, honest := newRig(t, 100, 10, 5), says(30, 0.3)
		r.offer, r.moved = answering(honest, honest, honest, says(1, 1), says(1, 1)), func(seat int, _ uint32) bool { return seat >= 3 }
		if r.play(200); r.asked != 100 {
			t.Errorf("%d lines were asked about", r.asked)
		}
	})
}

func TestLinesWhoseAnswersAreCutShortAreAllStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, many := newRig(t, 600, 3, 3), []anchor.Anchor{}
		for port := range 64 {
			many = append(many, says(30, 0.3)[0])
			many[port].Labels = uint32(port + 1)
		}
		r.offer, r.moved = answering(many, many, many), func(int, uint32) bool { return true }
		if r.play(20); r.written != 600 {
			t.Errorf("%d lines were stored", r.written)
		}
	})
}

// The lines warm up just as a pass has begun, and a dead member makes each poll run to its end.
func TestLinesWithManySeriesAreStoredWithinFifteenMinutes(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, series := range []int{8, 128} {
		synctest.Test(t, func(t *testing.T) {
			const lines = 3500
			r := newRig(t, lines, 3, 3)
			var cold, warm []anchor.Anchor
			for channel := range series {
				a := typical(0, 0)[0]
				a.Kind, a.Level, a.Labels, a.Sizes = anchor.Gauge, 30, uint32(channel+1), says(30, 0.3)[0].Sizes
				cold, warm = append(cold, anchor.Anchor{Key: a.Key, Marks: anchor.Pending}), append(warm, a)
			}
			r.offer = answering(cold, cold)
			r.play(8)
			r.offer, r.moved = answering(warm, warm), func(int, uint32) bool { return true }
			r.play(90)
			for _, line := range must.Get(r.Store.Anchors(r.replica.Head(), r.replica.Head().Current.Committees[0].Lines)) {
				if len(line.Anchors) != series || line.Anchors[0].Has(anchor.Pending) {
					t.Fatalf("with %d series, line %d has no level yet", series, line.Number)
				}
			}
		})
	}
}

func TestLiarsGetNoMoreRoomForTheirAnswers(t *testing.T) {
	var polled turn
	polled.noteSizes([]int{wire.MaxAnchorsSize, 100, wire.MaxAnchorsSize, 200, 300}, 3, pollLines)
	if room, cost := polled.room(pollLines), polled.cost(pollLines); room != 0 || cost != pollLines {
		t.Errorf("the next poll gives %d bytes, and costs %d lines", room, cost)
	}
}

// typical is a line with a link, a probe, a delay, a signal in each direction and a count of errors.
func typical(seat int, line uint32) (anchors []anchor.Anchor) {
	for _, name := range []string{"probe_success", "ifOperStatus{ifName=dsl%d}"} {
		anchors = append(anchors, anchor.Anchor{Key: anchor.KeyOf(strings.ReplaceAll(name, "%d", fmt.Sprint(line))), Marks: anchor.Worked})
	}
	for _, name := range []string{"probe_duration_seconds", "snr_down{ifName=dsl%d}", "snr_up{ifName=dsl%d}", "ifInErrors{ifName=dsl%d}"} {
		a := anchor.Anchor{Key: anchor.KeyOf(strings.ReplaceAll(name, "%d", fmt.Sprint(line))), Kind: anchor.Gauge, Level: 20 + float32(seat)/100}
		a.Sizes = [anchor.SizeCount]float32{anchor.Noise: 0.3, anchor.Wander: 0.1, anchor.Below: 0.5, anchor.Above: 0.5, anchor.Strays: 0.001, anchor.Tolerance: 2}
		anchors = append(anchors, a)
	}
	return anchor.Sort(anchors)
}

// This is one aggregator's share of 2,000,000 lines, when only three of five are up. Each committee has a dead
// member, so every poll runs to its end. The lines all warm up together, just as a pass has begun.
// The members of a committee are few, since their number changes the work and not the pace.
func TestAFullSizeFleetIsStoredWithinFifteenMinutes(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const committees, lines = 191, 191 * 3503
		r, offer := newRig(t, lines, 3*committees, 3), []anchor.Anchor{{Key: anchor.KeyOf("snr"), Marks: anchor.Pending}}
		r.offer = func(seat int, _ uint32) []anchor.Anchor { return [][]anchor.Anchor{offer, offer, nil}[seat] }
		r.play(8)
		offer, r.moved = says(30, 0.3), func(int, uint32) bool { return true }
		windows := 0
		for pending := r.written; r.written < lines+pending && windows <= 90; windows++ {
			r.play(1)
		}
		if t.Logf("it took %d windows", windows); windows > 90 {
			t.Errorf("%d lines were written", r.written)
		}
	})
}

func TestASeriesTakesUnderSixteenBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines = 5000
		r := newRig(t, lines, 3, 3)
		r.offer = typical
		before := r.replica.Size()
		r.play(15)
		size := float64(r.replica.Size()-before) / float64(lines*len(typical(0, 0)))
		if t.Logf("it takes %.1f, with its share of the line's key", size); r.written != lines || size >= 16 {
			t.Errorf("%d lines were written", r.written)
		}
	})
}

// BenchmarkAgree reads and agrees on one poll of a committee of 21.
func BenchmarkAgree(b *testing.B) {
	packs := make([]anchor.Pack, 21)
	for seat := range packs {
		for line := range uint32(pollLines) {
			packs[seat].Add(anchor.Line{Number: line, Anchors: typical(seat, line)}, wire.MaxAnchorsSize)
		}
	}
	for b.Loop() {
		offers := make([][][]anchor.Anchor, pollLines)
		for seat := range packs {
			for _, line := range must.Get(anchor.Unpack(packs[seat].Bytes())) {
				offers[line.Number] = append(offers[line.Number], line.Anchors)
			}
		}
		for _, some := range offers {
			(&ballot{offers: some, majority: 11}).agree(nil)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*pollLines), "µs/line")
}
