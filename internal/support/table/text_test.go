package table

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/transform"
)

func FuzzMarksGoWhereverReadsEnd(f *testing.F) {
	for _, text := range []string{"", "a\ufeffb\ufeff\ufeff", "\xef", "\xef\xbb", "\xef\xef\xbb\xbf\xbb\xbf", "\uff21\xff", strings.Repeat("a\ufeffb", 3000)} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		for _, source := range []io.Reader{bytes.NewReader(text), iotest.OneByteReader(bytes.NewReader(text))} {
			got, err := io.ReadAll(transform.NewReader(source, withoutMarks{}))
			if err != nil || !bytes.Equal(got, bytes.ReplaceAll(text, byteOrderMark, nil)) {
				t.Errorf("got %.80q and %v", got, err)
			}
		}
	})
}

func numbered(rows int) string {
	text := []byte("line,collector,p\n")
	for row := range rows {
		text = fmt.Appendf(text, "%d,c%d,0.%d\n", row+2, row%21, row%9973)
	}
	return string(text)
}

func TestALongFileIsVisitedInOrderUpToItsFirstError(t *testing.T) {
	const rows = 100_000
	text, refusal := numbered(rows)+"a,b,c,d\n", errors.New("refused")
	for refused, want := range map[int]string{0: "row 100002: 4 fields", 5: "refused", rows + 1: "refused"} {
		last := 1
		err := Each(strings.NewReader(text), []Column{{Name: "line"}}, func(r *Reader, fields []string) error {
			if last++; r.Row() != last || fields[0] != fmt.Sprint(last) {
				t.Fatalf("row %d came as row %d, with %q", last, r.Row(), fields)
			} else if last == refused {
				return refusal
			}
			return nil
		})
		if !strings.Contains(fmt.Sprint(err), want) || last != refused && last != rows+1 {
			t.Errorf("refusing row %d: it ended after row %d with %v", refused, last, err)
		}
	}
}

func BenchmarkEach(b *testing.B) {
	text := numbered(1_000_000)
	b.SetBytes(int64(len(text)))
	for b.Loop() {
		if err := Each(strings.NewReader(text), []Column{{Name: "line"}, {Name: "p"}}, func(*Reader, []string) error { return nil }); err != nil {
			b.Fatal(err)
		}
	}
}
