package varints

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

// Bodies are whole, cut short or garbled, and buffers are small, so that numbers often straddle two.
func TestAListIsReadAsItsNumbersAre(t *testing.T) {
	random, whole := rand.New(rand.NewPCG(1, 2)), 0
	for range 5000 {
		count, limit, inSteps := random.IntN(100), 1+random.IntN(1<<random.IntN(31)), random.IntN(2) == 0
		var body []byte
		for i, last := 0, 0; i < count; i++ {
			value := random.IntN(limit) >> random.IntN(16)
			if inSteps {
				body = binary.AppendVarint(body, int64(value-last))
			} else {
				body = binary.AppendUvarint(body, uint64(value))
			}
			last = value
		}
		if harm := random.IntN(4); harm == 0 && count > 0 {
			body = body[:random.IntN(len(body))]
		} else if harm == 1 && count > 0 {
			body[random.IntN(len(body))] = byte(random.Uint32())
		}
		open := func() *Reader {
			return NewReader(bufio.NewReaderSize(bytes.NewReader(body), 16+random.IntN(64)), len(body))
		}
		singly, atOnce, want, got := open(), open(), make([]uint32, count), make([]uint32, count)
		var last uint32
		for i := range want {
			if inSteps {
				last = singly.Step(last, limit)
			} else {
				last = uint32(singly.Number(limit))
			}
			want[i] = last
		}
		if inSteps {
			atOnce.Steps(got, 0, limit)
		} else {
			atOnce.Numbers(got, limit)
		}
		if singly.Failed() {
			clear(want)
		} else {
			whole++
		}
		if !slices.Equal(got, want) || atOnce.Failed() != singly.Failed() || (atOnce.End() == nil) != (singly.End() == nil) {
			t.Fatalf("%x up to %d, in steps %t: got %v, failed %t; want %v, failed %t", body, limit, inSteps, got, atOnce.Failed(), want, singly.Failed())
		}
	}
	if whole < 2000 || whole > 4500 {
		t.Errorf("%d bodies of 5000 were whole", whole)
	}
}
