//go:build !race

package quiet

import (
	"io"
	"os"
	"syscall"
	"unsafe"
)

// mostBytes keeps each call short, since the goroutine cannot be preempted in it.
const mostBytes = 64 << 10

type stream struct{ raw syscall.RawConn }

func of(f file) io.ReadWriter {
	raw, err := f.SyscallConn()
	if err != nil {
		return f
	}
	return stream{raw}
}

// call repeats a system call for as long as it would block. when waits in Go's poller, and heeds deadlines.
func call(when func(func(uintptr) bool) error, name string, number uintptr, b []byte) (int, error) {
	var n uintptr
	var errno syscall.Errno
	err := when(func(fd uintptr) bool {
		n, _, errno = syscall.RawSyscall(number, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(min(len(b), mostBytes)))
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError(name, errno)
	}
	return int(n), nil
}

func (s stream) Read(b []byte) (int, error) {
	n, err := call(s.raw.Read, "read", syscall.SYS_READ, b)
	if n == 0 && err == nil && len(b) > 0 {
		return 0, io.EOF
	}
	return n, err
}

func (s stream) Write(b []byte) (written int, err error) {
	for written < len(b) && err == nil {
		var n int
		n, err = call(s.raw.Write, "write", syscall.SYS_WRITE, b[written:])
		written += n
	}
	return written, err
}
