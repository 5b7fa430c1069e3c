package client_test

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/quorvet/quorvet/client"
)

func FuzzLinePut(f *testing.F) {
	f.Add(`{"line":"L7","address":null,"ping_limit":"5","card":3,"labels":{"cable":"c1"}}`)
	f.Fuzz(func(t *testing.T, text string) {
		var put, again client.LinePut
		if json.Unmarshal([]byte(text), &put) != nil {
			return
		}
		if encoded, err := json.Marshal(put); err == nil && (json.Unmarshal(encoded, &again) != nil || !reflect.DeepEqual(put, again)) {
			t.Errorf("%s reads back as %+v", encoded, again)
		}
	})
}
