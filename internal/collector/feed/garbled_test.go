package feed

import (
	"reflect"
	"testing"
	"time"
)

func TestAGarbledRecordStillNamesItsLines(t *testing.T) {
	naming := Naming{Line: []string{"source", "interface_name"}, Metric: []string{NameLabel}}
	for record, c := range map[string]struct {
		format Format
		want   []Garbled
	}{
		"m,source=a,interface_name=1 x=1":          {Influx, nil},
		"m,source=a,interface_name=1 x=1z":         {Influx, nil}, // Its series is known, and gets a spoilt sample.
		`m,source=a\ b,c=,interface_name=1/2 up=1`: {Influx, []Garbled{{[]string{"a b/1/2"}, []string{"m_source", "m_c", "m_interface_name", "m_up"}}}},
		"m,source=a,": {Influx, []Garbled{{}}},
		`[{"tags":{"source":"a","interface-name":"1\/2"},"values":{"x":NaN}},{"tags":{"source":"a","interface-name":"3"`: {Gnmic, []Garbled{{Lines: []string{"a/1/2", "a/3"}}}},
	} {
		r := NewRecordReader(c.format, naming, new(recorder))
		if _ = r.Read([]byte(record), time.UnixMilli(7)); !reflect.DeepEqual(r.Garbled(), c.want) {
			t.Errorf("%s gives %q", record, r.Garbled())
		}
	}
}

func FuzzGarbled(f *testing.F) {
	f.Add([]byte("m,line=L1,a= b=1"))
	f.Add([]byte("\x0a\x04line\x12\x04\x0a\x7fL1"))
	s := newSalvager(DefaultNaming())
	f.Fuzz(func(t *testing.T, text []byte) {
		if len(s.lines(text)) > mostGarbled || len(s.metricsOfRow(text)) > maxLabels+maxFields {
			t.Error("it found too many names")
		}
	})
}
