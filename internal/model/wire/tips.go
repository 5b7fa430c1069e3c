package wire

import (
	"encoding/binary"
	"errors"
	"math"
	"time"
)

// A line's collectors take turns to probe it, and one that sees trouble tips the others through an aggregator.
// A collector that does neither may ignore these frames. None of them gets a Status.
const (
	// KindTip is a collector's Tips, in which the seats count for nothing. It sends at most one in TipsEvery.
	KindTip Kind = 11
	// KindTips is the Tips of a committee's members, passed on to them all.
	KindTips Kind = 23
	// KindSeat is a Seat. One for each duty with lines comes just before a KindAssignment.
	KindSeat Kind = 24
)

const (
	// TipsEvery is the shortest time between the frames of tips on a link.
	TipsEvery = 500 * time.Millisecond
	// MaxTips is how many of one collector's tips are passed on in that time.
	MaxTips = 128
)

// A Tip asks a committee to probe the line at a position. Seat is its sender's.
type Tip struct{ Seat, Position uint32 }

// Tips are encoded as varints: the epoch, and then each tip's seat and position.
type Tips struct {
	Epoch uint64
	Tips  []Tip
}

// Frame returns t as a whole frame of either kind.
func (t Tips) Frame(kind Kind) []byte {
	body := binary.AppendUvarint(nil, t.Epoch)
	for _, tip := range t.Tips {
		body = binary.AppendUvarint(binary.AppendUvarint(body, uint64(tip.Seat)), uint64(tip.Position))
	}
	return Frame(kind, body)
}

// DecodeTips reads the body of a frame with at most so many tips.
func DecodeTips(body []byte, most int) (t Tips, _ error) {
	numbers, ok := varints(body, 1+2*most)
	if !ok || len(numbers)%2 == 0 {
		return t, errors.New("malformed tips, or too many")
	}
	t.Epoch = numbers[0]
	for i := 1; i < len(numbers); i += 2 {
		t.Tips = append(t.Tips, Tip{uint32(min(numbers[i], math.MaxUint32)), uint32(min(numbers[i+1], math.MaxUint32))})
	}
	return t, nil
}

// A Seat is a collector's place in its committee during an epoch, from 0. It is encoded as three varints.
type Seat struct {
	Epoch       uint64
	Seat, Seats int
}

// Frame returns s as a whole frame.
func (s Seat) Frame() []byte {
	return Frame(KindSeat, binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(nil, s.Epoch), uint64(s.Seat)), uint64(s.Seats)))
}

// DecodeSeat reads the body of a KindSeat frame.
func DecodeSeat(body []byte) (Seat, error) {
	numbers, ok := varints(body, 3)
	if !ok || len(numbers) != 3 || numbers[1] >= numbers[2] || numbers[2] > math.MaxUint8 {
		return Seat{}, errors.New("malformed seat")
	}
	return Seat{numbers[0], int(numbers[1]), int(numbers[2])}, nil
}

// varints reads a body that holds nothing else, and at most so many.
func varints(body []byte, most int) (numbers []uint64, ok bool) {
	for len(body) > 0 {
		number, size := binary.Uvarint(body)
		if size <= 0 || len(numbers) == most {
			return nil, false
		}
		numbers, body = append(numbers, number), body[size:]
	}
	return numbers, true
}
