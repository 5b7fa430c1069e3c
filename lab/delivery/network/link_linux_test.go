package network

import (
	"encoding/binary"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorvet/quorvet/internal/support/must"
)

const (
	oneWay   = 15 * time.Millisecond
	loss     = 0.001
	byteTime = 8 * time.Nanosecond // at 1 Gbit/s
)

// carried counts the bytes sent from each port.
var carried [1 << 16]atomic.Int64

type packet struct {
	data []byte
	due  time.Time
}

// link makes 127.0.0.2 a distant way to reach 127.0.0.1, so that the kernel's own TCP meets delay and
// loss. It reflects each packet with its addresses swapped. What a port sends is limited to 1 Gbit/s.
func link(b *testing.B, mtu int) {
	if devices := must.Get(net.Interfaces()); len(devices) != 1 || devices[0].Flags&net.FlagUp != 0 {
		b.Skip("run it in an empty network namespace")
	}
	fd := must.Get(unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0))
	request := must.Get(unix.NewIfreq("far"))
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	must.Do(unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	must.Do(os.WriteFile("/proc/sys/net/ipv4/conf/far/route_localnet", []byte("1"), 0))
	must.Do(exec.Command("ip", "address", "add", "127.0.0.1", "peer", "127.0.0.2", "dev", "far").Run())
	must.Do(exec.Command("ip", "link", "set", "far", "mtu", strconv.Itoa(mtu), "txqueuelen", "30000", "up").Run())
	go reflect(fd)
}

func reflect(fd int) {
	queues, free := map[uint16]chan packet{}, map[uint16]time.Time{}
	for buffer := make([]byte, 1<<16); ; {
		data := append([]byte(nil), buffer[:must.Get(unix.Read(fd, buffer))]...)
		if data[0]>>4 != 4 || rand.Float64() < loss {
			continue
		}
		data[15], data[19] = data[19], data[15] // The checksums stay right.
		port, sent := binary.BigEndian.Uint16(data[20:]), time.Now()
		carried[port].Add(int64(len(data)))
		if free[port].After(sent) {
			sent = free[port]
		}
		free[port] = sent.Add(time.Duration(len(data)) * byteTime)
		if queues[port] == nil {
			queues[port] = make(chan packet, 1<<14)
			go release(fd, queues[port])
		}
		queues[port] <- packet{data, free[port].Add(oneWay)}
	}
}

func release(fd int, queue <-chan packet) {
	for p := range queue {
		time.Sleep(time.Until(p.due))
		must.Get(unix.Write(fd, p.data))
	}
}
