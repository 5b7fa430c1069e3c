package ingest

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAnAddressIsAssignedAsSoonAsItIsStaged(t *testing.T) {
	r := newRig(t)
	head, rows := r.replica.Head(), "line,address\n"
	for _, id := range head.Current.Inventory.ActiveIDs() {
		name := head.Current.Inventory.Name(id)
		rows += fmt.Sprintln(name+",", map[string]string{r.own: "192.0.2.7:80"}[name])
	}
	r.replica.Must(t, statetest.ChangeLines(head, rows)[0])

	var got wire.Assignment
	_, answer := r.request(r.me, http.MethodGet, "/v1/assignment", "")
	must.Do(json.Unmarshal([]byte(answer), &got))
	want := make([]string, len(got.Lines))
	want[slices.Index(got.Lines, r.own)] = "192.0.2.7:80"
	if !slices.Equal(got.Addresses, want) {
		t.Errorf("got %.300s", answer)
	}
}

func TestALineWhoseAddressAnotherCommitteesLineTookIsNotProbed(t *testing.T) {
	r := newRig(t)
	current := r.replica.Head().Current
	own, _ := current.Inventory.Lookup(r.own)
	committee, _, _ := current.Position(own)
	stranger := current.Inventory.Name(current.Committees[(committee+1)%len(current.Committees)].Lines[0])
	for _, holders := range [][]string{{r.own}, {r.own, stranger}} {
		rows := "line,address,ping_limit\n"
		for _, id := range current.Inventory.ActiveIDs() {
			if rows += current.Inventory.Name(id); slices.Contains(holders, current.Inventory.Name(id)) {
				rows += ",192.0.2.7,5\n"
			} else {
				rows += ",,\n"
			}
		}
		r.replica.Must(t, statetest.ChangeLines(r.replica.Head(), rows)[0])
	}

	var got wire.Assignment
	_, answer := r.request(r.me, http.MethodGet, "/v1/assignment", "")
	must.Do(json.Unmarshal([]byte(answer), &got))
	for _, duty := range got.Duties() {
		if duty.Addresses != nil || !slices.Equal(duty.Displaced, []string{r.own}) || duty.PingLimits[slices.Index(duty.Lines, r.own)] != 5 {
			t.Errorf("got %s", answer)
		}
	}
}
