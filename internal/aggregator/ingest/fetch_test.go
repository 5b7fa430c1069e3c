package ingest

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// slowVoter has a whole fleet's assignments to build first.
type slowVoter struct {
	Voter
	takes time.Duration
}

func (v slowVoter) Assignment(Query) ([]byte, error) {
	time.Sleep(v.takes)
	return wire.Frame(wire.KindAssignment, nil), nil
}

func TestALinkWorksWhileItsAssignmentIsSlowToComeButNotForEver(t *testing.T) {
	for takes, comes := range map[time.Duration]bool{20 * time.Second: true, time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			in, who := bare(t)
			in.assignments.voter = slowVoter{takes: takes}
			near, far := net.Pipe()
			go in.ServeLink(far, who)
			next := func() (kind wire.Kind, err error) {
				must.Do(near.SetDeadline(time.Now().Add(wire.LinkTimeout)))
				kind, _, err = wire.ReadFrame(near, 1<<20)
				return kind, err
			}
			kind, err := next()
			must.Get(near.Write(wire.Frame(wire.KindFetch, nil)))
			if _, err := near.Write(wire.Frame(wire.KindPing, nil)); err != nil {
				t.Errorf("the next frame is not read: %v", err)
			}
			for err == nil && kind != wire.KindAssignment {
				kind, err = next()
			}
			if comes != (err == nil) {
				t.Errorf("with an assignment that takes %v, the link ends with %v", takes, err)
			}
			near.Close()
			time.Sleep(time.Hour)
		})
	}
}
