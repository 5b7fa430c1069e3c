package topology

import (
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

func TestPlacesThatDifferOnlyInCaseAreRefused(t *testing.T) {
	const header = "line,region,node,port\n"
	for rows, want := range map[string]string{
		"a,North,n1,1\nb,north,n2,1\n":    `row 3: "north" differs only in case, Unicode form or a final dot from "North" in row 2`,
		"a,north,OLT,1\nb,north,olt,2\n":  `"north/olt" differs only in case, Unicode form or a final dot from "north/OLT"`,
		"a,north,n,Gi1\nb,north,n,gi1\n":  `"north/n/gi1" differs`,
		"a,north,OLT,1\nb,south,olt,1\n":  "",
		"a,North,OLT,1\nb,North,OLT,1a\n": "",
	} {
		_, err := ReadInventory(strings.NewReader(header+rows), nil)
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", rows, err, want)
		}
	}

	b := NewBuilder(nil)
	for line, region := range map[string]string{"a": "North", "b": "north"} {
		if _, err := b.Add(line, Place{Region: region}); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := ReadInventory(strings.NewReader(header+"a,North,n,1\nb,north,n,1\n"), b.Build()); err != nil {
		t.Errorf("an inventory that already had both: %v", err)
	}
}

func TestASpellingThatWasCorrectedCannotComeBack(t *testing.T) {
	const header = "line,region\n"
	slip := must.Get(ReadInventory(strings.NewReader(header+"a,North\n"), nil))
	corrected := must.Get(ReadInventory(strings.NewReader(header+"a,north\n"), slip))
	_, err := ReadInventory(strings.NewReader(header+"a,north\nb,North\n"), corrected)
	wantError(t, err, "differs only in case")
}

func TestANameThatWasSavedInAnotherFormIsRefused(t *testing.T) {
	const header, composed, decomposed = "line,region\n", "Malm\u00f6", "Malmo\u0308"
	for _, c := range []struct{ before, after, want string }{
		{"a,\n" + composed + ",", "a,\n" + decomposed + ",", `row 3: line "Malmo\u0308" differs only in Unicode form or a final dot from the cluster's "Malm\u00f6"`},
		{decomposed + ",", composed + ",", `row 2: line "Malm\u00f6" differs only`},
		{"a," + composed, "a," + decomposed, `row 2: place "Malmo\u0308" differs only`},
		{"a,north", "a,north.", `from the cluster's "north"`},
		{"a,north", "a,\uff4e\uff4f\uff52\uff54\uff48", `from the cluster's "north"`},
		{"a,south", "a,north\nb,North.", `row 3: "North." differs only in case, Unicode form or a final dot from "north" in row 2`},
		{composed + ",\n" + decomposed + ",", decomposed + ",", ""},
		{"a," + decomposed, "a," + decomposed + "\nb," + decomposed, ""},
		{composed + ",north", "Malmo,nord", ""},
	} {
		before := must.Get(ReadInventory(strings.NewReader(header+c.before), nil))
		_, err := ReadInventory(strings.NewReader(header+c.after), before)
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+q after %+q: got %v, want %q", c.after, c.before, err, c.want)
		}
	}

	retired := must.Get(ReadInventory(strings.NewReader(header+"a,"), must.Get(ReadInventory(strings.NewReader(header+composed+","+composed), nil))))
	if _, err := ReadInventory(strings.NewReader(header+decomposed+","+decomposed), retired); err != nil {
		t.Errorf("after the other form was retired: %v", err)
	}
}
