package probe

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"
)

// An echo is a header and then three numbers: the pinger's own, the probe's, and when it was sent.
const (
	headerSize = 8
	echoSize   = headerSize + 3*8
	// bufferBytes holds a second of probes that wait for a dead neighbour's address, if the system allows so much.
	bufferBytes = 4 << 20
)

// A pinger sends ICMP echoes, from one socket for each family of addresses.
type pinger struct {
	interfaces
	token   uint64 // tells its echoes from those of other collectors on the host
	sockets [2]echoSocket
	packet  [60 + echoSize]byte // with room for an IP header
	control [64]byte
}

type echoSocket struct {
	fd             int
	raw            bool
	request, reply icmp.Type
	err            error // why it is not open
}

func openPinger() (*pinger, error) {
	p := &pinger{token: rand.Uint64(), sockets: [...]echoSocket{
		{request: ipv4.ICMPTypeEcho, reply: ipv4.ICMPTypeEchoReply}, {request: ipv6.ICMPTypeEchoRequest, reply: ipv6.ICMPTypeEchoReply},
	}}
	for i, family := range []int{unix.AF_INET, unix.AF_INET6} {
		p.sockets[i].err = p.sockets[i].open(family, uint32(p.token>>32))
	}
	if err := p.sockets[0].err; err != nil && p.sockets[1].err != nil {
		return nil, fmt.Errorf("cannot ping: %w (put this user's group in the sysctl net.ipv4.ping_group_range, or give the program CAP_NET_RAW)", err)
	}
	return p, nil
}

// open prefers a socket that needs no privilege.
func (s *echoSocket) open(family int, token uint32) (err error) {
	if s.fd, err = unix.Socket(family, unix.SOCK_DGRAM|socketFlags, s.request.Protocol()); err != nil {
		if s.fd, err = unix.Socket(family, unix.SOCK_RAW|socketFlags, s.request.Protocol()); err != nil {
			return err
		}
		s.raw, err = true, keepOnly(s.fd, family, token)
	}
	return errors.Join(err,
		unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1),
		unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVBUF, bufferBytes),
		unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_SNDBUF, bufferBytes))
}

// keepOnly filters a raw socket, which would otherwise fill with all the host's ICMP.
func keepOnly(fd, family int, token uint32) error {
	skipHeader := unix.SockFilter{Code: unix.BPF_LDX | unix.BPF_B | unix.BPF_MSH}
	if family == unix.AF_INET6 {
		skipHeader = unix.SockFilter{Code: unix.BPF_LDX | unix.BPF_IMM} // It has none.
	}
	program := []unix.SockFilter{
		skipHeader,
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_IND, K: headerSize},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: token, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 16},
		{Code: unix.BPF_RET | unix.BPF_K},
	}
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}

func (p *pinger) send(number uint64, to netip.AddrPort) (time.Time, error) {
	family, address := socketAddress(netip.AddrPortFrom(to.Addr(), 0))
	s := &p.sockets[0]
	if family == unix.AF_INET6 {
		s = &p.sockets[1]
	}
	sent, data := time.Now(), p.packet[:0]
	if s.err != nil {
		return sent, s.err
	}
	for _, n := range [...]uint64{p.token, number, uint64(sent.UnixNano())} {
		data = binary.BigEndian.AppendUint64(data, n)
	}
	packet, err := (&icmp.Message{Type: s.request, Body: &icmp.Echo{ID: int(uint16(p.token)), Seq: int(uint16(number)), Data: data}}).Marshal(nil)
	if err != nil {
		return sent, err
	}
	return sent, unix.Sendto(s.fd, packet, 0, address)
}

func (p *pinger) collect(visit func(answer)) {
	for i, s := range p.sockets {
		for s.err == nil {
			size, controlSize, _, _, err := unix.Recvmsg(s.fd, p.packet[:], p.control[:], 0)
			if err != nil {
				break
			}
			packet := p.packet[:size]
			if s.raw && i == 0 {
				packet = packet[min(size, 4*int(packet[0]&0xf)):]
			}
			if a, ok := p.read(s, packet, p.control[:controlSize]); ok {
				visit(a)
			}
		}
	}
}

func (p *pinger) read(s echoSocket, packet, control []byte) (answer, bool) {
	message, err := icmp.ParseMessage(s.reply.Protocol(), packet)
	if err != nil || message.Type != s.reply || len(packet) != echoSize || binary.BigEndian.Uint64(packet[headerSize:]) != p.token {
		return answer{}, false
	}
	a := answer{number: binary.BigEndian.Uint64(packet[headerSize+8:])}
	if _, stamp, _, err := unix.ParseOneSocketControlMessage(control); err == nil && len(stamp) == 16 {
		came := time.Unix(int64(binary.NativeEndian.Uint64(stamp)), int64(binary.NativeEndian.Uint64(stamp[8:])))
		a.took = came.Sub(time.Unix(0, int64(binary.BigEndian.Uint64(packet[headerSize+16:]))))
	}
	return a, true
}

func (*pinger) forget(uint64) {}

func (p *pinger) close() {
	for _, s := range p.sockets {
		if s.fd >= 0 {
			_ = unix.Close(s.fd)
		}
	}
}
