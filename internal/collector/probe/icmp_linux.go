package probe

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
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
	// A firewall knows a session of pings by its socket's identifier, and may keep one on a dead path for as long as it is used.
	// So a socket sends for only sessionLength.
	sessionLength = 30 * time.Second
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
	opened  time.Time    // when the first of those was
	retired []echoSocket // whose answers may still come
	err     error        // why it has none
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
		p.families[i].err, p.families[i].opened = p.families[i].grow(), time.Now()
	}
	if err := p.families[0].err; err != nil && p.families[1].err != nil {
		if errors.Is(err, os.ErrPermission) {
			err = fmt.Errorf("%w (put this user's group in the sysctl net.ipv4.ping_group_range, or give the program CAP_NET_RAW)", err)
		}
		return nil, fmt.Errorf("cannot ping: %w", err)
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

// renew begins a new session once the last is old, and closes its sockets once their answers have come.
func (f *family) renew() {
	age := time.Since(f.opened)
	if age > 2*timeout {
		closeAll(f.retired)
		f.retired = nil
	}
	if age > sessionLength && f.err == nil {
		if f.opened = time.Now(); f.grow() == nil {
			last := len(f.sockets) - 1
			f.retired, f.sockets, f.inUse = f.sockets[:last], []echoSocket{f.sockets[last]}, 0
		}
	}
}

func closeAll(sockets []echoSocket) {
	for _, s := range sockets {
		_ = unix.Close(s.fd)
	}
}

// open prefers a socket that needs no privilege.
func (s *echoSocket) open(family int, request icmp.Type) (err error) {
	if s.fd, err = unix.Socket(family, unix.SOCK_DGRAM|socketFlags, request.Protocol()); err != nil {
		if s.fd, err = unix.Socket(family, unix.SOCK_RAW|socketFlags, request.Protocol()); err != nil {
			return err
		}
		s.raw, err = true, errors.Join(keepOnly(s.fd, family, uint32(s.token>>32)), tellErrors(s.fd, family))
	}
	data := append(make([]byte, invertedAt-tokenAt), bytes.Repeat([]byte{0xff}, echoSize-invertedAt)...)
	packet, badPacket := (&icmp.Message{Type: request, Body: &icmp.Echo{ID: int(uint16(s.token)), Data: data}}).Marshal(nil)
	s.request = packet
	return errors.Join(err, badPacket,
		unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1),
		unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVBUF, bufferBytes),
		unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_SNDBUF, bufferBytes))
}

// tellErrors has a raw socket report an echo that this machine's own queue drops, which would otherwise pass for a line's loss.
// The socket then also queues the errors that routers send, and fails its next call after each.
func tellErrors(fd, family int) error {
	if family == unix.AF_INET6 {
		return unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_RECVERR, 1)
	}
	return unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_RECVERR, 1)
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

func (p *pinger) Send(number uint64, to netip.AddrPort) (err error) {
	f := &p.families[0]
	if to.Addr().Is6() {
		f = &p.families[1]
	}
	if f.err != nil {
		return f.err
	}
	for range f.sockets {
		if err = f.sockets[f.inUse].send(number, to.Addr()); !f.sockets[f.inUse].full(err) {
			return err
		}
		f.inUse = (f.inUse + 1) % len(f.sockets)
	}
	if len(f.sockets) == mostSockets || f.grow() != nil {
		return err
	}
	return f.sockets[f.inUse].send(number, to.Addr())
}

func (s *echoSocket) send(number uint64, to netip.Addr) error {
	sent := time.Now()
	binary.BigEndian.PutUint16(s.request[sequenceAt:], uint16(number))
	binary.BigEndian.PutUint64(s.request[tokenAt:], s.token)
	binary.BigEndian.PutUint64(s.request[numberAt:], number)
	binary.BigEndian.PutUint64(s.request[timeAt:], uint64(sent.UnixNano()))
	for i, b := range s.request[sequenceAt:invertedAt] {
		s.request[invertedAt+i] = ^b
	}
	err := sendTo(s.fd, s.request, to)
	for try := 0; err != nil && s.raw && try < 3 && !errors.Is(err, unix.ENOBUFS); try++ { // It may be a router's word on another echo.
		err = sendTo(s.fd, s.request, to)
	}
	return err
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

func (p *pinger) Collect(visit func(Answer)) {
	for i := range p.families {
		f := &p.families[i]
		for _, sockets := range [...][]echoSocket{f.retired, f.sockets} {
			for _, s := range sockets {
				p.collectFrom(f, s, visit)
			}
		}
		f.renew()
	}
}

func (p *pinger) collectFrom(f *family, s echoSocket, visit func(Answer)) {
	if s.raw { // Errors would fill its buffer.
		p.inbox.drain(s.fd, unix.MSG_ERRQUEUE, func([]byte, netip.Addr, time.Time) {})
	}
	p.inbox.drain(s.fd, 0, func(packet []byte, from netip.Addr, came time.Time) {
		if s.raw && f.domain == unix.AF_INET { // It has its IP header.
			packet = packet[min(len(packet), 4*int(packet[0]&0xf)):]
		}
		if len(packet) == echoSize && packet[0] == f.reply && binary.BigEndian.Uint64(packet[tokenAt:]) == s.token {
			sent := time.Unix(0, int64(binary.BigEndian.Uint64(packet[timeAt:])))
			visit(Answer{Number: binary.BigEndian.Uint64(packet[numberAt:]), From: from, Took: came.Sub(sent)})
		}
	})
}

func (*pinger) Forget(uint64) {}

func (p *pinger) Close() {
	for _, f := range p.families {
		closeAll(f.sockets)
		closeAll(f.retired)
	}
}
