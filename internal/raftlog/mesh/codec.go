package mesh

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quorvet/quorvet/internal/raftlog/core"
)

// protocolVersion covers all that replicas send each other.
const protocolVersion = 1

// lane is the purpose of a connection.
type lane string

const (
	// control carries heartbeats, votes and polls, so that no entry delays them.
	control lane = "control"
	bulk    lane = "bulk"
	// transfer carries one fetch of a replica's state.
	transfer lane = "transfer"
)

// hello is the first frame of a connection.
type hello struct {
	Version int    `json:"version"`
	Cluster string `json:"cluster"`
	Lane    lane   `json:"lane"`
	To      uint64 `json:"to"`
	// Address lets a replica with an old membership answer a member that is new to it.
	Address string `json:"address"`
}

const (
	maxHello   = 4 << 10
	maxMessage = 8 << 20
)

func readHello(r io.Reader, cluster string, self uint64) (hello, error) {
	var h hello
	body, err := ReadFrame(r, nil, maxHello)
	if err == nil {
		err = json.Unmarshal(body, &h)
	}
	switch {
	case err != nil:
		return h, err
	case h.Version != protocolVersion:
		return h, fmt.Errorf("the peer speaks version %d of the log's protocol, and this build speaks %d", h.Version, protocolVersion)
	case h.Cluster != cluster:
		return h, fmt.Errorf("the peer belongs to cluster %q, not %q", h.Cluster, cluster)
	case h.To != self:
		return h, fmt.Errorf("the peer wants member %d, and this is member %d", core.Index(h.To), core.Index(self))
	}
	return h, nil
}

// A message is a kind (1 byte), the sender's lineage (8 bytes) and a body.
const (
	messageHeader = 9
	kindRaft      = 'R' // a protobuf
	kindSqueezed  = 'Z' // a protobuf whose only entry is compressed
	kindGuard     = 'G' // JSON
)

func (c *codec) encode(buffer []byte, m core.Message) ([]byte, error) {
	if m.Raft != nil {
		kind, body := byte(kindRaft), m.Raft
		if smaller := c.squeeze(body); smaller != nil {
			kind, body = kindSqueezed, smaller
		}
		buffer = binary.BigEndian.AppendUint64(append(buffer[:0], kind), m.Lineage)
		return proto.MarshalOptions{}.MarshalAppend(buffer, body)
	}
	body, err := json.Marshal(m)
	return append(binary.BigEndian.AppendUint64(append(buffer[:0], kindGuard), m.Lineage), body...), err
}

func (c *codec) decode(data []byte, from, to uint64) (core.Message, error) {
	m := core.Message{From: from, To: to}
	if len(data) < messageHeader {
		return m, errors.New("a message is cut short")
	}
	m.Lineage = binary.BigEndian.Uint64(data[1:])
	switch data[0] {
	case kindGuard:
		return m, json.Unmarshal(data[messageHeader:], &m)
	case kindRaft, kindSqueezed:
		m.Raft = new(pb.Message)
		if err := proto.Unmarshal(data[messageHeader:], m.Raft); err != nil {
			return m, err
		}
		if m.Raft.GetTo() != to || m.Raft.GetFrom() != from && m.Raft.GetType() != pb.MsgReadIndex {
			return m, errors.New("a message names another sender or receiver than its connection")
		}
		if data[0] == kindSqueezed {
			return m, c.expand(m.Raft)
		}
		return m, nil
	}
	return m, fmt.Errorf("a message is of the unknown kind %d", data[0])
}
