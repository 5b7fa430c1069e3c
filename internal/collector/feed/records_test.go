package feed

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func readRecords(format Format, naming Naming, records ...string) (sink *recorder, errs []error) {
	sink = new(recorder)
	r := NewRecordReader(format, naming, sink)
	var reused []byte // as a consumer's buffer is
	for _, record := range records {
		reused = append(reused[:0], record...)
		if err := r.Read(reused, time.UnixMilli(7)); err != nil {
			errs = append(errs, err)
		}
	}
	r.Flush()
	return sink, errs
}

func TestASampleWithNoTimeHasThatOfItsRecord(t *testing.T) {
	for format, record := range map[Format]string{
		Influx:   "snr,line=L1 value=3",
		Gnmic:    `{"timestamp":0,"tags":{"line":"L1"},"values":{"/snr":3}}`,
		OTLPJSON: `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"snr","gauge":{"dataPoints":[{"asInt":3,"attributes":[{"key":"line","value":{"stringValue":"L1"}}]}]}}]}]}]}`,
	} {
		if got, errs := readRecords(format, DefaultNaming(), record); errs != nil || !slices.Equal(got.samples, []string{"L1 snr 3 7"}) {
			t.Errorf("%s gave %q and %v", format, got.samples, errs)
		}
	}
}

func TestABadRecordSpoilsNoOther(t *testing.T) {
	got, errs := readRecords(Influx, DefaultNaming(), "m,line=L1 x=1 1000000", "m,line=L1 x=2 2000000", "{}", "m,line=L1 x=3 3000000")
	if len(errs) != 1 || got.dropped[Malformed] != 1 || !slices.Equal(got.samples, []string{"L1 m_x 1 1", "L1 m_x 2 2", "L1 m_x 3 3"}) {
		t.Errorf("got %+v and %v", got, errs)
	}
}

const gnmicEvent = `{"name": "ports", "values": {
	"/interface/statistics/in-octets": "18000000000", "/srl:interface/oper-state": "d\u006fwn", "power": -2.5e1, "enabled": true,
	"list": [1, {}], "none": null, "empty": ""},
	"timestamp": 5000000, "tags": {"source": "olt-7", "interface_name": "pon1\/3", "subscription-name": "ports"}}`

func TestGnmicEventsBecomeSamples(t *testing.T) {
	naming := Naming{Line: []string{"source", "interface_name"}, Metric: []string{NameLabel}}
	want := []string{"olt-7/pon1/3 interface_statistics_in_octets 1.8e+10 5", "olt-7/pon1/3 power -25 5", "olt-7/pon1/3 enabled 1 5"}
	for _, records := range [][]string{
		{gnmicEvent, "\ufeff" + gnmicEvent + "\r\n", "", "[]"},
		{"[" + gnmicEvent + `,{"deletes":["/a"]},` + gnmicEvent + "]"},
		{gnmicEvent + "\n" + gnmicEvent},
	} {
		got, errs := readRecords(Gnmic, naming, records...)
		if errs != nil || !slices.Equal(got.samples, slices.Repeat(want, 2)) || !slices.Equal(got.words, []string{"down", "down"}) || got.dropped[Ignored] != 6 {
			t.Fatalf("got %+v and %v", got, errs)
		}
		if !strings.Contains(string(got.series[0]), "subscription_name") {
			t.Errorf("the labels are %q", got.series[0])
		}
	}
	naming.Line = []string{"subscription-name"}
	if got, _ := readRecords(Gnmic, naming, gnmicEvent); len(got.samples) != 3 {
		t.Errorf("a tag that is named as it is written gave %+v", got)
	}
}

func TestWhatIsNoGnmicEventIsExplained(t *testing.T) {
	for record, want := range map[string]string{
		`{"source":"olt-7","updates":[]}`:   "format to event",
		`{"timestamp":1.5,"values":{}}`:     "nanoseconds",
		`{"values":[1]}`:                    "where an object should be",
		`{"tags":7,"values":{"a":1}}`:       "where an object should be",
		`[{"values":{}}`:                    "unexpected EOF",
		"dsl,line=L1 snr=3":                 "not gnmic's events",
		strings.Repeat("[", 1<<20):          "where an object should be",
		strings.Repeat(`{"values":`, 1<<20): "not gnmic's events",
		`{"values":{"a":1},"tags":{` + strings.Repeat(`"a":"b",`, 300) + `"line":"L1"}}`: "more than 256",
	} {
		if got, errs := readRecords(Gnmic, DefaultNaming(), record); len(errs) != 1 || !strings.Contains(errs[0].Error(), want) || got.samples != nil {
			t.Errorf("%.40s gave %q and %v", record, got.samples, errs)
		}
	}
}

func FuzzGnmic(f *testing.F) {
	f.Add(gnmicEvent)
	f.Add(`[{"tags":{"line":"L1"},"values":{"a":"NaN"}},{"deletes":[]}]`)
	f.Fuzz(func(t *testing.T, record string) {
		got, _ := readRecords(Gnmic, DefaultNaming(), record, `{"tags":{"line":"L1"},"values":{"snr":3}}`)
		if len(got.samples) == 0 || got.samples[len(got.samples)-1] != "L1 snr 3 7" {
			t.Errorf("the next record gave %q", got.samples)
		}
	})
}
