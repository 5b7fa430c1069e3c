package mesh

import (
	"bytes"
	"encoding/json"
	"errors"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/quorvet/quorvet/internal/raftlog/core"
)

func TestHelloRefusesStrangers(t *testing.T) {
	for want, h := range map[string]hello{
		"speaks version 2":   {Version: 2, Cluster: "c", To: 1},
		`cluster "other"`:    {Version: protocolVersion, Cluster: "other", To: 1},
		"and this is member": {Version: protocolVersion, Cluster: "c", To: 2},
	} {
		var conn bytes.Buffer
		body, _ := json.Marshal(h)
		_ = WriteFrame(&conn, body)
		if _, err := readHello(&conn, "c", 1); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v gave %v, not %q", h, err, want)
		}
	}
}

func TestFrameRefusesDamageAndExcess(t *testing.T) {
	var frame bytes.Buffer
	_ = WriteFrame(&frame, []byte("body"))
	if _, err := ReadFrame(bytes.NewReader(frame.Bytes()), nil, 3); err == nil {
		t.Error("a frame over the limit was read")
	}
	frame.Bytes()[frameHeader] ^= 1
	if _, err := ReadFrame(&frame, nil, 4); !errors.Is(err, ErrChecksum) {
		t.Errorf("a changed frame gave %v", err)
	}
}

// Whatever decodes must encode to something that decodes to the same.
func FuzzMessage(f *testing.F) {
	c := newCodec()
	for _, m := range []core.Message{
		{Lineage: 3, Raft: &pb.Message{Type: pb.MsgApp.Enum(), From: new(uint64(1)), To: new(uint64(2))}},
		{Poll: &core.Poll{Nonce: 1<<64 - 1, Raise: 9}},
		{Answer: &core.Answer{Nonce: 5, Suspect: true}},
	} {
		data, _ := c.encode(nil, m)
		if _, err := c.decode(data, 1, 2); err != nil {
			f.Fatal(err)
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := c.decode(data, 1, 2)
		if err != nil {
			return
		}
		once, _ := c.encode(nil, m)
		m, err = c.decode(once, 1, 2)
		if twice, _ := c.encode(nil, m); err != nil || !bytes.Equal(once, twice) {
			t.Fatalf("%q became %q: %v", once, twice, err)
		}
	})
}
