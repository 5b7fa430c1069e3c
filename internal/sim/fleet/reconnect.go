package fleet

import (
	"context"
	"time"

	"github.com/quorvet/quorvet/internal/sim/chance"
)

// reconnect drops every connection in each Nth window, at a moment that all of
// a fleet's processes draw alike.
func (f *fleet) reconnect(ctx context.Context) error {
	every := int64(f.ReconnectEvery)
	for number := (f.schedule.At(f.now())/every + 1) * every; ; number += every {
		share := chance.Key(f.Scenario.Seed).Named("reconnect").At(uint64(number)).Uniform()
		if !f.sleepUntil(ctx, f.schedule.Start(number).Add(time.Duration(share*float64(f.schedule.Window)))) {
			return ctx.Err()
		}
		f.logger.Info("dropping every connection", "window", number)
		f.dialer.drop(func(*trackedConn) bool { return true })
	}
}

// lose cuts off the collectors that the scenario loses, a moment before a close,
// and lets them back after their last lost window.
func (f *fleet) lose(ctx context.Context) error {
	if !f.Scenario.Loses() {
		return nil
	}
	every, moment := int64(f.Scenario.LoseEvery), f.schedule.Window/20
	for number := (f.schedule.At(f.now())/every + 1) * every; ; number += every {
		if !f.sleepUntil(ctx, f.schedule.Close(number).Add(-moment)) {
			return ctx.Err()
		}
		f.logger.Info("losing collectors", "window", number)
		f.dialer.cutOff(func(member uint32) bool { return f.stage.Lost(number, member) }, f.Scenario.LoseSilently)
		if !f.sleepUntil(ctx, f.schedule.Close(number+int64(f.Scenario.LoseFor)-1).Add(f.schedule.Window/2)) {
			return ctx.Err()
		}
		f.dialer.restore()
	}
}
