package fleet

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/sim/liar"
	"github.com/quorvet/quorvet/internal/sim/pace"
	"github.com/quorvet/quorvet/internal/sim/scenario"
	"github.com/quorvet/quorvet/internal/sim/world"
)

// A bench is the hosted members of one committee that do not run the test.
type bench struct {
	duty    *wire.Duty
	lines   []uint32
	ports   []world.Port
	members []*member
}

// play makes the reports of the members that do not run the test. It prepares
// them halfway through each window, when the window before is usually decided,
// so that a window's latency is the cluster's and not the generator's.
func (f *fleet) play(ctx context.Context) error {
	var benches map[*string]*bench
	for number := f.schedule.LastClosed(f.now()) + 1; ; number++ {
		if !f.sleepUntil(ctx, f.schedule.Close(number).Add(-f.schedule.Window/2)) {
			return ctx.Err()
		}
		benches = f.seat(number, f.members, benches)
		if err := f.prepare(number, benches); err != nil {
			return err
		}
		if late := f.now().Sub(f.schedule.Close(number)); late > 100*time.Millisecond {
			f.logger.Warn("the fleet prepared a window late, which counts against the cluster", "window", number, "late", late)
		}
		if err := f.revise(number, benches); err != nil {
			return err
		}
	}
}

// now returns the cluster's time.
func (f *fleet) now() time.Time { return f.members[0].uplink.Now() }

func (f *fleet) sleepUntil(ctx context.Context, t time.Time) bool {
	return pace.Sleep(ctx, t.Sub(f.now()))
}

// seat groups some members by their duty in a window. It reuses the line ids of
// the benches before.
func (f *fleet) seat(number int64, members []*member, before map[*string]*bench) map[*string]*bench {
	benches := map[*string]*bench{}
	for _, m := range members {
		duty := m.uplink.Assignment().For(number)
		if f.tests(m) || len(duty.Lines) == 0 {
			continue
		}
		lines := &duty.Lines[0] // A duty is copied whenever an address changes, but its list of lines stays shared.
		if benches[lines] == nil {
			b := &bench{duty: duty}
			if old := before[lines]; old != nil {
				b.lines = old.lines
			} else {
				b.lines = lineIDs(f.stage.World, duty.Lines)
			}
			b.ports = f.stage.PortsOf(duty, b.lines)
			benches[lines] = b
		}
		benches[lines].members = append(benches[lines].members, m)
	}
	return benches
}

func lineIDs(w *world.World, names []string) []uint32 {
	ids := make([]uint32, len(names))
	for i, name := range names {
		ids[i] = scenario.LineIn(w, name)
	}
	return ids
}

func (f *fleet) prepare(number int64, benches map[*string]*bench) error {
	if len(benches) == 0 {
		return nil
	}
	window := f.window(number)
	all := slices.Collect(maps.Values(benches))
	return inParallel(len(all), func(i int) error {
		b := all[i]
		committee := window.Committee(b.lines)
		for _, m := range b.members {
			move := f.stage.Move(committee, m.id)
			if move.Report == nil {
				continue
			}
			report := wire.Report{Epoch: b.duty.Epoch, Window: number, Report: *move.Report}
			places := f.stage.Places(window, b.ports, m.id)
			report.Places = places[:min(len(places), wire.MaxPlaces(len(b.lines)))]
			if !f.stage.Lying.Has(m.id) { // A liar sends as many bytes as it can.
				report.P = slices.Clone(report.P)
				report.Coarsen()
			}
			if err := f.sent.add(m.name, b.duty.Lines, report); err != nil {
				return err
			}
			send, turn := m.prepare(report, move)
			if f.stage.Lying.Has(m.id) {
				turn = 0
			}
			sending := time.AfterFunc(f.schedule.Close(number).Add(move.Delay+turn).Sub(m.uplink.Now()), send)
			m.played = append(m.played, played{number, b.duty.Epoch, sending})
		}
		return nil
	})
}

// prepare returns the function that sends a move's report, and how long an honest collector would wait for its turn. An ordinary one is encoded now, since
// real collectors would each do that on a machine of their own.
func (m *member) prepare(report wire.Report, move liar.Move) (send func(), turn time.Duration) {
	if move.Other == nil && move.Ranks == nil {
		return m.uplink.Prepare(report)
	}
	return func() {
		for _, rank := range move.Ranks {
			m.uplink.SendTo(rank, report)
		}
		for rank := 0; move.Other != nil && rank < wire.Owners; rank++ {
			m.uplink.SendTo(rank, report)
			report.Report = *move.Other
		}
	}, 0
}
