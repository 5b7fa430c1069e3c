package wire

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

func FuzzAnAssignmentsJSONIsThatOfItsFrame(f *testing.F) {
	for _, name := range []string{"L1", `"decided":0`, `x"next":{`, `\`, "decided"} {
		f.Add(name, true)
		f.Add(name, false)
	}
	f.Fuzz(func(t *testing.T, name string, moving bool) {
		names := []string{strings.ToValidUTF8(name, "")}
		want := Assignment{Duty: Duty{Epoch: 1, Lines: names}, Revision: 7, NonVoters: names}
		if moving {
			want.Next = &Duty{Epoch: 2, Lines: append(names, "new")}
		}
		body := must.Get(EncodeAssignment(&want))
		if want.Decided, want.Faulty = 1234, names; moving {
			want.Next.Faulty = []string{"new"}
		}
		var got Assignment
		text := must.Get(AssignmentJSON(body, 1234, names, []string{"new"}))
		if err := json.Unmarshal(text, &got); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s gave %+v, %v", text, got, err)
		}
	})
}
