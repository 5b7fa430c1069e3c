package client

import (
	"encoding/json"
	"reflect"
	"testing"
)

func TestAPlainRowIsEncodedAsAnyOtherIs(t *testing.T) {
	full := LinePut{Labels: map[string]string{`a"b`: "\xff<\n"}}
	for field, value := range reflect.ValueOf(&full).Elem().Fields() { // So a field that is added later is tested too.
		switch value.Interface().(type) {
		case string:
			value.SetString(field.Name + `\`)
		case *string:
			value.Set(reflect.ValueOf(&field.Name))
		}
	}
	for _, row := range []LinePut{full, {Line: "a"}, {Line: "a", Address: new("")}} {
		var got, want map[string]any
		text, _ := json.Marshal(row)
		if json.Unmarshal(text, &want) != nil || json.Unmarshal(row.appendPlain(nil), &got) != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %s, want %s", row.appendPlain(nil), text)
		}
	}
}
