package uplink

import "github.com/quorvet/quorvet/internal/model/wire"

var configFrame = wire.Frame(wire.KindConfig, nil)

// MetricConfigs yields the text of each metric config that the cluster gives, or "" when it has none any more.
// One that is not taken in time gives way to the next. None comes before SetAbout is called.
func (u *Uplink) MetricConfigs() <-chan string { return u.metricConfigs }

// askForConfig is for the first link alone, so that an aggregator which is behind does not undo a change. The caller holds the lock.
func (u *Uplink) askForConfig(l *link) {
	if l.welcomed && l.configID != u.configID && !l.configAsked {
		l.configAsked = true
		l.enqueue(configFrame)
	}
}

func (u *Uplink) onConfig(l *link, text string) {
	id := wire.ConfigID(text)
	u.mu.Lock()
	defer u.mu.Unlock()
	if l.configAsked = false; l != u.preferred() {
		return
	}
	select {
	case <-u.metricConfigs:
	default:
	}
	u.configID = id
	u.metricConfigs <- text
}
