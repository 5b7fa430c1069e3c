package client

import (
	"encoding/json"
	"reflect"
	"testing"
	"unicode/utf8"
)

// Whatever the hand-written parser accepts, it must read as encoding/json does.
func FuzzParseWindow(f *testing.F) {
	const head = `{"window":7,"status":"published","alert_count":2,"alerts":[`
	for _, alerts := range []string{
		``, `{"line":"a","e":20}`, `{"line":"é\"\\\u0001","e":64424509440},{"line":"b","e":0}`,
	} {
		body := head + alerts + "]}\n"
		if _, ok := parseCanonical(body, new(Summary)); !ok {
			f.Errorf("%s is not read by hand", body)
		}
		f.Add(body)
		f.Add(body[:len(body)-3])
	}
	f.Add(head + `{"line":"a","e":99999999999999999999}]}` + "\n")
	f.Add(head + `{"e":3,"line":"a"}]}` + "\n")
	f.Fuzz(func(t *testing.T, body string) {
		var ok bool
		got := new(Window)
		got.Alerts, ok = parseCanonical(body, &got.Summary)
		var want Window
		if !ok || !utf8.ValidString(body) || json.Unmarshal([]byte(body), &want) != nil {
			return
		}
		if !reflect.DeepEqual(got, &want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	})
}
