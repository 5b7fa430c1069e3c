package suspects_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/aggregator/suspects"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/sim/liar"
	"github.com/quorvet/quorvet/internal/sim/world"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

const lines, seats = 3500, 21

// bench is one committee, whose collectors are named by their seats.
type bench struct {
	epoch *placement.Epoch
	rule  *fdr.Rule
	world *world.World
	suspects.Scorers
	window      int64
	slow, every int // the first so many seats say that they poll every so many windows
}

func newBench(t testing.TB, rho float64) *bench {
	params, err := fdr.DefaultParams(2_000_000, seats, 0.05)
	if err != nil {
		t.Fatal(err)
	}
	b := &bench{epoch: &placement.Epoch{Committees: make([]placement.Committee, 1)}}
	committee := &b.epoch.Committees[0]
	for seat := range uint32(seats) {
		b.epoch.Collectors = append(b.epoch.Collectors, placement.Collector{Name: fmt.Sprint(seat)})
		committee.Members = append(committee.Members, seat)
	}
	for line := range uint32(lines) {
		committee.Lines = append(committee.Lines, line)
	}
	config := world.Default(7, lines)
	config.Rho, config.Off = rho, 0.02
	if b.rule, err = fdr.NewRule(params); err != nil {
		t.Fatal(err)
	}
	if b.world, err = world.New(config); err != nil {
		t.Fatal(err)
	}
	return b
}

// play runs windows with some faults of one size. lie changes the honest reports.
func (b *bench) play(windows, faults int, shift float64, lie func(*world.Committee, []*fdr.Report)) {
	for range windows {
		b.window++
		view := b.world.WindowWith(b.window, b.rule.Cut(), b.world.Scatter(0, faults, shift)).Committee(b.epoch.Committees[0].Lines)
		reports := make([]*fdr.Report, seats)
		for seat := range reports {
			reports[seat] = view.Honest(uint32(seat))
		}
		lie(view, reports)
		b.Observe(b.window, b.epoch, 0, reports, b.rule)
	}
}

func (b *bench) findings() []suspects.Finding { return suspects.Combine(b.Opinions(b.window)) }

func attacking(attack liar.Attack, liars int) func(*world.Committee, []*fdr.Report) {
	return func(view *world.Committee, reports []*fdr.Report) {
		for seat := range liars {
			reports[seat] = liar.Gang{Attack: attack}.Play(view, uint32(seat)).Report
		}
	}
}

func TestLiarsAreNamedAndThenForgiven(t *testing.T) {
	for attack, want := range map[liar.Attack]struct {
		suspects.Behaviour
		suspects.Stance
	}{
		liar.Flood:    {suspects.Flooding, suspects.Contradicting},
		liar.Creep:    {suspects.Flooding, suspects.Contradicting},
		liar.Hide:     {suspects.Hiding, suspects.Contradicting},
		liar.Withhold: {suspects.Withholding, suspects.Silent},
	} {
		for _, liars := range []int{1, 10} {
			b := newBench(t, 0.5)
			for faults := 1; faults <= 3; faults++ {
				b.play(suspects.Span/3, faults, world.ClearShift, attacking(attack, liars))
			}
			findings := b.findings()
			if len(findings) != liars || slices.ContainsFunc(findings, func(f suspects.Finding) bool {
				return len(f.Collector) > 1 || f.Behaviour != want.Behaviour || f.Stance != want.Stance || f.NearHalf != (liars == 10)
			}) {
				t.Errorf("%d who %s: %+v", liars, attack, findings)
			}
			if b.play(suspects.Span, 2, world.ClearShift, attacking(attack, 0)); len(b.findings()) > 0 {
				t.Errorf("%s: still named after a clean span", attack)
			}
		}
	}
}

func TestACollectorWithoutDataIsSilentNotHiding(t *testing.T) {
	b := newBench(t, 0.5)
	b.play(suspects.Span, 5, world.ClearShift, func(view *world.Committee, reports []*fdr.Report) {
		reports[3] = &fdr.Report{NoData: view.Lines}
	})
	if f := b.findings(); len(f) != 1 || f[0].Collector != "3" || f[0].Stance != suspects.Silent {
		t.Errorf("%+v", f)
	}
}

func TestAnHonestCollectorCannotBeFramed(t *testing.T) {
	lengthy.Test(t)
	const victim = seats - 1
	random := rand.New(rand.NewPCG(1, 2))
	for name, lie := range map[string]func(*world.Committee, []*fdr.Report){
		"they hide":  attacking(liar.Hide, 10),
		"they flood": attacking(liar.Flood, 10),
		"they contradict it": func(view *world.Committee, reports []*fdr.Report) {
			backed := slices.DeleteFunc(slices.Clone(view.Lines), func(line uint32) bool {
				_, listed := slices.BinarySearch(reports[victim].Lines, line)
				return listed
			})
			lie := &fdr.Report{Lines: backed, P: slices.Repeat([]fdr.P{^fdr.P(0)}, len(backed))}
			copy(reports, slices.Repeat([]*fdr.Report{lie}, 10))
		},
		"they outnumber those on time": func(view *world.Committee, reports []*fdr.Report) {
			attacking(liar.Invert, 10)(view, reports)
			for seat := 10; seat < victim; seat++ {
				if random.IntN(5) == 0 {
					reports[seat] = nil
				}
			}
		},
	} {
		for _, faults := range []int{1, 10, 200} {
			b := newBench(t, 0)
			for range 40 {
				b.play(5, faults, 5.3, lie)
				if i := slices.IndexFunc(b.findings(), func(f suspects.Finding) bool { return len(f.Collector) > 1 }); i >= 0 {
					t.Fatalf("%s, with %d weak faults: %+v", name, faults, b.findings()[i])
				}
			}
		}
	}
}

func TestOneOwnerProvesALieButNotASilence(t *testing.T) {
	flooder := suspects.Finding{Collector: "f", Stance: suspects.Contradicting, Score: 0.2, Seats: seats}
	cutOff := suspects.Finding{Collector: "c", Stance: suspects.Silent, Score: 1, Seats: seats}
	gone := suspects.Finding{Collector: "g", Stance: suspects.Silent, Score: 1, Seats: seats}
	got := suspects.Combine([]suspects.Opinion{
		{Seasoned: true, Findings: []suspects.Finding{cutOff, gone}},
		{Seasoned: true, Findings: []suspects.Finding{gone, flooder}},
		{}, // This owner has just started.
	})
	flooder.Suspects, gone.Suspects = 2, 2
	if want := []suspects.Finding{flooder, gone}; !slices.Equal(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAVacantSeatAndItsNextHolderAreNotBlamed(t *testing.T) {
	b := newBench(t, 0.5)
	b.play(suspects.Span, 0, 0, attacking(liar.Flood, 1))
	b.epoch.Collectors[0].Retired = true
	b.play(suspects.Span, 0, 0, attacking(liar.Withhold, 1))
	vacant := b.findings()
	b.epoch.Collectors[0] = placement.Collector{Name: "new"}
	if b.play(1, 0, 0, attacking(liar.None, 0)); len(vacant)+len(b.findings()) > 0 {
		t.Errorf("vacant: %+v; filled: %+v", vacant, b.findings())
	}
}

func BenchmarkObserve(b *testing.B) {
	for name, c := range map[string]struct{ faults, liars int }{"quiet": {3, 0}, "two floods": {3, 2}, "storm": {lines, 0}} {
		b.Run(name, func(b *testing.B) {
			committee := newBench(b, 0.5)
			committee.play(1, c.faults, world.ClearShift, func(view *world.Committee, reports []*fdr.Report) {
				attacking(liar.Flood, c.liars)(view, reports)
				for window := int64(0); b.Loop(); window++ {
					committee.Observe(window, committee.epoch, 0, reports, committee.rule)
				}
			})
		})
	}
}
