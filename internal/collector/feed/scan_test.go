package feed

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/influxdata/line-protocol/v2/lineprotocol"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// decodeAlone reads a write with nothing but the library's decoder. That would lose all the rows after a quote that is
// left open. So if it finds an error, it is given the fewest rows at a time that make a point, or else just one.
func decodeAlone(body []byte, b *batch) {
	maskStrayBytes(body)
	p := newInfluxParser(time.Second, b)
	points := func(text []byte) (good, bad int) {
		for decoder := lineprotocol.NewDecoderWithBytes(text); decoder.Next(); good++ {
			if p.point.read(decoder, p.unit) != nil {
				return good, 1
			}
		}
		return good, 0
	}
	if _, bad := points(body); bad == 0 || !bytes.ContainsRune(body, '"') {
		p.decode(body, 0, nil)
		return
	}
	for rows := bytes.SplitAfter(body, []byte("\n")); len(rows) > 0; {
		taken := 1
		for n := range rows {
			if good, bad := points(slices.Concat(rows[:n+1]...)); good > 0 || bad == 0 {
				taken = n + 1
				break
			}
		}
		p.decode(slices.Concat(rows[:taken]...), 0, nil)
		rows = rows[taken:]
	}
}

// The second pass finds the first's series known, and so takes every short cut.
func FuzzScanningAgreesWithTheDecoder(f *testing.F) {
	for _, row := range []string{
		"m,line=A a=1.5,b=-2i,c=3u,d=true,e=false,s=\"a, b=c\" 5\r\n", "m,line=A a=-0,b=-0i,c=1.,d=0.1234567890123456789,e=123456789012345678\n",
		"m,line=A a=1e3,b=.5,c=T,d=-1u\n", "m,line=A a=9223372036854775808i\n", "m,line=A a=1 99999999999999999999\n", "m,line=A a=1 -5\n",
		"m\\ n,line=A\\ B a=1\n", "m,line=A\\\\ a=1\n", "m,line=A a\\=1=1,b\\ c=2\n", "m,line=A s=\"x\ny\",a=1\n", "m,line=A,t=\" s=\"x\n\",a=1\n",
		"\tm,line=A \ta=1\n", "#m,line=A a=1\n", "m,line=A a=1,\n", "m,line=A a=truer\n", "m,line=K\xf6ln a\xff=1\n", "m,line=A a=1 5 \n",
		"m,line=A s=\"x\nm,line=A a=2\n", "m,line=A s=\"x\nm,line=A a=2,s=\"y\"\n", "m,line=A s=\"x\ny\",a=1\nm,line=A s=\"\n", "m,line=A s=\"x\\\"\n",
	} {
		f.Add([]byte("m,line=A a=1,b=2,c=3,d=4,e=5,s=6\n" + row + "m,line=A a=7 5"))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var want, got recorder
		slow, quick := newBatch(&want), newBatch(&got)
		body = append([]byte("\n"), body...) // Only a write's first bytes may be a byte order mark.
		decodeAlone(slices.Clone(body), slow)
		_, wantErr := slow.finish()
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
	lengthy.Test(t)
	b := newBatch(checker{t})
	for i := range 3 * catalogueBytes / longestName {
		parseInflux(fmt.Appendf(nil, "m,line=%0*d a=1", longestName, i), time.Second, b)
	}
	if len(b.byKey) > catalogueBytes/longestName {
		t.Errorf("%d series of the longest names are kept", len(b.byKey))
	}
}
