package main

import (
	"encoding/binary"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/internal/support/must"
)

const tunnelTopology = `
ip link set lo up
echo 0 0 >/proc/sys/net/ipv4/ping_group_range
ip address add 10.0.0.1/30 dev access; ip link set access up txqueuelen 10000
ip route add 10.1.0.0/16 dev access
`

// A tunnel is a TUN device behind which a made-up access network answers pings, and requests to connect. Its lock guards the lines.
type tunnel struct {
	sync.Mutex
	device *os.File
	lines  []access.Line
	began  time.Time
}

func openTunnel(r *rig, lines []access.Line) *tunnel {
	fd, request := must.Get(unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)), must.Get(unix.NewIfreq("access"))
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	must.Do(unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	r.output("bash", "-ec", tunnelTopology)
	t := &tunnel{device: os.NewFile(uintptr(fd), "tun"), lines: lines, began: time.Now()}
	go t.serve()
	return t
}

// Where the fields of an IPv4 header with no options are.
const protocolAt, sourceAt, destinationAt, headerSize = 9, 12, 16, 20

func (t *tunnel) serve() {
	written := make([]chan struct{}, len(t.lines)) // by line, closed once its latest answer is
	for buffer := make([]byte, 1500); ; {
		packet := buffer[:must.Get(t.device.Read(buffer))]
		if len(packet) < headerSize+8 || packet[0] != 0x45 {
			continue
		}
		line, answer := access.LineAt(netip.AddrFrom4([4]byte(packet[destinationAt:]))), answerTo(packet)
		if answer == nil || line < 0 || line >= len(t.lines) {
			continue
		}
		t.Lock()
		delay, answered := t.lines[line].Ping(time.Since(t.began))
		t.Unlock()
		if !answered {
			continue
		}
		ahead, own := written[line], make(chan struct{})
		written[line] = own
		time.AfterFunc(delay, func() {
			if ahead != nil { // A line's queues keep the order of its packets.
				<-ahead
			}
			must.Get(t.device.Write(answer))
			close(own)
		})
	}
}

// answerTo returns the answer to an echo request or a SYN, and nil for any other packet.
func answerTo(packet []byte) []byte {
	const echoRequest, syn, ack = 8, 2, 16
	answer := slices.Clone(packet)
	copy(answer[sourceAt:], packet[destinationAt:headerSize])
	copy(answer[destinationAt:], packet[sourceAt:destinationAt])
	asked, body := packet[headerSize:], answer[headerSize:]
	switch protocol := packet[protocolAt]; {
	case protocol == unix.IPPROTO_ICMP && asked[0] == echoRequest:
		clear(body[:4])
		binary.BigEndian.PutUint16(body[2:], checksum(body))
	case protocol == unix.IPPROTO_TCP && len(asked) >= 20 && asked[13] == syn:
		copy(body, asked[2:4])
		copy(body[2:], asked[:2])
		binary.BigEndian.PutUint32(body[8:], binary.BigEndian.Uint32(asked[4:])+1)
		body[13] |= ack
		echoTimestamp(body[20:])
		clear(body[16:18])
		pseudoHeader := binary.BigEndian.AppendUint16(append(slices.Clone(answer[sourceAt:headerSize]), 0, protocol), uint16(len(body)))
		binary.BigEndian.PutUint16(body[16:], checksum(append(pseudoHeader, body...)))
	default:
		return nil
	}
	return answer
}

// echoTimestamp has a SYN's options say which request they answer.
func echoTimestamp(options []byte) {
	const noOperation, timestamp = 1, 8
	for len(options) >= 10 && options[0] != timestamp {
		if options[0] == noOperation {
			options = options[1:]
		} else {
			options = options[min(max(int(options[1]), 2), len(options)):]
		}
	}
	if len(options) >= 10 {
		copy(options[6:10], options[2:6])
	}
}

func checksum(data []byte) uint16 {
	sum := 0
	for i, b := range data {
		sum += int(b) << (8 * (1 - i%2))
	}
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return ^uint16(sum)
}
