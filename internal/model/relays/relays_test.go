package relays

import (
	"math"
	"reflect"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

const header = "relay,address,node,poller\n"

func TestATableIsReadAsPeopleSaveIt(t *testing.T) {
	want := []Relay{{"north", "leeds:7500", "", []string{"olt-1", "olt 2"}}}
	for _, text := range []string{
		"relay,address,node\nnorth,leeds:7500,olt-1\nnorth,leeds:7500,olt 2\n",
		"\ufeffNode;Relay;Address\r\nolt-1; north ;\r\n\r\nolt 2;north;leeds:7500\r\nolt-1;north;\r\n",
	} {
		if got := must.Get(Read(strings.NewReader(text))).Relays; !reflect.DeepEqual(got, want) {
			t.Errorf("%q gave %v", text, got)
		}
	}
	var saved strings.Builder
	must.Do(Write(&saved, want))
	if got := must.Get(Read(strings.NewReader(saved.String()))).Relays; !reflect.DeepEqual(got, want) {
		t.Errorf("it came back as %v", got)
	}
}

func TestABadTableIsRefusedWithItsCause(t *testing.T) {
	for rows, cause := range map[string]string{
		"":                       "no relay",
		"a,h:1,n,\nb,h:2,n,\n":   "has 2 relays",
		"a,h:1,n,\nb,h:1,m,\n":   "both have the address",
		"a,h:1,n,\na,h:2,m,\n":   "another address",
		"a,h,n,\n":               "HOST:PORT",
		"a,h:0,n,\n":             "HOST:PORT",
		"a,https://h:1,n,\n":     "HOST:PORT",
		"a,0.0.0.0:1,n,\n":       "collectors reach",
		"a/b,h:1,n,\n":           "slash",
		"a,h:1,,\n":              "a relay and a node",
		"a,h:1,n,p\na,h:1,m,q\n": "another address or poller",
		"a,h:70000,n,\n":         "HOST:PORT",
	} {
		if _, err := Read(strings.NewReader(header + rows)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gave %v", rows, err)
		}
	}
}

func TestSharedSourcesCountOnce(t *testing.T) {
	table := must.Get(Read(strings.NewReader(header + "a,h:1,alone,p\na,,apart,\nb,h:2,apart,q\nc,h:3,apart,r\n" +
		"x,h:4,unsaid,\ny,h:5,unsaid,\nz,h:6,unsaid,\na,,two,\nx,,two,\ny,,two,\n")))
	const all = 1<<21 - 1
	for _, c := range []struct {
		node  string
		kafka uint64
		want  int
	}{
		{"direct", 0, 21}, {"direct", all, 1}, {"direct", 0b111, 19},
		{"alone", 0, 1}, {"alone", all, 1}, {"unsaid", 0, 1}, {"two", 0, 2},
		{"apart", 0, 3}, {"apart", 0b1001, 3}, {"apart", 0b11, 2}, {"apart", all, 1},
	} {
		if got := table.Sources(c.node, 21, c.kafka); got != c.want {
			t.Errorf("%+v has %d", c, got)
		}
	}
}

func TestEachSeatHasOneOfThreeRelays(t *testing.T) {
	for seats := 1; seats <= 63; seats++ {
		fed := map[Share]int{}
		for seat := range seats {
			for index := range Thirds {
				if ShareOf(index, Thirds).Has(seat) {
					fed[ShareOf(index, Thirds)]++
				}
			}
		}
		most := max(fed[1], fed[2], fed[3])
		if fed[1]+fed[2]+fed[3] != seats || 2*(most+Spare(seats)) >= seats || 2*(most+Spare(seats)+1) < seats {
			t.Errorf("of %d seats the relays feed %v, with %d to spare", seats, fed, Spare(seats))
		}
	}
	// Four or more of 14 draws at a tenth each: 1 - (0.2288 + 0.3559 + 0.2570 + 0.1142).
	if chance := ChanceBeyondSpare(21, 120_000, 12_000); Spare(21) != 3 || math.Abs(chance-0.0441) > 0.0002 {
		t.Errorf("%d may lie, and more do with a chance of %v", Spare(21), chance)
	}
}
