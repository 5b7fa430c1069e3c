package raftlog

import (
	"errors"
	"fmt"
	"testing"
)

// slowJournal's first Load waits for its outcome.
type slowJournal struct {
	*journal
	outcome chan error
}

func (j slowJournal) Load(r Reader) error { return errors.Join(<-j.outcome, j.journal.Load(r)) }

// startLoading starts a node whose load ends when finish is called.
func (n *node) startLoading() (finish func(error)) {
	config := n.config()
	machine := slowJournal{n.machine, make(chan error, 1)}
	config.Machine, config.LoadOutline = machine, func(Reader) error { return nil }
	n.startWith(config)
	return func(err error) {
		machine.outcome <- err
		close(machine.outcome)
	}
}

func TestAfterAnOutageNobodyWaitsForTheSlowestToLoad(t *testing.T) {
	for name, outcome := range map[string]error{"whole": nil, "damaged": fmt.Errorf("%w: a test", ErrDamaged)} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, 0)
			c.proposeMany(20)
			c.cutPower(c.running()...)
			slow := c.nodes[1]
			finish := slow.startLoading()
			c.nodes[2].startLoading()(nil)
			c.nodes[3].startLoading()(nil)
			c.proposeMany(20)
			if slow.status().Serving || slow.raftLog.Load().IsLoaded() {
				t.Error("it serves before it has loaded")
			}
			finish(outcome)
			c.agree()
			if rebuilt := slow.raftLog.Load().Rebuilds() > 0; rebuilt != (outcome != nil) {
				t.Errorf("its store was set aside: %t", rebuilt)
			}
		})
	}
}

func TestAMachineThatCannotLoadEndsTheRun(t *testing.T) {
	c := startCluster(t, 3, 0)
	n, unknown := c.follower(), errors.New("an unknown format")
	n.stop()
	n.startLoading()(unknown)
	if err := n.wait(); !errors.Is(err, unknown) {
		t.Errorf("Run returned %v", err)
	}
	n.start()
	c.agree()
}
