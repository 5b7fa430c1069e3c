package admin

import (
	"context"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/must"
)

func rowsOf(puts []client.LinePut) Puts {
	return func(yield func(client.LinePut, error) bool) {
		for i := 0; i < len(puts) && yield(puts[i], nil); i++ {
		}
	}
}

// Patch is Edit for a request that has its rows.
func (o *Planner) Patch(ctx context.Context, request client.InventoryEdit, mark state.Mark) (client.InventoryResult, error) {
	return o.Edit(ctx, request, rowsOf(request.Put), mark)
}

func planPuts(head *state.Head, puts ...client.LinePut) (lineEdit, error) {
	lines, _, err := newPatch(client.InventoryEdit{}, new(Planner).readAhead(context.Background(), head, rowsOf(puts))).plan(head)
	return lines, err
}

// Its twin would get the new address, and the line itself would alert at the old one.
func TestAPutThatRespellsALineIsRefused(t *testing.T) {
	t.Parallel()
	spellings := []string{"Z\u00fcrich", "Zu\u0308rich", "Z\u00fcrich.", "Zu\u0308rich."}
	for _, present := range spellings {
		head, _ := newHead(t, 7)
		head.Current = &state.ActiveEpoch{Epoch: must.Get(must.Get(planPuts(head, client.LinePut{Line: present})).plan(head)).Edited}
		for _, name := range spellings {
			if _, err := planPuts(head, client.LinePut{Line: name, Address: new("192.0.2.7")}); (err == nil) != (name == present) {
				t.Errorf("a put of %+q beside %+q gives %v", name, present, err)
			}
		}
	}
}

func TestAPutInARegionThatCannotBeServedIsRefusedByName(t *testing.T) {
	t.Parallel()
	head, _ := newHead(t, 7)
	lines, collectors, err := placement.SyntheticRegions(3000, 30, 3)
	must.Do(err)
	head.Current.Epoch = must.Get(placement.NewEpoch(lines, collectors, must.Get(fdr.DefaultParams(3000, 3, placement.DefaultAlpha)), placement.Key{}))
	for _, region := range []string{"", "overseas"} {
		_, err := planPuts(head, client.LinePut{Line: "near", Region: new("region-0")}, client.LinePut{Line: "stray", Region: &region})
		if err == nil || !strings.Contains(err.Error(), `"stray"`) || strings.Contains(err.Error(), `"near"`) {
			t.Errorf("in the region %q: %v", region, err)
		}
	}
}
