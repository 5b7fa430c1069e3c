package placement

import (
	"cmp"
	"fmt"
	"os"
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

// leased gives lines A, B, C... the addresses of each list in turn, as one change for each, and says who has taken whose.
// An address is its last byte and any port, "_" is none, and "x" leaves the line out.
func leased(staged bool, lists ...string) string {
	read := func(list string, previous *Inventory) *Inventory {
		var rows []string
		for i, field := range strings.Fields(list) {
			if field != "x" {
				rows = append(rows, fmt.Sprintf("%c,%s\n", 'A'+i, strings.TrimSuffix("192.0.2."+field, "192.0.2._")))
			}
		}
		slices.Reverse(rows) // So that a staged line's id differs from one change to the next.
		return must.Get(ReadInventory(strings.NewReader("line,address\n"+strings.Join(rows, "")), previous))
	}
	first := read(lists[0], nil)
	current := must.Get(NewEpoch(first, hosted(1, 1, 1), must.Get(fdr.DefaultParams(first.Count(), 1, DefaultAlpha)), Key{}))
	var next *Epoch
	for _, list := range lists[1:] {
		if !staged && next != nil {
			current, next = next, nil
		}
		draft := NewDraft(current, next)
		must.Do(draft.SetInventory(read(list, current.Inventory)))
		next = must.Get(UnmarshalEpoch(must.Get(must.Get(draft.Step(Constraints{})).MarshalBinary())))
	}
	v, taken := cmp.Or(next, current).Inventory, []string{}
	for _, line := range v.Displaced() {
		owner, _ := v.TakenBy(line)
		if taken = append(taken, v.Name(line)+">"+v.Name(owner)); v.Addresses([]uint32{line}) != nil {
			taken = append(taken, "probed")
		}
	}
	slices.Sort(taken)
	return strings.Join(taken, " ")
}

func TestTheLineThatWasGivenAnAddressLastOwnsIt(t *testing.T) {
	for name, c := range map[string]struct {
		lists []string
		want  string
	}{
		"leased to a neighbour":     {[]string{"1 2", "1 1"}, "A>B"},
		"leased to a new line":      {[]string{"1 2", "1 2 1"}, "A>C"},
		"leased twice":              {[]string{"1 2 3", "1 1 3", "1 1 1"}, "A>C B>C"},
		"leased twice to new lines": {[]string{"1", "1 1", "1 1 1"}, "A>C B>C"},
		"other changes follow":      {[]string{"1 2 3", "1 1 3", "1 1 4", "1 1 4 5"}, "A>B"},
		"given back":                {[]string{"1 2", "1 1", "_ 1", "1 1"}, "B>A"},
		"swapped":                   {[]string{"1 2", "2 1"}, ""},
		"it gets another":           {[]string{"1 2", "1 1", "3 1"}, ""},
		"a mistake is corrected":    {[]string{"1 2", "1 1", "1 2"}, ""},
		"the owner is retired":      {[]string{"1 2", "1 1", "1 x"}, ""},
		"shared from the start":     {[]string{"1 1 2", "1 1 3"}, ""},
		"given to two at once":      {[]string{"1 2 3", "1 4 4", "5 4 4"}, ""},
		"shared, and then leased":   {[]string{"1 1 2", "1 1 1"}, "A>C B>C"},
		"lines without addresses":   {[]string{"_ _ 1", "_ _ _"}, ""},
		"another port":              {[]string{"1:80 2", "1:80 1:81"}, ""},
		"the same port":             {[]string{"1:80 1:81 2", "1:80 1:81 1:80"}, "A>C"},
		"no port covers every port": {[]string{"1:80 2", "1:80 1"}, "A>B"},
		"a port of a whole address": {[]string{"1 2", "1 1:80"}, "A>B"},
	} {
		for _, staged := range []bool{false, true} {
			if got := leased(staged, c.lists...); got != c.want {
				t.Errorf("%s, staged %v: got %q, want %q", name, staged, got, c.want)
			}
		}
	}
}

func TestPingLimitsAreReadStoredAndChanged(t *testing.T) {
	first := must.Get(ReadInventory(strings.NewReader("line;Ping Limit\nA;5\nB;\nC;0,5\nD;N/A\n"), nil))
	dealt := must.Get(NewEpoch(first, hosted(1), must.Get(fdr.DefaultParams(4, 1, DefaultAlpha)), Key{}))
	before := must.Get(UnmarshalEpoch(must.Get(dealt.MarshalBinary())))
	if got := before.Inventory.PingLimits(first.ActiveIDs()); !slices.Equal(got, []float64{5, 0, 0.5, 0}) {
		t.Errorf("limits %v", got)
	}
	draft := NewDraft(before, nil)
	must.Do(draft.SetInventory(must.Get(ReadInventory(strings.NewReader("line,ping_limit\nA,5.0\nB,10\nC,\nD,\n"), before.Inventory))))
	if d := Compare(before, must.Get(draft.Step(Constraints{}))); !slices.Equal(d.LinesRewired, []uint32{1, 2}) || d.NeedsWarmUp() {
		t.Errorf("the difference is %+v", d)
	}
	for _, bad := range []string{"0", "-1", "fast", "5/s", "50%", "Inf", "1e9"} {
		_, err := ReadInventory(strings.NewReader("line,ping_limit\nA,1\nB,"+bad+"\n"), nil)
		wantError(t, err, "row 3", bad, "ping_limit")
	}
}

// The file is what 0.4.0's init wrote. Formats 1 and 2 are in the fixtures of aggregator/admin.
func TestAnEpochOfFormat3OpensAndItsSharedAddressStaysShared(t *testing.T) {
	data := must.Get(os.ReadFile("testdata/format3.epoch"))
	e := must.Get(UnmarshalEpoch(data))
	got := e.Inventory.Addresses(e.Inventory.ActiveIDs())
	if data[len(epochMagic)] != 3 || !slices.Equal(got, []string{"192.0.2.1", "192.0.2.1", "[2001:db8::7]:443", ""}) || len(e.Committees) != 2 || e.Whole {
		t.Errorf("addresses %q in %d committees", got, len(e.Committees))
	}
	if next := must.Get(NewDraft(e, nil).Step(Constraints{})); !Compare(e, next).Empty() || next.Change.Unfinished {
		t.Errorf("the first change after an upgrade makes %+v", Compare(e, next))
	}
}
