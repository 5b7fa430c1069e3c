package chaos

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/quorvet/quorvet/audit/rig"
	"github.com/quorvet/quorvet/internal/sim/child"
)

// startRecorders gives one collector in ten a wrong clock throughout. In an upgrade nine in ten
// stay on the earlier release.
func (r *run) startRecorders() []*child.Process {
	var flags []string
	if r.Scenario != "" {
		flags = slices.Concat(flags, []string{"--keep-up"}, r.scenario.flags)
	}
	out := r.recordDir()
	if r.scenario.upgrades {
		return []*child.Process{
			r.record(r.Recorder, out, "0s", "0", flags...),
			r.record(r.Older.Recorder, out, "0s", "1,2,3,4,5,6,7,8"), r.record(r.Older.Recorder, out, r.anHour(), "9"),
		}
	}
	return []*child.Process{r.record(r.Recorder, out, "0s", "0,1,2,3,4,5,6,7,8", flags...), r.record(r.Recorder, out, r.anHour(), "9", flags...)}
}

// record starts a recorder of some tenths of the collectors, and waits until they are connected.
func (r *run) record(program, out, skew, parts string, flags ...string) *child.Process {
	cmd := exec.Command(program, "record", r.Dir, "--out", out, "--parts=10", "--part="+parts,
		fmt.Sprint("--seed=", r.Seed), fmt.Sprint("--source=", r.network.ip(firstCollector)))
	cmd.Args = slices.Concat(cmd.Args, flags, []string{"--aggregators", strings.Join(r.public, ",")})
	cmd.Env = append(os.Environ(), rig.SkewVariable+"="+skew, "GOMAXPROCS=2")
	ready, err := cmd.StdoutPipe()
	if r.must(err); err != nil {
		return nil
	}
	process, err := r.cluster.Launch("recorder", cmd)
	if err == nil {
		_, err = ready.Read(make([]byte, 100))
	}
	if err != nil {
		r.must(fmt.Errorf("the recorder did not start (see %s): %w", r.cluster.LogPath("recorder"), err))
	}
	return process
}
