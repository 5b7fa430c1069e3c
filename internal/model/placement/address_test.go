package placement

import (
	"slices"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestABadAddressIsRefusedByItsRow(t *testing.T) {
	for _, bad := range []string{
		"High Street 4", "modem.example", "192.0.2.256", "192.0.2.07", "192.0.2.0/24", "192.0.2.1:0", "192.0.2.1:65536", "192.0.2.1:",
		"0.0.0.0", "::", "::ffff:0.0.0.0", "224.0.0.1", "255.255.255.255", "fe80::1", "2001:db8::1%eth0",
	} {
		_, err := ReadInventory(strings.NewReader("line,address\nA,192.0.2.1\nB,"+bad+"\n"), nil)
		wantError(t, err, "row 3", bad)
	}
}

func TestAddressesAreStoredAndChanged(t *testing.T) {
	read := func(rows string, previous *Inventory) *Inventory {
		return must.Get(ReadInventory(strings.NewReader("line,Address\n"+rows), previous))
	}
	first := read("A,192.0.2.1\nB,\nC,[2001:DB8:0::7]:443\nD,::ffff:192.0.2.4\nE,\n", nil)
	dealt := must.Get(NewEpoch(first, hosted(1), must.Get(fdr.DefaultParams(5, 1, DefaultAlpha)), Key{}))
	before := must.Get(UnmarshalEpoch(must.Get(dealt.MarshalBinary())))

	draft := NewDraft(before, nil)
	must.Do(draft.SetInventory(read("E,192.0.2.5:80\nD,192.0.2.4\nC,[2001:db8::7]:443\nB,\nA,\n", before.Inventory)))
	after := must.Get(draft.Step(Constraints{}))
	for inventory, want := range map[*Inventory][]string{
		before.Inventory: {"192.0.2.1", "", "[2001:db8::7]:443", "192.0.2.4", ""},
		after.Inventory:  {"", "", "[2001:db8::7]:443", "192.0.2.4", "192.0.2.5:80"},
	} {
		if got := inventory.Addresses(inventory.ActiveIDs()); !slices.Equal(got, want) {
			t.Errorf("addresses %q, want %q", got, want)
		}
	}
	if d := Compare(before, after); !slices.Equal(d.LinesRewired, []uint32{0, 4}) || d.NeedsWarmUp() || after.Inventory.AddressesLost(before.Inventory) != 1 {
		t.Errorf("the difference is %+v", d)
	}
}
