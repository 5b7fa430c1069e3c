package main

import (
	"bytes"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"github.com/klauspost/compress/snappy"

	"github.com/quorvet/quorvet/internal/support/must"
)

// floor does the least that any collector must: it moves the packets or the bytes, and looks at none of them.
// It is also the lines' TCP server.
type floor struct {
	Job   string        `arg:"" enum:"ping,read,accept"`
	Lines int           `arg:"" optional:""`
	Every time.Duration `arg:"" optional:""`
}

func (f *floor) Run(*rig) error {
	runtime.GOMAXPROCS(1)
	switch f.Job {
	case "ping":
		f.ping()
	case "accept":
		for listener := must.Get(net.Listen("tcp", ":80")); ; {
			if conn, err := listener.Accept(); err == nil {
				_ = conn.Close()
			}
		}
	}
	var sent bytes.Buffer
	expanded := make([]byte, 1<<24)
	return (&http.Server{Addr: local(floorPort), ReadHeaderTimeout: time.Second, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		sent.Reset()
		if must.Get(sent.ReadFrom(r.Body)); r.URL.Path == "/api/v1/write" {
			must.Get(snappy.Decode(expanded, sent.Bytes()))
		}
	})}).ListenAndServe()
}

// ping only sends. On a virtual link the kernel also does the target's work, and delivers the answer, within that call.
func (f *floor) ping() {
	rounds := int(f.Every / (100 * time.Millisecond))
	fd := must.Get(syscall.Socket(syscall.AF_INET, syscall.SOCK_DGRAM, syscall.IPPROTO_ICMP))
	targets := make([]syscall.RawSockaddrInet4, f.Lines)
	for line := range targets {
		targets[line] = syscall.RawSockaddrInet4{Family: syscall.AF_INET, Addr: netip.MustParseAddr(address(line)).As4()}
	}
	request, next := [32]byte{8}, 0
	for range time.Tick(f.Every / time.Duration(rounds)) {
		for range f.Lines / rounds {
			if _, _, errno := syscall.RawSyscall6(syscall.SYS_SENDTO, uintptr(fd), uintptr(unsafe.Pointer(&request)), uintptr(len(request)), 0,
				uintptr(unsafe.Pointer(&targets[next])), syscall.SizeofSockaddrInet4); errno != 0 {
				panic(errno)
			}
			next = (next + 1) % f.Lines
		}
	}
}
