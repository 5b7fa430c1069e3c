package wire

import (
	"bytes"
	"slices"
	"testing"
)

// fuzzFrames checks that whatever decode accepts can be sent on, and is then read the same.
func fuzzFrames[T interface{ Frame() []byte }](f *testing.F, decode func([]byte) (T, error), allowed func(T) bool) {
	f.Fuzz(func(t *testing.T, body []byte) {
		first, err := decode(body)
		if err != nil {
			return
		}
		if !allowed(first) {
			t.Fatalf("%+v was accepted", first)
		}
		if again, err := decode(first.Frame()[HeaderSize:]); err != nil || !bytes.Equal(again.Frame(), first.Frame()) {
			t.Fatalf("%+v came back as %+v, %v", first, again, err)
		}
	})
}

func FuzzDecodeAnchors(f *testing.F) {
	f.Add(Anchors{Revision: 1, Epoch: 2, Asked: []uint32{0, 7}}.Frame()[HeaderSize:])
	f.Add(Anchors{Poll: true, Window: 9, Moved: []uint64{5}, Lines: []byte{0, 3, 0, 0}}.Frame()[HeaderSize:])
	fuzzFrames(f, DecodeAnchors, func(a Anchors) bool { return len(a.Asked) <= MaxAsked && slices.IsSorted(a.Asked) })
}

func FuzzDecodeWhy(f *testing.F) {
	f.Add([]byte(`{"id":1,"window":9,"line":"a"}`))
	f.Add([]byte(`{"id":1,"reasons":[{"metric":"m","value":-31.2,"expected":1e-320},{"metric":"","value":1e300}]}`))
	fuzzFrames(f, DecodeWhy, func(w Why) bool {
		for _, reason := range w.Reasons {
			if reason.String() == "" || !reason.Valid() {
				return false
			}
		}
		return len(w.Reasons) <= MaxReasons
	})
}

func FuzzDecodeHeld(f *testing.F) {
	f.Add(Held{Revision: 7, Duties: [2]HeldDuty{{1, 2}}}.Frame()[HeaderSize:])
	fuzzFrames(f, DecodeHeld, func(Held) bool { return true })
}

func FuzzDifference(f *testing.F) {
	f.Add([]byte(`{"changes":[{"was":1,"retired":[0],"added":[{"line":"c"}],"amended":{"0":{"address":"y"},"-1":{},"9":{}}}]}`))
	f.Add([]byte(`{"rest":{"next":{}},"changes":[null,{"was":1,"retired":[5,-1],"keeps_nodes":true}]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		d, err := DecodeDifference(compress(text))
		if err != nil {
			return
		}
		held := &Assignment{Duty: Duty{Epoch: 1, Lines: []string{"a", "b"}, Addresses: []string{"x", ""}}}
		want := Duty{Lines: []string{"b", "c"}, Addresses: []string{"y", ""}}
		if change := d.Changes[0]; change != nil {
			change.Names, change.Facts = want.NamesDigest(), want.FactsDigest()
		}
		got, err := d.Apply(held, true)
		if err == nil && d.Changes[0] != nil && (!slices.Equal(got.Lines, want.Lines) || !slices.Equal(got.Addresses, want.Addresses)) {
			t.Fatalf("%+v passed for %+v", got, want)
		}
	})
}
