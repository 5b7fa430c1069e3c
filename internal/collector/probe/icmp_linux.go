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
// pinger's own, the probe's, and when it was sent. Then all four come again,
// inverted, so that every echo has the same checksum and one packet serves for all.
const (
	sequenceAt, tokenAt, numberAt, timeAt, invertedAt = 6, 8, 16, 24, 32

	echoSize = 2*invertedAt - sequenceAt
	// bufferBytes holds a second of probes that wait for a dead neighbour's address, if the system allows so much.
	bufferBytes = 4 << 20
)

// A pinger sends ICMP echoes, from one socket for each family of addresses.
type pinger struct {
	interfaces
	token   uint64 // tells its echoes from those of other collectors on the host
	sockets [2]echoSocket
	inbox   inbox
}

type echoSocket struct {
	fd      int
	raw     bool
	request []byte
	reply   byte  // its type
	err     error // why it is not open
}

func openPinger() (*pinger, error) {
	p := &pinger{token: rand.Uint64(), sockets: [...]echoSocket{{reply: byte(ipv4.ICMPTypeEchoReply)}, {reply: byte(ipv6.ICMPTypeEchoReply)}}}
	p.sockets[0].err = p.sockets[0].open(unix.AF_INET, ipv4.ICMPTypeEcho, p.token)
	p.sockets[1].err = p.sockets[1].open(unix.AF_INET6, ipv6.ICMPTypeEchoRequest, p.token)
	if err := p.sockets[0].err; err != nil && p.sockets[1].err != nil {
		return nil, fmt.Errorf("cannot ping: %w (put this user's group in the sysctl net.ipv4.ping_group_range, or give the program CAP_NET_RAW)", err)
	}
	return p, nil
}

// open prefers a socket that needs no privilege.
func (s *echoSocket) open(family int, request icmp.Type, token uint64) (err error) {
	if s.fd, err = unix.Socket(family, unix.SOCK_DGRAM|socketFlags, request.Protocol()); err != nil {
		if s.fd, err = unix.Socket(family, unix.SOCK_RAW|socketFlags, request.Protocol()); err != nil {
			return err
		}
		s.raw, err = true, keepOnly(s.fd, family, uint32(token>>32))
	}
	data := append(make([]byte, invertedAt-tokenAt), bytes.Repeat([]byte{0xff}, echoSize-invertedAt)...)
	packet, badPacket := (&icmp.Message{Type: request, Body: &icmp.Echo{ID: int(uint16(token)), Data: data}}).Marshal(nil)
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

func (p *pinger) send(number uint64, to netip.AddrPort) (time.Time, error) {
	s, sent := &p.sockets[0], time.Now()
	if to.Addr().Is6() {
		s = &p.sockets[1]
	}
	if s.err != nil {
		return sent, s.err
	}
	binary.BigEndian.PutUint16(s.request[sequenceAt:], uint16(number))
	binary.BigEndian.PutUint64(s.request[tokenAt:], p.token)
	binary.BigEndian.PutUint64(s.request[numberAt:], number)
	binary.BigEndian.PutUint64(s.request[timeAt:], uint64(sent.UnixNano()))
	for i, b := range s.request[sequenceAt:invertedAt] {
		s.request[invertedAt+i] = ^b
	}
	return sent, sendTo(s.fd, s.request, to.Addr())
}

func (p *pinger) collect(visit func(answer)) {
	for i, s := range p.sockets {
		if s.err != nil {
			continue
		}
		p.inbox.drain(s.fd, func(packet []byte, came time.Time) {
			if s.raw && i == 0 { // It has its IP header.
				packet = packet[min(len(packet), 4*int(packet[0]&0xf)):]
			}
			if len(packet) == echoSize && packet[0] == s.reply && binary.BigEndian.Uint64(packet[tokenAt:]) == p.token {
				sent := time.Unix(0, int64(binary.BigEndian.Uint64(packet[timeAt:])))
				visit(answer{number: binary.BigEndian.Uint64(packet[numberAt:]), took: came.Sub(sent)})
			}
		})
	}
}

func (*pinger) forget(uint64) {}

func (p *pinger) close() {
	for _, s := range p.sockets {
		if s.fd >= 0 {
			_ = unix.Close(s.fd)
		}
	}
}
