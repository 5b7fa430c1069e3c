package aggregator

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// This file decides which aggregators are heard. The checks are on the connection,
// at every read, so they cover every kind of message and connections that are already open.
//
// A removed aggregator is never heard. Beyond that, the log judges its own peers: its
// recovery must reach across restores and changes of members, so each of its messages
// bears a lineage. On every other protocol a peer must be a member of the same lineage.
// The dialler sends its lineage as the connection's first bytes, and does not wait for an answer.

// noLineage is that of a replica with no state yet. It holds nothing wrong, so any lineage hears it.
const noLineage = math.MaxUint64

var errNotHeard = errors.New("the aggregator at the other end was removed, has an old certificate, or is from another restore")

func (s *node) lineage() uint64 {
	if head := s.store.Head(); head.Current != nil || head.Lineage != 0 {
		return head.Lineage
	}
	return noLineage
}

func peerIdentity(id uint64) principal.Identity {
	return principal.Identity{Role: principal.Aggregator, Name: strconv.FormatUint(id-1, 10)}
}

// isRemoved goes by the folder as well as the state, so it knows of removals that an old or restored disk does not.
func (s *node) isRemoved(id uint64) bool { return s.isRevoked(peerIdentity(id)) }

// isMember also says yes while no members are known.
func (s *node) isMember(id uint64) bool {
	members := s.source.Status().Members
	return len(members) == 0 || slices.ContainsFunc(members, func(m raftlog.Member) bool { return m.ID == id }) || s.store.Head().IsMerger(id)
}

// guardDialled returns a new connection to a peer, which ends once that peer must not be heard.
func (s *node) guardDialled(conn *tls.Conn, id uint64, protocol string, own func() uint64) (net.Conn, error) {
	lineage, check := own(), s.Folder.Credentials.Watch(conn.ConnectionState())
	trusted := func() bool { return !s.isRemoved(id) && check() == nil }
	if protocol == logProtocol {
		return guarded{conn, trusted}, nil
	}
	if _, err := conn.Write(binary.BigEndian.AppendUint64(nil, lineage)); err != nil {
		conn.Close()
		return nil, err
	}
	return announced{guarded{conn, func() bool { return trusted() && s.isMember(id) && own() == lineage }}}, nil
}

// fromLog passes on the log's connections, for as long as their aggregators are not removed.
func (s *node) fromLog(serve func(conn net.Conn, from uint64)) func(net.Conn, principal.Identity) {
	return func(conn net.Conn, who principal.Identity) {
		index, err := strconv.ParseUint(who.Name, 10, 32)
		if err != nil || s.isRevoked(who) {
			conn.Close()
			return
		}
		serve(guarded{conn, func() bool { return !s.isRevoked(who) }}, index+1)
	}
}

// fromPeer is fromLog for any other protocol among aggregators.
func (s *node) fromPeer(serve func(conn net.Conn, from uint64)) func(net.Conn, principal.Identity) {
	return s.fromLog(func(conn net.Conn, from uint64) {
		var claim [8]byte
		_ = conn.SetReadDeadline(time.Now().Add(dialTimeout))
		_, err := io.ReadFull(conn, claim[:])
		_ = conn.SetReadDeadline(time.Time{})
		theirs := binary.BigEndian.Uint64(claim[:])
		heard := func() bool {
			ours := s.lineage()
			if theirs < ours && ours != noLineage {
				s.contact.superseded.Store(from, time.Now())
			}
			return (theirs == ours || theirs == noLineage || ours == noLineage) && s.isMember(from)
		}
		if err != nil || !heard() {
			conn.Close()
			return
		}
		serve(guarded{conn, heard}, from)
	})
}

// isSuperseded reports whether a peer was lately refused for running on a disk from before a restore.
func (s *Server) isSuperseded(id uint64) bool {
	refused, ok := s.contact.superseded.Load(id)
	return ok && time.Since(refused.(time.Time)) < 3*pulse
}

// A guarded connection drops what it reads, and closes, once its peer is not heard.
type guarded struct {
	net.Conn
	heard func() bool
}

func (g guarded) Read(b []byte) (int, error) {
	n, err := g.Conn.Read(b)
	if n > 0 && !g.heard() {
		g.Close()
		return 0, errNotHeard
	}
	return n, err
}

// An announced connection also stops writing then, since the lineage that it announced may have changed.
type announced struct{ guarded }

func (a announced) Write(b []byte) (int, error) {
	if !a.heard() {
		a.Close()
		return 0, errNotHeard
	}
	return a.Conn.Write(b)
}
