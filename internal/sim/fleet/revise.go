package fleet

import (
	"slices"
	"time"
)

// played is a report that a member has prepared, on a window that is not final.
type played struct {
	window  int64
	epoch   uint64
	sending *time.Timer
}

// revise makes again the reports whose members have since heard of another epoch for their windows, as a real collector does.
// Aggregators refuse a report from before a move.
func (f *fleet) revise(newest int64, benches map[*string]*bench) error {
	outdated := map[int64][]*member{}
	for _, m := range f.members {
		over, assignment := max(m.uplink.Decided(), newest-f.schedule.Horizon()), m.uplink.Assignment()
		m.played = slices.DeleteFunc(m.played, func(p played) bool {
			if p.window <= over {
				return true
			}
			if duty := assignment.For(p.window); duty.Epoch == p.epoch || p.window < duty.FirstWindow {
				return false
			}
			p.sending.Stop()
			outdated[p.window] = append(outdated[p.window], m)
			return true
		})
	}
	for window, members := range outdated {
		if err := f.prepare(window, f.seat(window, members, benches)); err != nil {
			return err
		}
	}
	return nil
}
