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
