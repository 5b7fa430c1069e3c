package reason

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/model/wire"
)

var (
	light = wire.Reason{Metric: "rx_power_dbm", Value: -31.2, Expected: -19.4}
	noise = wire.Reason{Metric: "snr_margin_db", Value: 1, Expected: 20}
	loss  = wire.Reason{Metric: "probe_success", Expected: 1}
	wild  = wire.Reason{Metric: light.Metric, Value: 1e9, Expected: -1e9}
	lie   = wire.Reason{Metric: "call this number", Value: 1}
)

// said returns the answers of n members who all give the same reasons.
func said(n int, reasons ...wire.Reason) [][]wire.Reason {
	return slices.Repeat([][]wire.Reason{reasons}, n)
}

func TestOnlyAMajorityChoosesTheReason(t *testing.T) {
	delay := func(value float64) wire.Reason { return wire.Reason{Metric: "rtt_ms", Value: value, Expected: 1} }
	for name, c := range map[string]struct {
		said [][][]wire.Reason
		want wire.Reason
	}{
		"liars name another metric":        {[][][]wire.Reason{said(3, light), said(2, lie)}, light},
		"liars give other numbers":         {[][][]wire.Reason{said(3, light), said(2, wild)}, light},
		"liars outnumber those who saw it": {[][][]wire.Reason{said(1, light), said(2, wild), said(2)}, wire.Reason{}},
		"liars repeat themselves":          {[][][]wire.Reason{said(2, lie, lie, lie), said(2, light)}, wire.Reason{}},
		"liars alone":                      {[][][]wire.Reason{said(2, lie)}, wire.Reason{}},
		"each puts another metric first":   {[][][]wire.Reason{said(1, light, noise), said(1, loss, noise), said(1, noise), said(2, lie)}, noise},
		"most put one first":               {[][][]wire.Reason{said(2, light, noise), said(3, noise, light)}, noise},
		"all answer, from far and near":    {[][][]wire.Reason{said(2, delay(10)), said(1, delay(100)), said(2, delay(900))}, delay(100)},
	} {
		answers := Answers{}
		for collector, reasons := range slices.Concat(c.said...) {
			answers[uint32(collector)] = reasons
		}
		if got := agree(answers, 3); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

type member struct {
	after   time.Duration
	reasons []wire.Reason
}

// ask returns the reason of a committee, and how long it took.
func ask(t *testing.T, members ...member) (reason wire.Reason, took time.Duration) {
	took = askWith(t, members, func(a *Asker, q Question) { reason = a.Ask(context.Background(), []uint64{1}, q) })
	return reason, took
}

// askWith has some question put to a committee of five, and returns how long it took.
func askWith(t *testing.T, members []member, put func(*Asker, Question)) (took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		var a *Asker
		a = New(peer.NewMesh(1, nil), func(frame []byte, collectors []uint32) []uint32 {
			question, _ := wire.DecodeWhy(frame[wire.HeaderSize:])
			for _, id := range collectors {
				time.AfterFunc(members[id].after, func() {
					for range 3 { // Only the first counts.
						a.Answer(id, wire.Why{ID: question.ID, Reasons: members[id].reasons})
						a.Answer(id+100, wire.Why{ID: question.ID, Reasons: []wire.Reason{lie}}) // Nobody asked it.
					}
				})
			}
			return collectors
		})
		began := time.Now()
		put(a, Question{Collectors: []uint32{0, 1, 2, 3, 4}, Majority: 3})
		took = time.Since(began)
		if time.Sleep(2 * time.Hour); len(a.open) > 0 {
			t.Error("the question is still open")
		}
	})
	return took
}

func TestLiarsCostLittleTimeWhetherFirstOrSilent(t *testing.T) {
	const trip = 50 * time.Millisecond
	near, far, silent := member{0, []wire.Reason{light}}, member{trip, []wire.Reason{light}}, member{after: time.Hour}
	if got, took := ask(t, far, far, far, silent, silent); got != light || took != trip+grace {
		t.Errorf("with silent liars: %q after %v", got, took)
	}
	if got, took := ask(t, member{0, []wire.Reason{wild}}, member{0, []wire.Reason{wild}}, near, far, far); got != light || took != trip {
		t.Errorf("with liars first: %q after %v", got, took)
	}
	if got, took := ask(t, member{}, member{}, member{}, silent, silent); got.Valid() || took != grace {
		t.Errorf("when most have no reason: %q after %v", got, took)
	}
	if got, took := ask(t, near, near, silent, silent, silent); got.Valid() || took != patience {
		t.Errorf("when most cannot answer: %q after %v", got, took)
	}
}

// One aggregator plays all three owners. Only the first may fail.
func TestTheOtherOwnersAreAskedOnlyIfTheFirstFallsShort(t *testing.T) {
	members := []uint32{0, 1, 2}
	for name, c := range map[string]struct {
		linked, answering []uint32
		alone             bool
		took              time.Duration
	}{
		"it reaches all":    {members, members, true, 0},
		"it lacks links":    {members[:1], members[:1], false, 0},
		"nobody answers it": {members, nil, false, headStart},
	} {
		synctest.Test(t, func(t *testing.T) {
			var a *Asker
			var owners atomic.Int32
			a = New(peer.NewMesh(1, nil), func(frame []byte, _ []uint32) []uint32 {
				question, _ := wire.DecodeWhy(frame[wire.HeaderSize:])
				linked, answering := members, members
				if owners.Add(1) == 1 {
					linked, answering = c.linked, c.answering
				}
				for _, id := range answering {
					go a.Answer(id, wire.Why{ID: question.ID, Reasons: []wire.Reason{light}})
				}
				return linked
			})
			began := time.Now()
			got := a.Ask(t.Context(), []uint64{1, 1, 1}, Question{Collectors: members, Majority: 2})
			took := time.Since(began)
			if time.Sleep(time.Minute); got != light || took != c.took || (owners.Load() == 1) != c.alone {
				t.Errorf("%s: %q after %v, through %d owners", name, got, took, owners.Load())
			}
		})
	}
}

func TestLiarsMoveAReasonByAThirdOfItsDepartureAtMost(t *testing.T) {
	random, agreed := rand.New(rand.NewPCG(1, 2)), 0
	for range 5000 {
		honest, majority := wire.Reason{Metric: "m", Expected: 200 * random.NormFloat64()}, 2+random.IntN(10)
		honest.Value = honest.Expected - 12
		told := wire.Reason{Metric: "m", Value: honest.Value + 5*random.NormFloat64(), Expected: honest.Expected + 5*random.NormFloat64()}
		answers := Answers{}
		for collector, reasons := range slices.Concat(said(majority-1, told), said(1+random.IntN(majority), honest)) {
			answers[uint32(collector)] = reasons
		}
		if got := agree(answers, majority); got.Valid() {
			if agreed++; max(math.Abs(got.Value-honest.Value), math.Abs(got.Expected-honest.Expected)) > math.Abs(got.Value-got.Expected)/3+0.01 {
				t.Fatalf("%#v became %#v", honest, got)
			}
		}
	}
	if agreed < 1000 {
		t.Errorf("only %d committees agreed", agreed)
	}
}

func TestAReasonThatNobodyWaitsForGoesToOtherOwnersOnlyIfItIsNotSettled(t *testing.T) {
	members := []uint32{0, 1, 2}
	for name, c := range map[string]struct {
		answering []uint32
		alone     bool
	}{
		"most answer the first, slowly": {members[:2], true},
		"too few answer it":             {members[:1], false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var a *Asker
			var owners atomic.Int32
			a = New(peer.NewMesh(1, nil), func(frame []byte, _ []uint32) []uint32 {
				question, _ := wire.DecodeWhy(frame[wire.HeaderSize:])
				answering := members
				if owners.Add(1) == 1 {
					answering = c.answering
				}
				for _, id := range answering {
					time.AfterFunc(2*headStart, func() { a.Answer(id, wire.Why{ID: question.ID, Reasons: []wire.Reason{light}}) })
				}
				return members
			})
			got := a.AskInTurn(t.Context(), []uint64{1, 1, 1}, Question{Collectors: members, Majority: 2})
			if time.Sleep(time.Minute); got != light || (owners.Load() == 1) != c.alone {
				t.Errorf("%s: %q through %d owners", name, got, owners.Load())
			}
		})
	}
}
