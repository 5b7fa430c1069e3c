package table

import (
	"bytes"
	"compress/gzip"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"golang.org/x/text/encoding/unicode"
)

var columns = []Column{{Name: "line", Aliases: []string{"line id"}}, {Name: "p"}, {Name: "note", Optional: true}}

func readAll(r io.Reader) (rows [][]string, err error) {
	err = Each(r, columns, func(_ *Reader, fields []string) error {
		rows = append(rows, slices.Clone(fields))
		return nil
	})
	return rows, err
}

func TestSavedFormsReadAlike(t *testing.T) {
	const clean = "line,p\n007,0.5\nZürich 1,\n"
	var zipped bytes.Buffer
	zipper := gzip.NewWriter(&zipped)
	_, _ = io.WriteString(zipper, clean)
	_ = zipper.Close()
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, ",", "\t"))

	want := [][]string{{"007", "0.5", ""}, {"Zürich 1", "", ""}}
	for name, text := range map[string]string{
		"clean":             clean,
		"gzip":              zipped.String(),
		"UTF-16 with tabs":  utf16,
		"BOM and CRLF":      "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"joined exports":    "\ufeffline,p\n007,0.5\n\ufeffline,p\nZürich 1,\n",
		"joined and quoted": "\ufeff\"line\",\"p\"\n007,0.5\n\ufeff\"line\",\"p\"\nZürich 1,\n",
		"CR":                strings.ReplaceAll(clean, "\n", "\r"),
		"title, semicolons": "sep=;\nLine\n\nLine ID;P\n007;0.5\n;\nZürich\u00a01;",
		"reordered, padded": ` , P , extra, "LINE"` + "\n0, 0.5 ,x, \"007\"\n1,,y,Zürich 1,,\n",
		"two files joined":  "line,p\n007,0.5\nline,p\nZürich 1,\n",
	} {
		if got, err := readAll(iotest.OneByteReader(strings.NewReader(text))); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: %q, %v", name, got, err)
		}
	}
}

func TestRefusalsNameTheRowAndCause(t *testing.T) {
	for text, want := range map[string]string{
		"":                               "empty",
		"title\nline,q\n":                `row 2: the header has no column named "p"`,
		"line,p,P\n":                     `row 1: the header has two columns for "p"`,
		"title\r\nline,p\r\n\r\na,0,5\n": "row 4: 3 fields, but the header has 2",
		"line,p\na,1\nb\n":               `row 3: "b" has no p field`,
		"line,p\na,1\n\"b,1\nc,1\n":      "row 3: extraneous or missing",
		"line,p\nZ\xfcrich,1\n":          "row 2: line \"Z\\xfcrich\" is not UTF-8",
		"PK\x03\x04\x00\x00":             "not UTF-8 text",
		"line,p\n" + strings.Repeat("x", 2*maxRowSize): "a row is longer than",
	} {
		if _, err := readAll(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.30q: got %v, want %q", text, err, want)
		}
	}
}

func TestFloat(t *testing.T) {
	for field, want := range map[string]float64{
		"1.234": 1.234, "0,125": 0.125, "3,5E-09": 3.5e-9, "1,234.5": 1234.5, "1.234,5": 1234.5,
		"1\u202f234,5": 1234.5, "1,200,000": 1.2e6, "\u22122": -2, "50 %": 0.5, "5e-324": 5e-324,
	} {
		if got, err := new(Reader).Float(field); err != nil || got != want {
			t.Errorf("%q: %v, %v", field, got, err)
		}
	}
	for _, field := range []string{"", "1,234", "<0.01", "1,2,3", "1e999"} {
		if got, err := new(Reader).Float(field); err == nil {
			t.Errorf("%q was read as %v", field, got)
		}
	}
	// One unmistakable decimal comma settles the rest of the file.
	var r Reader
	_, _ = r.Float("0,5")
	if got, err := r.Float("1,234"); err != nil || got != 1.234 {
		t.Errorf("1,234 after 0,5: %v, %v", got, err)
	}
	if got, err := r.Float("1.234"); err == nil {
		t.Errorf("1.234 after 0,5 was read as %v", got)
	}
	// It also puts what came before in doubt.
	r = Reader{position: position{2}}
	_, _ = r.Float("12.000")
	if _, err := r.Float("0,5"); err == nil || !strings.Contains(err.Error(), `"12.000" in row 2`) {
		t.Errorf("0,5 after 12.000: %v", err)
	}
}

func TestTime(t *testing.T) {
	want := time.Date(2026, 3, 4, 15, 0, 10, 0, time.UTC)
	var r Reader
	for _, field := range []string{
		"2026-03-04T15:00:10Z", "2026-03-04 17:00:10+02:00", "2026-03-04 15:00:10.000", "04.03.2026 15:00:10",
		"2026/03/04 3:00:10 PM", "1772636410", "1772636410.0", "1772636410000", "1772636410000000000",
	} {
		if got, err := r.Time(field); err != nil || !got.Equal(want) {
			t.Errorf("%q: %v, %v", field, got, err)
		}
	}
	for _, field := range []string{"", "03/04/2026 15:00", "46085.625", "NaN", "-1", "1e30", "2026-03-04 15:00:10 CST"} {
		if got, err := new(Reader).Time(field); err == nil {
			t.Errorf("%q was read as %v", field, got)
		}
	}
}

func TestATimeThatASpreadsheetRoundedIsRefused(t *testing.T) {
	for _, field := range []string{"1.77264E+12", "1.7726E+18", "1.77E+09"} {
		if got, err := new(Reader).Time(field); err == nil || !strings.Contains(err.Error(), "spreadsheet") {
			t.Errorf("%q: %v, %v", field, got, err)
		}
	}
	for _, exact := range []string{"1.77264e+12", "1.77264E12", "1.772640000000E+12"} { // As R, Java and Fortran write it.
		if got, err := new(Reader).Time(exact); err != nil || got.Unix() != 1772640000 {
			t.Errorf("%q: %v, %v", exact, got, err)
		}
	}
}

func TestWriterKeepsTextAsText(t *testing.T) {
	rows := [][]string{{"=1+1", "-0.5", "'@x"}, {"a,b", "+1 555", "'plain"}}
	var out strings.Builder
	w := NewWriter(&out)
	for _, row := range append([][]string{{"line", "p", "note"}}, rows...) {
		_ = w.Write(row...)
	}
	if want := "line,p,note\n'=1+1,-0.5,''@x\n\"a,b\",'+1 555,'plain\n"; w.Flush() != nil || out.String() != want {
		t.Errorf("wrote %q, want %q", out.String(), want)
	}
	if got, err := readAll(strings.NewReader(out.String())); err != nil || !reflect.DeepEqual(got, rows) {
		t.Errorf("read back %q, %v", got, err)
	}
}

func BenchmarkRows(b *testing.B) {
	text := "line,note,p\n" + strings.Repeat("line-1234567,collector-1234,0.123456789\n", 1_000_000)
	b.SetBytes(int64(len(text)))
	for b.Loop() {
		_ = Each(strings.NewReader(text), columns, func(*Reader, []string) error { return nil })
	}
}
