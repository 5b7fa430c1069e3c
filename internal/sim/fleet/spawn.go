package fleet

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"sync"

	"github.com/quorvet/quorvet/internal/sim/child"
)

// MaxPerProcess is the most collectors that one process hosts. Each needs three
// open files, and a few more while it moves between aggregators.
const MaxPerProcess = 3000

// A Launcher starts quorvet processes. A *cluster.Cluster is one.
type Launcher interface {
	Command(args ...string) *exec.Cmd
	Launch(name string, cmd *exec.Cmd) (*child.Process, error)
}

// startingAtOnce is how many collectors one machine starts together. Real ones each bring a processor
// for their handshakes. Simulated ones would take the aggregators' too.
const startingAtOnce = 12_000

// Spawn hosts the collectors in as few `quorvet fleet` processes as hold at
// most perProcess each, and returns them once all are ready. If one exits, the
// caller's ctx must end.
func Spawn(ctx context.Context, launcher Launcher, config Config, perProcess int) ([]*child.Process, error) {
	if perProcess < 1 || perProcess > MaxPerProcess {
		return nil, fmt.Errorf("a process hosts from 1 to %d collectors, not %d", MaxPerProcess, perProcess)
	}
	processes := make([]*child.Process, (config.Span.Len()+perProcess-1)/perProcess)
	ready := make(chan struct{}, len(processes))
	atOnce := max(1, startingAtOnce/perProcess)
	for i := range len(processes) + atOnce {
		if i >= atOnce {
			select {
			case <-ready:
			case <-ctx.Done():
				return nil, fmt.Errorf("the fleet is not connected: %w", context.Cause(ctx))
			}
		}
		if i >= len(processes) {
			continue
		}
		part := config
		part.Span = config.Span.Part(i, len(processes))
		cmd := launcher.Command(part.args()...)
		cmd.Stdout = onWrite(sync.OnceFunc(func() { ready <- struct{}{} }))
		var err error
		if processes[i], err = launcher.Launch(fmt.Sprint("fleet-", part.Span.First), cmd); err != nil {
			return nil, err
		}
	}
	return processes, nil
}

func (c Config) args() []string {
	args := []string{"fleet", "--range=" + c.Span.String(), fmt.Sprint("--reconnect-every=", c.ReconnectEvery), fmt.Sprint("--live=", c.Live)}
	if c.Real {
		args = append(args, "--real", fmt.Sprint("--polls=", c.Polls))
	}
	if c.ByCommittee {
		args = append(args, "--by-committee")
	}
	if c.LogDir != "" {
		args = append(args, "--log-sent="+c.LogDir)
	}
	return append(append(args, c.Scenario.Flags()...), "--", c.Dir)
}

// onWrite is a writer that only notices. A fleet writes nothing until it is ready.
type onWrite func()

func (f onWrite) Write(p []byte) (int, error) {
	f()
	return len(p), nil
}

// Supervise is Run for more collectors than one process should host. It runs
// them in processes of the program binary, which share this one's standard
// error, and fails if one of them does.
func Supervise(ctx context.Context, binary string, config Config, perProcess int, ready func()) error {
	group, err := child.NewGroup("")
	if err != nil {
		return err
	}
	defer group.Close()
	running, stop := group.Supervise(ctx)
	defer stop()
	if _, err = Spawn(running, groupLauncher{group, binary}, config, perProcess); err == nil {
		ready()
		<-running.Done()
		err = context.Cause(running)
	}
	if ctx.Err() == nil {
		return err
	}
	return nil
}

type groupLauncher struct {
	group  *child.Group
	binary string
}

func (l groupLauncher) Command(args ...string) *exec.Cmd { return exec.Command(l.binary, args...) }

func (l groupLauncher) Launch(name string, cmd *exec.Cmd) (*child.Process, error) {
	cmd.Stderr = os.Stderr
	return l.group.Start(name, cmd)
}
