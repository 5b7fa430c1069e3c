package probe

import (
	"bytes"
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

// An echo's header ends with its sequence number. Three numbers follow: the
// socket's own, the probe's, and when it was sent. Then all four come again,
// inverted, so that every echo has the same checksum and one packet serves for all.
const (
	sequenceAt, tokenAt, numberAt, timeAt, invertedAt = 6, 8, 16, 24, 32

	echoSize = 2*invertedAt - sequenceAt
	// bufferBytes is asked for each way. The system may silently give less.
	bufferBytes = 4 << 20
	// mostSockets hold over 100,000 echoes, even with the usual cap of 208 KiB each.
	mostSockets = 256
)

// A pinger sends ICMP echoes.
//
// An echo to a dead neighbour stays in its socket's send buffer for seconds, while the kernel asks for its
// address, and the system may allow room for only a few hundred. So a pinger opens more sockets as they fill.
type pinger struct {
	interfaces
	families [2]family
	inbox    inbox
}

// A family holds the sockets for one kind of address.
type family struct {
	domain  int
	request icmp.Type
	reply   byte // its type
	sockets []echoSocket
	inUse   int
	err     error // why it has none
}

type echoSocket struct {
	fd      int
	raw     bool
	token   uint64 // tells its echoes from those of other sockets on the host
	request []byte
}

func openPinger() (*pinger, error) {
	p := &pinger{families: [...]family{
		{domain: unix.AF_INET, request: ipv4.ICMPTypeEcho, reply: byte(ipv4.ICMPTypeEchoReply)},
		{domain: unix.AF_INET6, request: ipv6.ICMPTypeEchoRequest, reply: byte(ipv6.ICMPTypeEchoReply)},
	}}
	for i := range p.families {
		p.families[i].err = p.families[i].grow()
	}
	if err := p.families[0].err; err != nil && p.families[1].err != nil {
		return nil, fmt.Errorf("cannot ping: %w (put this user's group in the sysctl net.ipv4.ping_group_range, or give the program CAP_NET_RAW)", err)
	}
	return p, nil
}

// grow opens a socket, and puts it in use.
func (f *family) grow() error {
	s := echoSocket{token: rand.Uint64()}
	if err := s.open(f.domain, f.request); err != nil {
		if s.fd >= 0 {
			_ = unix.Close(s.fd)
		}
		return err
	}
	f.sockets, f.inUse = append(f.sockets, s), len(f.sockets)
	return nil
}

// open prefers a socket that needs no privilege.
func (s *echoSocket) open(family int, request icmp.Type) (err error) {
	if s.fd, err = unix.Socket(family, unix.SOCK_DGRAM|socketFlags, request.Protocol()); err != nil {
		if s.fd, err = unix.Socket(family, unix.SOCK_RAW|socketFlags, request.Protocol()); err != nil {
			return err
		}
		s.raw, err = true, keepOnly(s.fd, family, uint32(s.token>>32))
	}
	data := append(make([]byte, invertedAt-tokenAt), bytes.Repeat([]byte{0xff}, echoSize-invertedAt)...)
	packet, badPacket := (&icmp.Message{Type: request, Body: &icmp.Echo{ID: int(uint16(s.token)), Data: data}}).Marshal(nil)
	s.request = packet
	return errors.Join(err, badPacket,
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
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_IND, K: tokenAt},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: token, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 16},
		{Code: unix.BPF_RET | unix.BPF_K},
	}
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}

func (p *pinger) send(number uint64, to netip.AddrPort) (sent time.Time, err error) {
	f := &p.families[0]
	if to.Addr().Is6() {
		f = &p.families[1]
	}
	if f.err != nil {
		return time.Now(), f.err
	}
	for range f.sockets {
		if sent, err = f.sockets[f.inUse].send(number, to.Addr()); !f.sockets[f.inUse].full(err) {
			return sent, err
		}
		f.inUse = (f.inUse + 1) % len(f.sockets)
	}
	if len(f.sockets) == mostSockets || f.grow() != nil {
		return sent, err
	}
	return f.sockets[f.inUse].send(number, to.Addr())
}

func (s *echoSocket) send(number uint64, to netip.Addr) (time.Time, error) {
	sent := time.Now()
	binary.BigEndian.PutUint16(s.request[sequenceAt:], uint16(number))
	binary.BigEndian.PutUint64(s.request[tokenAt:], s.token)
	binary.BigEndian.PutUint64(s.request[numberAt:], number)
	binary.BigEndian.PutUint64(s.request[timeAt:], uint64(sent.UnixNano()))
	for i, b := range s.request[sequenceAt:invertedAt] {
		s.request[invertedAt+i] = ^b
	}
	return sent, sendTo(s.fd, s.request, to)
}

// full reports whether a send failed for want of room in the socket. ENOBUFS may also mean that the neighbour table is full.
func (s *echoSocket) full(err error) bool {
	if !errors.Is(err, unix.ENOBUFS) {
		return errors.Is(err, unix.EAGAIN)
	}
	held, _ := unix.IoctlGetInt(s.fd, unix.SIOCOUTQ)
	room, _ := unix.GetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_SNDBUF)
	return 2*held > room
}

func (p *pinger) collect(visit func(answer)) {
	for _, f := range p.families {
		for _, s := range f.sockets {
			p.inbox.drain(s.fd, func(packet []byte, came time.Time) {
				if s.raw && f.domain == unix.AF_INET { // It has its IP header.
					packet = packet[min(len(packet), 4*int(packet[0]&0xf)):]
				}
				if len(packet) == echoSize && packet[0] == f.reply && binary.BigEndian.Uint64(packet[tokenAt:]) == s.token {
					sent := time.Unix(0, int64(binary.BigEndian.Uint64(packet[timeAt:])))
					visit(answer{number: binary.BigEndian.Uint64(packet[numberAt:]), took: came.Sub(sent)})
				}
			})
		}
	}
}

func (*pinger) forget(uint64) {}

func (p *pinger) close() {
	for _, f := range p.families {
		for _, s := range f.sockets {
			_ = unix.Close(s.fd)
		}
	}
}
