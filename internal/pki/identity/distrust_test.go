package identity

import (
	"maps"
	"testing"
)

func FuzzDistrustSurvivesBothItsForms(f *testing.F) {
	f.Add("0,2@1799409600,x,3@,@4,2@5")
	f.Fuzz(func(t *testing.T, header string) {
		d := ParseDistrust(header)
		maps.DeleteFunc(d, func(_ int, oldest int64) bool { return oldest == 0 })
		if again := ParseDistrust(d.String()); !maps.Equal(again, d) {
			t.Errorf("%v came back from a header as %v", d, again)
		}
		if again := DistrustIn(d.AddTo(d.AddTo(nil))); !maps.Equal(again, d) {
			t.Errorf("%v came back from ca.pem as %v", d, again)
		}
	})
}
