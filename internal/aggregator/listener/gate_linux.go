package listener

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A gate lets a goroutine wait for an epoll set in Go's own poller. A wait in the kernel would keep the runtime's
// monitor thread polling for 10 ms each time. If Go watched the set itself, every packet of a rush would wake a
// thread. So Go watches a second set, which holds the first and is armed only during a wait.
type gate struct {
	inner int
	outer *os.File
	raw   syscall.RawConn
}

func newGate(inner int) (*gate, error) {
	outer, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	err = errors.Join(unix.SetNonblock(outer, true), unix.EpollCtl(outer, unix.EPOLL_CTL_ADD, inner, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	g := &gate{inner: inner, outer: os.NewFile(uintptr(outer), "epoll")}
	if err == nil {
		err = g.outer.SetReadDeadline(time.Time{}) // It fails unless Go's poller has taken the file.
	}
	if err == nil {
		g.raw, err = g.outer.SyscallConn()
	}
	if err != nil {
		g.close()
		return nil, err
	}
	return g, nil
}

// await returns once the inner set has events, or at the deadline.
func (g *gate) await(deadline time.Time) {
	_ = g.outer.SetReadDeadline(deadline) // It has worked before.
	armed := false
	_ = g.raw.Read(func(outer uintptr) bool { // It fails only at the deadline.
		if !armed {
			armed = true
			if unix.EpollCtl(int(outer), unix.EPOLL_CTL_MOD, g.inner, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}) != nil {
				return true
			}
		}
		return readyEvents(int(outer), make([]unix.EpollEvent, 1)) > 0
	})
}

func (g *gate) close() { g.outer.Close() }

// readyEvents takes the events that an epoll set has now. It cannot block, and so need not tell Go's scheduler.
func readyEvents(epoll int, events []unix.EpollEvent) int {
	n, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}
