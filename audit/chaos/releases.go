package chaos

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/quorvet/quorvet/audit/check"
)

// upgrade fills a cluster of the earlier release with windows and operators' changes, and
// restarts all its aggregators together on this build. Its last window must keep its bytes.
func (r *run) upgrade() {
	recorder := r.record(r.Older.Recorder, filepath.Join(r.Dir, "before"), "0s", "0,1,2,3,4,5,6,7,8,9", "--operate")
	if recorder == nil {
		return
	}
	r.sleep(30 * time.Second)
	recorder.Stop()
	latest, err := r.reader.Latest(r.ctx)
	if r.must(err); err != nil {
		return
	}
	path := fmt.Sprint("/v1/windows/", latest.Number)
	before, err := r.reader.Raw(r.ctx, path)
	r.must(err)
	restart := r.stop(r.members)
	r.upgraded = true
	restart()
	r.settle()
	if after, err := r.reader.Raw(r.ctx, path); !bytes.Equal(before, after) {
		r.violate(check.SameBytes, "window %d was %s before the upgrade, and is %s, %v", latest.Number, before, after, err)
	}
}

// program returns what the cluster runs. In an upgrade it is a link, which install points at one build or the other.
func (r *run) program() string {
	if r.scenario.upgrades {
		return r.Dir + ".installed"
	}
	return r.Quorvet
}

// install readies the program for a start.
func (r *run) install() {
	if !r.scenario.upgrades {
		return
	}
	build := r.Older.Quorvet
	if r.upgraded {
		build = r.Quorvet
	}
	r.must(errors.Join(os.RemoveAll(r.program()), os.Symlink(build, r.program())))
}
