package placement

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestABadAddressIsRefusedByItsRow(t *testing.T) {
	for _, bad := range []string{
		"High Street 4", "modem.example", "192.0.2.256", "192.0.2.07", "192.0.2.0/24", "192.0.2.1:0", "192.0.2.1:65536", "192.0.2.1:",
		"0.0.0.0", "::", "::ffff:0.0.0.0", "224.0.0.1", "255.255.255.255", "fe80::1", "2001:db8::1%eth0",
	} {
		_, err := topology.ReadInventory(strings.NewReader("line,address\nA,192.0.2.1\nB,"+bad+"\n"), nil)
		wantError(t, err, "row 3", bad)
	}
}

func exported(v *topology.Inventory) string {
	var text strings.Builder
	must.Do(topology.WriteInventory(&text, v, v.Listed, slices.Values(v.ActiveIDs())))
	return text.String()
}

func TestAFirstEpochCarriesFactsAndAnExportReadsBackUnchanged(t *testing.T) {
	first := must.Get(topology.ReadInventory(strings.NewReader(`line;Address;Ping Limit;Fibre-Cable;customer;
A;192.0.2.1;5;c1;"=HYPERLINK(""x"")"
@B;;;N/A;"High
Street 4, left"
C;[2001:DB8:0::7]:443;0,5;NA;+4930123
D;::ffff:192.0.2.4;N/A
`), nil))
	dealt := must.Get(NewEpoch(first, hosted(1), must.Get(fdr.DefaultParams(4, 1, DefaultAlpha)), Key{}))
	const want = `line,region,node,port,address,ping_limit,customer,fibre_cable,export_stamp
A,,,,192.0.2.1,5,"'=HYPERLINK(""x"")",c1,x13092755b9d51c55
'@B,,,,,,"High Street 4, left",,x6024d1c91017db55
C,,,,[2001:db8::7]:443,0.5,'+4930123,NA,x13fc9ce19681c8d0
D,,,,192.0.2.4,,,,xf2ed7590cb628c09
`
	if got := exported(must.Get(UnmarshalEpoch(must.Get(dealt.MarshalBinary()))).Inventory); got != want {
		t.Errorf("the export is\n%s", got)
	}
	again := must.Get(topology.ReadInventory(strings.NewReader(want), first))
	for line := range uint32(again.Len()) {
		if patch, differs := first.Listed.PatchTo(again.Listed, line); differs || !first.Active(line) {
			t.Errorf("line %s reads back with %+v", again.Name(line), patch)
		}
	}
}

func TestBadLabelsAndPingLimitsAreRefusedByTheirRows(t *testing.T) {
	for file, want := range map[string]string{
		"line,Cable,cable\nA,1,2\n":                             `two columns for "cable"`,
		"line,a=b\nA,1\n":                                       `"a=b" cannot name a label`,
		"line,note\nA,1\nB,\x07\n":                              "row 3: note",
		"line,note\nA,1\nB," + strings.Repeat("x", 1025) + "\n": "row 3: note",
	} {
		_, err := topology.ReadInventory(strings.NewReader(file), nil)
		wantError(t, err, want)
	}
	for _, bad := range []string{"0", "-1", "fast", "5/s", "50%", "Inf", "1e9"} {
		_, err := topology.ReadInventory(strings.NewReader("line,ping_limit\nA,1\nB,"+bad+"\n"), nil)
		wantError(t, err, "row 3", bad, "ping_limit")
	}
}

// The file is what 0.4.0's init wrote. Formats 1 and 2 are in the fixtures of aggregator/admin.
func TestAnEpochOfFormat3OpensAndItsSharedAddressStaysShared(t *testing.T) {
	data := must.Get(os.ReadFile("testdata/format3.epoch"))
	e := must.Get(UnmarshalEpoch(data))
	var got []string
	for _, line := range e.Inventory.ActiveIDs() {
		got = append(got, e.Inventory.Listed.Target(line).Address.String())
	}
	if data[len(epochMagic)] != 3 || !slices.Equal(got, []string{"192.0.2.1", "192.0.2.1", "[2001:db8::7]:443", ""}) || len(e.Committees) != 2 || e.Whole {
		t.Errorf("addresses %q in %d committees", got, len(e.Committees))
	}
	if next := must.Get(NewDraft(e, nil).Step(Constraints{})); !Compare(e, next).Empty() || next.Change.Unfinished {
		t.Errorf("the first change after an upgrade makes %+v", Compare(e, next))
	}
}
