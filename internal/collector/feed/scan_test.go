package feed

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"
)

// The second pass finds the first's series known, and so takes every short cut.
func FuzzScanningAgreesWithTheDecoder(f *testing.F) {
	for _, row := range []string{
		"m,line=A a=1.5,b=-2i,c=3u,d=true,e=false,s=\"a, b=c\" 5\r\n", "m,line=A a=-0,b=-0i,c=1.,d=0.1234567890123456789,e=123456789012345678\n",
		"m,line=A a=1e3,b=.5,c=T,d=-1u\n", "m,line=A a=9223372036854775808i\n", "m,line=A a=1 99999999999999999999\n", "m,line=A a=1 -5\n",
		"m\\ n,line=A\\ B a=1\n", "m,line=A\\\\ a=1\n", "m,line=A a\\=1=1,b\\ c=2\n", "m,line=A s=\"x\ny\",a=1\n", "m,line=A,t=\" s=\"x\n\",a=1\n",
		"\tm,line=A \ta=1\n", "#m,line=A a=1\n", "m,line=A a=1,\n", "m,line=A a=truer\n", "m,line=K\xf6ln a\xff=1\n", "m,line=A a=1 5 \n",
	} {
		f.Add([]byte("m,line=A a=1,b=2,c=3,d=4,e=5,s=6\n" + row + "m,line=A a=7 5"))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var want, got recorder
		slow, quick := newBatch(&want), newBatch(&got)
		body = append([]byte("\n"), body...) // Only a write's first bytes may be a byte order mark.
		newInfluxParser(time.Second, slow).decode(slices.Clone(body), 0, nil)
		_, wantErr := slow.finish()
		if wantErr != nil && bytes.ContainsRune(body, '"') { // The decoder alone loses the rows after an open quote.
			want = recorder{}
			slow = newBatch(&want)
			parseInflux(slices.Clone(body), time.Second, slow)
			_, _ = slow.finish()
		}
		for pass := range 2 {
			got = recorder{}
			parseInflux(slices.Clone(body), time.Second, quick)
			_, err := quick.finish()
			if !slices.Equal(got.samples, want.samples) || !slices.Equal(got.series, want.series) || (err == nil) != (wantErr == nil) {
				t.Fatalf("pass %d gave %v, %v; want %v, %v", pass, got, err, want, wantErr)
			}
		}
	})
}

func TestLabelsThatKeepChangingTakeBoundedMemory(t *testing.T) {
	b := newBatch(checker{t})
	for i := range 3 * catalogueBytes >> 16 {
		parseInflux(fmt.Appendf(nil, "m,line=%065536d a=1", i), time.Second, b)
	}
	if len(b.byKey) > catalogueBytes>>16 {
		t.Errorf("%d series of 64 KiB are kept", len(b.byKey))
	}
}
