// Package child runs processes that cannot outlive their parent, even if it is
// killed outright. It needs a Unix system with sh.
package child

import (
	"context"
	"fmt"
	"io"
	"os/exec"
	"sync"
	"syscall"
)

// Each script waits for the end of a pipe that only the parent holds open, so
// it runs however the parent ends. The reaper leads the children's process
// group. The sweeper stays outside it, and tries again in case a child was
// still writing.
const (
	awaitParent = `trap '' HUP INT TERM; read -r _; `
	reap        = awaitParent + `kill -s KILL 0`
	sweep       = awaitParent + `rm -rf -- "$1"; sleep 1; rm -rf -- "$1"`
)

// A Group owns some processes. They are in a process group of their own, so a
// terminal's Ctrl-C reaches only the parent.
type Group struct {
	reaper, sweeper *guard
	running         sync.WaitGroup
	closing         sync.Once
	failed          chan error

	mu     sync.Mutex
	closed bool
}

// NewGroup starts a group. If the parent dies before Close, the group's
// processes are killed and the folder scratch, unless it is "", is removed.
func NewGroup(scratch string) (*Group, error) {
	g := &Group{failed: make(chan error, 1)}
	var err error
	if g.reaper, err = startGuard(reap); err != nil {
		return nil, err
	}
	if scratch != "" {
		if g.sweeper, err = startGuard(sweep, scratch); err != nil {
			g.Close()
			return nil, err
		}
	}
	return g, nil
}

// Failed yields the first exit that nobody asked for.
func (g *Group) Failed() <-chan error { return g.failed }

// Supervise returns a context that also ends when one of the group's
// processes exits unasked. Its cause then says which, and why.
func (g *Group) Supervise(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		select {
		case err := <-g.failed:
			cancel(err)
		case <-ctx.Done():
		}
	}()
	return ctx, func() { cancel(nil) }
}

// Close kills the group's processes and waits for them. It leaves the scratch
// folder to the caller.
func (g *Group) Close() {
	g.closing.Do(func() {
		g.mu.Lock()
		g.closed = true
		g.mu.Unlock()
		g.reaper.dismiss()
		g.running.Wait()
		if g.sweeper != nil {
			g.sweeper.dismiss()
		}
	})
}

type guard struct {
	cmd  *exec.Cmd
	pipe io.Closer // Held so that it stays open.
}

func startGuard(script string, args ...string) (*guard, error) {
	cmd := exec.Command("/bin/sh", append([]string{"-c", script, "quorvet-guard"}, args...)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	pipe, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("starting the shell that cleans up: %w", err)
	}
	return &guard{cmd: cmd, pipe: pipe}, nil
}

// dismiss kills the guard and the rest of its process group.
func (g *guard) dismiss() {
	_ = syscall.Kill(-g.cmd.Process.Pid, syscall.SIGKILL) // It fails only if they are all gone.
	_ = g.cmd.Wait()
}
