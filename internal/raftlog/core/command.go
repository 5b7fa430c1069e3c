package core

import (
	"encoding/binary"
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"
)

// ErrNotLeader says that nothing was proposed, because the node does not lead.
var ErrNotLeader = errors.New("this replica is not the leader")

// A command is stored as one or more consecutive entries, each of them
//
//	flags (1 byte) | proposal id (8 bytes) | a piece of the command
//
// The stored format's version and the peer protocol's cover this layout.
const (
	pieceHeader = 9
	firstPiece  = 1 << 0
	lastPiece   = 1 << 1
)

// A Proposal is a command, cut into entries.
type Proposal struct {
	entries []*pb.Entry
	size    int
}

// Prepare copies a command, whose Step will carry the given id. Any goroutine may call it,
// so that a large command does not keep the node from its heartbeats.
func (n *Node) Prepare(id uint64, command []byte) Proposal {
	p := Proposal{size: len(command)}
	for flags := byte(firstPiece); flags&lastPiece == 0; {
		size := min(len(command), n.cfg.PieceBytes)
		if size == len(command) {
			flags |= lastPiece
		}
		data := append(make([]byte, 0, pieceHeader+size), flags)
		data = binary.BigEndian.AppendUint64(data, id)
		p.entries = append(p.entries, &pb.Entry{Data: append(data, command[:size]...)})
		command, flags = command[size:], flags&^firstPiece
	}
	return p
}

// Propose adds a command to the log.
func (n *Node) Propose(p Proposal) error {
	n.weighCommand(p.size)
	proposal := &pb.Message{Type: pb.MsgProp.Enum(), From: new(n.cfg.ID), Entries: p.entries}
	if !n.leads() || n.raft.Step(proposal) != nil {
		return ErrNotLeader
	}
	return nil
}

// assembler joins the pieces of commands. A leader that fails can leave the
// first pieces of one committed; the entry that follows them discards them.
type assembler struct{ pieces [][]byte }

func (a *assembler) step(e *pb.Entry) Step {
	s := Step{Point: Point{Term: e.GetTerm(), Index: e.GetIndex()}, entry: e}
	held, data := a.pieces, e.GetData()
	a.pieces = nil
	switch {
	case e.GetType() == pb.EntryConfChange:
		change, membership := decodeChange(e)
		s.Proposal, s.Membership = change.GetId(), &membership
	case len(data) > 0:
		if data[0]&firstPiece != 0 {
			held = nil
		}
		held = append(held, data[pieceHeader:])
		if data[0]&lastPiece == 0 {
			s.Partial, a.pieces = true, held
		} else {
			s.Proposal, s.Command = binary.BigEndian.Uint64(data[1:]), held
		}
	}
	return s
}
