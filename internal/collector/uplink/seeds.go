package uplink

import (
	"context"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// FollowSeeds also tries the addresses that read returns, whenever there is no link at all, until ctx ends.
// A cluster that was restored at other addresses cannot tell its collectors so.
func (u *Uplink) FollowSeeds(ctx context.Context, read func() ([]string, error)) {
	ticker := time.NewTicker(wire.LinkTimeout)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		u.mu.Lock()
		linked := u.hasLink()
		u.mu.Unlock()
		if linked {
			continue
		}
		if seeds, err := read(); err != nil {
			u.config.Logger.Warn("cannot look for new addresses of aggregators", "error", err)
		} else {
			u.addRoutes(seeds)
		}
	}
}

// addRoutes puts new addresses last. The next assignment's list replaces them all.
func (u *Uplink) addRoutes(addresses []string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, address := range addresses {
		if !slices.ContainsFunc(u.routes, func(r *route) bool { return r.address == address && r != u.search.route }) {
			u.routes = append(u.routes, &route{address: address})
			u.nudge()
		}
	}
}
