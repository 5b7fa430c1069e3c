package main

import (
	"bytes"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"syscall"
	"time"

	"github.com/klauspost/compress/snappy"

	"github.com/quorvet/quorvet/internal/must"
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
	expanded := make([]byte, 1<<20)
	return (&http.Server{Addr: local(floorPort), ReadHeaderTimeout: time.Second, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		sent.Reset()
		if must.Get(sent.ReadFrom(r.Body)); r.URL.Path != "/write" {
			must.Get(snappy.Decode(expanded, sent.Bytes()))
		}
	})}).ListenAndServe()
}

func (f *floor) ping() {
	const rounds = 50
	fd := must.Get(syscall.Socket(syscall.AF_INET, syscall.SOCK_DGRAM, syscall.IPPROTO_ICMP))
	targets := make([]syscall.SockaddrInet4, f.Lines)
	for line := range targets {
		targets[line].Addr = netip.MustParseAddr(address(line)).As4()
	}
	request, reply, next := [32]byte{8}, [32]byte{}, 0
	for range time.Tick(f.Every / rounds) {
		for range f.Lines / rounds {
			must.Do(syscall.Sendto(fd, request[:], 0, &targets[next]))
			next = (next + 1) % f.Lines
		}
		for range f.Lines / rounds {
			must.Get(syscall.Read(fd, reply[:]))
		}
	}
}
