package incidents

import (
	"context"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// silences are those that bear on the windows in hand. The pass wakes at every commit, and reads them again only if they have changed.
type silences struct {
	all      []incident.Silence
	read     bool
	revision uint64
	since    int64 // the first window for which all is complete
	readAt   int64 // the Tracker's last window at that time
	heeded   heeded
}

// heeded says for how long what the Tracker was told last holds. The zero value holds for no time.
type heeded struct {
	inventory   *topology.Inventory
	from, until time.Time
}

// followSilences commits what silences have done since the last window, so that one ends a page at once.
// The channel yields when the next begins or ends.
func (p *pass) followSilences(ctx context.Context) (<-chan time.Time, error) {
	err := p.heed()
	if err == nil && p.tracker.HasNews() {
		err = p.commit(ctx, p.lateSeq, nil)
	}
	return time.After(p.silences.heeded.until.Sub(p.Now())), err
}

// heed tells the Tracker of the silences, unless it knows.
func (p *pass) heed() error {
	s := &p.silences
	if err := p.readSilences(max(p.tracker.Last(), p.committed)); err != nil {
		return err
	}
	now, inventory := p.Now(), p.Store.Head().Current.Inventory
	if inventory == s.heeded.inventory && !now.Before(s.heeded.from) && now.Before(s.heeded.until) {
		return nil
	}
	p.tracker.Heed(s.all, now, inventory)
	s.heeded.inventory = inventory
	s.heeded.from, s.heeded.until = incident.Steady(s.all, now)
	return nil
}

// silencesOf returns those that were in force at the end of a window.
func (p *pass) silencesOf(window int64) ([]incident.Silence, error) {
	err := p.readSilences(window)
	return incident.InForce(p.silences.all, p.schedule.End(window)), err
}

// readSilences makes sure that the pass has those of a window and of all later ones. Now and then it lets go of the old ones.
func (p *pass) readSilences(window int64) error {
	s, revision, last := &p.silences, p.Store.SilenceRevision(), max(p.tracker.Last(), p.committed)
	complete, stale := s.read && s.since <= window, last-s.readAt >= incident.Memory
	if complete && !stale && revision == s.revision {
		return nil
	}
	since, readAt := min(window, last), last
	if complete && !stale {
		since, readAt = s.since, s.readAt
	}
	all, err := p.Store.SilencesSince(p.schedule.End(since - incident.SilenceMemory))
	if err == nil {
		*s = silences{all: all, read: true, revision: revision, since: since, readAt: readAt}
	}
	return err
}
