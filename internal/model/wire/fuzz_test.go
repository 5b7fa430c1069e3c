package wire

import (
	"bytes"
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

func FuzzDecodeHandover(f *testing.F) {
	f.Add([]byte(`{"revision":1,"epoch":2,"asked":[0,7],"accusations":{"accusers":["00"]}}`))
	f.Add([]byte(`{"answers":{"3":{"baselines":[{"metric":"m","usual":1,"noise":2,"now":1e-320}],"worked":["ping"],"complete":true}}}`))
	fuzzFrames(f, DecodeHandover, func(h Handover) bool { return len(h.Asked) <= MaxAsked })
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
