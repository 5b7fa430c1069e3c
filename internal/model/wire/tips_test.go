package wire

import (
	"reflect"
	"testing"
)

func FuzzTips(f *testing.F) {
	f.Add(Tips{Epoch: 3, Tips: []Tip{{1, 200}, {20, 70000}}}.Frame(KindTip)[HeaderSize:])
	f.Add(Seat{Epoch: 3, Seat: 20, Seats: 21}.Frame()[HeaderSize:])
	f.Fuzz(func(t *testing.T, body []byte) {
		if tips, err := DecodeTips(body, 2); err == nil {
			if again, err := DecodeTips(tips.Frame(KindTips)[HeaderSize:], 2); err != nil || len(tips.Tips) > 2 || !reflect.DeepEqual(tips, again) {
				t.Errorf("%+v has become %+v, %v", tips, again, err)
			}
		}
		if seat, err := DecodeSeat(body); err == nil && (seat.Seat < 0 || seat.Seat >= seat.Seats) {
			t.Errorf("%+v is no seat", seat)
		}
	})
}
