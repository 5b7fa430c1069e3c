// Package relayed is the stream from a relay to a collector: its format, and the collector's end.
//
// A collector dials the relays that its assignment names, since only relays have known addresses. It sends a KindSubscribe, and gets:
//
//	KindHeld...      every series of the stream, with the last values that the relay holds
//	KindLines...     the lines that the relay takes the stream to have
//	KindReplaced...  the series that seem to go on under other labels
//	KindSpells...    when the series of some lines were sent, so that the collector can tell that itself
//	KindCrowded...   the lines that have had a series for which the relay had no room
//	KindSamples...   what the relay's queue has between the collector's place and the time of those values, whichever is first
//	KindHeldEnd
//	KindSamples...   all that comes later
//
// So every connection begins by stating the present, and no state that is sent on change depends on what an earlier one carried.
// But a connection is no event. The collector keeps its series from one to the next, and takes from the held values only what it lacks.
// The collector also sends a KindPing now and then. The relay returns it behind all that it had taken by then, which shows how far behind the collector is.
package relayed

import (
	"encoding/binary"
	"errors"

	"github.com/quorvet/quorvet/internal/model/relays"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Protocol is the stream's ALPN name.
const Protocol = "quorvet-relay/1"

// The kinds of frames.
const (
	// KindSubscribe has a Subscription.
	KindSubscribe wire.Kind = 101
	// KindPing has 8 bytes, which mean something only to the collector.
	KindPing wire.Kind = 102
	// KindHeld has a chunk, in which each series' values are oldest first.
	KindHeld wire.Kind = 103
	// KindHeldEnd is empty.
	KindHeldEnd wire.Kind = 104
	// KindSamples has its place in the stream in 8 bytes, and then a chunk.
	KindSamples wire.Kind = 105
	// KindLines has names, each behind its size. The relay ends the connection when they change.
	KindLines wire.Kind = 106
	// KindReplaced is like KindHeld.
	KindReplaced wire.Kind = 107
	// KindSpells has a chunk with two entries for each spell of a series: the times of its first sample and its last.
	// The first has the value stream.BeganEarlier if that may not be all.
	KindSpells wire.Kind = 108
	// KindCrowded is like KindLines.
	KindCrowded wire.Kind = 109
)

// ListsLines is the version of a Subscription from which it gets KindLines and KindReplaced, and TellsSpells that from which it gets KindSpells and KindCrowded.
const ListsLines, TellsSpells = 1, 2

const (
	// FullChunk is the size at which a chunk is ended.
	FullChunk = 64 << 10
	// LargestFrame leaves room for the series that made it full.
	LargestFrame = 4 * FullChunk
	// LargestRequest bounds a collector's frames.
	LargestRequest = 64
)

// A Subscription asks for a stream.
type Subscription struct {
	wire.StreamID
	// After is the place of the last samples that the collector has, or 0.
	After uint64
	// Version is 0 for a collector of 0.7.0.
	Version byte
}

// Frame returns s as a whole frame.
func (s Subscription) Frame() []byte {
	body := binary.BigEndian.AppendUint32(nil, uint32(s.Committee))
	body = binary.BigEndian.AppendUint64(append(body, byte(s.Share)), s.After)
	return wire.Frame(KindSubscribe, append(body, s.Version))
}

// DecodeSubscription reads the body of a KindSubscribe. Later versions may append fields.
func DecodeSubscription(body []byte) (Subscription, error) {
	if len(body) < 13 {
		return Subscription{}, errors.New("malformed subscription")
	}
	id := wire.StreamID{Committee: int(binary.BigEndian.Uint32(body)), Share: relays.Share(body[4])}
	s := Subscription{StreamID: id, After: binary.BigEndian.Uint64(body[5:])}
	if len(body) > 13 {
		s.Version = body[13]
	}
	return s, nil
}

// LinesFrames returns one whole KindLines or more.
func LinesFrames(names []string) []byte { return NamesFrames(KindLines, names) }

// NamesFrames is LinesFrames for any kind that is like it.
func NamesFrames(kind wire.Kind, names []string) (frames []byte) {
	var body []byte
	for _, name := range names {
		body = appendText(body, name)
		if len(body) >= FullChunk {
			frames, body = append(frames, wire.Frame(kind, body)...), body[:0]
		}
	}
	return append(frames, wire.Frame(kind, body)...)
}

// SamplesFrame returns a whole KindSamples.
func SamplesFrame(place uint64, chunk []byte) []byte {
	frame := append(make([]byte, 0, wire.HeaderSize+8+len(chunk)), byte(KindSamples))
	frame = binary.BigEndian.AppendUint32(frame, uint32(8+len(chunk)))
	return append(binary.BigEndian.AppendUint64(frame, place), chunk...)
}

// SplitSamples reads the body of a KindSamples.
func SplitSamples(body []byte) (place uint64, chunk []byte, _ error) {
	if len(body) < 8 {
		return 0, nil, ErrMalformed
	}
	return binary.BigEndian.Uint64(body), body[8:], nil
}
