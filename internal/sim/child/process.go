package child

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// A Process is one run of a program. It is safe for concurrent use.
type Process struct {
	cmd      *exec.Cmd
	exited   chan struct{}
	expected atomic.Bool
	onKill   atomic.Pointer[func()]

	mu    sync.Mutex
	usage Usage // as last seen
}

// Start runs cmd in the group. The name appears in errors.
func (g *Group) Start(name string, cmd *exec.Cmd) (*Process, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.closed {
		return nil, errors.New("the group is closed")
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: g.reaper.cmd.Process.Pid}
	if err := cmd.Start(); err != nil {
		return nil, fmt.Errorf("starting %s: %w", name, err)
	}
	p := &Process{cmd: cmd, exited: make(chan struct{})}
	g.running.Go(func() {
		defer close(p.exited)
		_ = cmd.Wait() // ProcessState says how it ended.
		g.mu.Lock()
		defer g.mu.Unlock()
		if p.expected.Load() || g.closed {
			return
		}
		if onKill := p.onKill.Load(); onKill != nil && killed(cmd.ProcessState) {
			go (*onKill)()
		} else if len(g.failed) == 0 {
			g.failed <- fmt.Errorf("%s stopped by itself (%s)%s", name, cmd.ProcessState, lastWords(cmd))
		}
	})
	return p, nil
}

// OnKill has f called, in place of a failure of the group, if somebody else kills or stops the process.
func (p *Process) OnKill(f func()) { p.onKill.Store(&f) }

// killed tells a signal from a crash. A Go program that panics exits with 2, and one that is asked to stop with 0.
func killed(state *os.ProcessState) bool { return !state.Exited() || state.Success() }

// lastWords returns the end of a command's log, if that is a file.
func lastWords(cmd *exec.Cmd) string {
	const most = 2000
	file, ok := cmd.Stderr.(*os.File)
	if !ok || file == os.Stderr {
		return ""
	}
	text, _ := os.ReadFile(file.Name()) // The exit is worth reporting without it.
	return ":\n" + string(text[max(0, len(text)-most):])
}

// ID returns the process id.
func (p *Process) ID() int { return p.cmd.Process.Pid }

// Running reports whether the process has yet to exit. A paused one is running.
func (p *Process) Running() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// Kill ends the process at once, as a crash would, and waits for it.
func (p *Process) Kill() { p.end(syscall.SIGKILL) }

// Stop asks the process to finish, and waits for it.
func (p *Process) Stop() { p.end(syscall.SIGTERM, syscall.SIGCONT) }

// Pause freezes the process, leaving its connections open.
func (p *Process) Pause() { p.signal(syscall.SIGSTOP) }

// Resume undoes Pause.
func (p *Process) Resume() { p.signal(syscall.SIGCONT) }

func (p *Process) end(signals ...os.Signal) {
	p.Usage() // It cannot be read afterwards.
	p.expected.Store(true)
	for _, signal := range signals {
		p.signal(signal)
	}
	<-p.exited
}

func (p *Process) signal(signal os.Signal) {
	_ = p.cmd.Process.Signal(signal) // It fails only if the process has exited.
}

// Usage is what a process has consumed. It is zero on systems without /proc.
type Usage struct {
	// Waited is how long its threads were ready to run, and had no core.
	CPU, Waited time.Duration
	PeakMemory  uint64 // resident bytes
}

// Plus returns the total times and the higher peak.
func (u Usage) Plus(other Usage) Usage {
	return Usage{CPU: u.CPU + other.CPU, Waited: u.Waited + other.Waited, PeakMemory: max(u.PeakMemory, other.PeakMemory)}
}

// Usage returns what the process has consumed so far.
func (p *Process) Usage() Usage {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now, ok := UsageOf(p.ID()); ok && p.Running() {
		now.PeakMemory = max(now.PeakMemory, p.usage.PeakMemory)
		p.usage = now
	}
	return p.usage
}

// UsageOf returns what any process has consumed so far, if that can be read.
func UsageOf(id int) (usage Usage, ok bool) {
	proc, err := procfs.NewProc(id)
	if err != nil {
		return usage, false
	}
	stat, err := proc.Stat()
	if err != nil {
		return usage, false
	}
	usage.CPU = time.Duration(stat.CPUTime() * float64(time.Second))
	if status, err := proc.NewStatus(); err == nil {
		usage.PeakMemory = status.VmHWM
	}
	threads, _ := procfs.AllThreads(id) // Not every kernel counts waits.
	for _, thread := range threads {
		if scheduled, err := thread.Schedstat(); err == nil {
			usage.Waited += time.Duration(scheduled.WaitingNanoseconds)
		}
	}
	return usage, true
}
