package wire

import (
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/relays"
)

// Relayed tells a committee which relays feed some of its nodes. Of three, a member uses the one whose share has its seat.
type Relayed struct {
	Committee int            `json:"committee"`
	Nodes     []string       `json:"nodes"`
	Relays    []RelayContact `json:"relays"`
}

// A RelayContact says how to reach a relay, and how to know it.
type RelayContact struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// Key is zero until the relay has joined. Once it is revoked, only the serial is left, which fits no key.
	Key principal.Pin `json:"key,omitzero"`
}

// A StreamID names the samples that a relay sends to one share of one committee.
type StreamID struct {
	Committee int          `json:"committee"`
	Share     relays.Share `json:"share"`
}

// RelayDutyPath is where a relay posts the Versions of the streams that it has, as a list, and gets its RelayDuty. Only replicas serve it.
const RelayDutyPath = "/relay-duty/1"

// A RelayDuty is all that a relay is told: its own nodes' lines, and the members that it feeds.
type RelayDuty struct {
	Nodes []string `json:"nodes"`
	// Terms is by node. A node has a new one each time that it is given to the relay, which may not have heard that it was away.
	Terms   map[string]int64 `json:"terms,omitempty"`
	Streams []RelayStream    `json:"streams"`
	// Address is where collectors look for it.
	Address string `json:"address"`
	// Aggregators has the replicas' addresses. The rest is as in an Assignment.
	Aggregators []string      `json:"aggregators"`
	Removed     []int         `json:"removed,omitempty"`
	Renewed     map[int]int64 `json:"renewed,omitempty"`
	Proof       string        `json:"proof,omitempty"`
}

// A RelayStream covers both the present epoch and any coming one, so that members can warm up.
type RelayStream struct {
	StreamID
	// Version changes whenever the rest may have. If the relay has it already, the rest is left out. Lines is sorted.
	Version uint64   `json:"version"`
	Lines   []string `json:"lines,omitempty"`
	// NodeOf has each line's position in the duty's Nodes.
	NodeOf  []int         `json:"node_of,omitempty"`
	Members []RelayMember `json:"members,omitempty"`
}

// A RelayMember is a collector that may read a stream.
type RelayMember struct {
	Name string `json:"name"`
	// Key is its pin, if it has joined. Otherwise its certificate must have been issued no earlier than Renewed.
	Key     principal.Pin `json:"key,omitzero"`
	Renewed int64         `json:"renewed,omitempty"`
}
