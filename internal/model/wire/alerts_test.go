package wire

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// gradedSample returns some alerts in the graded form, and as they should read.
func gradedSample(count, grades int) (packed []byte, want []Alert) {
	random := rand.New(rand.NewPCG(uint64(count), uint64(grades)))
	var levels []Strength
	for grade := range grades {
		levels = append(levels, Strength(3+12*grade))
	}
	var lines []uint32
	var indexes []byte
	for i := range count {
		line, grade := uint32(3*i+random.IntN(3)), random.IntN(grades)
		lines, indexes = append(lines, line), append(indexes, byte(grade))
		want = append(want, Alert{line, levels[grade]})
	}
	return AppendGraded(nil, lineset.AppendPacked(nil, lines), indexes, levels), want
}

func TestGradedAlertsReadAlikeInEveryWay(t *testing.T) {
	for grades, bitsEach := range map[int]int{1: 0, 2: 1, 3: 2, 4: 2, 5: 3, 16: 4, 17: 5, 100: 7, 200: 8} {
		for _, count := range []int{1, 63, 64, 2001} {
			packed, want := gradedSample(count, grades)
			list, rest, err := CutAlertList(append(slices.Clip(packed), 9), 3*count)
			if err != nil || !slices.Equal(list.Slice(), want) || !bytes.Equal(rest, []byte{9}) || !bytes.Equal(list.Packed, packed) {
				t.Fatalf("%d alerts in %d grades read wrongly: %v", count, grades, err)
			}
			exact := AppendAlerts(nil, want)
			if size := len(exact) - count + 2 + grades + (count*bitsEach+7)/8; len(packed) != size || !bytes.Equal(list.Exact(), exact) {
				t.Errorf("%d alerts in %d grades take %d bytes and not %d, or have another exact form", count, grades, len(packed), size)
			}
			var batched []Alert
			for batch := range list.Batches() {
				batched = append(batched, batch...)
			}
			if !slices.Equal(batched, want) {
				t.Errorf("%d alerts in %d grades read otherwise in batches", count, grades)
			}
			at := list.Indexed().At
			for i, alert := range want {
				if e, found, _, err := FindAlert(packed, alert.Line); at(i) != alert || !found || e != alert.E || err != nil {
					t.Fatalf("in %d grades, %v is read as %v and found as %d, %t: %v", grades, alert, at(i), e, found, err)
				}
			}
			if _, found, _, _ := FindAlert(packed, uint32(3*count)); found {
				t.Error("a line that does not alert is found")
			}
			for size := range packed {
				if _, _, err := CutAlertList(packed[:size], 3*count); err == nil {
					t.Fatalf("%d of %d bytes pass for %d alerts", size, len(packed), count)
				}
			}
		}
	}
}

func FuzzAlertList(f *testing.F) {
	for _, grades := range []int{1, 3, 9} {
		packed, _ := gradedSample(20, grades)
		f.Add(packed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		list, _, err := CutAlertList(data, 1000)
		if err != nil {
			return
		}
		again, _, err := DecodeAlerts(list.Exact(), 1000)
		if err != nil || !slices.Equal(again, list.Slice()) || len(again) != list.Len() {
			t.Errorf("the exact form reads otherwise: %v", err)
		}
	})
}
