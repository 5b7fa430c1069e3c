package uplink

import (
	"math/rand/v2"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// SetAbout says what the collector is, for the list of the fleet. It never blocks.
func (u *Uplink) SetAbout(about wire.About) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.about == nil {
		u.about = &wire.About{Edition: wire.Edition{Run: 1 + rand.Uint32N(1<<30)}}
	}
	about.Edition = u.about.Edition
	if *u.about != about {
		about.Edition.Number++
		u.about = &about
	}
	if l := u.preferred(); l != nil {
		u.describe(l)
	}
}

func (u *Uplink) onWelcome(l *link, configID string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	l.welcomed, l.configID = true, configID
	u.describe(l)
}

// describe sends the About on a link that lacks it. The caller holds the lock.
func (u *Uplink) describe(l *link) {
	if l.welcomed && l.told != u.about {
		l.told = u.about
		l.enqueue(u.about.Frame())
	}
}
